//! A connection that is reset if a blocked write makes no progress.

use std::io::{self, IoSlice};
use std::net::Shutdown;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::socket_table::{SOCKET_TABLE_PATHS, count_unread_bytes};

/// How often the reader's progress is sampled within the timeout.
const SAMPLE_COUNT: u32 = 10;

/// The timeout ends once the send buffer has the rest of the response, which then occupies nothing in
/// this process.
pub(crate) struct TimedStream<'a> {
    stream: &'a TcpStream,
    write_timeout: Duration,
    socket_table_paths: &'static [&'static str],
    /// Runs while a write is blocked.
    stall_timer: Option<BoxFuture<'a, ()>>,
}

impl<'a> TimedStream<'a> {
    pub(crate) fn new(stream: &'a TcpStream, write_timeout: Duration) -> Self {
        Self {
            stream,
            write_timeout,
            socket_table_paths: SOCKET_TABLE_PATHS,
            stall_timer: None,
        }
    }

    /// Returns the error of a blocked write once its timeout has elapsed.
    fn poll_timeout(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        let (stream, timeout, paths) = (self.stream, self.write_timeout, self.socket_table_paths);
        let start_timer = || wait_for_stall(stream, timeout, paths).boxed();
        ready!((self.stall_timer.get_or_insert_with(start_timer)).poll_unpin(context));
        self.stall_timer = None;
        let _ = SockRef::from(stream).set_linger(Some(Duration::ZERO));
        Poll::Ready(io::ErrorKind::TimedOut.into())
    }
}

/// Returns once a reader on this host has read nothing for `timeout`. The kernel times any other reader.
/// It sees only packets, and so misses one that frees less than its receive window.
async fn wait_for_stall(stream: &TcpStream, timeout: Duration, paths: &'static [&str]) {
    let (mut last_unread_bytes, mut idle_count) = (None, 0);
    while idle_count < SAMPLE_COUNT {
        tokio::time::sleep(timeout / SAMPLE_COUNT).await;
        let ends = (stream.local_addr(), stream.peer_addr());
        let count_bytes = move || count_unread_bytes(paths, ends.0.ok()?, ends.1.ok()?);
        let sample = tokio::task::spawn_blocking(count_bytes).await;
        // A table that changes while it is read can lack a row.
        let unread_bytes = sample.ok().flatten().or(last_unread_bytes);
        let is_idle = unread_bytes.is_some() && unread_bytes == last_unread_bytes;
        (last_unread_bytes, idle_count) = (unread_bytes, if is_idle { idle_count + 1 } else { 0 });
        let _ =
            SockRef::from(stream).set_tcp_user_timeout(unread_bytes.is_none().then_some(timeout));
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
        if outcome.is_pending() {
            return self.poll_timeout(context).map(Err);
        }
        if self.stall_timer.take().is_some() {
            let _ = SockRef::from(self.stream).set_tcp_user_timeout(None);
        }
        outcome
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(self.stream).shutdown(Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(2);

    /// Writes 64 MiB to a reader that no socket table shows, like one on another host. It reads
    /// `chunk_bytes` ten times per timeout. Returns the outcome of the write, if it ends within 15 timeouts.
    async fn write_to_remote_reader(chunk_bytes: usize) -> Option<io::Result<()>> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(address).await.unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        let mut stream = TimedStream::new(&stream, TIMEOUT);
        stream.socket_table_paths = &[];
        let read_chunks = async {
            for _ in 0..150 {
                let _ = client.read_exact(&mut vec![0; chunk_bytes]).await;
                tokio::time::sleep(TIMEOUT / 10).await;
            }
        };
        let data = vec![0; 64 << 20];
        tokio::select! {
            outcome = stream.write_all(&data) => Some(outcome),
            () = read_chunks => None,
        }
    }

    #[tokio::test]
    async fn a_remote_client_that_reads_nothing_is_reset() {
        assert!(matches!(write_to_remote_reader(0).await, Some(Err(_))));
    }

    /// A known issue: its packets are those of a client that reads nothing.
    #[tokio::test]
    #[should_panic(expected = "the reader is reset")]
    async fn a_very_slow_reader_on_another_host_keeps_its_connection() {
        let outcome = write_to_remote_reader(10).await;
        assert!(outcome.is_none(), "the reader is reset");
    }
}
