//! Derives the chain of rosters from the registers.
//!
//! Each proposal, approval and signature has a register of its own, and one register per version decides
//! among the proposals. So a change needs no message or stored state besides those of the registers.

mod consent;
mod keys;
mod requests;
mod verification;

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use quorate_agreement::register::{RegisterKey, Registers};
use quorate_api::roster_change::{RosterApproval, RosterProposal, is_key_rotation};
use quorate_api::statement::{Signatures, verify_statement};
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, MemberId, PartyId, encode_value};
use quorate_types::roster::{LinkSignature, LiveRoster, Roster};
use quorate_types::signed::{Signable, Signed};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::consent::verify_late_approval;
use self::keys::{
    build_approval_key, build_decision_key, build_proposal_key, build_signature_key,
    decode_proposal_key, encode_approval_group, encode_version_group,
};
pub(super) use self::keys::{is_approval_key, is_contestable_key, is_roster_key};

/// In a proposer's next position, it makes the proposal before it final. Only a final proposal is proposed for the
/// version's register, so one register orders that against a withdrawal, also for parties that know neither yet.
const FINAL_MARKER: [u8; 1] = [0];

/// What the register of a version decides. Every party checks it, since a peer can claim any decision.
#[derive(Serialize, Deserialize)]
struct Decision {
    proposal: Signed<RosterProposal>,
    /// Those of 2t+1 members that run parties, or none for a key rotation.
    approvals: Vec<Signed<RosterApproval>>,
}

/// A new party's statement that it is ready for this proposed epoch. Where [`needs_preparation`] holds, the
/// signatures of 2t+1 such parties follow the [`Decision`] in its register.
#[derive(Serialize)]
pub(crate) struct PartyPrepared(pub Digest);

impl Signable for PartyPrepared {
    const CONTEXT: &'static str = "quorate v5 party prepared";
}

/// Returns whether the decision of `proposal`, which leads to `roster`, has signatures on [`PartyPrepared`].
fn needs_preparation(proposal: &Signed<RosterProposal>, roster: &Roster) -> bool {
    proposal.value.requires_evidence && roster.get_epoch_version() == roster.get_version()
}

/// The last proposal of one member for the next version.
struct Proposal {
    position: u32,
    /// The proposal and its result, unless it is invalid or a withdrawal.
    content: Option<(Signed<RosterProposal>, Roster)>,
}

/// The roster of one party, and the pending changes of it.
pub(crate) struct Members {
    party: PartyId,
    identity: Arc<Identity>,
    /// The last decided version of this party's epoch.
    roster: LiveRoster,
    /// The last decided version, with the signatures that are known.
    chain: Roster,
    /// The last certified version that the process knows from any source.
    adopted_chain: Roster,
    proposals: BTreeMap<MemberId, Proposal>,
    /// The decided roster that starts the next epoch, or else the approved ones that would.
    successors: Vec<Roster>,
    /// The epoch of the successor whose parties are ready, with their unverified signatures on [`PartyPrepared`].
    permission: Option<(Digest, Signatures)>,
    /// Whether the epoch before this party's has retired, or does not exist.
    is_predecessor_retired: bool,
    /// Whether the registers have refused a value, which the next tick proposes again.
    has_refusal: bool,
}

impl Members {
    pub(crate) fn new(party: PartyId, roster: LiveRoster, identity: Arc<Identity>) -> Self {
        Self {
            party,
            identity,
            chain: Roster::clone(&roster),
            adopted_chain: Roster::clone(&roster),
            is_predecessor_retired: roster.get_epoch_version() == 0,
            roster,
            proposals: BTreeMap::new(),
            successors: Vec::new(),
            permission: None,
            has_refusal: false,
        }
    }

    pub(crate) fn get_roster(&self) -> &LiveRoster {
        &self.roster
    }

    /// Returns the last version that 2t+1 parties have signed. It may start another epoch.
    pub(crate) fn get_chain(&self) -> Roster {
        self.chain.get_certified_ancestor()
    }

    /// Returns the decided roster that starts the next epoch, or else the approved ones that would.
    pub(crate) fn list_successors(&self) -> &[Roster] {
        &self.successors
    }

    /// Returns the roster that starts the next epoch, once 2t+1 parties have signed it.
    pub(crate) fn get_certified_successor(&self) -> Option<&Roster> {
        (self.get_next_version().is_none() && self.get_chain() == self.chain).then_some(&self.chain)
    }

    /// Returns a version of the next epoch, if the registers or the certified chain have one. It needs no sync.
    pub(crate) fn find_decided_successor(&self) -> Option<Roster> {
        let is_later =
            |roster: &Roster| roster.get_epoch_version() > self.roster.get_epoch_version();
        ([&self.chain, &self.adopted_chain].into_iter())
            .find_map(|chain| chain.iter_epochs().take_while(is_later).last())
    }

    /// Lets this party propose the successor of `permission`, and no other.
    pub(super) fn permit_epoch(
        &mut self,
        registers: &mut Registers,
        permission: Option<(Digest, Signatures)>,
    ) {
        if self.permission != permission {
            self.permission = permission;
            registers.review_unproven_values();
            self.propose_values(registers);
        }
    }

    /// Lets this party sign a change of the parties, which proves the previous retirement to every process.
    pub(super) fn record_retirement(&mut self, registers: &mut Registers) {
        self.is_predecessor_retired = true;
        self.propose_values(registers);
    }

    /// Returns whether the parties of `roster` are this epoch's, or are ready.
    fn is_permitted(&self, roster: &Roster) -> bool {
        let permitted_epoch = self.permission.as_ref().map(|(epoch, _)| *epoch);
        [Some(self.roster.get_epoch()), permitted_epoch].contains(&Some(roster.get_epoch()))
    }

    fn find_successors(&self, registers: &Registers) -> Vec<Roster> {
        let starts_epoch = |roster: &Roster| roster.get_epoch() != self.roster.get_epoch();
        if starts_epoch(&self.chain) {
            return vec![self.chain.clone()];
        }
        (self.iter_proposals())
            .filter(|proposal| {
                starts_epoch(&proposal.1) && self.build_decision(registers, proposal).is_some()
            })
            .map(|(_, roster)| roster.clone())
            .unique_by(Roster::get_fingerprint)
            .collect()
    }

    /// Yields the proposals for the next version, each with the roster that it leads to.
    pub(crate) fn iter_proposals(&self) -> impl Iterator<Item = &(Signed<RosterProposal>, Roster)> {
        (self.proposals.values()).filter_map(|proposal| proposal.content.as_ref())
    }

    /// Yields the valid approvals that `member` has given to the decided versions from `first_version` on.
    pub(crate) fn iter_approvals<'a>(
        &'a self,
        registers: &'a Registers,
        member: MemberId,
        first_version: u32,
    ) -> impl DoubleEndedIterator<Item = (u32, RosterApproval)> + 'a {
        (first_version..=self.chain.get_version()).filter_map(move |version| {
            let fingerprint = self.chain.get_ancestor(version)?.get_fingerprint();
            let signed: Signed<RosterApproval> =
                read_decision(registers, &build_approval_key(fingerprint, member))?;
            let approval = *signed.verify_stored_signature(&self.chain).ok()?;
            ((signed.signer, approval.fingerprint) == (member, fingerprint))
                .then_some((version, approval))
        })
    }

    /// Returns the latest decided version that `member` has approved, or else the one that added it.
    pub(crate) fn get_approved_version(&self, registers: &Registers, member: MemberId) -> u32 {
        let first_version = self.chain.get_joining_version(member).unwrap_or_default();
        let last = self
            .iter_approvals(registers, member, first_version)
            .next_back();
        last.map_or(first_version, |(version, _)| version)
    }

    pub(super) fn handle_tick(&mut self, registers: &mut Registers) {
        if std::mem::take(&mut self.has_refusal) {
            self.propose_values(registers);
        }
    }

    /// Lets `certified` stand for the decisions that the registers lack. Returns whether it has the next version.
    pub(super) fn adopt_chain(&mut self, registers: &Registers, certified: &Roster) -> bool {
        self.adopted_chain.clone_from(certified);
        self.find_adopted_version(registers).is_some()
    }

    /// A change of the parties waits for the sync, which normally brings its proposal and its decision.
    fn find_adopted_version(&self, registers: &Registers) -> Option<Roster> {
        let roster = self.adopted_chain.get_ancestor(self.get_next_version()?)?;
        (roster.get_parent()?.get_fingerprint() == self.chain.get_fingerprint()
            && (registers.is_synced() || roster.get_epoch() == self.chain.get_epoch()))
        .then_some(roster)
    }

    /// Takes every step that the registers allow. Returns whether this party's roster has changed.
    pub(super) fn advance_chain(&mut self, registers: &mut Registers) -> bool {
        while let Some(roster) =
            (self.read_next_version(registers)).or_else(|| self.find_adopted_version(registers))
        {
            let (version, fingerprint) = (roster.get_version(), roster.get_fingerprint());
            tracing::info!(version, %fingerprint, "the roster has changed");
            if roster.get_epoch() != self.chain.get_epoch() {
                self.read_proposals(registers);
            }
            // A change of the parties stays pending for clients until the seal.
            self.proposals.retain(|_, proposal| {
                roster.get_epoch() != self.chain.get_epoch()
                    && proposal
                        .content
                        .as_ref()
                        .is_some_and(|(_, proposed)| proposed.get_fingerprint() == fingerprint)
            });
            self.chain = roster;
        }
        self.read_signatures(registers);
        self.read_proposals(registers);
        self.successors = self.find_successors(registers);
        self.propose_values(registers);
        registers.review_unproven_values();
        self.roster.advance_to(&self.chain)
    }

    /// Returns the number of the next version, unless the parties of another epoch decide it.
    fn get_next_version(&self) -> Option<u32> {
        (self.chain.get_epoch() == self.roster.get_epoch()).then(|| self.chain.get_version() + 1)
    }

    fn read_next_version(&self, registers: &Registers) -> Option<Roster> {
        let version = self.get_next_version()?;
        let value = registers.get_decision(&build_decision_key(version))?;
        let roster =
            (postcard::from_bytes(value).ok()).and_then(|value| self.verify_decision(&value));
        if roster.is_none() {
            tracing::error!(
                version,
                "the decided roster change is invalid or lacks approvals"
            );
        }
        roster
    }

    fn verify_decision(
        &self,
        Decision {
            proposal,
            approvals,
        }: &Decision,
    ) -> Option<Roster> {
        let roster = self.apply_proposal(proposal).ok()??;
        let is_approved = is_key_rotation(&roster, proposal.signer)
            || self
                .select_approvals(&roster, approvals.iter().cloned())
                .is_some();
        is_approved.then_some(roster)
    }

    /// Returns valid approvals of `proposed` by 2t+1 members that run parties, if `approvals` have them.
    fn select_approvals(
        &self,
        proposed: &Roster,
        approvals: impl Iterator<Item = Signed<RosterApproval>>,
    ) -> Option<Vec<Signed<RosterApproval>>> {
        let by_party = BTreeMap::from_iter(
            approvals.filter_map(|signed| Some((self.chain.get_party(signed.signer)?, signed))),
        );
        select_quorum(&self.chain, by_party.into_values().collect(), |signed| {
            (signed.verify_signature(&self.chain))
                .is_ok_and(|approval| approval.fingerprint == proposed.get_fingerprint())
        })
    }

    fn read_signatures(&mut self, registers: &Registers) {
        let Some(parent) = self
            .chain
            .get_parent()
            .filter(|_| self.get_chain() != self.chain)
        else {
            return;
        };
        let signatures = parent.get_parties().iter().filter_map(|party| {
            read_decision(
                registers,
                &build_signature_key(self.chain.get_version(), party),
            )
            .filter(|signature: &LinkSignature| signature.party == party)
        });
        let is_valid =
            |signature: &_| parent.verify_successor(self.chain.get_fingerprint(), signature);
        if let Some(signatures) = select_quorum(&parent, signatures.collect(), is_valid)
            && let Ok(chain) = self.chain.clone().with_signatures(signatures)
        {
            self.chain = chain;
        }
    }

    fn read_proposals(&mut self, registers: &Registers) {
        let Some(group) = self.get_next_version().map(encode_version_group) else {
            return;
        };
        let last_values =
            BTreeMap::from_iter(registers.iter_group(&group).filter_map(|(key, value)| {
                (decode_proposal_key(key).filter(|_| value[..] != FINAL_MARKER))
                    .map(|(proposer, position)| (proposer, (position, value)))
            }));
        for (proposer, (position, value)) in last_values {
            if self.proposals.get(&proposer).map(|known| known.position) < Some(position) {
                let content = (postcard::from_bytes::<Signed<RosterProposal>>(value).ok())
                    .filter(|signed| (signed.signer, signed.value.position) == (proposer, position))
                    .and_then(|signed| {
                        Some(signed.clone()).zip(self.apply_proposal(&signed).ok()?)
                    });
                self.proposals
                    .insert(proposer, Proposal { position, content });
            }
        }
    }

    /// Returns whether `proposal` is a key rotation that needs no approvals now. It yields to a change that
    /// a party's operator supports, because a member could otherwise void the approvals of its removal.
    fn is_exempt(
        &self,
        registers: &Registers,
        proposal: &(Signed<RosterProposal>, Roster),
    ) -> bool {
        let is_rotation = |(signed, roster): &(Signed<RosterProposal>, Roster)| {
            is_key_rotation(roster, signed.signer)
        };
        let has_support = |(signed, roster): &(Signed<RosterProposal>, Roster)| {
            let approvers = read_approvals(registers, roster.get_fingerprint()).into_iter();
            (approvers
                .map(|approval| approval.signer)
                .chain([signed.signer]))
            .any(|member| self.chain.get_party(member).is_some())
        };
        is_rotation(proposal)
            && !self
                .iter_proposals()
                .any(|other| !is_rotation(other) && has_support(other))
    }

    /// Returns what the register of the next version decides for `proposal`, if that has its approvals.
    fn build_decision(
        &self,
        registers: &Registers,
        proposal: &(Signed<RosterProposal>, Roster),
    ) -> Option<Decision> {
        let (signed, roster) = proposal;
        let approvals = match self.is_exempt(registers, proposal) {
            true => Vec::new(),
            false => self.select_approvals(
                roster,
                read_approvals(registers, roster.get_fingerprint()).into_iter(),
            )?,
        };
        Some(Decision {
            proposal: signed.clone(),
            approvals,
        })
    }

    /// Returns the signatures that follow the decision of `proposal`, which are none unless it needs them.
    fn select_preparations(
        &self,
        (signed, roster): &(Signed<RosterProposal>, Roster),
    ) -> Option<Signatures> {
        if !needs_preparation(signed, roster) {
            return Some(Signatures::default());
        }
        let (epoch, signatures) = self.permission.clone()?;
        let is_valid = |(party, signature): &_| {
            verify_statement(roster, *party, &PartyPrepared(epoch), signature).is_ok()
        };
        select_quorum(roster, signatures.0, is_valid).map(Signatures)
    }

    /// Signs the last version until a quorum has, and proposes the next one once it is approved.
    fn propose_values(&mut self, registers: &mut Registers) {
        let (version, fingerprint) = (self.chain.get_version(), self.chain.get_fingerprint());
        if let Some(parent) = self
            .chain
            .get_parent()
            .filter(|_| self.get_chain() != self.chain)
            .filter(|_| self.is_predecessor_retired || self.get_next_version().is_some())
        {
            let sign_version =
                || Some(parent.sign_successor(&self.identity, self.party, fingerprint));
            let key = build_signature_key(version, self.party);
            self.has_refusal |= !propose_once(registers, key, |_| sign_version());
        }
        if let Some(version) = self.get_next_version() {
            self.has_refusal |= !self.propose_version(registers, version);
        }
    }

    /// Makes the approved proposals for `version` final, and proposes a final one. Returns false if the
    /// registers cannot take a value now.
    fn propose_version(&self, registers: &mut Registers, version: u32) -> bool {
        let mut is_accepted = registers.is_synced();
        for proposal @ (signed, roster) in self.iter_proposals() {
            if !self.is_permitted(roster) {
                continue;
            }
            let next_key = build_proposal_key(version, signed.signer, signed.value.position + 1);
            let build_value = |registers: &Registers| {
                Some((
                    self.build_decision(registers, proposal)?,
                    self.select_preparations(proposal)?,
                ))
            };
            is_accepted &= match registers.get_decision(&next_key) {
                Some(value) if value[..] == FINAL_MARKER => {
                    propose_once(registers, build_decision_key(version), build_value)
                }
                _ => propose_once(registers, next_key, |registers| {
                    build_value(registers).map(|_| FINAL_MARKER)
                }),
            };
        }
        is_accepted
    }
}

/// Proposes the result of `build_value`, unless this party has a value for the register. Returns false if the
/// registers cannot take it now.
fn propose_once<T: Serialize>(
    registers: &mut Registers,
    key: RegisterKey,
    build_value: impl FnOnce(&Registers) -> Option<T>,
) -> bool {
    registers.is_synced()
        && (registers.has_own_value(&key)
            || registers.get_decision(&key).is_some()
            || build_value(registers).is_none_or(|value| {
                registers
                    .propose_value(key, encode_value(&value).into())
                    .is_ok()
            }))
}

/// Returns the first 2t+1 valid `candidates`. It checks none if they are fewer.
fn select_quorum<T>(
    roster: &Roster,
    candidates: Vec<T>,
    is_valid: impl Fn(&T) -> bool,
) -> Option<Vec<T>> {
    let quorum_size = roster.get_parameters().get_quorum_size();
    let candidates = (candidates.len() >= quorum_size).then_some(candidates)?;
    let selected = Vec::from_iter(candidates.into_iter().filter(is_valid).take(quorum_size));
    (selected.len() == quorum_size).then_some(selected)
}

fn read_decision<T: DeserializeOwned>(registers: &Registers, key: &RegisterKey) -> Option<T> {
    postcard::from_bytes(registers.get_decision(key)?).ok()
}

/// Returns the unverified approvals of the roster with `fingerprint`.
pub(super) fn read_approvals(
    registers: &Registers,
    fingerprint: Digest,
) -> Vec<Signed<RosterApproval>> {
    (registers.iter_group(&encode_approval_group(fingerprint)))
        .filter_map(|(_, value)| postcard::from_bytes(value).ok())
        .collect()
}
