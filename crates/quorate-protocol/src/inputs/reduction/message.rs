//! The messages and the task outputs of the reduction.

use quorate_api::coded_input::{CodedShare, Fault, Fragment};
use quorate_api::job_id::JobId;
use quorate_circuit::machine::Buffer;
use quorate_transfer::content::Urgency;
use quorate_types::ids::{Digest, PartySet};
use serde::{Deserialize, Serialize};

use crate::resharing::{DealerAnswer, DealerQuery};

/// Where a party finds the inputs of a sum. It never takes their list from a peer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum SumSource {
    /// The group that starts with this bank, in the party's own plan of this job.
    Plan(JobId, usize),
    /// The input with this header alone, for a change of the parties.
    Input(Digest),
}

impl SumSource {
    /// Returns the ID of the exchange of the sum or the opening `id`. Jobs can have equal sums, such as carried inputs,
    /// and each decides its own sharing. So the last bytes name the job, and the function is idempotent.
    pub(super) fn to_exchange_id(&self, mut id: Digest) -> Digest {
        if let Self::Plan(job, _) = self {
            let job = Digest::from_value("quorate v6 job of a sum", &job.with_report(None));
            id.0[24..].copy_from_slice(&job.0[24..]);
        }
        id
    }
}

/// What a [`Fragment`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    /// In an opening, the sender's share of the receiver's symbol.
    Symbol,
    /// The sender's sum of pieces, which in an opening includes the sender's symbol.
    Piece,
}

/// A step, and the index of a range of rows.
pub(super) type FragmentId = (Step, u32);

/// All that the sender awaits from its peers for one sum. It replaces the previous request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub(super) source: SumSource,
    pub(super) urgency: Urgency,
    pub(super) fragments: Vec<FragmentId>,
    /// The parties whose pieces the sender asks for. All are asked for their symbols.
    pub(super) piece_senders: PartySet,
    /// Whether a job of the sender waits for the sum.
    pub(super) is_awaited: bool,
    /// Whether it only repeats the previous request.
    pub(super) is_refresh: bool,
}

/// A message about the fragments of one sum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ExchangeMessage {
    /// Each fragment is sent once, as soon as the receiver has it.
    Request(Request),
    /// The answer to a request, which the first fragment of an exchange can precede.
    Fragment(FragmentId, Fragment),
    /// The answer to a refreshed request. It is queued behind the fragment, so a slow link causes no second copy.
    Sent(FragmentId),
    /// The fragment was lost or corrupted.
    Repeat(FragmentId),
    /// The sender has no share of the sum, because its seeds contradict these headers.
    Invalid(Vec<Digest>),
}

/// A message of the reduction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReductionMessage {
    /// Belongs to the exchange with this ID.
    Exchange(Digest, ExchangeMessage),
    /// With dealt randomness, to a dealer of a sum.
    Query(DealerQuery),
    /// From such a dealer.
    Answer(DealerAnswer),
}

/// A party's share of one range of a sum.
pub enum RangeShare {
    /// The result of an opening: the rows, with degree t.
    Rows(Buffer),
    /// The blocks, with degree 2t.
    Coded(CodedShare),
}

/// The output of a task of an exchange.
pub enum RangeOutput {
    /// This party's fragment of this step for each party.
    Fragments(Step, Result<Vec<Option<Fragment>>, Fault>),
    /// This party's share.
    Share(Result<RangeShare, Fault>),
}
