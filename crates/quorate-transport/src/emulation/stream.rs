//! A byte stream over an emulated link.
//!
//! On the socket, a segment is its arrival time (`u64`, nanoseconds), its size (`u32`) and its data.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BufMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep};

use super::limiter::{compute_transmission_ns, get_clock_ns};
use super::links::PathConditions;
use super::network::{EmulatedNetwork, POLL_INTERVAL};
use super::socket::{LoopbackSocket, SOCKET_POLL_INTERVAL};

const SEGMENT_HEADER_BYTES: usize = 12;

/// A segment holds 0.6 ms of the lowest cap on its path, and at least a packet.
const SEGMENT_BYTES_PER_MBIT: f64 = 75.0;
const PACKET_BYTES: usize = 1500;
const MAX_SEGMENT_BYTES: usize = 256 << 10;

/// A connection writes its next segment this long before the previous one departs, which keeps the
/// link busy across a late wake-up.
const SEND_AHEAD_NS: u64 = 3_000_000;

/// tokio's timers are late by about this much on average, and by up to twice as much.
const TIMER_LATENESS_NS: u64 = 1_000_000;

/// The limit on the data in flight, like a TCP window: 1 Gbit/s for 500 ms.
const MAX_IN_FLIGHT_BYTES: usize = 64 << 20;

const READ_BUFFER_BYTES: usize = 256 << 10;

/// A connection with little traffic keeps a buffer of this size.
const SMALL_READ_BUFFER_BYTES: usize = 4 * PACKET_BYTES;

/// The data that the buffers of a loopback connection hold under Linux's default settings.
const SOCKET_CAPACITY_BYTES: usize = 2_500_000;

/// Waits for times of [`get_clock_ns`].
struct Timer {
    sleep: Pin<Box<Sleep>>,
    /// The time that `sleep` is set to.
    deadline_ns: u64,
}

impl Timer {
    fn new() -> Self {
        Self {
            sleep: Box::pin(tokio::time::sleep(Duration::ZERO)),
            deadline_ns: 0,
        }
    }

    fn poll_deadline(&mut self, context: &mut Context<'_>, deadline_ns: u64) -> Poll<()> {
        let remaining_ns = deadline_ns.saturating_sub(get_clock_ns());
        if remaining_ns == 0 {
            return Poll::Ready(());
        }
        if std::mem::replace(&mut self.deadline_ns, deadline_ns) != deadline_ns {
            let deadline = Instant::now() + Duration::from_nanos(remaining_ns);
            self.sleep.as_mut().reset(deadline);
        }
        self.sleep.as_mut().poll(context)
    }

    fn schedule_wake<T>(&mut self, context: &mut Context<'_>, delay: Duration) -> Poll<T> {
        let deadline_ns = get_clock_ns() + delay.as_nanos() as u64;
        if self.poll_deadline(context, deadline_ns).is_ready() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }
}

/// The bytes that were read from the socket and have not been delivered.
#[derive(Default)]
struct InFlightData {
    buffers: VecDeque<Vec<u8>>,
    /// The delivered size of the first buffer.
    offset_bytes: usize,
    size_bytes: usize,
}

impl InFlightData {
    /// Returns the last buffer, with spare capacity.
    fn get_spare_buffer(&mut self) -> &mut Vec<u8> {
        let is_full = |buffer: &Vec<u8>| buffer.len() == buffer.capacity();
        if self.buffers.back().is_none_or(is_full) {
            let capacity_bytes = if self.size_bytes >= PACKET_BYTES {
                READ_BUFFER_BYTES
            } else {
                SMALL_READ_BUFFER_BYTES
            };
            self.buffers.push_back(Vec::with_capacity(capacity_bytes));
        }
        self.buffers.back_mut().expect("buffers is not empty")
    }
}

impl Buf for InFlightData {
    fn remaining(&self) -> usize {
        self.size_bytes
    }

    fn chunk(&self) -> &[u8] {
        (self.buffers.front()).map_or(&[], |buffer| &buffer[self.offset_bytes..])
    }

    fn advance(&mut self, count: usize) {
        self.size_bytes -= count;
        self.offset_bytes += count;
        while let Some(buffer) =
            (self.buffers).pop_front_if(|buffer| buffer.len() <= self.offset_bytes)
        {
            self.offset_bytes -= buffer.len();
        }
    }
}

struct Receiver {
    in_flight: InFlightData,
    /// The undelivered size of the current segment.
    segment_bytes: usize,
    /// The arrival time of the current segment, or zero once it has passed.
    arrival_ns: u64,
    /// When the end of the socket was seen.
    closed_at_ns: Option<u64>,
    timer: Timer,
}

struct Sender {
    /// The unwritten part of the current segment's header.
    header: Vec<u8>,
    /// The unwritten size of the current segment's data.
    segment_bytes: usize,
    /// When the caps have passed all earlier segments.
    departure_ns: u64,
    timer: Timer,
}

/// A socket with the latency, the caps and the cuts of one link.
pub(crate) struct EmulatedStream {
    socket: LoopbackSocket,
    network: Arc<EmulatedNetwork>,
    remote: usize,
    receiver: Receiver,
    sender: Sender,
}

impl EmulatedStream {
    pub(super) fn new(
        socket: LoopbackSocket,
        network: Arc<EmulatedNetwork>,
        remote: usize,
    ) -> Self {
        let receiver = Receiver {
            in_flight: InFlightData::default(),
            segment_bytes: 0,
            arrival_ns: 0,
            closed_at_ns: None,
            timer: Timer::new(),
        };
        let sender = Sender {
            header: Vec::new(),
            segment_bytes: 0,
            departure_ns: 0,
            timer: Timer::new(),
        };
        Self {
            socket,
            network,
            remote,
            receiver,
            sender,
        }
    }

    /// Empties the socket, whose buffers are too small for the data in flight.
    fn drain_socket(&mut self, context: &mut Context<'_>) {
        let may_poll = self.network.polls_sockets
            && can_poll_socket(&self.network.get_conditions(self.remote).inbound);
        let receiver = &mut self.receiver;
        while receiver.closed_at_ns.is_none() && receiver.in_flight.size_bytes < MAX_IN_FLIGHT_BYTES
        {
            let buffer = receiver.in_flight.get_spare_buffer();
            match self.socket.poll_read(context, buffer, may_poll) {
                Poll::Pending => return,
                Poll::Ready(Ok(0) | Err(_)) => receiver.closed_at_ns = Some(get_clock_ns()),
                Poll::Ready(Ok(read_bytes)) => receiver.in_flight.size_bytes += read_bytes,
            }
        }
    }

    /// The end of the stream is delayed like data, and does not cross a cut.
    fn poll_end(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(closed_at_ns) = self.receiver.closed_at_ns else {
            return Poll::Pending;
        };
        let inbound = self.network.get_conditions(self.remote).inbound;
        if inbound.is_cut {
            return self.receiver.timer.schedule_wake(context, POLL_INTERVAL);
        }
        self.receiver
            .timer
            .poll_deadline(context, closed_at_ns + inbound.latency.as_nanos() as u64)
    }

    /// Waits until a segment may start. A cut stalls the stream, as TCP does when it retransmits.
    fn poll_send_window(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.network.get_conditions(self.remote).outbound.is_cut {
            return self.sender.timer.schedule_wake(context, POLL_INTERVAL);
        }
        self.sender.timer.poll_deadline(
            context,
            self.sender.departure_ns.saturating_sub(SEND_AHEAD_NS),
        )
    }

    fn start_segment(&mut self, available_bytes: usize) {
        let path = self.network.get_conditions(self.remote).outbound;
        let lowest_mbit = get_lowest_mbit(&path);
        let limit_bytes = ((lowest_mbit * SEGMENT_BYTES_PER_MBIT) as usize)
            .clamp(PACKET_BYTES, MAX_SEGMENT_BYTES);
        let segment_bytes = available_bytes.min(limit_bytes);
        let now_ns = get_clock_ns();
        let ends = (self.network.member, self.remote);
        let reserved_ns =
            self.network
                .limiter
                .reserve_bytes(ends, path.bandwidths_mbit, segment_bytes, now_ns);
        let sender = &mut self.sender;
        // As in fair queueing, a packet of an idle connection passes the backlog of the busy ones.
        let sent_ns = if available_bytes <= PACKET_BYTES && sender.departure_ns <= now_ns {
            now_ns + compute_transmission_ns(segment_bytes, lowest_mbit)
        } else {
            reserved_ns
        };
        sender.departure_ns = reserved_ns;
        sender.segment_bytes = segment_bytes;
        sender
            .header
            .put_u64_le(sent_ns + path.latency.as_nanos() as u64);
        sender.header.put_u32_le(segment_bytes as u32);
    }
}

fn get_lowest_mbit(path: &PathConditions) -> f64 {
    let bandwidths_mbit = path.bandwidths_mbit.into_iter().flatten();
    bandwidths_mbit.fold(f64::INFINITY, f64::min)
}

/// Returns whether reading once per [`SOCKET_POLL_INTERVAL`] neither delays a segment on `path` nor
/// blocks its sender.
fn can_poll_socket(path: &PathConditions) -> bool {
    let interval_ns = SOCKET_POLL_INTERVAL.as_nanos() as u64;
    cfg!(target_os = "linux")
        && path.latency.as_nanos() as u64 >= interval_ns + 2 * TIMER_LATENESS_NS
        && compute_transmission_ns(SOCKET_CAPACITY_BYTES, get_lowest_mbit(path)) >= interval_ns
}

impl AsyncRead for EmulatedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.receiver.segment_bytes == 0
            || this.receiver.arrival_ns != 0
            || this.receiver.in_flight.size_bytes == 0
        {
            this.drain_socket(context);
        }
        let receiver = &mut this.receiver;
        if receiver.segment_bytes == 0 && receiver.in_flight.size_bytes >= SEGMENT_HEADER_BYTES {
            receiver.arrival_ns = receiver.in_flight.get_u64_le();
            receiver.segment_bytes = receiver.in_flight.get_u32_le() as usize;
        }
        let available_bytes = receiver.segment_bytes.min(receiver.in_flight.size_bytes);
        if available_bytes == 0 {
            return this.poll_end(context).map(Ok);
        }
        if receiver.arrival_ns != 0 {
            ready!(receiver.timer.poll_deadline(context, receiver.arrival_ns));
            receiver.arrival_ns = 0;
        }
        let delivered_bytes = available_bytes.min(output.remaining());
        output.put((&mut receiver.in_flight).take(delivered_bytes));
        receiver.segment_bytes -= delivered_bytes;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for EmulatedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(data)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let available_bytes = slices.iter().map(|slice| slice.len()).sum();
        if available_bytes == 0 {
            return Poll::Ready(Ok(0));
        }
        if this.sender.segment_bytes == 0 {
            ready!(this.poll_send_window(context));
            this.start_segment(available_bytes);
        }
        let sender = &mut this.sender;
        loop {
            let mut parts = vec![IoSlice::new(&sender.header)];
            let mut remaining_bytes = sender.segment_bytes;
            for slice in slices {
                let part = &slice[..slice.len().min(remaining_bytes)];
                remaining_bytes -= part.len();
                parts.push(IoSlice::new(part));
            }
            let written_bytes = ready!(this.socket.poll_write(context, &parts))?;
            let header_bytes = written_bytes.min(sender.header.len());
            sender.header.drain(..header_bytes);
            let data_bytes = written_bytes - header_bytes;
            sender.segment_bytes -= data_bytes;
            if data_bytes > 0 || written_bytes == 0 {
                return Poll::Ready(Ok(data_bytes));
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Waits for the send window, so that the caller chooses its next batch as late as possible.
    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().poll_send_window(context).map(Ok)
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.shut_down_writes())
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::MemberId;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::Links;

    #[tokio::test]
    async fn a_reader_that_is_polled_continuously_gets_no_segment_before_its_arrival() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("links.json");
        Links::new(2, 2, 20.0..=20.0, None, 1)
            .write_file(&path)
            .unwrap();
        let [local, remote] = [0, 1].map(|member| {
            Arc::new(EmulatedNetwork::open_file(path.clone(), MemberId(member), true).unwrap())
        });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let mut sender = local.wrap_dialed_socket(socket, MemberId(1)).await.unwrap();
        let socket = listener.accept().await.unwrap().0;
        let mut receiver = remote.wrap_accepted_socket(socket).await.unwrap();
        for value in 0..20 {
            let sent_at = Instant::now();
            sender.write_u8(value).await.unwrap();
            // Any other event of a connection's task polls its reader too.
            let received = loop {
                tokio::select! {
                    biased;
                    received = receiver.read_u8() => break received.unwrap(),
                    () = tokio::task::yield_now() => {}
                }
            };
            let latency = sent_at.elapsed();
            assert_eq!(received, value);
            assert!(latency >= Duration::from_millis(20), "latency={latency:?}");
        }
    }
}
