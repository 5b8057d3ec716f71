//! The part of an HTTP/1.1 client that the load generator needs.

use std::io::Write;

use anyhow::{Context, Result};

const MAX_HEADERS: usize = 16;

pub(crate) fn write_get_request(output: &mut Vec<u8>, host: &str, path: std::fmt::Arguments<'_>) {
    write!(output, "GET {path} HTTP/1.1\r\nhost: {host}\r\n\r\n").expect("a Vec accepts every write");
}

/// Returns the status and the body of the response in `bytes`, or `None` if it is incomplete.
pub(crate) fn parse_response(bytes: &[u8]) -> Result<Option<(u16, &[u8])>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head_length) = response.parse(bytes)? else { return Ok(None) };
    let length_header = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let body_length: usize =
        str::from_utf8(length_header.context("the response has no Content-Length")?.value)?.parse()?;
    Ok(response.code.zip(bytes[head_length..].get(..body_length)))
}
