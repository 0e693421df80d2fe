//! Choosing the dealers of a segment, and asking them for lost corrections.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{DealtBody, Decision, get_proposer_rank};
use crate::context::Context;
use crate::dealing::Demand;
use crate::engine::job::Job;
use crate::engine::message::Body;
use crate::engine::shared::Shared;
use crate::ids::{PartyId, PartySet};
use crate::time::{TICK_INTERVAL, Timestamp};

/// Keeps the rate of announcements that a party receives constant in large clusters.
const ANNOUNCEMENT_INTERVAL_PER_PARTY: Duration = Duration::from_millis(1);
const REPEAT_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(12);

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
    waiting_since: Option<Timestamp>,
    request_count: u32,
}

impl Selection {
    pub fn clear_holdings(&mut self) {
        self.holdings.clear();
    }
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

impl Job {
    pub(super) fn record_holdings(
        &mut self,
        now: Timestamp,
        sender: PartyId,
        holdings: Vec<(u32, Demand, PartySet)>,
    ) {
        let Some(dealt) = &mut self.dealt else { return };
        for (stage_index, demand, held) in holdings {
            if let Some(entry) = dealt
                .stock
                .open_entry(&dealt.keys, stage_index, demand, false)
                && entry.dealers.is_none()
                && entry.selection.holdings.insert(sender, held) != Some(held)
            {
                dealt.stock.active_at = now;
            }
        }
    }

    /// Announces this party's dealings of the undecided segments, and proposes their dealers.
    pub(super) fn select_dealers(&mut self, context: &mut Context, shared: &mut Shared) {
        self.mark_stock_changed();
        let (Some(dealt), Some(run)) = (&mut self.dealt, &self.run) else {
            return;
        };
        if run.execution.is_loading() && run.execution.randomness.is_none() {
            shared.statistics.randomness_wait_ms += TICK_INTERVAL.as_millis() as u64;
        }
        let (now, stock) = (context.now, &mut dealt.stock);
        let (party_count, quorum_size) = (
            shared.parameters.party_count,
            shared.parameters.get_quorum_size(),
        );
        let current_index = run.execution.get_base().checkpoint.revealed.len() as u32;
        let own_party = PartySet::from_iter([context.party]);
        let member_count = (self.committee.get_receivers() & context.responsive_peers).len() + 1;
        let (mut announcements, mut proposals) = (Vec::new(), Vec::new());
        for (&stage_index, entry) in &mut stock.entries {
            if entry.dealers.is_some() || entry.held.len() < quorum_size {
                continue;
            }
            let selection = &mut entry.selection;
            let is_known = (selection.announced)
                .is_some_and(|(held, time)| held == entry.held && now - time < REPEAT_INTERVAL);
            if !is_known && now >= stock.next_announcement_at {
                selection.announced = Some((entry.held, now));
                announcements.push((stage_index, entry.demand, entry.held));
            }
            let reporters =
                selection.holdings.keys().copied().collect::<PartySet>() & context.responsive_peers;
            if selection.is_proposed
                || !self.assignment.is_final
                || reporters.len() + 1 < quorum_size
            {
                continue;
            }
            let holdings = reporters.iter().map(|party| selection.holdings[&party]);
            let holdings: Vec<_> = holdings.chain([entry.held]).collect();
            let (dealers, holder_count) =
                choose_dealers(&holdings, context.responsive_peers | own_party, quorum_size);
            if holder_count < quorum_size {
                selection.viable_since = None;
                continue;
            }
            // A segment that is not needed yet waits for more holders, which are its slack.
            let slack_delay = match stage_index > current_index && holder_count < member_count {
                true => shared.health.get_timeout(200, 3),
                false => Duration::ZERO,
            };
            let rank = get_proposer_rank(
                reporters,
                context.party,
                self.assignment.plan.to_prefix() ^ u64::from(stage_index),
            );
            if now - *selection.viable_since.get_or_insert(now)
                >= slack_delay + shared.health.get_timeout(100, 2) * rank
            {
                selection.is_proposed = true;
                proposals.push((stage_index, Decision::Dealers(entry.demand, dealers)));
            }
        }
        if !announcements.is_empty() {
            stock.next_announcement_at = now + ANNOUNCEMENT_INTERVAL_PER_PARTY * party_count as u32;
            let receivers = self.committee.get_receivers() & context.responsive_peers;
            self.send_control(
                context,
                receivers,
                Body::Dealt(DealtBody::Holdings(announcements)),
            );
        }
        for (stage_index, decision) in proposals {
            self.propose_decision(shared, Some(stage_index), &decision);
        }
    }

    /// Asks for the corrections of the needed segments when none has arrived for a while, and at
    /// once for those of a segment that was dealt without this party.
    pub(super) fn request_corrections(&mut self, context: &mut Context, shared: &Shared) {
        let Some(dealt) = &mut self.dealt else { return };
        let (now, stock) = (context.now, &mut dealt.stock);
        // The peers have as much to compute as this party.
        if stock.is_computing() {
            stock.active_at = now;
        }
        let window_end = if self.is_admitted {
            stock.window_end
        } else {
            0
        };
        let mut requests = Vec::new();
        for (&stage_index, entry) in stock.entries.range_mut(stock.first_stage_index..) {
            let is_needed = stage_index < window_end || dealt.handoff.needs_segment(stage_index);
            let missing = entry.dealers.unwrap_or(context.peers) - entry.held;
            if !is_needed || missing.is_empty() {
                continue;
            }
            let is_missed = entry.dealers.is_some()
                && !entry.has_received()
                && entry.selection.request_count == 0;
            let selection = &mut entry.selection;
            let waited = now
                - stock
                    .active_at
                    .max(*selection.waiting_since.get_or_insert(now));
            let timeout = shared.health.get_timeout(800, 6) * (1 << selection.request_count.min(4));
            let is_overdue = is_missed || waited >= timeout.min(MAX_REQUEST_INTERVAL);
            if is_overdue {
                (selection.waiting_since, selection.request_count) =
                    (Some(now), selection.request_count + 1);
            }
            let receivers = if is_overdue {
                missing & context.responsive_peers
            } else {
                PartySet::default()
            };
            requests.push((stage_index, receivers, missing.contains(context.party)));
        }
        for (stage_index, receivers, lacks_own) in requests {
            if let Some(dealt) = self.dealt.as_mut().filter(|_| lacks_own) {
                dealt
                    .stock
                    .request_own_correction(context.party, stage_index);
            }
            self.send_control(
                context,
                receivers,
                Body::Dealt(DealtBody::RequestCorrection(stage_index)),
            );
        }
    }

    /// Asks `peer` for the corrections that may have been lost on its link.
    pub(in crate::engine::job) fn request_lost_corrections(
        &self,
        context: &mut Context,
        peer: PartyId,
    ) {
        let entries = self
            .dealt
            .iter()
            .flat_map(|dealt| dealt.stock.entries.range(dealt.stock.first_stage_index..));
        for (&stage_index, entry) in entries.filter(|(_, entry)| entry.has_received()) {
            if (entry.dealers.unwrap_or(context.peers) - entry.held).contains(peer) {
                let body = Body::Dealt(DealtBody::RequestCorrection(stage_index));
                self.send_control(context, PartySet::from_iter([peer]), body);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dealer_that_reached_few_parties_is_left_out() {
        let all = PartySet::with_all(4);
        let complete = all.without(PartyId(1));
        assert_eq!(
            choose_dealers(&[all, complete, complete, all], all, 3),
            (complete, 4)
        );
    }

    #[test]
    fn too_few_candidates_have_no_holders() {
        let all = PartySet::with_all(4);
        assert_eq!(choose_dealers(&[all; 4], PartySet::with_all(2), 3).1, 0);
    }
}
