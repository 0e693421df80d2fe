//! The choice between the direct and the coded form of a layer (`journal/wire-forms.md`).
//!
//! The direct form saves a hop and substitutes shorten one, both at the cost of traffic. They get
//! the bandwidth that the running jobs would leave idle in the coded form.

use std::collections::BTreeMap;

use quorate_types::ids::PlanDigest;

/// In a degraded committee, the layers of all jobs are direct if that costs at most this many hops.
const DEGRADED_HOP_COUNT: f64 = 2.0;
/// A job that has the links to itself may add this multiple of [`Capacity::max_extra_bytes`].
const LONE_JOB_TRAFFIC_FACTOR: f64 = 2.0;

/// How a party sends its shares of a layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WireForm {
    /// All shares to all members.
    Direct,
    /// To each member the shares of its symbol.
    Coded,
    /// Coded, and other members also open the symbols of the absent ones.
    Substituted,
}

/// A layer of one job.
#[derive(Clone, Copy)]
pub(crate) struct LayerDemand {
    /// The layer's position in the order of all work.
    pub rank: u64,
    /// The size of its value.
    pub size_bytes: usize,
}

/// What a layer can use.
#[derive(Clone, Copy)]
pub(crate) struct Capacity {
    /// 2t+1.
    pub quorum_size: usize,
    /// Number of members that keep up, from `quorum_size` to `committee_size`.
    pub sender_count: usize,
    /// Number of members without faults.
    pub committee_size: usize,
    /// Whether faults have left at most one sender beyond the quorum.
    pub is_degraded: bool,
    /// What the party can send in one hop of the whole committee.
    pub hop_bytes: usize,
    /// The most traffic that the direct form may add while other jobs run.
    pub max_extra_bytes: usize,
}

/// Returns the bytes that each of `sender_count` members sends per byte opened in the coded form.
pub(crate) fn compute_coded_factor(sender_count: usize, quorum_size: usize) -> f64 {
    2.0 * (sender_count - 1) as f64 / quorum_size as f64
}

/// The current layer of each job that computes.
#[derive(Default)]
pub struct LinkLoad {
    layers: BTreeMap<PlanDigest, LayerDemand>,
}

impl LinkLoad {
    /// Records the layer that the job `plan` sends next, or that it has stopped computing.
    pub(crate) fn set_layer(&mut self, plan: PlanDigest, layer: Option<LayerDemand>) {
        match layer {
            Some(layer) => self.layers.insert(plan, layer),
            None => self.layers.remove(&plan),
        };
    }

    /// Returns the total size of the current layers.
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.layers.values().map(|layer| layer.size_bytes).sum()
    }

    /// Returns the form of `layer` of the job `plan`. The jobs that rank first get the spare
    /// bandwidth, so that one that has fallen behind gains on the others.
    pub(crate) fn choose_form(
        &self,
        plan: PlanDigest,
        layer: LayerDemand,
        capacity: Capacity,
    ) -> WireForm {
        let others =
            || (self.layers.iter()).filter_map(|(&key, other)| (key != plan).then_some(other));
        let job_count = (others().count() + 1) as f64;
        let position = (others().filter(|other| other.rank < layer.rank).count() + 1) as f64;
        let other_bytes = others().map(|other| other.size_bytes as f64).sum::<f64>();
        let own_bytes = layer.size_bytes as f64;

        // With fewer senders, a hop waits for slower links. The factor is also that by which
        // substitutes raise the traffic.
        let absence_factor = capacity.committee_size as f64 / capacity.sender_count as f64;
        let hop_bytes = capacity.hop_bytes as f64 * absence_factor;
        let direct_factor = (capacity.sender_count - 1) as f64;
        let coded_factor = compute_coded_factor(capacity.sender_count, capacity.quorum_size);
        let extra_bytes = own_bytes * (direct_factor - coded_factor);
        let spare_bytes = 2.0 * hop_bytes - other_bytes * coded_factor;
        let hop_count = if capacity.is_degraded {
            DEGRADED_HOP_COUNT
        } else {
            1.0
        };
        // A direct layer also takes away its job's share of a hop.
        let has_bandwidth = job_count * extra_bytes <= hop_count * hop_bytes
            || position * (extra_bytes + hop_bytes / job_count) <= spare_bytes;
        let traffic_factor = others().next().map_or(LONE_JOB_TRAFFIC_FACTOR, |_| 1.0);
        if has_bandwidth && extra_bytes <= traffic_factor * capacity.max_extra_bytes as f64 {
            WireForm::Direct
        } else if capacity.is_degraded
            && (own_bytes + other_bytes) * coded_factor * (absence_factor - 1.0) <= hop_bytes
        {
            WireForm::Substituted
        } else {
            WireForm::Coded
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::Digest;

    use super::*;

    /// Returns the form of the job with `rank` among `job_count` jobs whose ranks count from zero.
    fn choose_form(job_count: u8, rank: u8, size_bytes: usize, sender_count: usize) -> WireForm {
        let build_layer = |rank: u8| LayerDemand {
            rank: rank.into(),
            size_bytes,
        };
        let mut load = LinkLoad::default();
        for index in 0..job_count {
            load.set_layer(PlanDigest(Digest([index; 32])), Some(build_layer(index)));
        }
        let capacity = Capacity {
            quorum_size: 7,
            sender_count,
            committee_size: 11,
            is_degraded: sender_count <= 8,
            hop_bytes: 8 << 20,
            max_extra_bytes: usize::MAX,
        };
        load.choose_form(PlanDigest(Digest([rank; 32])), build_layer(rank), capacity)
    }

    #[test]
    fn lone_layer_is_direct_while_that_costs_less_than_a_hop() {
        assert_eq!(choose_form(1, 0, 1_100_000, 11), WireForm::Direct);
        assert_eq!(choose_form(1, 0, 1_200_000, 11), WireForm::Coded);
    }

    #[test]
    fn only_a_lone_job_exceeds_the_traffic_limit() {
        let capacity = Capacity {
            quorum_size: 7,
            sender_count: 11,
            committee_size: 11,
            is_degraded: false,
            hop_bytes: 8 << 20,
            max_extra_bytes: 1_700_000,
        };
        let [plan, other_plan] = [0, 1].map(|index| PlanDigest(Digest([index; 32])));
        let [medium, large] = [340_000, 500_000].map(|size_bytes| LayerDemand {
            rank: 0,
            size_bytes,
        });
        let mut load = LinkLoad::default();
        assert_eq!(load.choose_form(plan, medium, capacity), WireForm::Direct);
        assert_eq!(load.choose_form(plan, large, capacity), WireForm::Coded);
        load.set_layer(other_plan, Some(medium));
        assert_eq!(load.choose_form(plan, medium, capacity), WireForm::Coded);
    }

    #[test]
    fn spare_bandwidth_goes_to_the_first_jobs() {
        assert_eq!(choose_form(30, 0, 150_000, 11), WireForm::Direct);
        assert_eq!(choose_form(30, 10, 150_000, 11), WireForm::Coded);
        assert_eq!(choose_form(30, 0, 300_000, 11), WireForm::Coded);
        assert_eq!(choose_form(30, 29, 30_000, 11), WireForm::Direct);
    }

    #[test]
    fn degraded_committee_uses_substitutes_unless_the_links_are_saturated() {
        assert_eq!(choose_form(30, 29, 300_000, 9), WireForm::Coded);
        assert_eq!(choose_form(30, 29, 300_000, 7), WireForm::Substituted);
        assert_eq!(choose_form(30, 29, 1_000_000, 7), WireForm::Coded);
    }
}
