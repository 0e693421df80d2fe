//! The loopback socket below an emulated link.
//!
//! Data reaches the socket one link latency before it may be delivered. A wake-up at that time
//! would be a cost that no real link has, so sockets of slow links do not wake their process. The
//! endpoint's [`SocketPoller`] checks all of them with one system call per [`SOCKET_POLL_INTERVAL`].

use std::collections::BTreeMap;
use std::io::{self, IoSlice, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::BufMut;
use mio::unix::SourceFd;
use mio::{Events, Token};
use parking_lot::Mutex;
use quorate_types::time::TICK_INTERVAL;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;

use crate::ticker::create_ticker;

/// A party wakes at this interval anyway.
pub(super) const SOCKET_POLL_INTERVAL: Duration = TICK_INTERVAL;

const EVENT_CAPACITY: usize = 256;

/// Periodically wakes the readers of the sockets that have received data.
pub(super) struct SocketPoller {
    poll: Mutex<mio::Poll>,
    /// The readers whose sockets have had no event since their registration, by file descriptor.
    wakers: Mutex<BTreeMap<Token, Waker>>,
}

impl SocketPoller {
    pub(super) fn new() -> io::Result<Self> {
        Ok(Self {
            poll: Mutex::new(mio::Poll::new()?),
            wakers: Mutex::default(),
        })
    }

    /// Checks the sockets once per [`SOCKET_POLL_INTERVAL`].
    pub(super) async fn poll_sockets(&self) {
        let mut ticker = create_ticker(SOCKET_POLL_INTERVAL);
        let mut events = Events::with_capacity(EVENT_CAPACITY);
        loop {
            if events.iter().count() < EVENT_CAPACITY {
                ticker.tick().await;
            }
            // After an error, which is an interruption, the next call reports the same events.
            let _ = self.poll.lock().poll(&mut events, Some(Duration::ZERO));
            for event in &events {
                let waker = self.wakers.lock().remove(&event.token());
                waker.into_iter().for_each(Waker::wake);
            }
        }
    }

    /// Registers `waker` for the next event of `token`. Returns whether there was an event since
    /// the previous call.
    fn register_waker(&self, token: Token, waker: &Waker) -> bool {
        let previous_waker = self.wakers.lock().insert(token, waker.clone());
        previous_waker.is_none()
    }
}

enum Registration {
    /// The runtime wakes the task at once.
    Runtime(TcpStream),
    /// Only the [`SocketPoller`] wakes the task.
    Poller {
        socket: std::net::TcpStream,
        /// Whether the last read found the socket empty.
        is_drained: bool,
    },
    /// A change of the registration has failed.
    Closed,
}

/// A socket whose task is woken either at once or by a [`SocketPoller`]. One task reads and writes.
pub(super) struct LoopbackSocket {
    registration: Registration,
    poller: Arc<SocketPoller>,
    token: Token,
    /// A blocked writer needs the runtime's wake-up.
    is_write_blocked: bool,
}

impl LoopbackSocket {
    pub(super) fn new(socket: TcpStream, poller: Arc<SocketPoller>) -> io::Result<Self> {
        let descriptor = socket.as_raw_fd();
        let token = Token(descriptor as usize);
        poller.poll.lock().registry().register(
            &mut SourceFd(&descriptor),
            token,
            mio::Interest::READABLE,
        )?;
        Ok(Self {
            registration: Registration::Runtime(socket),
            poller,
            token,
            is_write_blocked: false,
        })
    }

    /// Appends to the spare capacity of `buffer`, and returns the number of bytes. If `may_poll`,
    /// new data wakes the task up to [`SOCKET_POLL_INTERVAL`] late.
    pub(super) fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        buffer: &mut Vec<u8>,
        may_poll: bool,
    ) -> Poll<io::Result<usize>> {
        self.set_registration(context, may_poll && !self.is_write_blocked)?;
        match &mut self.registration {
            Registration::Runtime(socket) => {
                let spare_bytes = buffer.capacity() - buffer.len();
                pin!(socket.read_buf(&mut buffer.limit(spare_bytes))).poll(context)
            }
            Registration::Poller { socket, is_drained } => {
                if !self.poller.register_waker(self.token, context.waker()) && *is_drained {
                    return Poll::Pending;
                }
                let outcome = rustix::io::read(socket, rustix::buffer::spare_capacity(buffer));
                *is_drained = outcome == Err(rustix::io::Errno::WOULDBLOCK);
                if *is_drained {
                    Poll::Pending
                } else {
                    Poll::Ready(Ok(outcome?))
                }
            }
            Registration::Closed => Poll::Ready(Ok(0)),
        }
    }

    /// Writes a prefix of `slices`, and returns its size.
    pub(super) fn poll_write(
        &mut self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let Registration::Poller { socket, .. } = &mut self.registration {
            match socket.write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.set_registration(context, false)?;
                }
                outcome => return Poll::Ready(outcome),
            }
        }
        let Registration::Runtime(socket) = &mut self.registration else {
            return Poll::Ready(Err(io::ErrorKind::NotConnected.into()));
        };
        let outcome = Pin::new(socket).poll_write_vectored(context, slices);
        self.is_write_blocked = outcome.is_pending();
        outcome
    }

    pub(super) fn shut_down_writes(&self) -> io::Result<()> {
        match &self.registration {
            Registration::Runtime(socket) => {
                socket2::SockRef::from(socket).shutdown(Shutdown::Write)
            }
            Registration::Poller { socket, .. } => socket.shutdown(Shutdown::Write),
            Registration::Closed => Ok(()),
        }
    }

    fn set_registration(&mut self, context: &Context<'_>, is_polled: bool) -> io::Result<()> {
        self.registration = match std::mem::replace(&mut self.registration, Registration::Closed) {
            Registration::Runtime(socket) if is_polled => Registration::Poller {
                socket: socket.into_std()?,
                is_drained: false,
            },
            Registration::Poller { socket, .. } if !is_polled => {
                // The reader has to register its waker with the runtime.
                context.waker().wake_by_ref();
                Registration::Runtime(TcpStream::from_std(socket)?)
            }
            unchanged => unchanged,
        };
        Ok(())
    }
}

impl Drop for LoopbackSocket {
    fn drop(&mut self) {
        self.poller.wakers.lock().remove(&self.token);
    }
}
