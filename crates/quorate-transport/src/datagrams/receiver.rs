//! Receives the blocks of one connection, from QUIC and from TCP.

use std::io;
use std::sync::Arc;

use futures_util::stream::{self, Stream, StreamExt};
use parking_lot::Mutex;
use quinn::Connection;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{Notify, watch};
use tokio_util::task::AbortOnDropHandle;

use super::DatagramEndpoint;
use super::receive_window::ReceiveWindow;
use super::shard::Shard;
use crate::connection::{BATCH_DURATION, MAX_BATCH_BYTES};
use crate::error::ConnectionError;
use crate::frame::{HEADER_BYTES, Header};
use crate::tls::SessionKey;

#[derive(Default)]
struct ReceiverState {
    window: Mutex<ReceiveWindow>,
    block_completed: Notify,
}

/// Accepts QUIC connections under one key, until it is dropped.
pub(crate) struct BlockReceiver {
    endpoint: Arc<DatagramEndpoint>,
    key: SessionKey,
    state: Arc<ReceiverState>,
    _task: AbortOnDropHandle<()>,
}

impl BlockReceiver {
    pub(super) fn new(endpoint: Arc<DatagramEndpoint>, key: SessionKey) -> Self {
        let state = Arc::<ReceiverState>::default();
        Self {
            _task: endpoint
                .spawn_task(state.clone().serve_connections(endpoint.register_key(&key))),
            endpoint,
            key,
            state,
        }
    }

    /// Yields all blocks in order. `input` is the rest of the TCP stream, which has only block frames.
    pub(crate) fn read_blocks(
        &self,
        input: impl AsyncRead + Unpin,
    ) -> impl Stream<Item = Result<Vec<u8>, ConnectionError>> {
        // Unlike a future, this stream keeps a partial frame while another branch is selected.
        let tcp_blocks = Box::pin(stream::unfold(input, |mut input| async move {
            Some((read_tcp_block(&mut input).await, input))
        }));
        stream::try_unfold(tcp_blocks, move |mut tcp_blocks| async move {
            loop {
                if let Some(block) = self.state.window.lock().take_block() {
                    return Ok(Some((block, tcp_blocks)));
                }
                // The sender does not repeat an acknowledged block, so that precedes the end of the stream.
                tokio::select! {
                    biased;
                    () = self.state.block_completed.notified() => {}
                    Some(outcome) = tcp_blocks.next() => {
                        let (sequence, block) = outcome?;
                        if !self.state.window.lock().insert_block(sequence, block) {
                            return Err(ConnectionError::Violation("a block on TCP follows a gap"));
                        }
                    }
                }
            }
        })
    }
}

impl Drop for BlockReceiver {
    fn drop(&mut self) {
        self.endpoint.unregister_key(&self.key);
    }
}

async fn read_tcp_block(
    input: &mut (impl AsyncRead + Unpin),
) -> Result<(u64, Vec<u8>), ConnectionError> {
    let mut header = [0; HEADER_BYTES];
    input.read_exact(&mut header).await?;
    match Header::from_bytes(&header)? {
        Header::Block {
            sequence,
            size_bytes,
        } if size_bytes as usize <= MAX_BATCH_BYTES => {
            let mut block = vec![0; size_bytes as usize];
            input.read_exact(&mut block).await?;
            Ok((sequence, block))
        }
        _ => Err(ConnectionError::Violation(
            "expected a block of at most one batch",
        )),
    }
}

impl ReceiverState {
    /// Serves the latest of `connections`.
    async fn serve_connections(
        self: Arc<Self>,
        mut connections: watch::Receiver<Option<Connection>>,
    ) {
        loop {
            let connection = connections.borrow_and_update().clone();
            let serve = async {
                if let Some(connection) = connection
                    && let Err(error) = self.serve_connection(&connection).await
                {
                    tracing::debug!(%error, "an accepted QUIC connection has ended");
                    connection.close(0u8.into(), &[]);
                }
                std::future::pending().await
            };
            let outcome = tokio::select! {
                outcome = connections.changed() => outcome,
                outcome = serve => outcome,
            };
            if outcome.is_err() {
                return;
            }
        }
    }

    async fn serve_connection(&self, connection: &Connection) -> io::Result<()> {
        let shard_received = Notify::new();
        let receive_shards = async {
            loop {
                let datagram = connection.read_datagram().await?;
                let shard = Shard::from_datagram(&datagram).ok_or(io::ErrorKind::InvalidData)?;
                let mut window = self.window.lock();
                let had_block = window.has_block();
                window.insert_shard(&shard);
                if window.has_block() && !had_block {
                    self.block_completed.notify_one();
                }
                shard_received.notify_one();
            }
        };
        let send_acknowledgements = async {
            loop {
                shard_received.notified().await;
                // The last acknowledgement of a burst is repeated, because its loss would cause a timeout.
                for _ in 0..2 {
                    tokio::time::sleep(BATCH_DURATION / 2).await;
                    let datagram = self.window.lock().build_acknowledgement().to_datagram();
                    connection
                        .send_datagram(datagram)
                        .map_err(io::Error::other)?;
                }
            }
        };
        tokio::select! {
            outcome = receive_shards => outcome,
            outcome = send_acknowledgements => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_complete_block_is_read_before_the_end_of_the_tcp_stream() {
        let endpoint = DatagramEndpoint::bind_address(([127, 0, 0, 1], 0).into()).unwrap();
        let receiver =
            BlockReceiver::new(Arc::new(endpoint), SessionKey::from_seed(&[1; 32]).unwrap());
        for sequence in 0..32 {
            let (output, input) = tokio::io::duplex(1);
            let mut blocks = Box::pin(receiver.read_blocks(input));
            assert!(blocks.next().now_or_never().is_none());
            assert!(receiver.state.window.lock().insert_block(sequence, vec![7]));
            receiver.state.block_completed.notify_one();
            drop(output);
            assert_eq!(blocks.next().await.unwrap().unwrap(), [7]);
        }
    }
}
