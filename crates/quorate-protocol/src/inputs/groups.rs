//! Which inputs of a plan the party adds up before the engine reads them.

use std::collections::BTreeMap;

use quorate_api::plan::{InputRecord, Plan, is_earlier_tag};
use quorate_types::ids::{BankId, BankSet, Digest};

use crate::directory::Job;

/// Names the rows of the input of `bank` to a report, and its batch under the holder rule of `job`. Inputs with
/// equal keys have the same row map in every job.
///
/// An input of release 0.2.0 or earlier has none, because it may have another encoding.
pub(super) fn find_rows_key(job: &Job, bank: usize, record: &InputRecord) -> Option<Digest> {
    // All inputs to a single job have its rows, and only some have terms.
    let rows = (record.occurrence.and(record.get_terms())).and_then(|terms| terms.rows);
    let layouts = job.input_layouts.as_ref()?;
    let batch_index = (layouts.holder_rule.map(|rule| rule.get_batch_index(bank)))
        .or(layouts.separates_banks.then_some(bank));
    (!is_earlier_tag(record.amounts_tag))
        .then(|| Digest::from_value("quorate v1 input rows", &(rows, batch_index)))
}

/// The included banks of a report's plan, in ascending order by [`find_rows_key`]. The engine reads the sum of
/// each group as the input of its first bank.
pub(crate) struct InputGroups(BTreeMap<Digest, Vec<usize>>);

impl InputGroups {
    pub(crate) fn from_plan(job: &Job, plan: &Plan) -> Self {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for bank in plan.get_included_banks() {
            if let Some(key) = plan.inputs[bank]
                .as_ref()
                .and_then(|record| find_rows_key(job, bank, record))
            {
                groups.entry(key).or_default().push(bank);
            }
        }
        Self(groups)
    }

    /// Returns [`quorate_circuit::ProgramContext::summed_banks`].
    pub(crate) fn list_summed_banks(&self) -> Vec<usize> {
        let mut banks = Vec::from_iter(self.0.values().flat_map(|banks| &banks[1..]).copied());
        banks.sort_unstable();
        banks
    }

    /// Returns `banks`, and the first bank of each group that has one of them.
    pub(crate) fn add_first_banks(&self, banks: &BankSet) -> BankSet {
        let has_bank = |group: &&Vec<usize>| {
            group
                .iter()
                .any(|&bank| banks.contains(BankId::from_index(bank)))
        };
        banks | &BankSet::from_indices(self.0.values().filter(has_bank).map(|group| group[0]))
    }

    /// Returns the key and the banks of the group that starts with `first_bank`.
    pub(super) fn find_group(&self, first_bank: usize) -> Option<(Digest, &[usize])> {
        let (key, banks) = self.0.iter().find(|(_, banks)| banks[0] == first_bank)?;
        Some((*key, banks))
    }
}
