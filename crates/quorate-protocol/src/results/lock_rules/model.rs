//! An exhaustive search over the [`LockRules`] for one result.
//!
//! There are no timers: a party may get a file of any sharing, and lock it, at any time. A report stays deliverable
//! for ever. A restart can undo a confirmation, which a party reports before it is durable.

use stateright::{Checker, Model, Property};

use super::LockRules;

const SAFETY: &str = "after the retirement, t+1 parties have files of one sharing";
const COVERAGE: &str = "the previous epoch retires after a party has locked two sharings";
const SHARING_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum File {
    #[default]
    Missing,
    Provisional(usize),
    Locked(usize),
    Confirmed(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Party {
    file: File,
    /// By sharing, whether any disk of the party has had its lock.
    reported_locks: [bool; SHARING_COUNT],
    has_reported_completion: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    parties: Vec<Party>,
    lost_disk_count: usize,
}

#[derive(Clone, Copy)]
struct LockModel {
    party_count: usize,
    threshold: usize,
    sharing_count: usize,
    rules: LockRules,
    is_lock_durable: bool,
}

impl LockModel {
    fn new(party_count: usize, threshold: usize, sharing_count: usize) -> Self {
        Self {
            party_count,
            threshold,
            sharing_count,
            rules: LockRules::new(party_count, threshold),
            is_lock_durable: true,
        }
    }

    fn is_safe(self) -> bool {
        let checker = self.checker().spawn_dfs().join();
        println!(
            "n={}: {} states",
            self.party_count,
            checker.unique_state_count()
        );
        checker.assert_any_discovery(COVERAGE);
        let violation = checker.discovery(SAFETY);
        violation
            .inspect(|path| println!("{:?}", path.last_state()))
            .is_none()
    }

    fn is_retired(&self, state: &State) -> bool {
        let reports = state
            .parties
            .iter()
            .filter(|party| party.has_reported_completion);
        reports.count() > 2 * self.threshold
    }
}

impl Model for LockModel {
    type State = State;
    /// A party's index and its next file, which is missing after a lost disk.
    type Action = (usize, File);

    fn init_states(&self) -> Vec<State> {
        let parties = vec![Party::default(); self.party_count];
        vec![State {
            parties,
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let count_locks = |sharing: usize| {
            (state
                .parties
                .iter()
                .filter(|party| party.reported_locks[sharing]))
            .count()
        };
        for (index, party) in state.parties.iter().enumerate() {
            let mut add_action =
                |is_enabled: bool, file| actions.extend(is_enabled.then_some((index, file)));
            add_action(state.lost_disk_count < self.threshold, File::Missing);
            for sharing in 0..self.sharing_count {
                let lock_count = count_locks(sharing);
                match party.file {
                    File::Missing | File::Provisional(_) => add_action(true, File::Locked(sharing)),
                    File::Locked(own) if own == sharing => {
                        add_action(
                            lock_count >= self.rules.confirming_lock_count,
                            File::Confirmed(own),
                        );
                        add_action(!self.is_lock_durable, File::Provisional(own));
                    }
                    File::Locked(_) => add_action(
                        lock_count >= self.rules.replacing_lock_count,
                        File::Locked(sharing),
                    ),
                    File::Confirmed(own) => add_action(own == sharing, File::Locked(own)),
                }
            }
        }
    }

    fn next_state(&self, state: &State, (index, file): Self::Action) -> Option<State> {
        let mut state = state.clone();
        let party = &mut state.parties[index];
        party.file = file;
        match file {
            File::Missing => state.lost_disk_count += 1,
            File::Provisional(_) => {}
            File::Locked(sharing) => party.reported_locks[sharing] = true,
            File::Confirmed(_) => party.has_reported_completion = true,
        }
        state.parties.sort_unstable();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // A provisional file does not count, because a late resharing may replace it.
            Property::<Self>::always(SAFETY, |model, state| {
                let count_files = |sharing| {
                    let files = [File::Locked(sharing), File::Confirmed(sharing)];
                    (state
                        .parties
                        .iter()
                        .filter(|party| files.contains(&party.file)))
                    .count()
                };
                !model.is_retired(state)
                    || (0..SHARING_COUNT).any(|sharing| count_files(sharing) > model.threshold)
            }),
            Property::<Self>::sometimes(COVERAGE, |model, state| {
                let has_two_locks = |party: &Party| party.reported_locks[..2] == [true; 2];
                model.is_retired(state) && state.parties.iter().any(has_two_locks)
            }),
        ]
    }
}

#[test]
fn a_retired_result_survives_t_lost_disks() {
    assert!(LockModel::new(3, 1, 3).is_safe());
    assert!(LockModel::new(4, 1, 3).is_safe());
    assert!(LockModel::new(5, 2, 2).is_safe());
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_a_retired_result_survives_t_lost_disks() {
    for (party_count, threshold, sharing_count) in [
        (5, 2, 3),
        (6, 2, 3),
        (7, 2, 2),
        (8, 2, 2),
        (7, 3, 2),
        (11, 3, 2),
    ] {
        assert!(LockModel::new(party_count, threshold, sharing_count).is_safe());
    }
}

#[test]
fn each_weakened_rule_loses_a_result() {
    let defects: [fn(&mut LockModel); 3] = [
        |model| model.is_lock_durable = false,
        // 2t would still be safe, because the 2t+1 parties that permit the retirement each have a lock.
        |model| model.rules.confirming_lock_count -= 2,
        |model| model.rules.replacing_lock_count -= 1,
    ];
    for (index, add_defect) in defects.into_iter().enumerate() {
        let is_safe = [(4, 1, 3), (5, 2, 2), (6, 2, 2)].into_iter().all(
            |(party_count, threshold, sharing_count)| {
                let mut model = LockModel::new(party_count, threshold, sharing_count);
                add_defect(&mut model);
                model.is_safe()
            },
        );
        assert!(!is_safe, "index={index}");
    }
}
