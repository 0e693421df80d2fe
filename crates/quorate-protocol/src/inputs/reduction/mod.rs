//! Turns the sums of coded inputs into shares of degree t, which the engine reads. `docs/design/coded-inputs.md` has the rules.
//!
//! With PRSS, the [`Exchange`] opens the sum under a mask. Otherwise it gives each party its share of degree 2t, which
//! [`DealtSums`] or the next roster epoch reshares.

mod dealt;
mod early_fragments;
mod exchange;
mod message;
mod sum_registers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use quorate_api::coded_input::{CodedParty, CodedSum};
use quorate_api::input_shares::InputShares;
use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_ACTIVE_JOB_COUNT;
use quorate_circuit::InputKind;
use quorate_circuit::machine::{Buffer, WireVector};
use quorate_circuit::stage::InputId;
use quorate_component::peers::timeouts::{
    ANNOUNCEMENT_LIFETIME, INPUT_RETRY_DELAYS, SLOW_DEALER_TIMEOUTS,
};
use quorate_component::retry::Backoff;
use quorate_component::storage::StoredState;
use quorate_math::{PrssKeys, SharingParameters};
use quorate_transfer::content::Urgency;
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;
use rand::CryptoRng;

pub(crate) use self::dealt::{DealtSums, describe_rows};
use self::early_fragments::EarlyFragments;
use self::exchange::{Exchange, OwnSum};
use self::message::RangeShare;
pub use self::message::{ExchangeMessage, ReductionMessage};
pub(crate) use self::message::{RangeOutput, SumSource};
use super::sums::add_shares;
use super::{Consumer, InputOutput, InputRequest, Sources};
use crate::context::Context;
use crate::resharing::{Item, OldShare};

/// No peer's request starts an exchange while this many exist.
const MAX_EXCHANGE_COUNT: usize = 4 * MAX_ACTIVE_JOB_COUNT;

struct Reduction {
    exchange: Exchange,
    created_at: Timestamp,
    /// Until then the exchange stays without a request.
    expires_at: Timestamp,
    /// Whether it belongs to this party's latest plan of its job. It then stays until the job ends, for lagging peers.
    is_current: bool,
    /// Until then the next epoch needs this party's share.
    needed_until: Timestamp,
    /// The plan from which this party has last asked for its sum, which for a single input is the default.
    summed_plan: Option<PlanDigest>,
    /// Delays the next sum after a corrupted one.
    sum_backoff: Backoff,
    next_sum_at: Timestamp,
    served_plans: BTreeSet<PlanDigest>,
}

/// A request of the engine, which the sums with `ids` complete.
struct Waiter {
    request: InputRequest,
    /// Each with whether its share is in `terms`, or `None` until that is being read.
    ids: Vec<(Digest, Option<bool>)>,
    terms: Vec<InputShares>,
}

pub(crate) struct Reductions {
    pub party: Arc<CodedParty>,
    /// With dealt randomness.
    pub dealt: Option<DealtSums>,
    reductions: BTreeMap<Digest, Reduction>,
    early_fragments: EarlyFragments,
    waiters: BTreeMap<u64, Waiter>,
    waiter_count: u64,
    /// Whether this party's own bank needs its link.
    is_link_reserved: bool,
}

impl Reductions {
    pub(crate) fn new(
        party: Arc<CodedParty>,
        stored: &StoredState,
        random: &mut impl CryptoRng,
    ) -> Self {
        let keys = &party.keys;
        Self {
            dealt: keys
                .parameters
                .is_dealt
                .then(|| DealtSums::new(keys.clone(), stored, random)),
            party,
            reductions: BTreeMap::new(),
            early_fragments: EarlyFragments::default(),
            waiters: BTreeMap::new(),
            waiter_count: 0,
            is_link_reserved: false,
        }
    }

    /// Returns about the memory of this party's sums, fragments and shares.
    pub(crate) fn get_size_bytes(&self) -> usize {
        let scheme = &self.party.scheme;
        let block_count = 2 * (scheme.count_share_blocks() + scheme.count_piece_blocks());
        let sums = self
            .reductions
            .values()
            .filter_map(|reduction| reduction.exchange.own_sum.as_ref());
        sums.map(|own| block_count * own.sum.layout.get_block_bytes())
            .sum::<usize>()
            + self.early_fragments.size_bytes
    }

    /// Returns the inputs with wrong seeds that leave fewer than 2t+1 parties a share of a sum. That fails a job, but
    /// proves no loss: unless t+1 parties name one input, any party may have named the others falsely.
    pub(crate) fn list_invalid_inputs(&self) -> BTreeSet<Digest> {
        let SharingParameters {
            party_count,
            threshold,
            ..
        } = self.party.keys.parameters;
        let sums = (self
            .reductions
            .values()
            .map(|reduction| &reduction.exchange.invalid_headers))
        .filter(|reports| reports.len() >= (party_count - 2 * threshold).max(threshold + 1));
        BTreeSet::from_iter(sums.flat_map(|reports| {
            let counts = reports.values().flatten().copied().counts();
            let min_count = if counts.values().any(|&count| count > threshold) {
                threshold + 1
            } else {
                1
            };
            counts
                .into_iter()
                .filter_map(move |(header, count)| (count >= min_count).then_some(header))
        }))
    }

    /// Returns the inputs with wrong seeds that leave fewer than 2t+1 of the `responsive_parties` a share of an awaited sum.
    pub(crate) fn list_stalling_inputs(&self, responsive_parties: PartySet) -> BTreeSet<Digest> {
        let quorum_size = self.party.keys.parameters.get_quorum_size();
        let exchanges = (self
            .reductions
            .values()
            .map(|reduction| &reduction.exchange))
        .filter(|exchange| {
            let reporters = PartySet::from_iter(exchange.invalid_headers.keys().copied());
            exchange.is_awaited && (responsive_parties - reporters).len() < quorum_size
        });
        exchanges
            .flat_map(|exchange| exchange.invalid_headers.values().flatten().copied())
            .collect()
    }

    /// Yields the headers of the dealt sharings that `plan` waits for.
    pub(crate) fn iter_awaited_sharings(&self, plan: PlanDigest) -> impl Iterator<Item = Digest> {
        let waiters = (self.waiters.values())
            .filter(move |waiter| waiter.request.consumer == Consumer::Engine(plan));
        (waiters.flat_map(|waiter| &waiter.ids))
            .filter_map(|&(id, _)| self.dealt.as_ref()?.find_header(id))
    }

    fn insert_reduction(
        &mut self,
        now: Timestamp,
        id: Digest,
        source: &SumSource,
        urgency: Urgency,
    ) -> &mut Reduction {
        let reduction = self.reductions.entry(id).or_insert_with(|| Reduction {
            exchange: Exchange::new(id, self.party.clone(), source.clone(), urgency),
            created_at: now,
            expires_at: now,
            is_current: false,
            needed_until: Timestamp::default(),
            summed_plan: None,
            sum_backoff: Backoff::default(),
            next_sum_at: now,
            served_plans: BTreeSet::new(),
        });
        reduction.expires_at = now + ANNOUNCEMENT_LIFETIME;
        reduction.exchange.urgency = reduction.exchange.urgency.min(urgency);
        reduction
    }

    /// Takes this party's `sums` of the inputs of `source`. With `epoch_keys` they are opened. A `request` of the engine
    /// gets them, plus the `terms` of inputs in the other forms.
    pub(crate) fn add_sums(
        &mut self,
        context: &mut Context,
        (source, urgency): (SumSource, Urgency),
        (sums, epoch_keys): (&[Arc<CodedSum>], Option<&PrssKeys>),
        request: Option<(InputRequest, Vec<InputShares>)>,
    ) {
        for reduction in self.reductions.values_mut() {
            reduction.is_current &= reduction.exchange.source != source;
        }
        let ids = Vec::from_iter(sums.iter().map(|sum| {
            let (id, keys) = epoch_keys.map(|keys| sum.derive_opening(keys)).unzip();
            let id = source.to_exchange_id(id.unwrap_or(sum.id));
            let is_decided = self
                .dealt
                .as_ref()
                .is_some_and(|dealt| dealt.is_decided(id));
            let is_needed = request.is_some() && !is_decided && !self.is_link_reserved;
            let reduction = self.insert_reduction(context.now, id, &source, urgency);
            (reduction.exchange.source, reduction.is_current) = (source.clone(), true);
            if reduction.exchange.own_sum.is_none() {
                reduction.exchange.set_sum(OwnSum {
                    sum: sum.clone(),
                    keys: keys.map(Arc::new),
                });
                if is_needed {
                    reduction.exchange.presume_requests(context);
                }
            }
            // A plan that reads again is being retried, perhaps because the shares are corrupted.
            if let Some((
                InputRequest {
                    consumer: Consumer::Engine(plan),
                    ..
                },
                _,
            )) = request
                && !reduction.served_plans.insert(plan)
            {
                reduction.exchange.discard_shares();
            }
            id
        }));
        if let Some((request, terms)) = request {
            let is_replaced = |other: &InputRequest| {
                (other.consumer, other.input) == (request.consumer, request.input)
            };
            self.waiters
                .retain(|_, waiter| !is_replaced(&waiter.request));
            self.waiter_count += 1;
            let ids = ids.iter().map(|&id| (id, None)).collect();
            self.waiters.insert(
                self.waiter_count,
                Waiter {
                    request,
                    ids,
                    terms,
                },
            );
        }
        ids.into_iter()
            .for_each(|id| self.advance_reduction(context, id));
    }

    /// Returns what gives a dealer this party's share of the coded input with `header`, once it has that share.
    pub(crate) fn request_input_share<Build: FnOnce(usize) -> Bytes>(
        &mut self,
        now: Timestamp,
        (header, urgency): (Digest, Urgency),
        build_descriptor: Build,
    ) -> Option<impl Fn() -> Option<OldShare> + Send + use<Build>> {
        let id = CodedSum::compute_id([header]);
        let party = self.party.clone();
        let reduction = self.insert_reduction(now, id, &SumSource::Input(header), urgency);
        reduction.needed_until = now + *SLOW_DEALER_TIMEOUTS.start();
        find_old_share(party, &reduction.exchange, build_descriptor)
    }

    /// Returns the sums that this party must compute for an exchange. `find_plan` gives its own plan of a job.
    pub(crate) fn poll_needed_sums(
        &mut self,
        now: Timestamp,
        find_plan: impl Fn(&JobId) -> Option<PlanDigest>,
    ) -> Vec<(SumSource, Urgency)> {
        let is_link_reserved = self.is_link_reserved;
        let reductions = self.reductions.values_mut().filter(|reduction| {
            let exchange = &reduction.exchange;
            exchange.own_sum.is_none()
                && (exchange.needs_share || exchange.is_requested())
                && now >= reduction.next_sum_at
                && !reduction.is_deferred(now, is_link_reserved)
        });
        Vec::from_iter(reductions.filter_map(|reduction| {
            let Exchange {
                source, urgency, ..
            } = &reduction.exchange;
            let plan = match source {
                SumSource::Plan(job, _) => find_plan(job)?,
                SumSource::Input(_) => PlanDigest::default(),
            };
            // A load of a single input ends without an answer if the party does not know that input yet.
            let is_repeated = matches!(source, SumSource::Input(_));
            reduction.next_sum_at = now + ANNOUNCEMENT_LIFETIME * u32::from(is_repeated);
            (reduction.summed_plan.replace(plan) != Some(plan) || is_repeated)
                .then(|| (source.clone(), *urgency))
        }))
    }

    /// Drops the requests of a `plan` that the engine no longer has.
    pub(crate) fn cancel_requests(&mut self, sources: &mut Sources, plan: PlanDigest) {
        for (number, _) in self.waiters.extract_if(.., |_, waiter| {
            waiter.request.consumer == Consumer::Engine(plan)
        }) {
            sources.store.cancel_requests(Consumer::Reduction(number));
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        id: Digest,
        message: ExchangeMessage,
    ) {
        if let ExchangeMessage::Request(request) = &message
            && (request.is_awaited || !request.fragments.is_empty())
            && request.source.to_exchange_id(id) == id
            && (self.reductions.len() < MAX_EXCHANGE_COUNT || self.reductions.contains_key(&id))
        {
            self.insert_reduction(context.now, id, &request.source, request.urgency);
        }
        if let ExchangeMessage::Fragment((step, 0), fragment) = &message
            && (self.reductions.get(&id)).is_none_or(|reduction| !reduction.exchange.has_started())
        {
            return (self.early_fragments).insert_fragment(
                context.now,
                (id, peer, *step),
                fragment,
            );
        }
        if let Some(reduction) = self.reductions.get_mut(&id) {
            reduction.exchange.handle_message(context, peer, message);
            self.advance_reduction(context, id);
        }
    }

    pub(crate) fn handle_computed(
        &mut self,
        context: &mut Context,
        (id, range): (Digest, u32),
        output: RangeOutput,
    ) {
        if let Some(reduction) = self.reductions.get_mut(&id) {
            if !reduction.exchange.handle_computed(range, output) {
                reduction.next_sum_at =
                    context.now + reduction.sum_backoff.record_failure(INPUT_RETRY_DELAYS);
                reduction.summed_plan = None;
            }
            self.advance_reduction(context, id);
        }
    }

    /// Applies the stored `shares` of the sum that `input` indexes, for the waiter with `number`.
    pub(crate) fn handle_shares(
        &mut self,
        context: &mut Context,
        (number, input): (u64, InputId),
        shares: InputShares,
    ) -> Option<()> {
        let waiter = self.waiters.get_mut(&number)?;
        if waiter
            .ids
            .get_mut(input.source.get_party())?
            .1
            .replace(true)
            != Some(true)
        {
            waiter.terms.push(shares);
        }
        waiter
            .ids
            .iter()
            .all(|&(_, is_read)| is_read == Some(true))
            .then_some(())?;
        spawn_answer(context, self.waiters.remove(&number)?, Vec::new());
        Some(())
    }

    /// Repeats the `request` of a waiter for a stored sum that did not open.
    pub(crate) fn repeat_load(
        &mut self,
        context: &mut Context,
        sources: &mut Sources,
        number: u64,
        request: InputRequest,
    ) -> Option<()> {
        let &(id, _) = self
            .waiters
            .get(&number)?
            .ids
            .get(request.input.source.get_party())?;
        self.dealt.as_ref()?.load_sum(context, sources, id, request)
    }

    /// Handles that a dealer has found its share of `item` corrupted.
    pub(crate) fn discard_share(&mut self, item: Item) {
        let id = match item {
            Item::Sum(id) => id,
            Item::Input(part) => CodedSum::compute_id([part.header]),
            Item::Result(_) => return,
        };
        (self.reductions.get_mut(&id).into_iter())
            .for_each(|reduction| reduction.exchange.discard_shares());
    }

    pub(crate) fn handle_peer_returned(&mut self) {
        (self.reductions.values_mut())
            .for_each(|reduction| reduction.exchange.handle_peer_returned());
        self.dealt
            .iter_mut()
            .for_each(DealtSums::handle_peer_returned);
    }

    /// Runs the timers, and drops the exchanges that neither a party nor a job that `is_running` needs.
    pub(crate) fn handle_tick(
        &mut self,
        context: &mut Context,
        sources: &mut Sources,
        is_running: impl Fn(&JobId) -> bool,
    ) {
        self.early_fragments.expire_fragments(context.now);
        self.is_link_reserved = !sources.content.may_serve(context.now, Urgency::LOWEST);
        for id in Vec::from_iter(self.reductions.keys().copied()) {
            self.advance_reduction(context, id);
        }
        self.reductions.retain(|_, Reduction { exchange, expires_at, is_current, .. }| {
            let is_kept = matches!(&exchange.source, SumSource::Plan(job, _) if *is_current && is_running(job));
            is_kept || exchange.is_awaited || context.now < *expires_at
        });
        let Some(dealt) = &self.dealt else {
            return;
        };
        for (&number, waiter) in &mut self.waiters {
            for (index, (id, is_read)) in waiter.ids.iter_mut().enumerate() {
                if is_read.is_some() {
                    continue;
                }
                let (consumer, input) = (Consumer::Reduction(number), InputId::from_bank(index, 0));
                *is_read = (dealt.load_sum(
                    context,
                    sources,
                    *id,
                    InputRequest {
                        consumer,
                        input,
                        ..waiter.request
                    },
                ))
                .map(|()| false);
            }
        }
    }

    fn advance_reduction(&mut self, context: &mut Context, id: Digest) {
        self.answer_opened_sums(context, id);
        let Some(reduction) = self.reductions.get_mut(&id) else {
            return;
        };
        let exchange = &mut reduction.exchange;
        exchange.is_awaited =
            (self.waiters.values()).any(|waiter| waiter.ids.contains(&(id, None)));
        exchange.needs_share = context.now < reduction.needed_until
            || match &self.dealt {
                Some(dealt) => exchange.has_waiting_job() && !dealt.is_decided(id),
                None => exchange.is_awaited,
            };
        if !reduction.is_deferred(context.now, self.is_link_reserved) {
            let exchange = &mut reduction.exchange;
            exchange.advance_ranges(context);
            let fragments = (self.early_fragments)
                .take_fragments(id, |step| exchange.is_fragment_awaited((step, 0)));
            let has_fragments = !fragments.is_empty();
            for (peer, step, fragment) in fragments {
                exchange.handle_message(
                    context,
                    peer,
                    ExchangeMessage::Fragment((step, 0), fragment),
                );
            }
            if has_fragments {
                exchange.advance_ranges(context);
            }
        }
    }

    /// With PRSS, answers the waiters for `id` whose sums are all opened.
    fn answer_opened_sums(&mut self, context: &mut Context, id: Digest) {
        let numbers = self
            .waiters
            .iter()
            .filter(|(_, waiter)| self.dealt.is_none() && waiter.ids.contains(&(id, None)));
        let answers = Vec::from_iter(numbers.filter_map(|(&number, waiter)| {
            let sums = waiter
                .ids
                .iter()
                .map(|(id, _)| self.reductions.get(id)?.exchange.list_shares());
            Some((number, Option::from_iter(sums)?))
        }));
        for (number, sums) in answers {
            self.waiters
                .remove(&number)
                .into_iter()
                .zip([sums])
                .for_each(|(waiter, sums)| spawn_answer(context, waiter, sums));
        }
    }
}

impl Reduction {
    /// Returns whether the exchange is left to the other parties, which have not been waiting for long.
    fn is_deferred(&self, now: Timestamp, is_link_reserved: bool) -> bool {
        is_link_reserved
            && !self.exchange.is_awaited
            && now < self.created_at + *SLOW_DEALER_TIMEOUTS.start()
    }
}

/// Returns what gives a dealer the share of degree 2t in `exchange`, once that is complete.
fn find_old_share<Build: FnOnce(usize) -> Bytes>(
    party: Arc<CodedParty>,
    exchange: &Exchange,
    build_descriptor: Build,
) -> Option<impl Fn() -> Option<OldShare> + Send + use<Build>> {
    let ranges = exchange.list_shares()?;
    let descriptor = build_descriptor(exchange.own_sum.as_ref()?.sum.layout.row_count);
    Some(move || {
        let shares = ranges.iter().map(|range| match &**range {
            RangeShare::Coded(share) => Some(share),
            RangeShare::Rows(_) => None,
        });
        OldShare::from_coded(
            &party,
            &shares.collect::<Option<Vec<_>>>()?,
            descriptor.clone(),
        )
    })
}

/// Starts the task that gives the engine the terms of `waiter` plus the `opened_sums`.
fn spawn_answer(context: &mut Context, waiter: Waiter, opened_sums: Vec<Vec<Arc<RangeShare>>>) {
    let Waiter {
        request, mut terms, ..
    } = waiter;
    context.outbox.spawn_task(request.priority, move || {
        terms.extend(opened_sums.iter().map(|ranges| {
            let rows = ranges.iter().map(|range| match &**range {
                RangeShare::Rows(rows) => &rows[..],
                RangeShare::Coded(_) => &[],
            });
            let data = Bytes::from_owner(Buffer::from(Vec::from_iter(rows).concat()));
            InputShares::from_explicit(WireVector::from_input(InputKind::Integers, data))
        }));
        InputOutput::Shares(request.consumer, request.input, add_shares(terms))
    });
}
