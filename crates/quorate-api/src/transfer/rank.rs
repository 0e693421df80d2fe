//! The order in which all senders send and all receivers grant.

use quorate_types::ids::{Digest, PartyId};
use quorate_types::time::Timestamp;

use super::message::TransferId;

/// A larger transfer has its own lane, behind the others.
const MAX_SMALL_BYTES: u64 = 8 << 20;
/// A window holds few larger transfers. If all receivers took the same ones of a job, the other banks' uplinks would idle.
const MAX_COMMON_BYTES: u64 = 1 << 20;
const CONTEXT: &str = "quorate transfer order";
/// A slot's transfers beyond this number follow all first ones.
const MAX_PROMPT_COUNT: usize = 2;

/// A transfer's position in every queue. It follows from public data, so all parties work on the same inputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// Whether the bank is not the party's own.
    pub is_foreign: bool,
    /// Whether the transfer is large, repeated or for an unknown job, and so must not delay the others.
    pub is_deferred: bool,
    time: Timestamp,
    job: u64,
    /// Differs between jobs, or else one uplink would serve all receivers at a time.
    bank_position: u64,
    /// Makes the rank unique at its party.
    pub serial_number: u64,
}

impl Rank {
    /// Follows all transfers of the party's own bank, and no other.
    pub(super) const FIRST_FOREIGN: Self = Self {
        is_foreign: true,
        is_deferred: false,
        time: Timestamp(0),
        job: 0,
        bank_position: 0,
        serial_number: 0,
    };

    /// Follows all transfers.
    pub const LAST: Self = Self {
        is_foreign: true,
        is_deferred: true,
        time: Timestamp(u64::MAX),
        job: u64::MAX,
        bank_position: u64::MAX,
        serial_number: u64::MAX,
    };

    /// Returns whether the party knew the job when it ranked the transfer.
    pub fn is_job_known(self) -> bool {
        self.time < Self::LAST.time
    }

    /// Returns the rank of a foreign transfer at `party`, for a job with this
    /// [`crate::specification::JobInstance::compute_rank_time`]. `earlier_count` others are known for its slot.
    pub fn new(
        party: PartyId,
        id: &TransferId,
        time: Option<Timestamp>,
        size_bytes: u64,
        earlier_count: usize,
    ) -> Self {
        let job = Digest::from_value(CONTEXT, &id.job).to_prefix();
        Self {
            is_foreign: true,
            is_deferred: size_bytes > MAX_SMALL_BYTES
                || earlier_count >= MAX_PROMPT_COUNT
                || time.is_none(),
            time: time.unwrap_or(Timestamp(u64::MAX)),
            job,
            bank_position: Digest::from_value(
                CONTEXT,
                &(
                    job,
                    id.bank,
                    (size_bytes > MAX_COMMON_BYTES).then_some(party),
                ),
            )
            .to_prefix(),
            serial_number: 0,
        }
    }
}
