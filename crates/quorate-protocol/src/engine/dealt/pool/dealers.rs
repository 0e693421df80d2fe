//! Choosing the dealers of a segment, and proposing its claim.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Claim, Decision, PoolBody, SegmentPool};
use crate::dealing::SegmentId;
use crate::engine::attempt::AttemptNumbering;
use crate::engine::resources::JobContext;
use crate::ids::{PartyId, PartySet};
use crate::peers::timeouts::{PROPOSER_TIMEOUT, SPARE_HOLDER_TIMEOUT};
use crate::retry::ProposerDelay;
use crate::time::Timestamp;

/// Keeps the rate of announcements that a party receives constant in large clusters.
const ANNOUNCEMENT_INTERVAL_PER_PARTY: Duration = Duration::from_millis(1);
const REPEAT_INTERVAL: Duration = Duration::from_secs(2);

/// What a party knows and has said about the dealings of one segment.
#[derive(Default)]
pub(super) struct Selection {
    /// The dealers that each peer has announced.
    holdings: BTreeMap<PartyId, PartySet>,
    announced: Option<(PartySet, Timestamp)>,
    /// Since when some 2t+1 dealers have had a quorum of holders.
    viable_since: Option<Timestamp>,
    is_proposed: bool,
    /// Since when this party has needed the segment, or when it last asked for corrections.
    pub waiting_since: Option<Timestamp>,
    pub request_count: u32,
}

impl Selection {
    pub(crate) fn clear_holdings(&mut self) {
        self.holdings.clear();
    }

    /// Ends the backoff of requests, and allows another proposal.
    pub(crate) fn restart_timers(&mut self) {
        (self.waiting_since, self.request_count) = (None, 0);
        self.is_proposed = false;
    }
}

/// Returns the `candidates` without `faulty_parties`. A wrong dealing shows only in the shares of
/// its receivers, so from the second retry on, each retry also leaves out other candidates.
fn select_preferred_dealers(
    candidates: PartySet,
    faulty_parties: PartySet,
    retry: usize,
    dealer_count: usize,
) -> PartySet {
    let mut dealers = Vec::from_iter((candidates - faulty_parties).iter());
    if retry >= 2 && dealers.len() > dealer_count {
        let offset = (retry - 1) * (dealers.len() - dealer_count) % dealers.len();
        dealers.rotate_left(offset);
        dealers.truncate(dealer_count);
    }
    dealers.into_iter().collect()
}

/// Returns the `dealer_count` dealers that most of `holdings` have, and how many have them all.
fn choose_dealers(
    holdings: &[PartySet],
    candidates: PartySet,
    dealer_count: usize,
) -> (PartySet, usize) {
    let count_holders = |dealers: PartySet| {
        holdings
            .iter()
            .filter(|&&held| (dealers - held).is_empty())
            .count()
    };
    let mut dealers: Vec<_> = candidates.iter().collect();
    dealers.sort_by_cached_key(|&dealer| {
        holdings.len() - count_holders(PartySet::from_iter([dealer]))
    });
    let dealers: PartySet = dealers.into_iter().take(dealer_count).collect();
    (
        dealers,
        if dealers.len() == dealer_count {
            count_holders(dealers)
        } else {
            0
        },
    )
}

impl SegmentPool {
    pub(super) fn record_holdings(
        &mut self,
        now: Timestamp,
        sender: PartyId,
        holdings: Vec<(SegmentId, PartySet)>,
    ) {
        for (id, held) in holdings {
            if let Some(entry) = self.open_entry(id)
                && entry.dealers.is_none()
                && entry.selection.holdings.insert(sender, held) != Some(held)
            {
                self.active_at = now;
            }
        }
    }

    /// Announces this party's dealings of the segments that it or a peer is about to claim, and
    /// proposes the claims.
    pub(super) fn select_dealers(&mut self, context: &mut JobContext) {
        let (now, consumer) = (context.now, &self.consumer);
        let quorum_size = context.parameters.get_quorum_size();
        let own_party = PartySet::from_iter([context.party]);
        let members = consumer.members & context.responsive_peers;
        let mut announcements = Vec::new();
        for (&id, entry) in &mut self.entries {
            let selection = &mut entry.selection;
            let is_claimable = self.window[..self.claimed_count].contains(&id);
            if entry.dealers.is_some()
                || entry.held.len() < quorum_size
                || (!is_claimable && selection.holdings.is_empty())
            {
                continue;
            }
            let is_known = (selection.announced)
                .is_some_and(|(held, time)| held == entry.held && now - time < REPEAT_INTERVAL);
            if !is_known && now >= self.next_announcement_at {
                selection.announced = Some((entry.held, now));
                announcements.push((id, entry.held));
            }
            let reporters =
                selection.holdings.keys().copied().collect::<PartySet>() & context.responsive_peers;
            if selection.is_proposed || !consumer.may_claim || reporters.len() + 1 < quorum_size {
                continue;
            }
            let holdings = reporters.iter().map(|party| selection.holdings[&party]);
            let holdings: Vec<_> = holdings.chain([entry.held]).collect();
            let candidates = context.responsive_peers | own_party;
            let preferred_dealers = select_preferred_dealers(
                candidates,
                context.engine.faults.select_excluded_parties(candidates),
                AttemptNumbering::WITH_EPOCHS.count_retries(consumer.attempt) as usize,
                quorum_size,
            );
            let (dealers, holder_count) =
                Some(choose_dealers(&holdings, preferred_dealers, quorum_size))
                    .filter(|&(_, holder_count)| {
                        holder_count >= quorum_size || preferred_dealers == candidates
                    })
                    .unwrap_or_else(|| choose_dealers(&holdings, candidates, quorum_size));
            if holder_count < quorum_size {
                selection.viable_since = None;
                continue;
            }
            // A segment that is not needed yet waits for more holders, which are its slack.
            let is_ahead = id.stage_index > consumer.stage_index || consumer.limit_bytes.is_some();
            let slack_delay = match (is_ahead && holder_count <= members.len())
                || !(dealers - preferred_dealers).is_empty()
            {
                true => context.engine.health.get_timeout(SPARE_HOLDER_TIMEOUT),
                false => Duration::ZERO,
            };
            let seed = self.job.0.to_prefix() ^ u64::from(id.stage_index);
            let delay = ProposerDelay(context.engine.health.get_timeout(PROPOSER_TIMEOUT))
                .compute_delay(reporters, context.party, seed);
            if now - *selection.viable_since.get_or_insert(now) >= slack_delay + delay
                && is_claimable
            {
                selection.is_proposed = true;
                let decision = Decision::Claim {
                    stage_index: id.stage_index,
                    generation: id.generation,
                    claim: Claim {
                        attempt: consumer.attempt,
                        demand: id.demand,
                        dealers,
                    },
                };
                context.push_event(decision.to_proposal(self.job, id.continuity));
            }
        }
        if !announcements.is_empty() {
            let party_count = context.parameters.party_count as u32;
            self.next_announcement_at = now + ANNOUNCEMENT_INTERVAL_PER_PARTY * party_count;
            self.send_control(context, members, PoolBody::Holdings(announcements));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dealer_that_reached_few_parties_is_left_out() {
        let all = PartySet::with_all(4);
        let complete = all.without_party(PartyId(1));
        assert_eq!(
            choose_dealers(&[all, complete, complete, all], all, 3),
            (complete, 4)
        );
    }

    #[test]
    fn later_retries_leave_out_every_dealer_in_turn() {
        let parties = PartySet::with_all(9);
        let select_dealers =
            |retry| select_preferred_dealers(parties, PartySet::default(), retry, 7);
        assert_eq!(select_dealers(1), parties);
        assert!(
            (2..7)
                .map(select_dealers)
                .fold(parties, |common, dealers| common & dealers)
                .is_empty()
        );
    }

    #[test]
    fn too_few_candidates_have_no_holders() {
        let all = PartySet::with_all(4);
        assert_eq!(choose_dealers(&[all; 4], PartySet::with_all(2), 3).1, 0);
    }
}
