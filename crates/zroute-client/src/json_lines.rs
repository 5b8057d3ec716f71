//! Incremental decoding of a JSON Lines response.

use std::marker::PhantomData;

use bytes::BytesMut;
use serde::de::DeserializeOwned;

use crate::{ApiAddress, Error};

/// Far above any line that an agent sends.
const MAX_LINE_BYTES: usize = 1 << 20;
/// The header in which an incomplete listing names the owners that it leaves out, separated by commas.
pub const MISSING_OWNERS_HEADER: &str = "zroute-missing-owners";

/// A response that is read one line at a time. Dropping it closes the connection.
#[derive(Debug)]
pub struct JsonLines<T> {
    address: ApiAddress,
    response: reqwest::Response,
    buffer: BytesMut,
    item: PhantomData<fn() -> T>,
}

impl JsonLines<crate::Instance> {
    /// Returns up to 100 owners whose rows the listing leaves out, as of its start. It is incomplete if there are any.
    pub fn list_missing_owners(&self) -> Vec<String> {
        let header = self.response.headers().get(MISSING_OWNERS_HEADER).and_then(|value| value.to_str().ok());
        header.into_iter().flat_map(|names| names.split(',')).map(str::to_owned).collect()
    }
}

impl<T: DeserializeOwned> JsonLines<T> {
    pub(crate) fn new(address: ApiAddress, response: reqwest::Response) -> Self {
        Self { address, response, buffer: BytesMut::new(), item: PhantomData }
    }

    /// Returns the next item, or `None` at the end of a complete response. Cancelling the future loses no item.
    pub async fn next(&mut self) -> Result<Option<T>, Error> {
        loop {
            if let Some(index) = self.buffer.iter().position(|&byte| byte == b'\n') {
                let line = self.buffer.split_to(index + 1);
                return serde_json::from_slice(&line)
                    .map(Some)
                    .map_err(|error| Error::from_decode(&self.address, error));
            }
            if self.buffer.len() > MAX_LINE_BYTES {
                return Err(Error::from_decode(&self.address, format!("a line exceeds {MAX_LINE_BYTES} bytes")));
            }
            match self.response.chunk().await.map_err(|error| Error::from_transport(&self.address, &error))? {
                Some(chunk) => self.buffer.extend_from_slice(&chunk),
                None if self.buffer.is_empty() => return Ok(None),
                None => return Err(Error::from_decode(&self.address, "the last line is incomplete")),
            }
        }
    }

    /// Reads all remaining items.
    pub async fn collect(mut self) -> Result<Vec<T>, Error> {
        let mut items = Vec::new();
        while let Some(item) = self.next().await? {
            items.push(item);
        }
        Ok(items)
    }
}
