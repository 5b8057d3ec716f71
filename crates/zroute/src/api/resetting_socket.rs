//! A Unix socket whose client sees a reset after every end but a shutdown, the end of the process included.
//!
//! `SO_LINGER` has no effect on a Unix socket, but Linux resets one that is closed with unread input. So the last byte
//! that was read stays in the kernel's queue.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::UnixStream;

const PEEK_BYTES: usize = 8 << 10;

fn peek_input<'a>(stream: &UnixStream, buffer: &'a mut [u8]) -> io::Result<&'a mut [u8]> {
    let (length, _) = recv(stream, &mut *buffer, RecvFlags::PEEK)?;
    Ok(&mut buffer[..length])
}

/// Waits for input, and returns whether it begins with a whole request line of HTTP/1.1, whose streams have chunks.
pub(super) async fn has_http_1_1_request(stream: &UnixStream) -> io::Result<bool> {
    let check_input = || {
        let mut buffer = [0; PEEK_BYTES];
        let mut lines = peek_input(stream, &mut buffer)?.split(|byte| *byte == b'\r');
        Ok(lines.next().is_some_and(|line| line.ends_with(b" HTTP/1.1")))
    };
    stream.async_io(Interest::READABLE, check_input).await
}

pub(super) struct ResettingSocket {
    pub(super) stream: UnixStream,
    /// How many bytes in the kernel's queue have been read already: 0 or 1.
    retained_length: usize,
    is_shut_down: bool,
}

impl ResettingSocket {
    pub(super) fn new(stream: UnixStream) -> Self {
        Self { stream, retained_length: 0, is_shut_down: false }
    }

    /// Appends new input to `output`. Returns false at the end of the input.
    fn read_input(&self, output: &mut ReadBuf<'_>) -> io::Result<bool> {
        // The retained byte hides the end of the input from `recv`. Input can precede the end, so this comes first.
        let has_ended = poll(&mut [PollFd::new(&self.stream, PollFlags::RDHUP)], Some(&Timespec::default()))? > 0;
        let mut buffer = [0; PEEK_BYTES];
        let input = peek_input(&self.stream, &mut buffer[..PEEK_BYTES.min(self.retained_length + output.remaining())])?;
        if input.len() <= self.retained_length {
            return if has_ended || output.remaining() == 0 {
                Ok(false)
            } else {
                Err(io::ErrorKind::WouldBlock.into())
            };
        }
        output.put_slice(&input[self.retained_length..]);
        let consumed_length = input.len() - 1;
        recv(&self.stream, &mut input[..consumed_length], RecvFlags::empty())?;
        Ok(true)
    }
}

impl AsyncRead for ResettingSocket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, output: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        while !self.is_shut_down {
            ready!(self.stream.poll_read_ready(cx))?;
            match self.stream.try_io(Interest::READABLE, || self.read_input(output)) {
                Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => {}
                result => return Poll::Ready(result.map(|has_input| self.retained_length |= usize::from(has_input))),
            }
        }
        Pin::new(&mut self.stream).poll_read(cx, output)
    }
}

impl AsyncWrite for ResettingSocket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.retained_length) > 0 {
            recv(&self.stream, &mut [0], RecvFlags::empty())?;
        }
        self.is_shut_down = true;
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
