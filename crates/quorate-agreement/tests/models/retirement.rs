//! When an old party leaves a retired epoch, and when it erases its store.
//!
//! All old parties may be restored to their state before the change, which abandons it. Its certificate stays
//! available, and the added parties keep running. They confirm nothing, so only their number is modeled.
//! An added party with the certificate announces no nonce, so the last nonce decision follows the completeness.
//! The process that replaces a party with a lost key has no files to restore, and keeps running too.
//! So may at most n-(2t+1) parties that an earlier abandoned change has added: its repetition needs the others.

use itertools::{Itertools, chain, iproduct};

use crate::cluster::{self, Limits};
use crate::search::{Protocol, assert_correct, assert_violation};

const ERASURE: &str = "an abandoned retirement erases at most t stores, and none if a signer stays";
const QUORUM: &str = "no intact signer leaves its epoch after an abandoned retirement";
const JOINING: &str = "all parties of any running quorum of the new epoch join it";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    CertificateIsSufficient,
    /// Any old party that has left the epoch confirms its retirement.
    WipedPartyConfirms,
    SignerLeavesUnconfirmed,
    AllNonSignersErase,
    LeavingNeedsConfirmation,
    /// A signer that has lost its disk is presumed to confirm.
    FollowersAreIgnored,
    /// A process confirms by its member, although it has never had a key of the retired epoch.
    RekeyedPartyConfirms,
    /// A party leaves only for a quorum of the latest of two live epochs.
    EarlierLiveEpochIsIgnored,
    /// The confirmation of one party that an earlier change has added is sufficient.
    OneAddedPartyConfirms,
}

/// A live epoch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Epoch {
    Successor,
    /// A further change starts it, and replaces one staying party by an added one.
    Further,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct OldParty {
    /// It has a party in the new epoch.
    is_staying: bool,
    /// The change that starts [`Epoch::Further`] removes it.
    is_removed_later: bool,
    /// A process with a new key and an empty disk has replaced it.
    is_rekeyed: bool,
    /// It has not had a party in every earlier epoch.
    was_added: bool,
    /// It is not restored, although it has left the epoch.
    keeps_files: bool,
    is_signer: bool,
    /// Its store has the decisions of all nonce registers.
    has_nonces: bool,
    is_wiped: bool,
    has_left: bool,
    has_confirmation: bool,
    has_erased: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    parties: Vec<OldParty>,
    /// The new epoch holds all data that the old one has now.
    is_complete: bool,
    has_certificate: bool,
    was_restored: bool,
    fault_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Complete,
    LearnNonces { party: usize },
    Retire,
    RestoreAll,
    Wipe { party: usize },
    Rekey { party: usize },
    KeepFiles { party: usize },
    Confirm { party: usize, peer: usize },
    Leave { party: usize },
    Erase { party: usize },
}

#[derive(Clone)]
struct RetirementModel {
    limits: Limits,
    staying_count: usize,
    added_count: usize,
    /// A chain with a further change of the parties proves the retirement without naming its signers.
    has_known_signers: bool,
    /// Whether [`Epoch::Further`] is live too. The signers are then unknown.
    has_further_epoch: bool,
    /// The bit mask of the old parties that earlier changes have added.
    earlier_additions: u32,
    defect: Option<Defect>,
}

impl OldParty {
    fn is_party_of(&self, epoch: Epoch) -> bool {
        self.is_staying && !(epoch == Epoch::Further && self.is_removed_later)
    }
}

impl State {
    fn count_parties(&self, predicate: impl Fn(&OldParty) -> bool) -> usize {
        self.parties.iter().filter(|own| predicate(own)).count()
    }

    fn has_staying_signer(&self) -> bool {
        self.count_parties(|own| own.is_staying && own.is_signer) > 0
    }
}

impl RetirementModel {
    fn new(party_count: usize, staying_count: usize, added_count: usize) -> Self {
        Self {
            limits: Limits::new(party_count, 0, 2),
            staying_count,
            added_count,
            has_known_signers: true,
            has_further_epoch: false,
            earlier_additions: 0,
            defect: None,
        }
    }

    fn with_further_epoch(self) -> Self {
        Self {
            has_known_signers: false,
            has_further_epoch: true,
            ..self
        }
    }

    fn iter_live_epochs(&self) -> impl Iterator<Item = Epoch> {
        chain!(
            [Epoch::Successor],
            self.has_further_epoch.then_some(Epoch::Further)
        )
    }

    fn count_added_parties(&self, epoch: Epoch) -> usize {
        self.added_count + usize::from(epoch == Epoch::Further)
    }

    fn get_new_quorum_size(&self) -> usize {
        2 * (self.staying_count + self.added_count).div_ceil(4) + 1
    }

    /// Any t non-signers stand for the first t.
    fn may_erase(&self, state: &State, own: &OldParty) -> bool {
        let erased_count = state.count_parties(|own| own.has_erased && !own.has_confirmation);
        own.has_confirmation
            || self.defect == Some(Defect::CertificateIsSufficient)
            || (self.has_known_signers
                && !own.is_signer
                && !state.has_staying_signer()
                && (erased_count < self.limits.threshold
                    || self.defect == Some(Defect::AllNonSignersErase)))
    }

    fn serves_confirmation(&self, peer: &OldParty) -> bool {
        peer.has_left
            && (!peer.is_rekeyed || self.defect == Some(Defect::RekeyedPartyConfirms))
            && (peer.has_confirmation || self.defect == Some(Defect::WipedPartyConfirms))
    }

    fn may_confirm(&self, state: &State, peer: &OldParty, stopped_parties: &[usize]) -> bool {
        let confirming_count = (state
            .parties
            .iter()
            .positions(|own| self.serves_confirmation(own)))
        .filter(|party| !stopped_parties.contains(party))
        .count();
        self.serves_confirmation(peer)
            && (!peer.was_added
                || confirming_count > self.limits.get_slack()
                || self.defect == Some(Defect::OneAddedPartyConfirms))
    }

    fn may_complete_quorum(&self, state: &State, epoch: Epoch, stopped_parties: &[usize]) -> bool {
        let is_follower = |(party, peer): &(usize, &OldParty)| {
            peer.is_party_of(epoch) && peer.has_left && !stopped_parties.contains(party)
        };
        let follower_count = match self.defect {
            Some(Defect::FollowersAreIgnored) => 0,
            _ => state.parties.iter().enumerate().filter(is_follower).count(),
        };
        let staying_count = state.count_parties(|own| own.is_party_of(epoch));
        let absent_count = (staying_count - follower_count).min(self.limits.get_slack());
        self.count_added_parties(epoch) + follower_count + absent_count
            >= self.get_new_quorum_size()
    }

    fn may_leave(&self, state: &State, own: &OldParty, stopped_parties: &[usize]) -> bool {
        let is_needed = |epoch| {
            own.is_party_of(epoch) && self.may_complete_quorum(state, epoch, stopped_parties)
        };
        let ignored_count = usize::from(self.defect == Some(Defect::EarlierLiveEpochIsIgnored));
        let is_known_signer = own.is_signer
            && self.has_known_signers
            && self.defect != Some(Defect::SignerLeavesUnconfirmed);
        own.is_wiped
            || own.has_nonces
            || self.may_erase(state, own)
            || (!is_known_signer
                && self.defect != Some(Defect::LeavingNeedsConfirmation)
                && self.iter_live_epochs().skip(ignored_count).any(is_needed))
    }

    /// Returns the state after all steps of the old parties outside `stopped_parties`.
    fn run_parties(&self, state: &State, stopped_parties: &[usize]) -> State {
        let mut state = state.clone();
        let parties = (0..state.parties.len()).filter(|party| !stopped_parties.contains(party));
        loop {
            let previous_state = state.clone();
            for (party, peer) in iproduct!(parties.clone(), parties.clone()) {
                if self.may_confirm(&state, &state.parties[peer], stopped_parties) {
                    self.apply_step(&mut state, Step::Confirm { party, peer });
                }
                if self.may_leave(&state, &state.parties[party], stopped_parties) {
                    self.apply_step(&mut state, Step::Leave { party });
                }
                self.run_steps(&mut state, [Step::Erase { party }].into_iter());
            }
            if state == previous_state {
                return state;
            }
        }
    }

    /// The removed parties have exited.
    fn can_any_quorum_join(&self, state: &State, epoch: Epoch) -> bool {
        let min_count =
            (self.get_new_quorum_size()).saturating_sub(self.count_added_parties(epoch));
        (state.parties.iter().positions(|own| own.is_party_of(epoch)))
            .combinations(min_count.max(1))
            .all(|running| {
                let stopped = (0..state.parties.len()).filter(|party| !running.contains(party));
                let state = self.run_parties(state, &stopped.collect_vec());
                running.iter().all(|&party| state.parties[party].has_left)
            })
    }
}

impl Protocol for RetirementModel {
    type State = State;
    type Step = Step;

    fn get_limits(&self) -> &Limits {
        &self.limits
    }

    fn create_state(&self) -> State {
        let build_party = |party| OldParty {
            is_staying: party + self.staying_count >= self.limits.party_count,
            is_removed_later: self.has_further_epoch && party + 1 == self.limits.party_count,
            was_added: self.earlier_additions & (1u32 << party) != 0,
            ..OldParty::default()
        };
        State {
            parties: Vec::from_iter((0..self.limits.party_count).map(build_party)),
            is_complete: false,
            has_certificate: false,
            was_restored: false,
            fault_count: 0,
        }
    }

    fn list_steps(&self) -> Vec<Step> {
        let parties = 0..self.limits.party_count;
        chain!(
            [Step::Complete, Step::Retire, Step::RestoreAll],
            iproduct!(parties.clone(), parties.clone())
                .map(|(party, peer)| Step::Confirm { party, peer }),
            parties.flat_map(|party| [
                Step::LearnNonces { party },
                Step::Wipe { party },
                Step::Rekey { party },
                Step::KeepFiles { party },
                Step::Leave { party },
                Step::Erase { party },
            ]),
        )
        .collect()
    }

    fn get_cluster_step(_: Step) -> Option<cluster::Step> {
        None
    }

    fn is_enabled(&self, state: &State, step: Step) -> bool {
        let parties = &state.parties;
        match step {
            Step::Complete => !state.is_complete,
            Step::LearnNonces { party } => {
                let own = &parties[party];
                state.is_complete && !own.has_nonces && !own.has_left && !own.is_wiped
            }
            Step::Retire => {
                !state.has_certificate
                    && state.count_parties(|own| own.has_nonces) >= self.limits.quorums.vote_count
            }
            Step::RestoreAll => state.has_certificate && !state.was_restored,
            Step::Wipe { .. } => {
                state.has_certificate && state.fault_count < self.limits.fault_count
            }
            Step::Rekey { party } => {
                parties[party].is_staying && self.is_enabled(state, Step::Wipe { party })
            }
            Step::KeepFiles { party } => {
                !state.was_restored
                    && parties[party].was_added
                    && parties[party].has_left
                    && state.count_parties(|own| own.keeps_files) < self.limits.get_slack()
            }
            Step::Confirm { party, peer } => {
                !parties[party].has_confirmation && self.may_confirm(state, &parties[peer], &[])
            }
            Step::Leave { party } => {
                let own = &parties[party];
                state.has_certificate && !own.has_left && self.may_leave(state, own, &[])
            }
            Step::Erase { party } => {
                let own = &parties[party];
                own.has_left && !own.has_erased && !own.is_wiped && self.may_erase(state, own)
            }
        }
    }

    fn apply_step(&self, state: &mut State, step: Step) {
        let reset_party = |own: &mut OldParty, is_wiped| {
            *own = OldParty {
                is_staying: own.is_staying,
                is_removed_later: own.is_removed_later,
                is_rekeyed: own.is_rekeyed,
                was_added: own.was_added,
                is_signer: own.is_signer,
                is_wiped,
                ..OldParty::default()
            }
        };
        match step {
            Step::Complete => state.is_complete = true,
            Step::LearnNonces { party } => state.parties[party].has_nonces = true,
            Step::Retire => {
                state.has_certificate = true;
                (state.parties.iter_mut()).for_each(|own| own.is_signer = own.has_nonces);
            }
            Step::RestoreAll => {
                (state.is_complete, state.was_restored) = (false, true);
                for own in state.parties.iter_mut().filter(|own| !own.is_rekeyed) {
                    match own.keeps_files {
                        // It has no store of the repeated epoch.
                        true => {
                            (own.is_wiped, own.has_erased, own.has_nonces) = (true, false, false)
                        }
                        false => reset_party(own, false),
                    }
                }
            }
            Step::Wipe { party } => {
                state.fault_count += 1;
                reset_party(&mut state.parties[party], true);
            }
            Step::Rekey { party } => {
                self.apply_step(state, Step::Wipe { party });
                state.parties[party].is_rekeyed = true;
            }
            Step::KeepFiles { party } => state.parties[party].keeps_files = true,
            Step::Confirm { party, .. } => state.parties[party].has_confirmation = true,
            Step::Leave { party } => {
                let own = &mut state.parties[party];
                own.has_left = true;
                own.has_confirmation |= own.has_nonces;
            }
            Step::Erase { party } => state.parties[party].has_erased = true,
        }
    }

    fn sort_parties(state: &mut State) {
        state.parties.sort_unstable();
    }

    fn check_invariants(&self, state: &State) -> Vec<(&'static str, bool)> {
        let max_erased_count = match state.has_staying_signer() || !self.has_known_signers {
            true => 0,
            false => self.limits.threshold,
        };
        let left_count = state.count_parties(|own| own.is_signer && own.has_left && !own.is_wiped);
        vec![
            (
                ERASURE,
                state.is_complete || state.count_parties(|own| own.has_erased) <= max_erased_count,
            ),
            (
                QUORUM,
                state.is_complete || !self.has_known_signers || left_count == 0,
            ),
            (
                JOINING,
                !state.has_certificate
                    || state.was_restored
                    || (self.iter_live_epochs())
                        .all(|epoch| self.can_any_quorum_join(state, epoch)),
            ),
        ]
    }

    /// Once the removed signers have exited, one staying signer with its disk lets every running party erase its
    /// store, or n-2t such signers if earlier changes have added them. If no signer stays, fewer than t running parties keep theirs.
    fn can_finish(&self, state: &State, stopped_parties: &[usize], _: &[Step]) -> bool {
        if !state.has_certificate || state.was_restored {
            return true;
        }
        let exited = (state.parties.iter()).positions(|own| own.is_signer && !own.is_staying);
        let stopped = Vec::from_iter(exited.chain(stopped_parties.iter().copied()));
        let state = self.run_parties(state, &stopped);
        let running = (state.parties.iter().enumerate())
            .filter(|(party, own)| !stopped.contains(party) && !own.is_wiped)
            .map(|(_, own)| own);
        let kept_count = running.clone().filter(|own| !own.has_erased).count();
        let signers = running.filter(|own| own.is_signer);
        if signers.clone().any(|own| !own.was_added) || signers.count() > self.limits.get_slack() {
            return kept_count == 0;
        }
        state.has_staying_signer() || !self.has_known_signers || kept_count < self.limits.threshold
    }

    fn is_goal(&self, state: &State) -> bool {
        state.was_restored && state.is_complete && state.count_parties(|own| own.has_erased) > 0
    }
}

fn assert_defect(model: RetirementModel, defect: Defect, invariant: &'static str) {
    let defect = Some(defect);
    assert_violation(&RetirementModel { defect, ..model }, invariant);
}

fn assert_all_changes(party_count: usize, added_counts: &[usize]) {
    for (staying_count, &added_count, has_known_signers) in
        iproduct!(0..=party_count, added_counts, [true, false])
    {
        if staying_count + added_count >= 3 {
            let model = RetirementModel {
                has_known_signers,
                ..RetirementModel::new(party_count, staying_count, added_count)
            };
            assert_correct(&model);
            if !has_known_signers && staying_count > 0 {
                assert_correct(&model.with_further_epoch());
            }
        }
    }
}

#[test]
#[ignore = "second tier"]
fn confirmations_protect_the_stores_in_every_change_of_four_parties() {
    assert_all_changes(4, &[0, 1, 2, 3]);
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_changes_of_up_to_seven_parties() {
    for party_count in [3, 5, 6, 7] {
        assert_all_changes(party_count, &[0, 1, 3, 5]);
    }
}

#[test]
fn an_abandoned_certificate_alone_erases_the_only_stores() {
    let model = RetirementModel::new(4, 3, 1);
    assert_defect(model, Defect::CertificateIsSufficient, ERASURE);
}

#[test]
fn a_wiped_party_that_confirms_spreads_an_abandoned_retirement() {
    let model = RetirementModel::new(4, 3, 1);
    assert_defect(model, Defect::WipedPartyConfirms, ERASURE);
}

#[test]
fn signers_that_leave_without_a_confirmation_end_the_restored_epoch() {
    let model = RetirementModel::new(4, 2, 2);
    assert_defect(model, Defect::SignerLeavesUnconfirmed, QUORUM);
}

#[test]
fn all_non_signers_of_eight_parties_are_more_than_t() {
    let model = RetirementModel::new(8, 0, 4);
    assert_defect(model, Defect::AllNonSignersErase, ERASURE);
}

#[test]
fn a_party_that_waits_for_a_confirmation_blocks_a_quorum_of_added_parties() {
    let model = RetirementModel::new(4, 2, 2);
    assert_defect(model, Defect::LeavingNeedsConfirmation, JOINING);
}

#[test]
fn a_party_that_waits_for_a_wiped_signer_blocks_a_quorum() {
    let model = RetirementModel::new(4, 3, 1);
    assert_defect(model, Defect::FollowersAreIgnored, JOINING);
}

#[test]
fn a_rekeyed_party_that_confirms_spreads_an_abandoned_retirement() {
    let model = RetirementModel::new(4, 4, 0);
    assert_defect(model, Defect::RekeyedPartyConfirms, ERASURE);
}

#[test]
fn a_party_that_a_further_change_removes_blocks_a_quorum_of_the_earlier_live_epoch() {
    let model = RetirementModel::new(4, 2, 2).with_further_epoch();
    assert_defect(model, Defect::EarlierLiveEpochIsIgnored, JOINING);
}

#[test]
#[ignore = "second tier"]
fn confirmations_protect_the_stores_of_a_repeated_epoch() {
    for ((staying_count, added_count), earlier_additions, has_known_signers) in iproduct!(
        [(4, 0), (3, 1), (2, 2), (0, 4)],
        [0b1001, 0b1111],
        [true, false]
    ) {
        assert_correct(&RetirementModel {
            earlier_additions,
            has_known_signers,
            ..RetirementModel::new(4, staying_count, added_count)
        });
    }
}

#[test]
fn one_party_that_an_abandoned_change_has_added_confirms_the_next_abandoned_retirement() {
    let model = RetirementModel {
        earlier_additions: 0b1000,
        ..RetirementModel::new(4, 3, 1)
    };
    assert_defect(model, Defect::OneAddedPartyConfirms, ERASURE);
}
