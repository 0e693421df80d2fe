//! Receipts, faults and recovery without any acceptance, which lets a search reach more parties and faults.
//!
//! An input with a quorum of receipts or endorsements can be decided at any time, so it must be durable.

use crate::cluster::{Cluster, Defect, Fault, Limits, Step};
use crate::job::DURABILITY;
use crate::search::{Protocol, assert_correct, assert_random_schedules, run_random_schedules};
use crate::vote::Value;

#[derive(Clone)]
struct StorageModel(Limits);

fn has_quorum(cluster: &Cluster<()>) -> bool {
    cluster.registers[0].has_receipts(0) || cluster.registers[0].endorsed_value.is_some()
}

impl Protocol for StorageModel {
    type State = Cluster<()>;
    type Step = Step;

    fn get_limits(&self) -> &Limits {
        &self.0
    }

    fn create_state(&self) -> Cluster<()> {
        Cluster::new(&self.0)
    }

    fn list_steps(&self) -> Vec<Step> {
        let build_repair = |party| Step::Repair {
            party,
            index: 0,
            input: 0,
        };
        (self.0.list_voting_steps(0, &[Value::Input(0)]).into_iter())
            .filter(|step| matches!(step, Step::Store { .. } | Step::DenyInput { .. }))
            .chain((0..self.0.party_count).map(build_repair))
            .chain(self.0.list_fault_steps())
            .collect()
    }

    fn get_cluster_step(step: Step) -> Option<Step> {
        Some(step)
    }

    fn is_enabled(&self, cluster: &Cluster<()>, step: Step) -> bool {
        cluster.is_enabled(&self.0, step)
    }

    fn apply_step(&self, cluster: &mut Cluster<()>, step: Step) {
        cluster.apply_step(&self.0, step);
    }

    fn sort_parties(cluster: &mut Cluster<()>) {
        cluster.sort_parties();
    }

    fn check_invariants(&self, cluster: &Cluster<()>) -> Vec<(&'static str, bool)> {
        vec![(
            DURABILITY,
            !has_quorum(cluster) || cluster.is_durable(&self.0, 0, 0),
        )]
    }

    /// With all parties running and no client, denials end every repair unless t+1 holders can serve it.
    fn can_finish(&self, cluster: &Cluster<()>, stopped_parties: &[usize], steps: &[Step]) -> bool {
        // No party stops, so one of the equivalent calls is enough.
        if cluster.has_excess_loss
            || stopped_parties
                .iter()
                .any(|&party| party >= self.0.get_slack())
        {
            return true;
        }
        let mut cluster = cluster.clone();
        let steps = steps.iter().copied();
        self.run_steps(
            &mut cluster,
            steps.filter(|step| matches!(step, Step::ReadPeer { .. } | Step::DenyInput { .. })),
        );
        cluster.count_parties(|party| party.needs_repair()) == 0
            || cluster.count_parties(|party| party.has_bundle(0, 0)) > self.0.threshold
    }

    fn is_goal(&self, cluster: &Cluster<()>) -> bool {
        has_quorum(cluster) && cluster.fault_count == self.0.fault_count && !cluster.has_excess_loss
    }
}

#[test]
fn input_survives_a_lost_disk_at_seven_parties() {
    assert_correct(&StorageModel(Limits::new(7, 0, 1)));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_lost_reservations_and_lost_disks_at_four_parties() {
    let mut limits = Limits::new(4, 0, 3);
    limits.fault_kinds = &[Fault::Wipe, Fault::RestartAfterReservation];
    assert_correct(&StorageModel(limits));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_three_faults_at_four_parties() {
    assert_correct(&StorageModel(Limits::new(4, 0, 3).with_all_faults()));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_two_lost_disks_at_seven_parties() {
    assert_correct(&StorageModel(Limits::new(7, 0, 2)));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_one_fault_at_eleven_parties() {
    assert_correct(&StorageModel(Limits::new(11, 0, 1).with_all_faults()));
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_random_schedules() {
    assert_random_schedules(StorageModel, 100_000);
}

#[test]
#[ignore = "takes minutes"]
fn exhaustive_random_schedules_detect_weakened_rules_at_eleven_parties() {
    for defect in [
        Defect::UnfencedReceipts,
        Defect::SyncListsOnlyAcceptedInputs,
        Defect::RestoredEndorsementCounts,
        Defect::UnfencedDenial,
        Defect::MissingInputIsDenied,
        Defect::OneDenialTooFew,
    ] {
        let model = StorageModel(Limits::new(11, 0, 5).with_all_faults().with_defect(defect));
        let outcome = run_random_schedules(&model, 0..100_000);
        println!("{defect:?}: {outcome:?}");
        assert!(matches!(outcome, Err((DURABILITY, _))));
    }
}
