//! A connection that the kernel resets if a blocked write makes no progress.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Unlike a timer around each write, the kernel notices a reader that frees little of the buffer. It
/// still misses one that frees less than its receive window, so the timeout ends once the send buffer has
/// the rest of the response, which then occupies nothing in this process.
pub(crate) struct TimedStream<'a> {
    stream: &'a mut TcpStream,
    write_timeout: Duration,
    is_blocked: bool,
}

impl<'a> TimedStream<'a> {
    pub(crate) fn new(stream: &'a mut TcpStream, write_timeout: Duration) -> Self {
        Self {
            stream,
            write_timeout,
            is_blocked: false,
        }
    }

    fn set_blocked(&mut self, is_blocked: bool) {
        if std::mem::replace(&mut self.is_blocked, is_blocked) != is_blocked {
            let timeout = is_blocked.then_some(self.write_timeout);
            let _ = socket2::SockRef::from(&*self.stream).set_tcp_user_timeout(timeout);
        }
    }
}

impl AsyncRead for TimedStream<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for TimedStream<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut *self.stream).poll_write_vectored(context, slices);
        self.set_blocked(outcome.is_pending());
        outcome
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_shutdown(context)
    }
}
