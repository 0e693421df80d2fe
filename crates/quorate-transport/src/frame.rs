//! The frame header inside TLS: a kind byte and three little-endian `u32` fields.

use bytes::{Buf, BufMut};

use crate::config::MAX_MESSAGE_BYTES;
use crate::error::ConnectionError;

/// The size of an encoded [`Header`].
pub(crate) const HEADER_BYTES: usize = 13;

/// The largest payload of one frame.
pub(crate) const MAX_CHUNK_BYTES: usize = 16 << 10;

/// The number of messages that may be started and unfinished on one connection.
pub(crate) const MAX_PARTIAL_MESSAGES: usize = 64;

/// The limit on the summed sizes of those messages.
pub(crate) const MAX_PARTIAL_BYTES: usize = MAX_MESSAGE_BYTES + (64 << 20);

/// The start of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Header {
    /// The next `chunk_bytes` of a message follow.
    Chunk {
        message_id: u32,
        message_bytes: u32,
        chunk_bytes: u32,
    },
    /// The receiver discards a partial message.
    Abort { message_id: u32 },
    /// Shows that the link works, and measures its round-trip time.
    Keepalive(Keepalive),
    /// The party closes this client connection, because its organization has too many.
    ConnectionLimit,
    /// The party closes this client connection, because it has too many. The client may return after `retry_delay_ms`.
    Full {
        retry_delay_ms: u16,
        admitted_count: u32,
    },
    /// Names the sending process, before the first message between two parties.
    Process(ProcessId),
    /// The accepting party still checks whether the dialer is a duplicate.
    AdmissionPending,
    /// The party closes this connection, because the dialing peer is a duplicate. To a client, it
    /// says that the party's own process is one.
    Duplicate,
    /// All later frames of this direction are inside blocks, which may also arrive as datagrams.
    BlocksFollow,
    /// A block of `size_bytes` follows, which holds whole frames.
    Block { sequence: u64, size_bytes: u32 },
}

/// Random. It distinguishes the processes that have one identity key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProcessId(pub(crate) [u32; 3]);

/// Timestamps in wrapping microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Keepalive {
    /// The sender's clock.
    pub(crate) sent_at_us: u32,
    /// The last `sent_at_us` that the sender received, plus the time since it arrived.
    pub(crate) echo_us: Option<u32>,
    /// Whether the sender has reserved its link for its bank.
    pub(crate) is_link_reserved: bool,
    /// The KiB per second of bulk data that the sender's slow link takes from the receiver, or 0 without a limit.
    pub(crate) rate_limit_kib: u16,
}

impl Header {
    /// Appends the encoding to `output`.
    pub(crate) fn encode_into(self, output: &mut Vec<u8>) {
        let (kind, fields) = match self {
            Self::Chunk {
                message_id,
                message_bytes,
                chunk_bytes,
            } => (1, [message_id, message_bytes, chunk_bytes]),
            Self::Abort { message_id } => (2, [message_id, 0, 0]),
            Self::ConnectionLimit => (4, [0; 3]),
            Self::Full {
                retry_delay_ms,
                admitted_count,
            } => (10, [retry_delay_ms.into(), admitted_count, 0]),
            Self::Process(process) => (5, process.0),
            Self::AdmissionPending => (6, [0; 3]),
            Self::Duplicate => (7, [0; 3]),
            Self::BlocksFollow => (8, [0; 3]),
            Self::Block {
                sequence,
                size_bytes,
            } => (9, [sequence as u32, (sequence >> 32) as u32, size_bytes]),
            Self::Keepalive(Keepalive {
                sent_at_us,
                echo_us,
                is_link_reserved,
                rate_limit_kib,
            }) => (
                3,
                [
                    sent_at_us,
                    u32::from(echo_us.is_some())
                        | u32::from(is_link_reserved) << 1
                        | u32::from(rate_limit_kib) << 16,
                    echo_us.unwrap_or(0),
                ],
            ),
        };
        output.put_u8(kind);
        for field in fields {
            output.put_u32_le(field);
        }
    }

    /// Decodes a header.
    pub(crate) fn from_bytes(bytes: &[u8; HEADER_BYTES]) -> Result<Self, ConnectionError> {
        let mut input = &bytes[..];
        match (input.get_u8(), [(); 3].map(|()| input.get_u32_le())) {
            (1, [message_id, message_bytes, chunk_bytes]) => Ok(Self::Chunk {
                message_id,
                message_bytes,
                chunk_bytes,
            }),
            (2, [message_id, 0, 0]) => Ok(Self::Abort { message_id }),
            (3, [sent_at_us, flags, echo_us]) if flags & 0xfffc == 0 => {
                Ok(Self::Keepalive(Keepalive {
                    sent_at_us,
                    echo_us: (flags & 1 != 0).then_some(echo_us),
                    is_link_reserved: flags & 2 != 0,
                    rate_limit_kib: (flags >> 16) as u16,
                }))
            }
            (4, [0, 0, 0]) => Ok(Self::ConnectionLimit),
            (5, fields) => Ok(Self::Process(ProcessId(fields))),
            (6, [0, 0, 0]) => Ok(Self::AdmissionPending),
            (7, [0, 0, 0]) => Ok(Self::Duplicate),
            (8, [0, 0, 0]) => Ok(Self::BlocksFollow),
            (9, [low, high, size_bytes]) => Ok(Self::Block {
                sequence: u64::from(high) << 32 | u64::from(low),
                size_bytes,
            }),
            (10, [retry_delay_ms @ ..=0xffff, admitted_count, 0]) => Ok(Self::Full {
                retry_delay_ms: retry_delay_ms as u16,
                admitted_count,
            }),
            _ => Err(ConnectionError::Violation("unknown frame header")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_match_the_snapshot() {
        let chunk = Header::Chunk {
            message_id: 7,
            message_bytes: 0x0102,
            chunk_bytes: 3,
        };
        let keepalive = Header::Keepalive(Keepalive {
            sent_at_us: 5,
            echo_us: Some(9),
            is_link_reserved: true,
            rate_limit_kib: 258,
        });
        for (header, expected) in [
            (chunk, [1, 7, 0, 0, 0, 2, 1, 0, 0, 3, 0, 0, 0]),
            (
                Header::Abort { message_id: 7 },
                [2, 7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
            ),
            (
                Header::ConnectionLimit,
                [4, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
            ),
            (
                Header::Process(ProcessId([1, 2, 3])),
                [5, 1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0],
            ),
            (
                Header::AdmissionPending,
                [6, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
            ),
            (Header::Duplicate, [7, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]),
            (
                Header::BlocksFollow,
                [8, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
            ),
            (
                Header::Block {
                    sequence: 2 << 32 | 1,
                    size_bytes: 3,
                },
                [9, 1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0],
            ),
            (
                Header::Full {
                    retry_delay_ms: 0x0102,
                    admitted_count: 3,
                },
                [10, 2, 1, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0],
            ),
            (keepalive, [3, 5, 0, 0, 0, 3, 0, 2, 1, 9, 0, 0, 0]),
        ] {
            let mut encoded = Vec::new();
            header.encode_into(&mut encoded);
            assert_eq!(encoded, expected);
            assert_eq!(Header::from_bytes(&expected).unwrap(), header);
        }
    }
}
