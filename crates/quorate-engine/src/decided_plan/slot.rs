//! One bank's input slot: a chain of write-once registers.
//!
//! Position 0 decides the first input, a carried input, or absence. After a fresh input, each
//! position decides a replacement, a confirmation of the last input, or the end of the chain.
//!
//! A late input is saved like a fresh one, but the job still waits for a timely input that replaces it.
//!
//! A submission to an open slot succeeds only by winning a register. Neither the closing of the job
//! nor a proposal of an earlier submission that timed out can then take that register, and the
//! earlier submission cannot have proposed for a later one.

use quorate_api::limits::{MAX_REVISION_COUNT, MAX_SUBMISSION_COUNT};
use quorate_api::plan::{InputRecord, SlotValue};
use quorate_api::request::SlotStatus;

/// The decided or probable value of a register.
#[derive(Clone, Debug)]
pub struct Candidate<T> {
    /// The decoded value.
    pub value: T,
    /// How far the register has got with it.
    pub certainty: Certainty,
}

/// How likely a value is to be its register's decision. A walk along the chain follows the values of at
/// least one certainty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Certainty {
    /// This party has proposed or endorsed it.
    Probable,
    /// This party has accepted it, so the register gets a decision without any client.
    Accepted,
    /// It is the decision.
    Decided,
}

impl Certainty {
    /// Returns the certainty of a value that this party votes for.
    pub fn from_vote(is_accepted: bool) -> Self {
        match is_accepted {
            true => Self::Accepted,
            false => Self::Probable,
        }
    }
}

/// Where a walk along the chain ends.
pub struct ChainEnd<'a> {
    /// The last input.
    pub record: Option<&'a InputRecord>,
    pub fresh_count: u32,
    /// The number of fresh inputs and confirmations, which is the position of the next register.
    pub position: u32,
    /// Whether the chain is complete. If not, the register at `position` has no value yet.
    pub is_closed: bool,
}

impl ChainEnd<'_> {
    /// Returns whether a limit ends the chain, so that no register has to.
    pub fn is_at_limit(&self) -> bool {
        self.fresh_count >= MAX_REVISION_COUNT || self.position >= MAX_SUBMISSION_COUNT
    }

    /// Returns whether the last input was submitted to this job, and is not a late input for an earlier one.
    pub fn has_timely_input(&self) -> bool {
        (self.get_fresh_record()).is_some_and(|record| record.missed_occurrence.is_none())
    }

    fn get_fresh_record(&self) -> Option<&InputRecord> {
        self.record.filter(|_| self.fresh_count > 0)
    }
}

/// What the decided registers of a slot mean for a client's proposal.
#[derive(Debug, PartialEq, Eq)]
pub enum ProposalState<'a> {
    /// An earlier register is undecided at this party.
    Premature,
    /// The proposal's register is the first undecided one.
    Undecided,
    /// The proposal saved or confirmed `record`.
    Accepted {
        /// The revision of the saved input.
        revision: u32,
        /// The saved input.
        record: &'a InputRecord,
    },
    /// Another submission or the closing of the job won the register.
    Superseded,
}

/// The chain of registers that holds one bank's submissions to one job.
#[derive(Clone, Default)]
pub struct Slot {
    /// By position. Every retained job holds one per bank, so it has no spare capacity.
    values: Vec<Option<Candidate<SlotValue>>>,
}

impl Slot {
    /// Returns the slot whose registers have decided `chain`.
    pub fn from_chain(chain: Vec<SlotValue>) -> Self {
        let certainty = Certainty::Decided;
        let values = (chain.into_iter()).map(|value| Some(Candidate { value, certainty }));
        Self {
            values: values.collect(),
        }
    }

    /// Returns the decided values up to the end of the chain.
    pub fn to_chain(&self) -> Vec<SlotValue> {
        let end = self.find_end(Certainty::Decided);
        (0..end.position + u32::from(!end.is_at_limit()))
            .map_while(|position| self.get_value(position, Certainty::Decided).cloned())
            .collect()
    }

    /// Stores `candidate` at `position`, unless that register is decided.
    pub fn record_value(&mut self, position: u32, candidate: Candidate<SlotValue>) {
        if position < MAX_SUBMISSION_COUNT && self.get_value(position, Certainty::Decided).is_none()
        {
            let length = self.values.len().max(position as usize + 1);
            self.values.reserve_exact(length - self.values.len());
            self.values.resize(length, None);
            self.values[position as usize] = Some(candidate);
        }
    }

    /// Iterates over the inputs that any position names.
    pub fn iter_records(&self) -> impl Iterator<Item = &InputRecord> {
        let values = self
            .values
            .iter()
            .flatten()
            .map(|candidate| &candidate.value);
        values.filter_map(|value| value.get_record().or(value.get_expired_record()))
    }

    /// Returns the value at `position`, if it has at least this `certainty`.
    pub fn get_value(&self, position: u32, certainty: Certainty) -> Option<&SlotValue> {
        let candidate = self.values.get(position as usize)?.as_ref()?;
        (candidate.certainty >= certainty).then_some(&candidate.value)
    }

    /// Returns the input that the slot of an absent bank has decided to keep.
    pub fn get_expired_record(&self) -> Option<&InputRecord> {
        self.get_value(0, Certainty::Decided)?.get_expired_record()
    }

    /// Returns the last late input if a timely one has replaced it. A cancellation discards only the latter.
    pub fn find_replaced_late_record(&self) -> Option<&InputRecord> {
        let end = Some(self.find_end(Certainty::Decided)).filter(ChainEnd::has_timely_input)?;
        (0..end.position)
            .filter_map(|position| self.get_value(position, Certainty::Decided)?.get_record())
            .rfind(|record| record.missed_occurrence.is_some())
    }

    /// Returns whether the slot says, with this `certainty`, that its bank is no supplier.
    pub fn is_excluded(&self, certainty: Certainty) -> bool {
        self.get_value(0, certainty) == Some(&SlotValue::Excluded)
    }

    /// Follows the values of at least this `certainty` to the end of the chain.
    pub fn find_end(&self, certainty: Certainty) -> ChainEnd<'_> {
        self.find_end_before(u32::MAX, certainty)
    }

    /// Follows the registers at the positions below `position_limit`.
    pub fn find_end_before(&self, position_limit: u32, certainty: Certainty) -> ChainEnd<'_> {
        let mut end = ChainEnd {
            record: None,
            fresh_count: 0,
            position: 0,
            is_closed: false,
        };
        while !end.is_closed
            && end.position < position_limit
            && let Some(value) = self.get_value(end.position, certainty)
        {
            end.record = value.get_record().or(end.record);
            if matches!(
                value,
                SlotValue::Carried(_)
                    | SlotValue::Expired(_)
                    | SlotValue::Closed
                    | SlotValue::Excluded
            ) {
                end.is_closed = true;
            } else {
                end.fresh_count += u32::from(matches!(value, SlotValue::Fresh(_)));
                end.position += 1;
                end.is_closed = end.is_at_limit();
            }
        }
        end
    }

    /// Returns the state of a client's proposal of `value` for `position`.
    pub fn get_proposal_state(&self, position: u32, value: &SlotValue) -> ProposalState<'_> {
        let end = self.find_end_before(position.saturating_add(1), Certainty::Decided);
        let is_accepted = if end.position > position {
            self.get_value(position, Certainty::Decided) == Some(value)
        } else if end.is_closed {
            // The end of the chain makes the last input final, which is all that a confirmation needs.
            end.position == position && matches!(value, SlotValue::Confirmed { .. })
        } else if end.position == position {
            return ProposalState::Undecided;
        } else {
            return ProposalState::Premature;
        };
        match end.fresh_count.checked_sub(1).zip(end.record) {
            Some((revision, record)) if is_accepted => ProposalState::Accepted { revision, record },
            _ => ProposalState::Superseded,
        }
    }

    /// Returns the decided state, unless an accepted value is about to change it.
    pub fn get_settled_status(&self, is_cancelled: bool) -> Option<SlotStatus> {
        let end = self.find_end(Certainty::Decided);
        let kept_record = match is_cancelled && end.has_timely_input() {
            true => self.find_replaced_late_record(),
            false => end.get_fresh_record(),
        };
        let is_settled =
            end.is_closed || self.get_value(end.position, Certainty::Accepted).is_none();
        is_settled.then(|| SlotStatus {
            position: end.position,
            revision_count: end.fresh_count,
            amounts_tag: end.get_fresh_record().map(|record| record.amounts_tag),
            skip_flag: (end.get_fresh_record())
                .map(|record| record.skip_flag.clone())
                .unwrap_or_default(),
            file_commitment: (end.get_fresh_record()).and_then(|record| record.file_commitment),
            source_occurrence: (end.get_fresh_record())
                .and_then(InputRecord::get_source_occurrence),
            kept_occurrence: kept_record.and_then(InputRecord::get_source_occurrence),
            kept_tag: kept_record.map(|record| record.amounts_tag),
            is_closed: end.is_closed,
            ..SlotStatus::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decided_value_replaces_a_probable_one_and_is_final() {
        let (mut slot, confirmation) = (Slot::default(), SlotValue::Confirmed { nonce: 1 });
        let mut record_value = |value, certainty| {
            slot.record_value(0, Candidate { value, certainty });
            slot.get_settled_status(false)
                .map(|status| status.is_closed)
        };
        assert_eq!(
            record_value(confirmation.clone(), Certainty::Probable),
            Some(false)
        );
        assert_eq!(
            record_value(confirmation.clone(), Certainty::Accepted),
            None
        );
        assert_eq!(
            record_value(SlotValue::Closed, Certainty::Decided),
            Some(true)
        );
        assert_eq!(record_value(confirmation, Certainty::Accepted), Some(true));
    }

    #[test]
    fn proposal_after_an_undecided_position_is_premature() {
        let (slot, value) = (Slot::default(), SlotValue::Confirmed { nonce: 1 });
        assert_eq!(slot.get_proposal_state(0, &value), ProposalState::Undecided);
        assert_eq!(slot.get_proposal_state(1, &value), ProposalState::Premature);
    }
}
