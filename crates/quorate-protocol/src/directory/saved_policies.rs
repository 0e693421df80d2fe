//! The policy in a saved input, with the recipients that its bank's approvals add.

use quorate_agreement::register::Registers;
use quorate_api::input_terms::InputTerms;
use quorate_api::plan::InputRecord;
use quorate_api::policy::Policy;
use quorate_types::ids::{BankId, MemberId};
use quorate_types::roster::Roster;

use super::members::read_approvals;
use super::{Directory, Members};

/// Reads the policies of saved inputs.
pub(crate) struct SavedPolicies<'a> {
    roster: &'a Roster,
    members: &'a Members,
    registers: &'a Registers,
}

impl<'a> SavedPolicies<'a> {
    pub(crate) fn new(directory: &'a Directory) -> Self {
        Self {
            roster: directory.get_roster(),
            members: directory.get_members(),
            registers: directory.get_registers(),
        }
    }

    /// Returns the `record` of `bank` with those of `recipients` that its approvals add. A slot decides
    /// them, so all parties check the input against the same policy.
    pub(super) fn add_approved_recipients(
        &self,
        recipients: impl Iterator<Item = MemberId>,
        bank: usize,
        mut record: InputRecord,
    ) -> InputRecord {
        let recipients = Vec::from_iter(recipients.filter(|&recipient| {
            !record.approved_recipients.contains(&recipient)
                && self.is_added_by_approval(&record, BankId::from_index(bank), recipient)
                    == Some(true)
        }));
        record.approved_recipients.extend(recipients);
        record
    }

    /// Like [`Self::add_approved_recipients`], for all current members.
    pub(super) fn add_all_approved_recipients(
        &self,
        bank: usize,
        record: InputRecord,
    ) -> InputRecord {
        let members = self.roster.iter_members().map(|(member, _)| member);
        self.add_approved_recipients(members, bank, record)
    }

    /// Returns [`quorate_api::request::SlotStatus::saved_policy`] for the `record` of `bank`.
    pub(crate) fn build_saved_policy(&self, bank: BankId, record: &InputRecord) -> Option<Policy> {
        let (mut policy, member) = (
            record.get_terms()?.to_listed_policy(),
            self.roster.get_bank_member(bank)?,
        );
        let approved = self.add_all_approved_recipients(bank.to_index(), record.clone());
        let names = (approved.approved_recipients.iter())
            .filter_map(|&recipient| Some(self.roster.get_member(recipient)?.name.clone()));
        policy.recipients.extend(names);
        for (_, proposed) in self.members.iter_proposals() {
            let approvals = read_approvals(self.registers, proposed.get_fingerprint());
            if (approvals.iter()).any(|approval| {
                approval.signer == member && approval.value.approved_at >= record.committed_at
            }) {
                (policy.recipients).extend(proposed.get_change()?.added_clients.keys().cloned());
            }
        }
        Some(policy)
    }

    /// Returns `policy` without a minimum that covers all current banks. Earlier releases signed "all banks" as
    /// their number.
    pub(crate) fn generalize_bank_count(&self, mut policy: Policy) -> Policy {
        (policy.min_bank_count).take_if(|count| *count >= self.roster.get_banks().len());
        policy
    }

    /// Returns whether the `later` input of `bank` refuses a job that its `earlier` one accepts.
    pub(super) fn has_stricter_terms(
        &self,
        bank: usize,
        later: &InputRecord,
        earlier: &InputRecord,
    ) -> bool {
        let build_policy = |record| {
            let policy = self.build_saved_policy(BankId::from_index(bank), record)?;
            Some(self.generalize_bank_count(policy))
        };
        let needs_more_holders = |(later, earlier): (&InputTerms, &InputTerms)| {
            let holder_count = earlier.holder_rule.map_or(0, |rule| rule.min_count);
            later.min_holder_count > holder_count.max(earlier.min_holder_count)
        };
        (build_policy(later).zip(build_policy(earlier)))
            .is_some_and(|(later, earlier)| later.is_stricter_than(&earlier))
            || (later.get_terms().zip(earlier.get_terms())).is_some_and(needs_more_holders)
    }

    /// Returns whether `bank` has approved the joining of `recipient`, and has not left it out of `record` afterwards.
    fn is_added_by_approval(
        &self,
        record: &InputRecord,
        bank: BankId,
        recipient: MemberId,
    ) -> Option<bool> {
        let (member, terms) = (self.roster.get_bank_member(bank)?, record.get_terms()?);
        let (version, name) = (
            self.roster.get_joining_version(recipient)?,
            &self.roster.get_member(recipient)?.name,
        );
        // The approvals of a bank cover only the versions after the one that added it.
        if version <= self.roster.get_joining_version(member)?
            || terms.policy.recipients.contains(name)
        {
            return Some(false);
        }
        let approvals = terms.approvals.as_ref();
        let is_listed = approvals.is_some_and(|known| known.unapproved_recipients.contains(name));
        // An approval lists no bank as a recipient.
        let may_be_added = self.roster.get_bank(recipient).is_none()
            && approvals.is_none_or(|known| known.approved_version < version);
        if !is_listed && !may_be_added {
            return Some(false);
        }
        let approved_at = (self.members.iter_approvals(self.registers, member, version))
            .map(|(_, approval)| approval.approved_at)
            .min()?;
        Some(is_listed || approved_at >= record.committed_at)
    }
}
