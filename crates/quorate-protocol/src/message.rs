//! The envelopes of all components' messages and task outputs, and the frames between parties.

use std::convert::Infallible;

use bytes::Bytes;
use quorate_agreement::register;
use quorate_api::transfer;
use quorate_component::peers::{Authenticator, LinkReport};
use quorate_engine::{engine, preparation};
use quorate_transfer::content;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{PartyId, encode_value};
use quorate_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use crate::action::{AllComponents, Envelopes};
use crate::directory::{Announcement, ComparedLists, DecodedProgram, InputRefusal};
use crate::flag_keys::FlagKeyMessage;
use crate::inputs::{InputOutput, ReductionMessage, RepairMessage};
use crate::key_setup;
use crate::migration::results::SnapshotMessage;
use crate::resharing::{Announcements, ResharingOutput};
use crate::results::{ResultMessage, ResultOutput};
use crate::runs::{FailureQuery, FailureVote, LostInputs};
use crate::service::{RelayMessage, ServiceOutput};

/// The first byte of a frame.
const FORMAT_VERSION: u8 = 1;

/// A message from one party to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Job specifications, keys and replicated content.
    Directory(DirectoryMessage),
    /// Job execution.
    Engine(engine::Message),
    /// Write-once registers.
    Register(register::Message),
    /// Which links work.
    Heartbeat(Vec<LinkReport>),
    /// A message on its way around a cut link.
    Forward(Forward),
}

/// A message about jobs, their inputs or their keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectoryMessage {
    /// Replication of blobs.
    Content(content::Message),
    /// Generation of PRSS keys.
    KeySetup(key_setup::Message),
    /// The jobs and keys that the sender would archive, delete or fail.
    Retention(Announcement),
    /// A client's request or its response.
    Relay(RelayMessage),
    /// A bank's bundle on its way to the parties.
    Transfer(transfer::Message),
    /// Recovery of explicit input shares.
    Repair(RepairMessage),
    /// The sender has found that the inputs of these banks to a due job are lost.
    LostInputs(LostInputs),
    /// The sender has refused a bank's range proof.
    InputRefusal(InputRefusal),
    /// Who holds which dealers' bundles.
    Preparation(preparation::Message),
    /// The check and the recovery of stored results.
    Results(ResultMessage),
    /// The sender's signature on the failure of a job.
    FailureVote(FailureVote),
    /// A request for that signature.
    FailureQuery(FailureQuery),
    /// The dealers and the parity checks of what the previous roster epoch hands over.
    Resharing(Announcements),
    /// The snapshots of earlier releases that too few parties have.
    Snapshot(SnapshotMessage),
    /// The fragments and the resharing of sums of coded inputs.
    Reduction(ReductionMessage),
    /// Generation of the key for skip flags.
    FlagKey(FlagKeyMessage),
}

/// The output of a task, by the module that started it.
pub enum TaskOutput {
    /// A task of the content store.
    Content(Box<content::TaskOutput>),
    /// A task of a dealer.
    Preparation(Box<preparation::TaskOutput>),
    /// A task of the job directory.
    Program(Box<DecodedProgram>),
    /// A comparison of two counterparty lists.
    Lists(Box<ComparedLists>),
    /// A task of the input store.
    Input(Box<InputOutput>),
    /// A task for a client's request.
    Service(Box<ServiceOutput>),
    /// A task of the result store.
    Results(Box<ResultOutput>),
    /// A task of either side of a resharing.
    Resharing(Box<ResharingOutput>),
    /// A task of the execution engine.
    Engine(engine::TaskOutput),
}

impl Envelopes for AllComponents {
    type Message = Message;
    type TaskOutput = TaskOutput;
}

/// Implements `From<$source>` for `$envelope` with the function `$wrap`.
macro_rules! implement_from {
    ($envelope:ty { $($source:ty => $wrap:expr,)* }) => {$(
        impl From<$source> for $envelope {
            fn from(value: $source) -> Self {
                $wrap(value)
            }
        }
    )*};
}

implement_from!(Message {
    content::Message => |message| Self::Directory(DirectoryMessage::Content(message)),
    key_setup::Message => |message| Self::Directory(DirectoryMessage::KeySetup(message)),
    Announcement => |message| Self::Directory(DirectoryMessage::Retention(message)),
    RelayMessage => |message| Self::Directory(DirectoryMessage::Relay(message)),
    transfer::Message => |message| Self::Directory(DirectoryMessage::Transfer(message)),
    RepairMessage => |message| Self::Directory(DirectoryMessage::Repair(message)),
    FailureVote => |message| Self::Directory(DirectoryMessage::FailureVote(message)),
    FailureQuery => |message| Self::Directory(DirectoryMessage::FailureQuery(message)),
    InputRefusal => |message| Self::Directory(DirectoryMessage::InputRefusal(message)),
    LostInputs => |message| Self::Directory(DirectoryMessage::LostInputs(message)),
    preparation::Message => |message| Self::Directory(DirectoryMessage::Preparation(message)),
    ResultMessage => |message| Self::Directory(DirectoryMessage::Results(message)),
    SnapshotMessage => |message| Self::Directory(DirectoryMessage::Snapshot(message)),
    FlagKeyMessage => |message| Self::Directory(DirectoryMessage::FlagKey(message)),
    Announcements => |message| Self::Directory(DirectoryMessage::Resharing(message)),
    ReductionMessage => |message| Self::Directory(DirectoryMessage::Reduction(message)),
    engine::Message => Self::Engine,
    register::Message => Self::Register,
});

implement_from!(TaskOutput {
    content::TaskOutput => |output| Self::Content(Box::new(output)),
    preparation::TaskOutput => |output| Self::Preparation(Box::new(output)),
    ComparedLists => |output| Self::Lists(Box::new(output)),
    DecodedProgram => |output| Self::Program(Box::new(output)),
    InputOutput => |output| Self::Input(Box::new(output)),
    ResultOutput => |output| Self::Results(Box::new(output)),
    ResharingOutput => |output| Self::Resharing(Box::new(output)),
    ServiceOutput => |output| Self::Service(Box::new(output)),
    engine::TaskOutput => Self::Engine,
    Infallible => |output| match output {},
});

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
    /// Proves `source` to `target`.
    pub authenticator: Authenticator,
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
    /// The encoding was corrupted in the memory of its source, a relay or this party.
    #[error("the frame does not match its checksum")]
    WrongChecksum,
}

impl Message {
    /// Returns when the message was sent, if it is a report that later ones supersede.
    pub(crate) fn get_report_time(&self) -> Option<Timestamp> {
        match self {
            Self::Engine(engine::Message::Progress { sent_at, .. }) => Some(*sent_at),
            Self::Directory(DirectoryMessage::Preparation(message)) => Some(message.sent_at),
            _ => None,
        }
    }

    /// Returns the message of the engine, if this is one.
    pub(crate) fn get_engine_message(&self) -> Option<&engine::Message> {
        match self {
            Self::Engine(message) => Some(message),
            _ => None,
        }
    }

    /// Returns the pieces of the frame: the format version, the postcard encoding and the CRC-32 of
    /// both, then the bulk data, which is not copied.
    pub fn to_frame(&self) -> Vec<Bytes> {
        let mut head = encode_value(&(FORMAT_VERSION, self));
        head.extend(crc32fast::hash(&head).to_le_bytes());
        let payload = match self {
            Self::Engine(engine::Message::Job { payload, .. })
            | Self::Directory(DirectoryMessage::Content(content::Message::Data(_, payload)))
            | Self::Forward(Forward { frame: payload, .. }) => payload.clone(),
            _ => Bytes::new(),
        };
        [head.into(), payload]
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
        let checksum = crc32fast::hash(&frame[..frame.len() - rest.len()]).to_le_bytes();
        let rest = (rest.strip_prefix(&checksum)).ok_or(FrameError::WrongChecksum)?;
        if let Self::Engine(engine::Message::Job { payload, .. })
        | Self::Directory(DirectoryMessage::Content(content::Message::Data(_, payload)))
        | Self::Forward(Forward { frame: payload, .. }) = &mut message
        {
            *payload = frame.slice_ref(rest);
        }
        Ok(message)
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::{Digest, PlanDigest};

    use super::*;

    #[test]
    fn frame_matches_snapshot_and_carries_the_payload() {
        let message = Message::Engine(engine::Message::Job {
            plan: PlanDigest(Digest([7; 32])),
            attempt: engine::Attempt(2),
            body: engine::Body::Snapshot,
            payload: Bytes::from_static(b"data"),
        });
        let frame = Bytes::from(message.to_frame().concat());
        let head = [&[1, 1, 1][..], &[7; 32], &[2, 3]].concat();
        let checksum = crc32fast::hash(&head).to_le_bytes();
        assert_eq!(frame, [&head[..], &checksum, b"data"].concat());
        for bit in 0..8 * (head.len() + checksum.len()) {
            let mut corrupted = frame.to_vec();
            corrupted[bit / 8] ^= 1 << (bit % 8);
            assert!(Message::from_frame(corrupted.into()).is_err(), "bit {bit}");
        }
        assert_eq!(
            Message::from_frame(frame.clone())
                .unwrap()
                .to_frame()
                .concat(),
            frame
        );
    }

    #[test]
    fn chunk_of_a_blob_is_not_copied_into_its_frame_or_out_of_it() {
        let chunk = Bytes::from(vec![5; 1000]);
        let message = Message::from(content::Message::Data((Digest([7; 32]), 1), chunk.clone()));
        let pieces = message.to_frame();
        assert_eq!(pieces[1].as_ptr_range(), chunk.as_ptr_range());
        let frame = Bytes::from(pieces.concat());
        let decoded_pieces = Message::from_frame(frame.clone()).unwrap().to_frame();
        assert_eq!(decoded_pieces, pieces);
        assert_eq!(
            decoded_pieces[1].as_ptr(),
            frame[pieces[0].len()..].as_ptr()
        );
    }

    #[test]
    fn frame_of_another_version_is_refused() {
        let outcome = Message::from_frame(Bytes::from_static(&[2, 3, 0]));
        assert!(matches!(outcome, Err(FrameError::UnknownVersion)));
    }
}
