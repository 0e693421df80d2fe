//! The faults of a round. All hosts draw one schedule, and each applies the part of its own party.

use std::time::{Duration, Instant};

use quorate_types::ids::PartyId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::block_in_place;

use super::Host;
use crate::faults::{
    FREEZE_DURATION, FREEZE_PROBABILITY, FREEZE_STEP, KILL_DELAY, Outage, RESTART_DELAY, get_slack,
};
use crate::hourly::FAULT_LEAD_TIME;

/// No freeze starts later than this. A host learns of the next round only after its last fault.
const STALL_PERIOD: Duration = Duration::from_secs(15);

/// Returns whether `--down` names `party`.
pub(super) fn is_down(host: &Host, party: PartyId) -> bool {
    party.to_index() + host.options.hosts.down >= host.cluster.get_parties().len()
}

/// Returns each outage with its start and its party's index. The first two parties count as unresponsive
/// throughout, and at most `slack` in all.
fn draw_stalls(
    party_count: usize,
    slack: usize,
    random: &mut impl Rng,
) -> Vec<(Duration, usize, Outage)> {
    let mut freezes: Vec<(Duration, usize, Outage)> = Vec::new();
    for time in (0..)
        .map(|step| FREEZE_STEP * step)
        .take_while(|&time| time < STALL_PERIOD)
    {
        for party in 2..party_count {
            let mut frozen = freezes
                .iter()
                .filter(|&&(start, ..)| start + FREEZE_DURATION > time);
            if random.random_bool(FREEZE_PROBABILITY)
                && frozen.clone().count() + 2 < slack
                && frozen.all(|&(_, other, _)| other != party)
            {
                freezes.push((time, party, Outage::Freeze));
            }
        }
    }
    freezes.extend((slack >= 2).then_some((KILL_DELAY, 1, Outage::Kill)));
    freezes
}

/// Applies the faults of this host's party to the round whose submissions begin at `start_at`.
pub(super) async fn inject_faults(
    host: &Host<'_>,
    round: u64,
    start_at: Instant,
) -> anyhow::Result<()> {
    let (Some(party), cluster) = (host.party, &host.cluster) else {
        return Ok(());
    };
    let sleep_until =
        |offset| tokio::time::sleep_until((start_at - FAULT_LEAD_TIME + offset).into());
    if is_down(host, party) {
        sleep_until(Duration::ZERO).await;
        return Ok(block_in_place(|| cluster.kill_party(party))?);
    }
    let random =
        &mut ChaCha8Rng::seed_from_u64(host.options.seed.wrapping_mul(1000).wrapping_add(round));
    let stalls = draw_stalls(cluster.get_parties().len(), get_slack(cluster), random);
    for (time, _, outage) in (stalls.into_iter())
        .filter(|&(_, index, _)| host.options.hosts.stalls && index == party.to_index())
    {
        sleep_until(time).await;
        if let Outage::Kill = outage {
            block_in_place(|| cluster.kill_party(party))?;
            sleep_until(time + RESTART_DELAY).await;
            block_in_place(|| cluster.start_party(party))?;
        } else {
            block_in_place(|| cluster.freeze_party(party))?;
            sleep_until(time + FREEZE_DURATION).await;
            cluster.resume_party(party)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stalls_leave_a_quorum() {
        let stalls = draw_stalls(11, 4, &mut ChaCha8Rng::seed_from_u64(1));
        let freezes = Vec::from_iter(
            stalls
                .iter()
                .filter(|stall| matches!(stall.2, Outage::Freeze)),
        );
        let count_frozen = |time| {
            (freezes.iter())
                .filter(|stall| (stall.0..stall.0 + FREEZE_DURATION).contains(&time))
                .count()
        };
        assert_eq!(
            freezes.iter().map(|stall| count_frozen(stall.0)).max(),
            Some(2)
        );
        assert!(freezes.iter().all(|stall| stall.1 >= 2));
    }
}
