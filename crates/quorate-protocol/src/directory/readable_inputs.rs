//! Which of the needed inputs a job of this epoch can still read. Only those move to the next epoch.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::dealt_bundle::DealtBundle;
use quorate_api::plan::InputRecord;
use quorate_engine::decided_plan::Certainty;
use quorate_transfer::content::Urgency;
use quorate_types::ids::{BankId, Digest, MemberId};
use quorate_types::roster::Roster;
use quorate_types::time::Timestamp;

use super::members::read_approvals;
use super::{CarriedInputs, Directory, Job, JobId};

/// The most urgent use of one input.
#[derive(Clone, Copy)]
pub(crate) struct ReadableInput {
    pub bank: BankId,
    pub urgency: Urgency,
    /// Whether a job whose deadline has passed waits for it.
    pub is_overdue: bool,
    /// Whether only an amendment of the maximum age, or a follow-up that does not exist yet, can read it.
    pub is_optional: bool,
    /// The size of one party's explicit shares, or 0 until the job's program is known.
    pub size_bytes: usize,
}

impl ReadableInput {
    /// Returns whether the change to `successor`, and then the erasure of the old shares, wait for its bank's approval.
    /// Any other input moves only if the approval arrives before that erasure.
    pub(crate) fn awaits_approval(&self, successor: &Roster) -> bool {
        !self.is_optional
            && !(successor.get_change()).is_some_and(|change| change.drops_unapproved_inputs)
    }
}

impl Job {
    /// Yields the last decided input of each slot, whether it is used or expired, and the late input that a
    /// cancellation restores, while the job retains them.
    pub(crate) fn iter_saved_inputs(&self) -> impl Iterator<Item = (BankId, &InputRecord)> {
        ((0..).zip(self.get_slots())).flat_map(move |(bank, slot)| {
            let last = (slot.find_end(Certainty::Decided).record).or(slot.get_expired_record());
            (last.into_iter().chain(slot.find_replaced_late_record()))
                .filter(|record| self.references_blob(record.bundle.header.digest))
                .map(move |record| (BankId(bank), record))
        })
    }
}

/// Returns the readable inputs whose headers `is_selected` accepts, by header. `now` is a wall time.
pub(crate) fn list_readable_inputs(
    directory: &Directory,
    now: Timestamp,
    is_selected: impl Fn(Digest) -> bool,
) -> BTreeMap<Digest, ReadableInput> {
    let (mut inputs, banks) = (
        BTreeMap::<_, ReadableInput>::new(),
        directory.roster.get_banks(),
    );
    for (id, job) in &directory.jobs {
        let mut records = (job.iter_saved_inputs())
            .filter(|(_, record)| is_selected(record.bundle.header.digest))
            .peekable();
        if records.peek().is_none() {
            continue;
        }
        let (urgency, is_optional) = match find_input_urgency(directory, id, job) {
            Some(urgency) => (urgency, false),
            None if allows_follow_ups(job) => (Urgency::LOWEST, true),
            None => continue,
        };
        // A decided plan keeps the banks that were removed later.
        let suppliers = urgency.is_awaited().then(|| job.get_suppliers());
        let banks = suppliers.as_ref().unwrap_or(&banks);
        for (bank, record) in records.filter(|&(bank, _)| banks.contains(bank)) {
            let layout =
                (job.input_layouts.as_ref()).and_then(|layouts| layouts.banks.get(bank.to_index()));
            let input = inputs
                .entry(record.bundle.header.digest)
                .or_insert(ReadableInput {
                    bank,
                    urgency,
                    is_overdue: false,
                    is_optional: true,
                    size_bytes: layout
                        .map_or(0, |layout| DealtBundle::get_upload_size_bytes(layout)),
                });
            input.urgency = input.urgency.min(urgency);
            let end = job.get_slots()[bank.to_index()].find_end(Certainty::Decided);
            input.is_optional &= is_optional || end.record.is_none();
            input.is_overdue |= urgency.is_awaited() && now >= job.instance.get_deadline();
        }
    }
    inputs
}

/// Returns the members whose approvals the change to `successor` lacks, because it would move their inputs.
/// A key that it replaces may be lost or leaked, so the new key approves afterwards, and only the erasure waits.
pub(crate) fn list_awaited_approvers(
    directory: &Directory,
    successor: &Roster,
) -> BTreeSet<MemberId> {
    if successor.get_epoch() == directory.roster.get_epoch() {
        return BTreeSet::new();
    }
    let banks = successor.get_banks();
    let inputs = list_readable_inputs(directory, Timestamp::default(), |_| true).into_values();
    let mut members = BTreeSet::from_iter(
        (inputs.filter(|input| input.awaits_approval(successor) && banks.contains(input.bank)))
            .filter_map(|input| successor.get_bank_member(input.bank)),
    );
    members.retain(|&member| {
        let get_keys = |roster: &Roster| Some(roster.get_member(member)?.keys);
        get_keys(successor) == get_keys(&directory.roster)
    });
    for approval in read_approvals(&directory.registers, successor.get_fingerprint()) {
        members.remove(&approval.signer);
    }
    members
}

/// Returns how soon the inputs of the `job` with `id` may be read, by itself, by a later occurrence or by
/// a restatement. That depends on no clock: an occurrence counts as restatable until it is archived.
fn find_input_urgency(directory: &Directory, id: &JobId, job: &Job) -> Option<Urgency> {
    let Some(plan) = job.get_plan().map(|plan| &plan.value) else {
        return Some(Urgency::Ahead(job.instance.get_deadline().0));
    };
    let is_run = plan.closing.get_key_epoch().is_some();
    if is_run && !job.has_ended() && directory.find_inherited_plan(job).is_none() {
        return Some(Urgency::Needed(plan.get_due_time(&directory.roster).0));
    }
    if CarriedInputs::new(directory).is_carry_source(id) {
        let reader = id.get_successor().and_then(|id| directory.jobs.get(&id));
        return Some(Urgency::Ahead(
            reader.unwrap_or(job).instance.get_deadline().0,
        ));
    }
    (is_run && plan.get_restatement_deadline().is_some()).then_some(Urgency::LOWEST)
}

/// Like a restatement window, this lasts until `job` is archived.
fn allows_follow_ups(job: &Job) -> bool {
    job.get_plan().is_some_and(|plan| {
        plan.value.closing.get_key_epoch().is_some()
            && plan.value.get_follow_up_deadline().is_some()
    })
}
