//! A minimal blocking HTTP/1.1 client over an existing connection, which was made in a region's namespace.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result, ensure};

pub(crate) struct Headers {
    pub(crate) start_line: String,
    pub(crate) content_length: Option<u64>,
    pub(crate) is_chunked: bool,
}

pub(crate) fn read_headers(reader: &mut impl BufRead) -> Result<Headers> {
    let mut headers = Headers { start_line: String::new(), content_length: None, is_chunked: false };
    ensure!(reader.read_line(&mut headers.start_line)? > 0, "connection closed before the HTTP start line");
    loop {
        let mut line = String::new();
        reader.read_line(&mut line)?;
        let Some((name, value)) = line.split_once(':') else { return Ok(headers) };
        if name.eq_ignore_ascii_case("content-length") {
            headers.content_length = Some(value.trim().parse()?);
        }
        headers.is_chunked |= name.eq_ignore_ascii_case("transfer-encoding");
    }
}

pub(crate) struct Connection {
    reader: BufReader<TcpStream>,
}

/// A response body with chunked, Content-Length or close-delimited framing.
pub(crate) struct Body<'a> {
    reader: &'a mut BufReader<TcpStream>,
    remaining_length: u64,
    has_more_chunks: bool,
}

impl Read for Body<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.remaining_length == 0 && self.has_more_chunks {
            let mut line = String::new();
            while line.trim().is_empty() && self.reader.read_line(&mut line)? > 0 {}
            if line.trim().is_empty() {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed before the last chunk"));
            }
            self.remaining_length = u64::from_str_radix(line.trim(), 16).map_err(io::Error::other)?;
            if self.remaining_length == 0 {
                self.has_more_chunks = false;
                self.reader.read_line(&mut line)?;
            }
        }
        let length = self.reader.by_ref().take(self.remaining_length).read(buffer)?;
        self.remaining_length -= length as u64;
        Ok(length)
    }
}

impl Connection {
    pub(crate) fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { reader: BufReader::with_capacity(65536, stream) })
    }

    pub(crate) fn open_stream(&mut self, method: &str, path: &str, body: &str) -> Result<Body<'_>> {
        let request = format!(
            "{method} {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n\
             Content-Length: {}\r\n\r\n{body}",
            body.len()
        );
        self.reader.get_mut().write_all(request.as_bytes())?;
        let headers = read_headers(&mut self.reader)?;
        let status = headers.start_line.split(' ').nth(1).context("HTTP response has no status code")?;
        let remaining_length = if headers.is_chunked { 0 } else { headers.content_length.unwrap_or(u64::MAX) };
        let body = Body { reader: &mut self.reader, remaining_length, has_more_chunks: headers.is_chunked };
        ensure!(status.starts_with('2'), "{method} {path} returned status {status}: {}", io::read_to_string(body)?);
        Ok(body)
    }

    pub(crate) fn send_request(&mut self, method: &str, path: &str, body: &str) -> Result<String> {
        Ok(io::read_to_string(self.open_stream(method, path, body)?)?)
    }
}
