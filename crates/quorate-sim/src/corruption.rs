//! Bit flips in the data that a party with faulty memory reads and sends.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use bytes::Bytes;
use quorate_api::request::{Response, ResponseBody, ResultShare};
use quorate_component::storage::ReadResult;
use quorate_engine::engine;
use quorate_protocol::action::Task;
use quorate_protocol::message::{DirectoryMessage, Message, TaskOutput};
use quorate_protocol::resharing::ResharingOutput;
use quorate_protocol::results::ResultMessage;
use quorate_protocol::{ExchangeMessage, ReductionMessage};
use quorate_transfer::content;
use quorate_types::identity::Identity;
use quorate_types::ids::{PartyId, encode_value};
use quorate_types::sealing::Sealed;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

const PIECE_PROBABILITY: f64 = 0.03;
const HEADER_PROBABILITY: f64 = 0.03;
const BLOB_PROBABILITY: f64 = 0.3;

/// Changes a message of the given sender before it is encoded.
pub type MessageFilter = Box<dyn FnMut(PartyId, &mut Message)>;

/// Returns the frame of `message`, with bits flipped before and after its checksum is computed.
pub fn encode_corrupted_frame(mut message: Message, random: &mut ChaCha8Rng) -> Bytes {
    corrupt_payload(&mut message, random);
    if matches!(message, Message::Engine(_) | Message::Heartbeat(_)) {
        corrupt_header(&mut message, random);
    }
    let mut pieces = message.to_frame();
    flip_bit(&mut pieces[0], HEADER_PROBABILITY, random);
    pieces.concat().into()
}

/// Flips a bit in any field of `message`, unless the result does not decode.
fn corrupt_header(message: &mut Message, random: &mut ChaCha8Rng) {
    let mut encoded = Bytes::from(encode_value(message));
    flip_bit(&mut encoded, HEADER_PROBABILITY, random);
    if let Ok((corrupted, [])) = postcard::take_from_bytes(&encoded)
        && let Message::Engine(engine::Message::Job {
            payload: original, ..
        }) = std::mem::replace(message, corrupted)
        && let Message::Engine(engine::Message::Job { payload, .. }) = message
    {
        *payload = original;
    }
}

/// Corrupts shares, opened values, checkpoints and bundles on their way to other parties.
fn corrupt_payload(message: &mut Message, random: &mut ChaCha8Rng) {
    match message {
        Message::Engine(engine::Message::Job {
            body: engine::Body::Snapshot,
            payload: data,
            ..
        })
        | Message::Directory(DirectoryMessage::Content(content::Message::Data(_, data))) => {
            flip_bit(data, BLOB_PROBABILITY, random);
        }
        Message::Directory(DirectoryMessage::Reduction(ReductionMessage::Exchange(
            _,
            ExchangeMessage::Fragment(_, fragment),
        ))) => flip_bit(&mut fragment.data, BLOB_PROBABILITY, random),
        Message::Directory(DirectoryMessage::Results(ResultMessage::Piece(.., data))) => {
            flip_bit(data, BLOB_PROBABILITY, random)
        }
        Message::Engine(engine::Message::Job { payload, .. }) => {
            flip_bit(payload, PIECE_PROBABILITY, random)
        }
        _ => {}
    }
}

/// Corrupts a blob after its checksum was verified, which makes the party compute on a wrong operand.
pub fn corrupt_read(result: &mut ReadResult, random: &mut ChaCha8Rng) {
    if let Ok(data) = result {
        flip_bit(data, BLOB_PROBABILITY, random);
    }
}

/// Corrupts a result share as if that had happened before `party` sealed it.
pub fn corrupt_response(
    response: &mut Response,
    party: PartyId,
    recipient: &Identity,
    random: &mut ChaCha8Rng,
) {
    let ResponseBody::ResultShare(result) = &mut response.body else {
        return;
    };
    let context = ResultShare::compute_sealing_context(
        result.plan.compute_digest(),
        (result.snapshot, result.format),
        0,
        party,
    );
    if let Ok(share) = result.share.open_ciphertext(recipient, context) {
        let mut share = Bytes::copy_from_slice(&share);
        flip_bit(&mut share, BLOB_PROBABILITY, random);
        result.share =
            Sealed::seal_plaintext(&recipient.get_public_keys(), context, &share, random)
                .expect("the key is valid");
    }
}

/// Runs a task of a party with faulty memory. If an input differs from an earlier read of it, a debug
/// build refuses to use its label again, and the task has no output. Any other panic fails the run.
pub fn run_corrupted_task(task: Task, random: &mut ChaCha8Rng) -> Option<TaskOutput> {
    let panic = match catch_unwind(AssertUnwindSafe(task.run)) {
        Ok(output) => return Some(corrupt_output(output, random)),
        Err(panic) => panic,
    };
    match panic.downcast_ref::<String>() {
        Some(message) if message.ends_with("is used for two purposes") => None,
        _ => resume_unwind(panic),
    }
}

/// Corrupts the pieces of a resharing after their dealer has computed them twice.
fn corrupt_output(mut output: TaskOutput, random: &mut ChaCha8Rng) -> TaskOutput {
    if let TaskOutput::Resharing(output) = &mut output
        && let ResharingOutput::Pieces(_, pieces) = &mut **output
    {
        (pieces.iter_mut()).for_each(|piece| flip_bit(&mut piece.data, BLOB_PROBABILITY, random));
    }
    output
}

fn flip_bit(data: &mut Bytes, probability: f64, random: &mut ChaCha8Rng) {
    if !data.is_empty() && random.random_bool(probability) {
        let mut corrupted = data.to_vec();
        corrupted[random.random_range(0..data.len())] ^= 1 << random.random_range(0..8);
        tracing::debug!(size_bytes = data.len(), "a bit is flipped");
        *data = corrupted.into();
    }
}
