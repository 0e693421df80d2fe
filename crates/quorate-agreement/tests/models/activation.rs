//! The new epoch of a roster change: nonce registers, activation, resharing and retirement.
//!
//! The old epoch's registers are atomic here, and its successor is certified. Register 0 of the new
//! epoch decides the dealers of one moved input. Each dealer set is an input with receipts as votes.

use itertools::{chain, iproduct};

use crate::cluster::{self, Cluster, Fault, Limits};
use crate::job::ONE_PLAN;
use crate::search::{
    PROGRESS, Protocol, assert_correct, assert_random_schedules, assert_violation,
};
use crate::vote::Value;

const FIRST_STORE: &str = "no store starts intact after a store of its party could vote";
const ERASURE: &str = "old shares are erased only if their replacement survives t lost disks";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    /// The successor lists 2t+1 nonces, and there are no nonce registers.
    SuccessorListsNonces,
    NonceIsOverwritten,
    RestoredStoreStartsIntact,
    VotePrecedesNonceDecision,
    RetirementLeavesNoncesOpen,
    RetirementPrecedesDecision,
    /// The retirement waits for n-t holders, so that every later quorum has t+1.
    RetirementNeedsSpareHolders,
    /// The seal needs 2t+1 decided nonces, whichever stores they belong to.
    NoncesPrecedeSeal,
    /// No store starts intact after the retirement.
    AbsentPartyIsDamaged,
    /// Until the retirement, only the store with the decided nonce starts intact.
    FirstStoreNeedsNonce,
    FirstStorePrecedesNonceDecision,
    SealedStoreProvesFirstStore,
    StateFileIsIgnored,
}

/// The state of a party's nonce register, relative to its current store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Nonce {
    #[default]
    Undecided,
    /// The store has the decided nonce, and has not started.
    Current,
    /// The store has the decided nonce, and is a detected backup.
    Restored,
    /// The store has started, or the register has decided another store or none.
    Used,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Store {
    nonce: Nonce,
    /// The party has lost a disk after the seal, or could not prove its first store at the retirement.
    has_failed: bool,
    /// Whether the party's store of the old epoch is lost, or was recovered with the seal.
    lacks_unsealed_store: bool,
    /// The state file names a store that could vote.
    is_in_state_file: bool,
    /// The party has lost a store that could vote.
    has_lost_votes: bool,
}

impl Store {
    /// A pending store neither sends nor answers a sync.
    fn is_pending(&self) -> bool {
        matches!(self.nonce, Nonce::Undecided | Nonce::Current)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    cluster: Cluster<Store>,
    is_sealed: bool,
    is_retired: bool,
    has_undetected_loss: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Party(cluster::Step),
    /// Like [`Fault::Wipe`], but the state file and the store of the old epoch stay.
    DeleteDirectory {
        party: usize,
    },
    RecoverOldStore {
        party: usize,
    },
    Seal,
    DecideNonce {
        party: usize,
        nonce: Nonce,
    },
    StartIntact {
        party: usize,
    },
    /// A party's first store, whose nonce was not decided, starts a sync as a damaged disk.
    StartDamaged {
        party: usize,
    },
    /// After the retirement, a store that is provably the first one starts a sync as an intact disk.
    StartEmpty {
        party: usize,
    },
    Retire,
}

#[derive(Clone)]
struct ActivationModel {
    limits: Limits,
    dealer_set_count: u8,
    defect: Option<Defect>,
}

impl ActivationModel {
    fn new(limits: Limits, dealer_set_count: u8) -> Self {
        Self {
            limits,
            dealer_set_count,
            defect: None,
        }
    }

    fn is_provably_first(&self, store: &Store) -> bool {
        !store.lacks_unsealed_store
            && (!store.is_in_state_file || self.defect == Some(Defect::StateFileIsIgnored))
    }

    fn damage_store(&self, state: &mut State, party: usize, fault: Fault) {
        let own = &mut state.cluster.parties[party];
        let store = &mut own.extension;
        store.has_lost_votes |= !own.is_damaged;
        store.is_in_state_file |= !own.is_damaged;
        store.has_failed |= state.is_sealed;
        store.nonce = match (store.nonce, fault) {
            (Nonce::Undecided, _) => Nonce::Undecided,
            (_, Fault::Wipe) => Nonce::Used,
            _ => Nonce::Restored,
        };
    }

    /// No store runs before the seal, so a fault then changes only its files.
    fn crash_party(&self, state: &mut State, party: usize, fault: Fault) {
        if fault != Fault::Restart {
            self.damage_store(state, party, fault);
        }
        match state.is_sealed {
            true => (state.cluster).apply_step(&self.limits, cluster::Step::Crash { party, fault }),
            false => state.cluster.fault_count += 1,
        }
    }
}

impl Protocol for ActivationModel {
    type State = State;
    type Step = Step;

    fn get_limits(&self) -> &Limits {
        &self.limits
    }

    fn create_state(&self) -> State {
        let mut cluster = Cluster::<Store>::new(&self.limits);
        for (party, own) in cluster.parties.iter_mut().enumerate() {
            own.is_damaged = true;
            if self.defect == Some(Defect::SuccessorListsNonces) && party < self.limits.get_slack()
            {
                own.extension.nonce = Nonce::Used;
            }
        }
        State {
            cluster,
            is_sealed: false,
            is_retired: false,
            has_undetected_loss: false,
        }
    }

    fn list_steps(&self) -> Vec<Step> {
        let parties = 0..self.limits.party_count;
        let dealer_sets = Vec::from_iter((0..self.dealer_set_count).map(Value::Input));
        chain!(
            iproduct!(parties.clone(), [Nonce::Used, Nonce::Current])
                .map(|(party, nonce)| Step::DecideNonce { party, nonce }),
            parties.flat_map(|party| [
                Step::StartIntact { party },
                Step::StartEmpty { party },
                Step::StartDamaged { party },
                Step::DeleteDirectory { party },
                Step::RecoverOldStore { party },
            ]),
            chain(
                self.limits.list_fault_steps(),
                self.limits.list_voting_steps(0, &dealer_sets)
            )
            .map(Step::Party),
            [Step::Seal, Step::Retire],
        )
        .collect()
    }

    fn get_cluster_step(step: Step) -> Option<cluster::Step> {
        match step {
            Step::Party(step) => Some(step),
            Step::DeleteDirectory { party } => Some(cluster::Step::Crash {
                party,
                fault: Fault::Wipe,
            }),
            _ => None,
        }
    }

    fn is_enabled(&self, state: &State, step: Step) -> bool {
        let get_store = |party: usize| &state.cluster.parties[party].extension;
        let has_defect = |defect| self.defect == Some(defect);
        let may_start_empty = |party: usize| {
            state.is_retired
                && self.is_provably_first(get_store(party))
                && !has_defect(Defect::AbsentPartyIsDamaged)
        };
        let may_copy_log = |party: usize| {
            !state.is_retired
                && state.cluster.parties[party].is_damaged
                && self.is_provably_first(get_store(party))
                && !has_defect(Defect::AbsentPartyIsDamaged)
                && !has_defect(Defect::FirstStoreNeedsNonce)
                && !has_defect(Defect::SuccessorListsNonces)
        };
        match step {
            Step::DeleteDirectory { .. } => Self::get_cluster_step(step)
                .is_some_and(|step| state.cluster.is_enabled(&self.limits, step)),
            // A sync that begins after the seal learns it.
            Step::RecoverOldStore { party } => {
                get_store(party).lacks_unsealed_store
                    && (!state.is_sealed || has_defect(Defect::SealedStoreProvesFirstStore))
            }
            Step::Seal => {
                let is_counted = |nonce| match has_defect(Defect::NoncesPrecedeSeal) {
                    true => nonce != Nonce::Undecided,
                    false => nonce == Nonce::Undecided,
                };
                let count = (state.cluster).count_parties(|own| is_counted(own.extension.nonce));
                !state.is_sealed
                    && (count >= self.limits.quorums.vote_count
                        || has_defect(Defect::SuccessorListsNonces))
            }
            Step::DecideNonce { .. }
                if !state.is_sealed && !has_defect(Defect::NoncesPrecedeSeal) =>
            {
                false
            }
            Step::StartIntact { .. } | Step::StartDamaged { .. } if !state.is_sealed => false,
            Step::StartEmpty { party } => {
                let own = &state.cluster.parties[party];
                own.is_damaged && !own.is_stopped && may_start_empty(party)
            }
            Step::Party(step) => {
                let is_permitted = match step {
                    cluster::Step::ReadPeer { party, peer } => {
                        !get_store(party).is_pending() && !get_store(peer).is_pending()
                            || has_defect(Defect::VotePrecedesNonceDecision)
                            || state.is_retired
                    }
                    // After the retirement no dealer is left, so only a repair supplies a share.
                    cluster::Step::Store { input, .. } => {
                        !state.is_retired
                            || state
                                .cluster
                                .count_parties(|peer| peer.holds_input(0, input))
                                > self.limits.threshold
                    }
                    cluster::Step::Endorse {
                        party,
                        value: Value::Input(input),
                        ..
                    } => state.cluster.parties[party].holds_input(0, input),
                    cluster::Step::Choose {
                        value: Value::Input(input),
                        ..
                    } => state.cluster.registers[0].has_receipts(input),
                    _ => true,
                };
                is_permitted && state.cluster.is_enabled(&self.limits, step)
            }
            // The proposal of a lost store can still win, and "none" is decided before the retirement.
            Step::DecideNonce {
                party,
                nonce: Nonce::Used,
            } => {
                get_store(party).nonce == Nonce::Undecided
                    && (get_store(party).has_failed
                        || state.cluster.registers[0].decision.is_some()
                            && !has_defect(Defect::RetirementLeavesNoncesOpen))
            }
            Step::DecideNonce { party, .. } => {
                get_store(party).nonce == Nonce::Undecided
                    || has_defect(Defect::NonceIsOverwritten)
                        && state.cluster.parties[party].is_damaged
            }
            Step::StartIntact { party } => match get_store(party).nonce {
                Nonce::Restored => has_defect(Defect::RestoredStoreStartsIntact),
                Nonce::Current => true,
                Nonce::Used => may_copy_log(party),
                Nonce::Undecided => {
                    may_copy_log(party) && has_defect(Defect::FirstStorePrecedesNonceDecision)
                }
            },
            Step::StartDamaged { party } => {
                let own = &state.cluster.parties[party];
                own.extension.nonce == Nonce::Used
                    && own.is_damaged
                    && !own.is_syncing
                    && !may_start_empty(party)
                    && !may_copy_log(party)
            }
            Step::Retire => {
                let register = &state.cluster.registers[0];
                let holder_count = (state.cluster).count_parties(|party| party.held_inputs[0] != 0);
                !state.is_retired
                    && (holder_count + self.limits.threshold >= self.limits.party_count
                        || !has_defect(Defect::RetirementNeedsSpareHolders))
                    && (register.decision.is_some()
                        || has_defect(Defect::RetirementPrecedesDecision)
                            && holder_count >= self.limits.quorums.vote_count)
            }
        }
    }

    fn apply_step(&self, state: &mut State, step: Step) {
        let cluster = &mut state.cluster;
        match step {
            Step::Party(cluster::Step::Crash { party, fault }) => {
                self.crash_party(state, party, fault);
                if fault == Fault::Wipe {
                    let store = &mut state.cluster.parties[party].extension;
                    (store.lacks_unsealed_store, store.is_in_state_file) = (true, false);
                }
            }
            Step::Party(step) => cluster.apply_step(&self.limits, step),
            Step::DeleteDirectory { party } => self.crash_party(state, party, Fault::Wipe),
            Step::RecoverOldStore { party } => {
                cluster.parties[party].extension.lacks_unsealed_store = false
            }
            Step::Seal => state.is_sealed = true,
            Step::StartEmpty { party } => {
                let own = &mut cluster.parties[party];
                state.has_undetected_loss |= own.extension.has_lost_votes;
                own.is_damaged = false;
                cluster.start_incarnation(party);
            }
            Step::DecideNonce { party, nonce } => {
                let store = &mut cluster.parties[party].extension;
                store.nonce = nonce;
                store.has_failed |= nonce == Nonce::Used && !self.is_provably_first(store);
            }
            Step::StartIntact { party } => {
                let own = &mut cluster.parties[party];
                if own.extension.nonce != Nonce::Undecided {
                    own.extension.nonce = Nonce::Used;
                }
                state.has_undetected_loss |= own.extension.has_lost_votes;
                cluster.start_voting(&self.limits, party);
            }
            Step::StartDamaged { party } => cluster.start_incarnation(party),
            Step::Retire => {
                state.is_retired = true;
                for party in &mut cluster.parties {
                    // No old party is left to copy from, so a store with the decided nonce syncs too.
                    if party.extension.is_pending()
                        && self.defect != Some(Defect::RetirementLeavesNoncesOpen)
                    {
                        party.extension.nonce = Nonce::Used;
                        party.extension.has_failed |= !self.is_provably_first(&party.extension);
                    }
                }
            }
        }
    }

    fn sort_parties(state: &mut State) {
        state.cluster.sort_parties();
    }

    fn check_invariants(&self, state: &State) -> Vec<(&'static str, bool)> {
        let cluster = &state.cluster;
        let is_durable = (0..self.dealer_set_count).any(|input| {
            cluster.registers[0]
                .decision
                .is_none_or(|value| value == Value::Input(input))
                && cluster.is_durable(&self.limits, 0, input)
        });
        vec![
            (FIRST_STORE, !state.has_undetected_loss),
            (ONE_PLAN, !cluster.has_conflict),
            (ERASURE, is_durable || !state.is_retired),
        ]
    }

    /// Like any sync, the activation needs n-2t running parties that have not failed.
    fn can_finish(&self, state: &State, stopped_parties: &[usize], steps: &[Step]) -> bool {
        let mut state = state.clone();
        state.cluster.stop_parties(&self.limits, stopped_parties);
        let source_count = state
            .cluster
            .count_parties(|party| !party.is_damaged || !party.extension.has_failed);
        self.run_steps(&mut state, steps.iter().copied());
        source_count < self.limits.quorums.source_count
            || state.is_retired && state.cluster.count_parties(|party| !party.is_voting()) == 0
    }

    fn is_goal(&self, state: &State) -> bool {
        state.is_retired
            && state.cluster.fault_count >= self.limits.fault_count
            && !state.cluster.has_excess_loss
    }
}

fn assert_defect(limits: Limits, defect: Defect, invariant: &'static str) {
    assert_violation(
        &ActivationModel {
            defect: Some(defect),
            ..ActivationModel::new(limits, 1)
        },
        invariant,
    );
}

#[test]
fn nonces_in_the_successor_block_the_activation_at_eleven_parties() {
    assert_defect(
        Limits::new(11, 0, 0),
        Defect::SuccessorListsNonces,
        PROGRESS,
    );
}

#[test]
fn nonces_before_the_seal_count_stores_that_are_lost() {
    assert_defect(Limits::new(4, 0, 2), Defect::NoncesPrecedeSeal, PROGRESS);
}

/// Three of 8 parties are absent until the retirement, and then three others stop.
#[test]
fn absent_parties_that_count_as_damaged_block_the_sync() {
    for (defect, expected) in [(None, true), (Some(Defect::AbsentPartyIsDamaged), false)] {
        let model = ActivationModel {
            defect,
            ..ActivationModel::new(Limits::new(8, 0, 0), 1)
        };
        let (mut state, steps) = (model.create_state(), model.list_steps());
        let is_early = |step: &Step| match step {
            Step::DecideNonce { party, .. } => *party < 5,
            Step::StartEmpty { .. } | Step::StartDamaged { .. } => false,
            _ => true,
        };
        model.run_steps(&mut state, steps.iter().copied().filter(is_early));
        assert!(state.is_retired);
        assert_eq!(model.can_finish(&state, &[0, 1, 2], &steps), expected);
    }
}

/// The nonces of three of 8 parties are decided as "none", and three others stop before the retirement.
#[test]
fn first_stores_that_need_their_nonces_block_the_retirement() {
    for (defect, expected) in [(None, true), (Some(Defect::FirstStoreNeedsNonce), false)] {
        let model = ActivationModel {
            defect,
            ..ActivationModel::new(Limits::new(8, 0, 0), 1)
        };
        let (mut state, steps) = (model.create_state(), model.list_steps());
        let is_early = |step: &Step| match *step {
            Step::DecideNonce { party, nonce } => party < 5 || nonce == Nonce::Used,
            Step::StartIntact { party } => party < 5,
            Step::StartDamaged { .. } | Step::Retire => false,
            _ => true,
        };
        model.run_steps(&mut state, steps.iter().copied().filter(is_early));
        assert_eq!(state.cluster.parties[7].extension.nonce, Nonce::Used);
        assert_eq!(model.can_finish(&state, &[0, 1, 2], &steps), expected);
    }
}

#[test]
fn retirement_that_needs_spare_holders_is_blocked_by_a_tolerated_outage() {
    for (defect, expected) in [
        (None, true),
        (Some(Defect::RetirementNeedsSpareHolders), false),
    ] {
        let model = ActivationModel {
            defect,
            ..ActivationModel::new(Limits::new(8, 0, 0), 1)
        };
        let (state, steps) = (model.create_state(), model.list_steps());
        assert_eq!(model.can_finish(&state, &[0, 1, 2], &steps), expected);
    }
}

#[test]
fn first_store_that_starts_before_its_nonce_decision_hides_a_lost_disk() {
    let defect = Defect::FirstStorePrecedesNonceDecision;
    assert_defect(Limits::new(3, 0, 1), defect, FIRST_STORE);
}

#[test]
fn old_store_that_is_recovered_after_the_seal_hides_a_lost_disk() {
    let defect = Defect::SealedStoreProvesFirstStore;
    assert_defect(Limits::new(3, 0, 1), defect, FIRST_STORE);
}

#[test]
fn old_store_without_the_state_file_hides_a_lost_directory() {
    assert_defect(
        Limits::new(3, 0, 1),
        Defect::StateFileIsIgnored,
        FIRST_STORE,
    );
}

#[test]
fn overwritten_nonce_hides_a_lost_disk() {
    assert_defect(Limits::new(4, 0, 1), Defect::NonceIsOverwritten, ERASURE);
}

#[test]
fn decided_nonce_in_a_backup_hides_a_lost_disk() {
    assert_defect(
        Limits::new(3, 0, 1).with_all_faults(),
        Defect::RestoredStoreStartsIntact,
        ERASURE,
    );
}

#[test]
fn vote_before_the_nonce_decision_is_forgotten() {
    assert_defect(
        Limits::new(3, 0, 2),
        Defect::VotePrecedesNonceDecision,
        FIRST_STORE,
    );
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_nonce_decision_after_the_retirement_hides_a_lost_disk() {
    assert_defect(
        Limits::new(4, 0, 2),
        Defect::RetirementLeavesNoncesOpen,
        FIRST_STORE,
    );
}

#[test]
fn retirement_before_the_decision_leaves_shares_of_different_dealer_sets() {
    let mut model = ActivationModel::new(Limits::new(4, 0, 0), 2);
    model.defect = Some(Defect::RetirementPrecedesDecision);
    assert_violation(&model, ERASURE);
}

#[test]
fn random_schedules_are_correct() {
    assert_random_schedules(|limits| ActivationModel::new(limits, 2), 50);
}

#[test]
fn activation_races_with_a_fault() {
    assert_correct(&ActivationModel::new(
        Limits::new(4, 0, 1).with_all_faults(),
        1,
    ));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_activation_with_two_faults() {
    assert_correct(&ActivationModel::new(
        Limits::new(3, 0, 2).with_all_faults(),
        1,
    ));
    assert_correct(&ActivationModel::new(Limits::new(4, 0, 2), 1));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_competing_dealer_sets() {
    assert_correct(&ActivationModel::new(Limits::new(4, 1, 0), 2));
    assert_correct(&ActivationModel::new(Limits::new(4, 0, 1), 2));
    assert_correct(&ActivationModel::new(Limits::new(3, 1, 1), 2));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_random_schedules() {
    assert_random_schedules(|limits| ActivationModel::new(limits, 2), 10_000);
}
