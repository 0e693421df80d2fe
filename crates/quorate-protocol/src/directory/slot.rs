//! One bank's input slot: a chain of write-once registers.
//!
//! Revision 0 decides the first input, a carried input, or absence. After a fresh input, the next
//! revision decides a replacement or the end of the chain. A replacement and the closing of the
//! job therefore compete for one register, and exactly one of them wins.

use std::collections::BTreeMap;

use super::limits::MAX_REVISION_COUNT;
use super::plan::{InputRecord, SlotValue};
use super::request::SlotStatus;

/// The decided or probable value of a register.
#[derive(Clone, Debug)]
pub(super) struct Candidate<T> {
    pub(super) value: T,
    pub(super) is_decided: bool,
}

/// Which values a walk along the chain follows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Certainty {
    Decided,
    Probable,
}

/// Where a walk along the chain ends.
pub(super) struct ChainEnd<'a> {
    /// The last input.
    pub(super) record: Option<&'a InputRecord>,
    pub(super) fresh_count: u32,
    /// Whether the chain is complete. If not, revision `fresh_count` has no value yet.
    pub(super) is_closed: bool,
}

#[derive(Clone, Default)]
pub(super) struct Slot {
    revisions: BTreeMap<u32, Candidate<SlotValue>>,
}

impl Slot {
    pub(super) fn record_value(&mut self, revision: u32, candidate: Candidate<SlotValue>) {
        if self.get_value(revision, Certainty::Decided).is_none() {
            self.revisions.insert(revision, candidate);
        }
    }

    pub(super) fn get_value(&self, revision: u32, certainty: Certainty) -> Option<&SlotValue> {
        let candidate = self.revisions.get(&revision)?;
        (candidate.is_decided || certainty == Certainty::Probable).then_some(&candidate.value)
    }

    pub(super) fn find_end(&self, certainty: Certainty) -> ChainEnd<'_> {
        let mut end = ChainEnd {
            record: None,
            fresh_count: 0,
            is_closed: true,
        };
        while end.fresh_count < MAX_REVISION_COUNT {
            let Some(value) = self.get_value(end.fresh_count, certainty) else {
                end.is_closed = false;
                break;
            };
            end.record = value.get_record().or(end.record);
            if !matches!(value, SlotValue::Fresh(_)) {
                break;
            }
            end.fresh_count += 1;
        }
        end
    }

    /// Returns the decided state, unless an input may be about to change it.
    pub(super) fn get_settled_status(&self) -> Option<SlotStatus> {
        let end = self.find_end(Certainty::Decided);
        let is_settled = end.is_closed || !self.revisions.contains_key(&end.fresh_count);
        let fresh_record = end.record.filter(|_| end.fresh_count > 0);
        is_settled.then(|| SlotStatus {
            revision_count: end.fresh_count,
            amounts_tag: fresh_record.map(|record| record.amounts_tag),
            is_closed: end.is_closed,
        })
    }
}
