//! Reads frames and joins interleaved chunks into messages.

use std::collections::BTreeMap;
use std::io;

use bytes::{BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::config::MAX_MESSAGE_BYTES;
use crate::error::ConnectionError;
use crate::frame::{
    HEADER_BYTES, Header, Keepalive, MAX_CHUNK_BYTES, MAX_PARTIAL_BYTES, MAX_PARTIAL_MESSAGES,
    ProcessId,
};

/// The effect of one frame.
#[derive(Debug, PartialEq)]
pub(crate) enum Received {
    /// The frame completed a message.
    Message(Bytes),
    /// The frame extended or aborted a partial message, or has no content.
    Partial,
    /// The frame was a keepalive.
    Keepalive(Keepalive),
    /// The frame named the remote process.
    Process(ProcessId),
    /// The later frames are inside blocks.
    BlocksFollow,
}

struct PartialMessage {
    message_bytes: usize,
    data: Vec<u8>,
}

/// The partial messages of one connection.
#[derive(Default)]
pub(crate) struct Reassembler {
    partial_messages: BTreeMap<u32, PartialMessage>,
}

/// Returns the messages in `stream`, which holds what a connection received inside TLS, up to the
/// first invalid frame.
pub async fn decode_stream(mut stream: &[u8]) -> Vec<Bytes> {
    let mut reassembler = Reassembler::default();
    let mut messages = Vec::new();
    while let Ok((received, _)) = reassembler.read_frame(&mut stream).await {
        if let Received::Message(message) = received {
            messages.push(message);
        }
    }
    messages
}

impl Reassembler {
    pub(crate) fn has_partial_message(&self) -> bool {
        !self.partial_messages.is_empty()
    }

    /// Reads one frame, and returns its effect and its size in bytes.
    pub(crate) async fn read_frame(
        &mut self,
        input: &mut (impl AsyncRead + Unpin),
    ) -> Result<(Received, usize), ConnectionError> {
        let mut header = [0; HEADER_BYTES];
        input.read_exact(&mut header).await?;
        match Header::from_bytes(&header)? {
            Header::Keepalive(keepalive) => Ok((Received::Keepalive(keepalive), HEADER_BYTES)),
            Header::ConnectionLimit => Err(ConnectionError::ConnectionLimit),
            Header::Full {
                retry_delay_ms,
                admitted_count,
            } => Err(ConnectionError::Full {
                retry_delay: std::time::Duration::from_millis(retry_delay_ms.into()),
                admitted_count,
            }),
            Header::Process(process) => Ok((Received::Process(process), HEADER_BYTES)),
            Header::AdmissionPending => Ok((Received::Partial, HEADER_BYTES)),
            Header::Duplicate => Err(ConnectionError::Duplicate),
            Header::BlocksFollow => Ok((Received::BlocksFollow, HEADER_BYTES)),
            Header::Block { .. } => Err(ConnectionError::Violation("unexpected block frame")),
            Header::Abort { message_id } => {
                self.partial_messages.remove(&message_id);
                Ok((Received::Partial, HEADER_BYTES))
            }
            Header::Chunk {
                message_id,
                message_bytes,
                chunk_bytes,
            } => {
                let chunk_bytes = chunk_bytes as usize;
                let mut message =
                    self.take_message(message_id, message_bytes as usize, chunk_bytes)?;
                let mut chunk = (&mut message.data).limit(chunk_bytes);
                while chunk.has_remaining_mut() {
                    if input.read_buf(&mut chunk).await? == 0 {
                        return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
                    }
                }
                let received = if message.data.len() == message.message_bytes {
                    Received::Message(message.data.into())
                } else {
                    self.partial_messages.insert(message_id, message);
                    Received::Partial
                };
                Ok((received, HEADER_BYTES + chunk_bytes))
            }
        }
    }

    /// Checks a chunk header against the limits, and returns the message that the chunk extends.
    fn take_message(
        &mut self,
        message_id: u32,
        message_bytes: usize,
        chunk_bytes: usize,
    ) -> Result<PartialMessage, ConnectionError> {
        let message = match self.partial_messages.remove(&message_id) {
            Some(message) => message,
            None => self.allocate_message(message_bytes)?,
        };
        let remaining_bytes = message.message_bytes - message.data.len();
        if message.message_bytes != message_bytes
            || chunk_bytes > remaining_bytes.min(MAX_CHUNK_BYTES)
        {
            return Err(ConnectionError::Violation(
                "chunk_bytes does not fit message_bytes",
            ));
        }
        Ok(message)
    }

    fn allocate_message(&self, message_bytes: usize) -> Result<PartialMessage, ConnectionError> {
        if message_bytes > MAX_MESSAGE_BYTES {
            return Err(ConnectionError::Violation(
                "message_bytes exceeds the size limit",
            ));
        }
        let partial_messages = self.partial_messages.values();
        let partial_bytes: usize = partial_messages.map(|message| message.message_bytes).sum();
        if self.partial_messages.len() >= MAX_PARTIAL_MESSAGES
            || partial_bytes + message_bytes > MAX_PARTIAL_BYTES
        {
            return Err(ConnectionError::Violation(
                "partial messages exceed the reassembly limit",
            ));
        }
        Ok(PartialMessage {
            message_bytes,
            data: Vec::with_capacity(message_bytes),
        })
    }
}
