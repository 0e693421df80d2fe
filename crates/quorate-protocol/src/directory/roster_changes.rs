//! What a change of the roster means for the jobs.
//!
//! A job gets one slot per bank of the version that it opens with, which fixes its circuit. For an
//! occurrence, the amendment chain decides that version. The closing names a version too, and the plan
//! omits the banks that this one has removed.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::Itertools;
use quorate_agreement::register::{RegisterKey, VersionedValues};
use quorate_api::plan::Closing;
use quorate_api::refusal::Refusal;
use quorate_api::request::ResponseBody;
use quorate_api::roster_change::RosterRequest;
use quorate_api::specification::JobInstance;
use quorate_types::ids::{MemberId, encode_value};
use quorate_types::roster::{LiveRoster, Roster};
use quorate_types::time::Timestamp;

use super::amendments::{AmendmentChain, append_version, split_chain_value};
use super::key_retirement::decode_closing;
use super::members::read_approvals;
use super::{Directory, Members};

/// The closings and the values of amendment chains, which name a version of this roster.
pub(super) struct RosterValues(pub LiveRoster);

impl VersionedValues for RosterValues {
    fn get_own_version(&self) -> u32 {
        self.0.get_version()
    }

    fn read_version(&self, key: &RegisterKey, value: &[u8]) -> Option<u32> {
        match decode_closing(key, value) {
            Some((closing @ Closing::Run { .. }, _)) => {
                Some(closing.find_roster(&self.0)?.get_version())
            }
            _ => Some(split_chain_value(key, value)?.1),
        }
    }

    fn write_own_version(&self, key: &RegisterKey, value: &[u8]) -> Option<Bytes> {
        Some(Bytes::from(match decode_closing(key, value) {
            Some((closing, suffix)) => [
                &encode_value(&Closing::new_run(&self.0, closing.get_key_epoch()?)),
                suffix,
            ]
            .concat(),
            None => append_version(split_chain_value(key, value)?.0, self.0.get_version()),
        }))
    }
}

impl Directory {
    pub(crate) fn get_members(&self) -> &Members {
        &self.members
    }

    pub(crate) fn serve_roster_request(
        &mut self,
        member: MemberId,
        request: &RosterRequest,
    ) -> Result<ResponseBody, Refusal> {
        match request {
            RosterRequest::Read { known_version } => {
                Ok(self.build_roster_answer(member, *known_version))
            }
            _ if !self.has_recovered_decisions() => Ok(ResponseBody::Busy),
            RosterRequest::Propose(proposal) => {
                self.members.accept_proposal(&mut self.registers, proposal)
            }
            RosterRequest::Approve(approval) => {
                self.members.accept_approval(&mut self.registers, approval)
            }
        }
    }

    /// Returns what the client of `member` lacks beyond `known_version`.
    pub(crate) fn build_roster_answer(&self, member: MemberId, known_version: u32) -> ResponseBody {
        let list_approvers = |proposed: &_| super::list_awaited_approvers(self, proposed);
        let view =
            (self.members).build_view(&self.registers, member, known_version, list_approvers);
        ResponseBody::Roster(Box::new(view))
    }

    /// Follows the chain of rosters. After a change, returns the members whose keys are no longer valid.
    pub(super) fn advance_roster(&mut self) -> Option<BTreeSet<MemberId>> {
        let previous = self.roster.get_snapshot().clone();
        self.members.advance_chain(&mut self.registers).then(|| {
            self.chain_ends
                .set_roster_version(self.roster.get_version());
            self.registers.handle_version_change();
            self.changed_jobs.append(&mut self.early_jobs);
            self.changed_jobs
                .extend(self.open_jobs.iter_jobs().cloned());
            (previous.iter_members())
                .filter_map(|(id, member)| {
                    (self.roster.get_member(id) != Some(member)).then_some(id)
                })
                .collect()
        })
    }

    /// Like [`Self::advance_roster`], with the versions of `certified` that no register has.
    pub(crate) fn adopt_chain(&mut self, certified: &Roster) -> Option<BTreeSet<MemberId>> {
        (self.members.adopt_chain(&self.registers, certified)).then(|| self.advance_roster())?
    }

    /// Returns `due_at`, or the later time at which 2t+1 members that ran parties had approved the removal of a
    /// bank that has made the job due. `closing` then names the version with that removal.
    pub(crate) fn add_removal_time(
        &self,
        closing: Closing,
        due_at: Timestamp,
        deadline_at: Timestamp,
    ) -> Timestamp {
        let find_removal_time = || {
            let roster = closing.find_roster(&self.roster)?;
            let parent = roster.get_parent()?;
            if &parent.get_banks() & &roster.get_banks() == parent.get_banks() {
                return None;
            }
            (read_approvals(&self.registers, roster.get_fingerprint()).into_iter())
                .filter(|approval| parent.get_party(approval.signer).is_some())
                .map(|approval| approval.value.approved_at)
                .sorted()
                .nth(parent.get_parameters().get_quorum_size() - 1)
        };
        (due_at < deadline_at)
            .then(find_removal_time)
            .flatten()
            .map_or(due_at, |time| time.clamp(due_at, deadline_at))
    }

    /// Returns the number of slots of `instance`, which is a guess until its `chain` has ended. After
    /// `None`, the job is advanced when the roster changes.
    pub(super) fn count_slots(
        &mut self,
        instance: &JobInstance,
        chain: &AmendmentChain,
    ) -> Option<usize> {
        let specification = instance.get_specification();
        let version = match chain.has_ended && !chain.awaits_banks {
            _ if !specification.follows_roster() => 0,
            true => chain.roster_version,
            false => chain.roster_version.max(self.roster.get_version()),
        };
        let roster = self
            .roster
            .get_ancestor(version.max(specification.roster_version));
        self.early_jobs
            .extend(roster.is_none().then(|| instance.get_id()));
        Some(roster?.get_bank_count())
    }
}
