//! The input slots of one job, with a summary whose update does not depend on their number.

use quorate_api::plan::SlotValue;
use quorate_engine::decided_plan::{Candidate, Certainty, Slot};
use quorate_types::ids::{BankId, BankSet};

/// The certainties that [`SlotCounts`] distinguishes, lowest first.
const CERTAINTIES: [Option<Certainty>; 4] = [
    None,
    Some(Certainty::Probable),
    Some(Certainty::Accepted),
    Some(Certainty::Decided),
];

/// A number of slots for each of [`CERTAINTIES`].
type SlotCounts = [usize; CERTAINTIES.len()];

/// What the steps of a job as a whole depend on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SlotSummary {
    pub has_any_input: bool,
    /// The certainty with which every submitter has a fresh input.
    pub input_certainty: Option<Certainty>,
    /// The certainty with which every slot has ended.
    pub end_certainty: Option<Certainty>,
}

pub(super) struct Slots {
    slots: Vec<Slot>,
    submitters: BankSet,
    /// The number of slots with a probable input, fresh or carried.
    record_count: usize,
    input_counts: SlotCounts,
    end_counts: SlotCounts,
}

impl Slots {
    /// Every bank is a submitter at first.
    pub(super) fn new(slots: Vec<Slot>) -> Self {
        Self::with_submitters(BankSet::with_all(slots.len()), slots)
    }

    pub(super) fn set_submitters(&mut self, submitters: BankSet) {
        if submitters != self.submitters {
            *self = Self::with_submitters(submitters, std::mem::take(&mut self.slots));
        }
    }

    fn with_submitters(submitters: BankSet, slots: Vec<Slot>) -> Self {
        let mut result = Self {
            slots,
            submitters,
            record_count: 0,
            input_counts: SlotCounts::default(),
            end_counts: SlotCounts::default(),
        };
        (0..result.slots.len()).for_each(|bank| result.add_to_counts(bank, 1));
        result
    }

    pub(super) fn as_slice(&self) -> &[Slot] {
        &self.slots
    }

    /// Returns whether the job waits for an input of `bank`.
    pub(super) fn is_submitter(&self, bank: usize) -> bool {
        self.submitters.contains(BankId::from_index(bank))
    }

    /// Returns whether an end of the slot of `bank` at `position` would leave a submitter without a timely input.
    pub(super) fn is_absence(&self, bank: usize, position: u32) -> bool {
        let is_late = |slot: &Slot| {
            let end = slot.find_end_before(position, Certainty::Probable);
            (end.record).is_some_and(|record| record.missed_occurrence.is_some())
        };
        self.is_submitter(bank) && (position == 0 || self.slots.get(bank).is_some_and(is_late))
    }

    pub(super) fn get_summary(&self) -> SlotSummary {
        let find_lowest = |counts: SlotCounts| {
            let index = counts.iter().position(|&count| count > 0);
            index.map_or(Some(Certainty::Decided), |index| CERTAINTIES[index])
        };
        SlotSummary {
            has_any_input: self.record_count > 0,
            input_certainty: find_lowest(self.input_counts),
            end_certainty: find_lowest(self.end_counts),
        }
    }

    /// Stores `candidate`, and returns whether that changes the summary or the probable plan.
    pub(super) fn record_value(
        &mut self,
        bank: usize,
        position: u32,
        candidate: Candidate<SlotValue>,
    ) -> bool {
        let Some(slot) = self.slots.get(bank) else {
            return false;
        };
        let is_new_value = slot.get_value(position, Certainty::Probable) != Some(&candidate.value);
        let summary = self.get_summary();
        self.add_to_counts(bank, -1);
        self.slots[bank].record_value(position, candidate);
        self.add_to_counts(bank, 1);
        summary != self.get_summary() || (is_new_value && summary.end_certainty.is_some())
    }

    fn add_to_counts(&mut self, bank: usize, increment: isize) {
        let (mut input_index, mut end_index, mut has_record) = (0, 0, false);
        for (index, certainty) in CERTAINTIES.into_iter().enumerate() {
            if let Some(end) = certainty.map(|certainty| self.slots[bank].find_end(certainty)) {
                has_record |= end.record.is_some();
                if end.has_timely_input() || !self.is_submitter(bank) {
                    input_index = index;
                }
                if end.is_closed {
                    end_index = index;
                }
            }
        }
        let counts = [
            &mut self.input_counts[input_index],
            &mut self.end_counts[end_index],
        ];
        for count in counts
            .into_iter()
            .chain(has_record.then_some(&mut self.record_count))
        {
            *count = count.wrapping_add_signed(increment);
        }
    }
}
