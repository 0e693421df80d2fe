//! A connection that the kernel resets if a blocked write makes no progress.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Unlike a timer around each write, the kernel notices a reader that frees little of the buffer. It
/// still misses one that frees less than its receive window, so the timeout ends once the send buffer has
/// the rest of the response, which then occupies nothing in this process.
pub(crate) struct TimedStream<'a> {
    stream: &'a TcpStream,
    write_timeout: Duration,
    is_blocked: bool,
}

impl<'a> TimedStream<'a> {
    pub(crate) fn new(stream: &'a TcpStream, write_timeout: Duration) -> Self {
        Self {
            stream,
            write_timeout,
            is_blocked: false,
        }
    }

    fn set_blocked(&mut self, is_blocked: bool) {
        if std::mem::replace(&mut self.is_blocked, is_blocked) != is_blocked {
            let timeout = is_blocked.then_some(self.write_timeout);
            let _ = socket2::SockRef::from(self.stream).set_tcp_user_timeout(timeout);
        }
    }
}

/// Repeats `operation` whenever the stream is ready, until it does not block.
fn poll_operation(
    mut poll_ready: impl FnMut() -> Poll<io::Result<()>>,
    mut operation: impl FnMut() -> io::Result<usize>,
) -> Poll<io::Result<usize>> {
    loop {
        ready!(poll_ready())?;
        match operation() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            outcome => return Poll::Ready(outcome),
        }
    }
}

impl AsyncRead for TimedStream<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let poll_ready = || self.stream.poll_read_ready(context);
        poll_operation(poll_ready, || self.stream.try_read_buf(buffer)).map_ok(drop)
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
        let poll_ready = || self.stream.poll_write_ready(context);
        let outcome = poll_operation(poll_ready, || self.stream.try_write_vectored(slices));
        self.set_blocked(outcome.is_pending());
        outcome
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(socket2::SockRef::from(self.stream).shutdown(Shutdown::Write))
    }
}
