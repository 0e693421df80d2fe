//! The faults of the timed scenarios.

use std::time::{Duration, Instant};

use quorate::cluster::{LinkChange, LinkSelection, LocalCluster};
use quorate_types::ids::{PartyId, PartySet};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio_util::sync::CancellationToken;

use crate::rolling_restart::restart_in_turn;
use crate::usage::Usage;

pub const SLOW_LINK_MBIT: f64 = 10.0;
pub const KILL_DELAY: Duration = Duration::from_secs(2);
pub const RESTART_DELAY: Duration = Duration::from_secs(5);
pub const FREEZE_DURATION: Duration = Duration::from_secs(2);
pub const FREEZE_STEP: Duration = Duration::from_millis(100);
pub const FREEZE_PROBABILITY: f64 = 0.01;

/// How a party becomes unresponsive.
#[derive(Clone, Copy, Debug)]
pub enum Outage {
    Kill,
    Freeze,
    Cut,
}

/// What happens to the cluster from the time at which the jobs become due.
pub enum Faults {
    None,
    /// The outages start together, after the delay. With no delay, the caller has started them.
    Outages(Duration, Vec<(PartyId, Outage)>),
    /// Random freezes, and optionally one slow party and one that is killed and restarted.
    Stalls {
        slow_and_killed: Option<[PartyId; 2]>,
        random: Box<ChaCha8Rng>,
    },
    /// Every party in turn is killed and restarted, each when the one before it is ready.
    RollingRestart,
}

/// Returns the parties in random order, without the last bank, whose client makes the jobs due.
pub fn draw_fault_targets(cluster: &LocalCluster, random: &mut impl Rng) -> Vec<PartyId> {
    let mut parties: Vec<_> = cluster.get_parties().iter().collect();
    parties.pop();
    parties.shuffle(random);
    parties
}

/// Returns how many parties may be unresponsive.
pub fn get_slack(cluster: &LocalCluster) -> usize {
    let parameters = cluster.get_roster().get_parameters();
    parameters.party_count - parameters.get_quorum_size()
}

/// Assigns one of `outages` to each of `parties`.
pub fn draw_outages(
    parties: &[PartyId],
    outages: &[Outage],
    random: &mut impl Rng,
) -> Vec<(PartyId, Outage)> {
    parties
        .iter()
        .filter_map(|&party| Some((party, *outages.choose(random)?)))
        .collect()
}

impl Faults {
    /// Injects the faults while `operation` runs, and then resumes the frozen parties. Also returns
    /// the last metrics of the processes that a rolling restart has killed.
    pub async fn inject_during<T>(
        self,
        cluster: &LocalCluster,
        operation: impl Future<Output = T>,
    ) -> anyhow::Result<(T, Usage)> {
        let (cluster, token) = (cluster.clone(), CancellationToken::new());
        let guard = token.clone().drop_guard();
        let injection = tokio::task::spawn_blocking(move || {
            self.inject_faults(&cluster, &|| token.is_cancelled())
        });
        let output = operation.await;
        drop(guard);
        Ok((output, injection.await??))
    }

    fn inject_faults(
        self,
        cluster: &LocalCluster,
        is_finished: &dyn Fn() -> bool,
    ) -> anyhow::Result<Usage> {
        match self {
            Self::None => return Ok(Usage::default()),
            Self::RollingRestart => return restart_in_turn(cluster, is_finished),
            Self::Outages(delay, outages) => {
                if !delay.is_zero() {
                    std::thread::sleep(delay);
                    start_outages(cluster, &outages)?;
                }
                while !is_finished() {
                    std::thread::sleep(FREEZE_STEP);
                }
            }
            Self::Stalls {
                slow_and_killed,
                mut random,
            } => inject_stalls(
                cluster,
                get_slack(cluster),
                slow_and_killed,
                &mut random,
                is_finished,
            )?,
        }
        for party in cluster.find_running_parties(cluster.get_parties())?.iter() {
            cluster.resume_party(party)?;
        }
        Ok(Usage::default())
    }
}

/// Makes the parties of `outages` unresponsive.
pub fn start_outages(cluster: &LocalCluster, outages: &[(PartyId, Outage)]) -> anyhow::Result<()> {
    let mut killed_parties = PartySet::default();
    for &(party, outage) in outages {
        match outage {
            Outage::Kill => drop(killed_parties.insert(party)),
            Outage::Freeze => cluster.freeze_party(party)?,
            Outage::Cut => change_party_links(cluster, party, LinkChange::Cut)?,
        }
    }
    Ok(cluster.kill_parties(killed_parties)?)
}

/// Applies `change` to all links of `party` and of its bank's clients.
pub fn change_party_links(
    cluster: &LocalCluster,
    party: PartyId,
    change: LinkChange,
) -> anyhow::Result<()> {
    Ok(cluster.change_links(
        LinkSelection {
            member: cluster.get_member(party),
            peer: None,
            is_one_way: false,
        },
        change,
    )?)
}

/// At most `slack` parties are unresponsive at once. The slow party always counts, and the killed
/// one until it is ready again. A resumed party counts as responsive at once.
fn inject_stalls(
    cluster: &LocalCluster,
    slack: usize,
    slow_and_killed: Option<[PartyId; 2]>,
    random: &mut ChaCha8Rng,
    is_finished: &dyn Fn() -> bool,
) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let mut down_parties = PartySet::default();
    let mut frozen_parties: Vec<(PartyId, Instant)> = Vec::new();
    let mut pending_kill = slow_and_killed.map(|[_, killed]| killed);
    let mut pending_restart = None;
    let mut recovering_party = None;
    if let Some([slow, _]) = slow_and_killed {
        change_party_links(cluster, slow, LinkChange::BandwidthMbit(SLOW_LINK_MBIT))?;
        down_parties.insert(slow);
    }
    for step in 1.. {
        std::thread::sleep((FREEZE_STEP * step).saturating_sub(started_at.elapsed()));
        if is_finished() {
            break;
        }
        for (party, _) in
            frozen_parties.extract_if(.., |(_, frozen_at)| frozen_at.elapsed() >= FREEZE_DURATION)
        {
            cluster.resume_party(party)?;
        }
        let has_slack = |down_parties: PartySet, frozen_parties: &[(PartyId, Instant)]| {
            (down_parties | frozen_parties.iter().map(|&(party, _)| party).collect()).len() < slack
        };
        if let Some(party) = pending_kill.take_if(|_| {
            started_at.elapsed() >= KILL_DELAY && has_slack(down_parties, &frozen_parties)
        }) {
            cluster.kill_party(party)?;
            frozen_parties.retain(|&(frozen, _)| frozen != party);
            down_parties.insert(party);
            pending_restart = Some((party, Instant::now()));
        }
        if let Some((party, _)) =
            pending_restart.take_if(|(_, killed_at)| killed_at.elapsed() >= RESTART_DELAY)
        {
            cluster.start_party(party)?;
            recovering_party = Some(party);
        }
        if let Some(party) = recovering_party.take_if(|party| is_ready(cluster, *party)) {
            down_parties = down_parties.without_party(party);
        }
        for party in (cluster.get_parties() - down_parties).iter() {
            let is_frozen = frozen_parties.iter().any(|&(frozen, _)| frozen == party);
            if random.random_bool(FREEZE_PROBABILITY)
                && !is_frozen
                && has_slack(down_parties, &frozen_parties)
            {
                cluster.freeze_party(party)?;
                frozen_parties.push((party, Instant::now()));
            }
        }
    }
    Ok(())
}

/// Returns whether `party` has recovered its state and is in contact with a quorum.
pub fn is_ready(cluster: &LocalCluster, party: PartyId) -> bool {
    cluster
        .fetch_metrics(party)
        .is_ok_and(|metrics| metrics.get("quorate_is_ready") == Some(&1.0))
}
