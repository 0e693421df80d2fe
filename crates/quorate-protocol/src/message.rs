//! Messages between parties, and their frames.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::action::Delivery;
use crate::ids::{PartyId, encode_value};
use crate::routing::LinkReport;
use crate::{directory, engine, register};

/// The first byte of a frame.
const FORMAT_VERSION: u8 = 1;

/// A message from one party to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Job specifications, keys and replicated content.
    Directory(directory::Message),
    /// Job execution.
    Engine(engine::Message),
    /// Write-once registers.
    Register(register::Message),
    /// Which links work.
    Heartbeat(Vec<LinkReport>),
    /// A message on its way around a cut link.
    Forward(Forward),
}

/// A message that other parties pass on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forward {
    /// The party that created the message.
    pub source: PartyId,
    /// The party that it is for.
    pub target: PartyId,
    /// How many more parties may pass it on.
    pub hop_limit: u8,
    /// How each of them queues it.
    pub delivery: Delivery,
    /// The frame of the message.
    #[serde(skip)]
    pub frame: Bytes,
}

/// Why a frame is not a message.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// The frame is empty or from an incompatible release.
    #[error("the frame does not start with format version {FORMAT_VERSION}")]
    UnknownVersion,
    /// The encoding is invalid.
    #[error("the frame is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

impl Message {
    /// Returns the pieces of the frame: the format version and the postcard encoding, then the bulk
    /// data, which is not copied.
    pub fn to_frame(&self) -> Vec<Bytes> {
        let head = encode_value(&(FORMAT_VERSION, self)).into();
        let payload = match self {
            Self::Engine(engine::Message::Job { payload, .. })
            | Self::Forward(Forward { frame: payload, .. }) => payload.clone(),
            _ => Bytes::new(),
        };
        [head, payload]
            .into_iter()
            .filter(|piece| !piece.is_empty())
            .collect()
    }

    /// Decodes the concatenated pieces of [`Self::to_frame`].
    pub fn from_frame(frame: Bytes) -> Result<Self, FrameError> {
        let content = frame
            .strip_prefix(&[FORMAT_VERSION])
            .ok_or(FrameError::UnknownVersion)?;
        let (mut message, rest) = postcard::take_from_bytes(content)?;
        if let Self::Engine(engine::Message::Job { payload, .. })
        | Self::Forward(Forward { frame: payload, .. }) = &mut message
        {
            *payload = frame.slice_ref(rest);
        }
        Ok(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::Digest;

    #[test]
    fn frame_matches_snapshot_and_carries_the_payload() {
        let message = Message::Engine(engine::Message::Job {
            plan: Digest([7; 32]),
            attempt: 2,
            body: engine::Body::Snapshot,
            payload: Bytes::from_static(b"data"),
        });
        let frame = Bytes::from(message.to_frame().concat());
        assert_eq!(frame, [&[1, 1, 1][..], &[7; 32], &[2, 3], b"data"].concat());
        assert_eq!(
            Message::from_frame(frame.clone())
                .unwrap()
                .to_frame()
                .concat(),
            frame
        );
    }

    #[test]
    fn frame_of_another_version_is_refused() {
        let outcome = Message::from_frame(Bytes::from_static(&[2, 3, 0]));
        assert!(matches!(outcome, Err(FrameError::UnknownVersion)));
    }
}
