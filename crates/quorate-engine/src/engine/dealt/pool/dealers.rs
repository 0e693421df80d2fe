//! Choosing the dealers of a segment, and proposing its claim.

use std::collections::BTreeMap;
use std::time::Duration;

use quorate_component::peers::timeouts::{
    CORRECTION_TIMEOUT, PROPOSER_TIMEOUT, SPARE_HOLDER_TIMEOUT,
};
use quorate_component::retry::ProposerDelay;
use quorate_evaluation::dealing::SegmentId;
use quorate_types::ids::{PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::claim_search::{Choice, PartHoldings, select_choice};
use super::entry::Entry;
use super::{Claim, Consumer, Decision, PoolBody, PoolState};
use crate::engine::attempt::AttemptNumbering;
use crate::engine::resources::JobContext;

/// Keeps the rate of announcements that a party receives constant in large clusters.
const ANNOUNCEMENT_INTERVAL_PER_PARTY: Duration = Duration::from_millis(1);
const REPEAT_INTERVAL: Duration = Duration::from_secs(2);

/// The longest time that load adds to the wait for slow dealers.
const MAX_DEALER_WAIT: Duration = Duration::from_secs(4);

/// What an open job adds to that wait.
const OPEN_JOB_DEALER_WAIT: Duration = Duration::from_secs(1);

/// What a party knows and has said about the dealings of one segment.
#[derive(Default)]
pub(super) struct Selection {
    /// The dealers that each peer has announced, by part.
    holdings: BTreeMap<PartyId, Vec<PartySet>>,
    announced: Option<(Vec<PartySet>, Timestamp)>,
    /// The last result of [`count_quorum_holdings`], and when it changed.
    progress: Option<(usize, Timestamp)>,
    /// Since when the dealers of a possible claim have had a quorum of holders.
    viable_since: Option<Timestamp>,
    /// Since when the first proposer could have proposed it.
    due_since: Option<Timestamp>,
    /// When enough dealers were last responsive for the active parts.
    had_dealers_at: Timestamp,
    is_proposed: bool,
}

impl Selection {
    pub(crate) fn clear_holdings(&mut self) {
        self.holdings.clear();
    }

    pub(super) fn has_holdings(&self) -> bool {
        !self.holdings.is_empty()
    }

    /// Returns whether over a third of the announcements lack `dealer`. Another third needs no correction.
    pub(super) fn is_dealer_late(&self, dealer: PartyId) -> bool {
        let holdings = self.holdings.values();
        3 * holdings.filter(|parts| !parts[0].contains(dealer)).count() > self.holdings.len()
    }

    /// Returns true once per `timeout` for which `progress` has not changed.
    fn poll_stall(&mut self, now: Timestamp, progress: usize, timeout: Duration) -> bool {
        self.progress.take_if(|(known, _)| *known != progress);
        let (_, changed_at) = *self.progress.get_or_insert((progress, now));
        self.progress
            .take_if(|_| now - changed_at >= timeout)
            .is_some()
    }

    pub(super) fn allow_proposal(&mut self) {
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

/// Returns the dealers that each party of `holdings` has up to the part with `index`.
fn select_part(holdings: &[(PartyId, &[PartySet])], index: usize) -> PartHoldings {
    PartHoldings(Vec::from_iter(
        holdings.iter().map(|&(party, parts)| (party, parts[index])),
    ))
}

/// Returns a number of corrections of the first `part_count` parts that `quorum_size` of `holdings`
/// have reached. Neither a minority of slow receivers nor a peer that deals a further part affects it.
fn count_quorum_holdings(holdings: &[&[PartySet]], part_count: usize, quorum_size: usize) -> usize {
    let count_corrections = |parts: &&[PartySet]| {
        parts[..part_count]
            .iter()
            .map(|received| received.len())
            .sum()
    };
    let mut counts: Vec<usize> = holdings.iter().map(count_corrections).collect();
    *counts.select_nth_unstable(holdings.len() - quorum_size).1
}

/// Returns the best claim that a quorum holds. Other `candidates` than the `preferred` ones are a last resort.
fn choose_claim(
    entry: &Entry,
    holdings: &[(PartyId, &[PartySet])],
    (preferred, candidates): (PartySet, PartySet),
    (lagging, quorum_size): (PartySet, usize),
) -> Option<Choice> {
    let choose = |index: usize, dealers| {
        let dealer_count = entry.parts[index].dealer_count;
        select_part(holdings, index).choose_dealers(dealers, dealer_count, (lagging, quorum_size))
    };
    let choices = (0..entry.parts.len()).map(|index| choose(index, preferred));
    select_choice(choices, (lagging, quorum_size)).or_else(|| {
        let choice = (preferred != candidates).then(|| choose(entry.parts.len() - 1, candidates));
        choice.filter(|choice| choice.holders.len() >= quorum_size)
    })
}

/// Returns the responsive parties without those that a claim should leave out.
fn find_preferred_dealers(context: &JobContext, consumer: &Consumer) -> PartySet {
    let candidates = context.get_responsive_parties();
    select_preferred_dealers(
        candidates,
        context.engine.faults.select_excluded_parties(candidates),
        AttemptNumbering::WITH_EPOCHS.count_retries(consumer.attempt) as usize,
        context.parameters.get_quorum_size(),
    )
}

/// Returns the proven dealers of `entry` that are unresponsive, if the `responsive_dealers` are too few for its active parts.
fn find_absent_dealers(
    entry: &Entry,
    responsive_dealers: PartySet,
    context: &JobContext,
) -> PartySet {
    match responsive_dealers.len() < entry.parts[entry.active_part_count - 1].dealer_count {
        true => {
            entry.spooling.proven_dealers
                - context.get_responsive_parties()
                - context.engine.faults.get_faulty_parties()
        }
        false => PartySet::default(),
    }
}

/// Returns how long `entry` waits for missing dealers before it needs a further part. Under load, they
/// take about as long as the first 2t+1.
fn compute_dealer_wait(entry: &Entry, consumer: &Consumer) -> Duration {
    let collection_time =
        (entry.collection.as_ref()).map_or(Duration::ZERO, |times| times.end - times.start);
    collection_time.min(MAX_DEALER_WAIT)
        + OPEN_JOB_DEALER_WAIT * u32::from(consumer.limit_bytes.is_some())
}

/// Returns the number of `dealers`, without those `suspects` whose corrections `entry` still awaits.
fn count_timely_dealers(entry: &Entry, dealers: PartySet, suspects: PartySet) -> usize {
    let corrections = &entry.parts[entry.active_part_count - 1].corrections;
    let proven_dealers = entry.spooling.proven_dealers;
    (dealers - (suspects - proven_dealers - corrections.keys().copied().collect())).len()
}

/// Activates as many parts of each segment that is being dealt as the timely dealers need to fill it.
/// Only an absence that no claim has confirmed has to last for [`compute_dealer_wait`].
pub(super) fn activate_needed_parts(pool: &mut PoolState, context: &JobContext) {
    let is_extensible = |entry: &Entry| {
        entry.active_part_count < entry.parts.len() && !entry.parts[0].served.is_empty()
    };
    // Behind a slow link, peers only seem to be absent.
    if context.peer_view.standbys.contains(context.party)
        || !pool.entries.values().any(is_extensible)
    {
        return;
    }
    let (now, dealers) = (context.now, find_preferred_dealers(context, &pool.consumer));
    // Busy hosts suspect themselves during their banks' submissions, which an open job can wait out.
    let suspects = context.peers
        & match pool.consumer.limit_bytes {
            Some(_) => pool.late_dealers,
            // Under overload most parties are suspected, and no claim could do without them.
            None if !context.is_quorum(context.peer_view.healthy_parties) => pool.late_dealers,
            None => {
                pool.late_dealers | (dealers - context.find_timely_parties(PartySet::default()))
            }
        };
    let healthy_count = context.parameters.party_count - pool.unhealthy_count.unwrap_or(0);
    let max_dealer_count =
        (context.parameters.party_count - pool.late_dealers.len()).min(healthy_count);
    for entry in (pool.entries.values_mut()).filter(|entry| is_extensible(entry)) {
        let absent_dealers = find_absent_dealers(entry, dealers, context);
        let timely_count =
            count_timely_dealers(entry, dealers | absent_dealers, suspects).min(healthy_count);
        let mut part_count = entry.count_needed_parts(timely_count);
        if dealers.len() < context.parameters.get_quorum_size()
            || part_count <= entry.active_part_count
        {
            entry.selection.had_dealers_at = now;
            continue;
        }
        if now - entry.selection.had_dealers_at < compute_dealer_wait(entry, &pool.consumer) {
            part_count = entry.count_needed_parts(max_dealer_count);
        }
        if part_count > entry.active_part_count {
            tracing::debug!(part_count, "dealers are absent");
            (entry.active_part_count, entry.selection.had_dealers_at) = (part_count, now);
            (pool.active_at, pool.is_changed) = (now, true);
        }
    }
}

/// Runs the timers of the claimed segments that the due job needs.
pub(super) fn detect_slow_dealers(pool: &mut PoolState, context: &JobContext) {
    let (consumer, parameters) = (&pool.consumer, context.parameters);
    // A standby asks for no corrections.
    let is_waiting =
        consumer.limit_bytes.is_none() && !context.peer_view.standbys.contains(context.party);
    let timeout = (pool.slow_dealer_backoff)
        .get_timeout(consumer.attempt.0, parameters.party_count)
        .max(context.engine.health.get_timeout(CORRECTION_TIMEOUT));
    for (id, entry) in &mut pool.entries {
        let is_needed = (consumer.is_admitted && pool.window.get_segments().contains(id))
            || consumer.handoff_stages.contains(&id.stage_index);
        let missing_dealers = match is_waiting && is_needed && !entry.spooling.is_unread() {
            true => entry.get_missing_dealers(),
            false => PartySet::default(),
        };
        let quorum_size = parameters.get_quorum_size();
        if (entry.slow_dealers).poll_expiry(context, missing_dealers, quorum_size, timeout) {
            pool.slow_dealer_backoff.record_expiry(consumer.attempt.0);
        }
    }
}

pub(super) fn record_holdings(
    pool: &mut PoolState,
    now: Timestamp,
    sender: PartyId,
    holdings: Vec<(SegmentId, Vec<PartySet>)>,
) {
    for (id, received) in holdings {
        if let Some(entry) = pool.open_entry(id)
            && entry.dealers.is_none()
            && received.len() == entry.parts.len()
            && let is_first = !entry.selection.has_holdings()
            && entry.selection.holdings.insert(sender, received.clone()) != Some(received)
        {
            // The first announcement can move the window to this segment.
            pool.is_changed |= is_first;
            pool.active_at = now;
        }
    }
}

/// Agrees with the peers on the dealers of the segments of one job.
#[derive(Default)]
pub(super) struct DealerSelector {
    next_announcement_at: Timestamp,
}

impl DealerSelector {
    /// Announces this party's dealings of the segments that it or a peer is about to claim, and
    /// proposes the claims. Activates further parts of a segment whose dealers are too slow.
    pub(super) fn select_dealers(&mut self, pool: &mut PoolState, context: &mut JobContext) {
        let (now, consumer) = (context.now, &pool.consumer);
        let quorum_size = context.parameters.get_quorum_size();
        let preferred_dealers = find_preferred_dealers(context, consumer);
        let candidates = context.get_responsive_parties();
        let members = consumer.members & context.responsive_peers;
        let healthy_count = context.parameters.party_count - pool.unhealthy_count.unwrap_or(0);
        let mut announcements = Vec::new();
        for (&id, entry) in &mut pool.entries {
            let is_claimable = pool.window.is_claimable(id);
            if entry.dealers.is_some()
                || entry.spooling.is_unread()
                || entry.parts[0].received_dealers.len() < quorum_size
                || (!is_claimable && entry.selection.holdings.is_empty())
            {
                continue;
            }
            let (own_holdings, selection) = (entry.list_holdings(), &mut entry.selection);
            let is_known = (selection.announced.as_ref()).is_some_and(|(received, time)| {
                *received == own_holdings && now - *time < REPEAT_INTERVAL
            });
            if !is_known && now >= self.next_announcement_at {
                selection.announced = Some((own_holdings.clone(), now));
                announcements.push((id, own_holdings.clone()));
            }
            let reporters =
                selection.holdings.keys().copied().collect::<PartySet>() & context.responsive_peers;
            if selection.is_proposed || reporters.len() + 1 < quorum_size {
                continue;
            }
            let holdings = reporters
                .iter()
                .map(|party| (party, &entry.selection.holdings[&party][..]));
            let holdings = Vec::from_iter(holdings.chain([(context.party, &own_holdings[..])]));
            let rule = (consumer.lagging_parties, quorum_size);
            let absent_dealers = find_absent_dealers(entry, preferred_dealers, context);
            let (preferred_dealers, candidates) = (
                preferred_dealers | absent_dealers,
                candidates | absent_dealers,
            );
            let claim = choose_claim(entry, &holdings, (preferred_dealers, candidates), rule);
            let Some(Choice { dealers, holders }) = claim else {
                let all_parts = Vec::from_iter(holdings.iter().map(|&(_, parts)| parts));
                let progress =
                    count_quorum_holdings(&all_parts, entry.active_part_count, quorum_size);
                let first_parts = select_part(&holdings, 0);
                let timeout = context.engine.health.get_timeout(SPARE_HOLDER_TIMEOUT)
                    + compute_dealer_wait(entry, consumer);
                entry.selection.viable_since = None;
                // The current stage waits on no timer for the dealers beyond the first 2t+1.
                let is_awaited = consumer.limit_bytes.is_none()
                    && consumer.is_admitted
                    && id.stage_index == consumer.stage_index;
                let is_stalled = entry.active_part_count < entry.parts.len()
                    && entry.selection.poll_stall(now, progress, timeout);
                if (is_stalled || is_awaited)
                    && entry.active_part_count < entry.parts.len()
                    && let Some(index) = entry.parts.iter().position(|part| {
                        let choice =
                            first_parts.choose_dealers(candidates, part.dealer_count, rule);
                        choice.holders.len() >= quorum_size
                    })
                    && (is_stalled || index >= entry.active_part_count)
                {
                    entry.active_part_count = 1 + index.max(entry.active_part_count);
                    tracing::debug!(id.stage_index, entry.active_part_count, "dealers are slow");
                    (pool.active_at, pool.is_changed) = (now, true);
                }
                continue;
            };
            // Earlier dealings of slow dealers can have a quorum of holders that includes those dealers.
            let part_count = entry.count_needed_parts(healthy_count);
            let awaits_further_parts = entry.count_needed_parts(dealers.len()) < part_count
                && holders.len() < holdings.len()
                && now - pool.active_at < context.engine.health.get_timeout(SPARE_HOLDER_TIMEOUT)
                && (select_part(&holdings, part_count - 1))
                    .choose_dealers(candidates, entry.parts[part_count - 1].dealer_count, rule)
                    .holders
                    .len()
                    < quorum_size;
            if !consumer.may_claim || awaits_further_parts {
                continue;
            }
            let selection = &mut entry.selection;
            // A segment that is not needed yet waits for more holders, which are its slack.
            let is_ahead = id.stage_index > consumer.stage_index || consumer.limit_bytes.is_some();
            let slack_delay = match (is_ahead && holders.len() <= members.len())
                || !(dealers - preferred_dealers).is_empty()
            {
                true => context.engine.health.get_timeout(SPARE_HOLDER_TIMEOUT),
                false => Duration::ZERO,
            };
            let seed = pool.job.0.to_prefix() ^ u64::from(id.stage_index);
            let delay = ProposerDelay(context.engine.health.get_timeout(PROPOSER_TIMEOUT))
                .compute_delay((reporters, members), context.party, seed);
            // The turns start only now, or several would end together with `slack_delay`.
            let is_due =
                now - *selection.viable_since.get_or_insert(now) >= slack_delay && is_claimable;
            selection.due_since = is_due.then(|| selection.due_since.unwrap_or(now));
            if selection.due_since.is_some_and(|time| now - time >= delay) {
                selection.is_proposed = true;
                let decision = Decision::Claim {
                    stage_index: id.stage_index,
                    generation: id.generation,
                    claim: Claim {
                        attempt: consumer.attempt,
                        demand: id.demand,
                        absent_parties: id.absent_parties,
                        dealers,
                    },
                };
                context.push_event(decision.to_proposal(pool.job, id.continuity));
            }
        }
        if !announcements.is_empty() {
            let party_count = context.parameters.party_count as u32;
            self.next_announcement_at = now + ANNOUNCEMENT_INTERVAL_PER_PARTY * party_count;
            pool.send_control(context, members, PoolBody::Holdings(announcements));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::EngineEvent;
    use crate::engine::dealt::pool::fixture::{SEGMENT, run_pool_test, take_messages};

    /// Returns the dealers, and the number of their holders.
    fn choose_dealers(
        holdings: &[PartySet],
        candidates: PartySet,
        dealer_count: usize,
    ) -> (PartySet, usize) {
        let holdings = PartHoldings((0..).map(PartyId).zip(holdings.to_vec()).collect());
        let choice = holdings.choose_dealers(candidates, dealer_count, (PartySet::default(), 3));
        (choice.dealers, choice.holders.len())
    }

    #[test]
    fn claim_is_proposed_once_after_a_quorum_has_the_same_dealings() {
        run_pool_test(|pool, context| {
            let (mut selector, dealers) = (DealerSelector::default(), context.peers);
            pool.consumer.may_claim = true;
            pool.insert_entry(SEGMENT).parts[0].received_dealers = PartySet::with_all(4);
            for peer in [1, 2].map(PartyId) {
                assert!(context.engine.events.is_empty());
                record_holdings(pool, context.now, peer, vec![(SEGMENT, vec![dealers])]);
                for _ in 0..3 {
                    context.now = context.now + Duration::from_secs(60);
                    selector.select_dealers(pool, context);
                    assert!(matches!(
                        take_messages(context)[..],
                        [(_, PoolBody::Holdings(_))]
                    ));
                }
            }
            let [EngineEvent::Proposal { value, .. }] = context.engine.events.make_contiguous()
            else {
                panic!("expected exactly one proposal");
            };
            let (decision, _) = postcard::from_bytes::<(
                Decision,
                quorate_types::continuity::ContinuityValue,
            )>(value)
            .unwrap();
            assert!(matches!(decision, Decision::Claim { claim, .. } if claim.dealers == dealers));
        });
    }

    #[test]
    fn absent_dealers_activate_a_further_part_only_with_a_quorum() {
        run_pool_test(|pool, context| {
            let parts = &mut pool.insert_entry(SEGMENT).parts;
            parts.insert(0, Default::default());
            (parts[0].dealer_count, parts[0].served) = (4, context.peers);
            for (party_count, expected_count) in [(2, 1), (3, 2)] {
                context.responsive_peers = PartySet::with_all(party_count) & context.peers;
                context.now = context.now + Duration::from_secs(60);
                activate_needed_parts(pool, context);
                assert_eq!(pool.insert_entry(SEGMENT).active_part_count, expected_count);
            }
        });
    }

    #[test]
    fn suspected_dealers_activate_a_further_part_only_if_the_others_are_a_quorum() {
        run_pool_test(|pool, context| {
            let parts = &mut pool.insert_entry(SEGMENT).parts;
            parts.insert(0, Default::default());
            (parts[0].dealer_count, parts[0].served) = (4, context.peers);
            for (healthy_count, expected_count) in [(2, 1), (3, 2)] {
                context.peer_view.healthy_parties = PartySet::with_all(healthy_count);
                context.now = context.now + Duration::from_secs(60);
                activate_needed_parts(pool, context);
                assert_eq!(pool.insert_entry(SEGMENT).active_part_count, expected_count);
            }
        });
    }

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
    fn further_parts_of_peers_do_not_count_as_progress() {
        let [before, after] = [1, 2].map(|dealer_count| {
            let parts = [PartySet::with_all(3), PartySet::with_all(dealer_count)];
            [1, 2].map(|part_count| count_quorum_holdings(&[&parts[..]; 3], part_count, 3))
        });
        assert_eq!((before, after), ([3, 4], [3, 5]));
    }

    #[test]
    fn too_few_candidates_have_no_holders() {
        let all = PartySet::with_all(4);
        assert_eq!(choose_dealers(&[all; 4], PartySet::with_all(2), 3).1, 0);
    }
}
