//! The exchange of the fragments of one sum, which gives a party its share.
//!
//! A party asks its peers, and continues with the first valid answers. It treats itself as one more peer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quorate_api::coded_input::{CodedParty, CodedSum, Fault, Fragment};
use quorate_component::peers::timeouts::{
    ANNOUNCEMENT_LIFETIME, HOLDER_QUERY_INTERVALS, SLOW_DEALER_TIMEOUTS,
};
use quorate_component::retry::Backoff;
use quorate_math::{MAX_BANK_COUNT, PrssKeys};
use quorate_transfer::content::{Urgency, cancel_chunks};
use quorate_types::delivery::Delivery;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::Timestamp;

use super::message::{
    ExchangeMessage, FragmentId, RangeOutput, RangeShare, ReductionMessage, Request, Step,
    SumSource,
};
use crate::context::Context;
use crate::inputs::InputOutput;
use crate::resharing::scale_query_interval;

/// A party asks for the pieces of this many ranges at a time. Each costs it up to 4 MB.
const WINDOW_RANGE_COUNT: usize = 8;
/// The most fragments of one request. It has the symbols of all peers' windows.
const MAX_REQUESTED_COUNT: usize = 16 * WINDOW_RANGE_COUNT;

/// This party's sum, and the keys of its opening if it has one.
#[derive(Clone)]
pub(super) struct OwnSum {
    pub sum: Arc<CodedSum>,
    pub keys: Option<Arc<PrssKeys>>,
}

/// The fragments of one step and range.
#[derive(Default)]
struct StepState {
    /// This party's, by receiver. A symbol is dropped once it is sent.
    offers: Vec<Option<Fragment>>,
    is_computing_offers: bool,
    received: BTreeMap<PartyId, Fragment>,
    /// Whether `received` has not changed since it was last combined.
    is_tried: bool,
    /// The senders that are asked to repeat their fragments with the next refresh.
    rejected: PartySet,
}

#[derive(Default)]
struct RangeState {
    /// By [`Step`].
    steps: [StepState; 2],
    share: Option<Arc<RangeShare>>,
    is_computing_share: bool,
}

struct PeerRequest {
    /// Each with whether it has been sent.
    fragments: BTreeMap<FragmentId, bool>,
    is_awaited: bool,
    expires_at: Timestamp,
}

pub(super) struct Exchange {
    pub source: SumSource,
    pub urgency: Urgency,
    pub own_sum: Option<OwnSum>,
    /// Whether this party needs its share.
    pub needs_share: bool,
    /// Whether a job of this party waits for the sum.
    pub is_awaited: bool,
    /// By party, the inputs whose seeds for it are wrong.
    pub invalid_headers: BTreeMap<PartyId, BTreeSet<Digest>>,
    id: Digest,
    party: Arc<CodedParty>,
    ranges: Vec<RangeState>,
    requests: BTreeMap<PartyId, PeerRequest>,
    /// The fragments, the flag and the senders of this party's last request.
    own_request: (Vec<FragmentId>, bool, PartySet),
    /// In an opening, the parties that are asked for their pieces.
    piece_senders: PartySet,
    /// Since when this party has had its own piece of a range without enough others.
    lacks_pieces_since: Option<Timestamp>,
    refresh_backoff: Backoff,
    refresh_at: Timestamp,
}

impl StepState {
    /// Returns the fragments, if at least `count` have arrived and they have not been combined yet.
    fn take_attempt(&mut self, count: usize) -> Option<BTreeMap<PartyId, Fragment>> {
        (self.received.len() >= count && !std::mem::replace(&mut self.is_tried, true))
            .then(|| self.received.clone())
    }

    /// Applies the `outcome` of a combination of `received`. Rejected fragments stay, because further ones can show
    /// which of them are right.
    fn finish_attempt<T>(&mut self, outcome: &Result<T, Fault>) {
        match outcome {
            Ok(_) => (self.received, self.rejected, self.is_tried) = Default::default(),
            Err(Fault::Senders(senders)) => self.rejected = *senders,
            Err(Fault::OwnSum) => self.is_tried = false,
        }
    }
}

impl Exchange {
    pub(super) fn new(
        id: Digest,
        party: Arc<CodedParty>,
        source: SumSource,
        urgency: Urgency,
    ) -> Self {
        Self {
            source,
            urgency,
            own_sum: None,
            needs_share: false,
            is_awaited: false,
            invalid_headers: BTreeMap::new(),
            id,
            party,
            ranges: Vec::new(),
            requests: BTreeMap::new(),
            own_request: Default::default(),
            piece_senders: PartySet::default(),
            lacks_pieces_since: None,
            refresh_backoff: Backoff::default(),
            refresh_at: Timestamp::default(),
        }
    }

    pub(super) fn set_sum(&mut self, own_sum: OwnSum) {
        self.ranges
            .resize_with(own_sum.sum.layout.count_ranges(), RangeState::default);
        if !own_sum.sum.invalid_headers.is_empty() {
            (self.invalid_headers).insert(
                self.party.keys.party,
                own_sum.sum.invalid_headers.iter().copied().collect(),
            );
        }
        self.own_sum = Some(own_sum);
    }

    /// Returns whether a peer awaits a fragment or the sum.
    pub(super) fn is_requested(&self) -> bool {
        self.requests
            .keys()
            .any(|&party| party != self.party.keys.party)
    }

    /// Returns whether a job of any party waits for the sum.
    pub(super) fn has_waiting_job(&self) -> bool {
        self.is_awaited || self.requests.values().any(|request| request.is_awaited)
    }

    /// Returns this party's share of each range, once it has them all.
    pub(super) fn list_shares(&self) -> Option<Vec<Arc<RangeShare>>> {
        self.ranges.first()?;
        self.ranges
            .iter()
            .map(|range| range.share.clone())
            .collect()
    }

    /// Frees the shares, which are exchanged again if they are needed.
    pub(super) fn discard_shares(&mut self) {
        self.ranges.iter_mut().for_each(|range| range.share = None);
    }

    pub(super) fn handle_message(
        &mut self,
        context: &mut Context,
        peer: PartyId,
        message: ExchangeMessage,
    ) -> Option<()> {
        match message {
            ExchangeMessage::Request(request) => self.record_request(context, peer, request),
            ExchangeMessage::Fragment(id, fragment) => {
                let step = self.find_awaited_step(id)?;
                (step.is_tried, step.rejected) = (false, step.rejected.without_party(peer));
                step.received.insert(peer, fragment);
            }
            ExchangeMessage::Sent(id)
                if !self.find_awaited_step(id)?.received.contains_key(&peer) =>
            {
                self.send_control(
                    context,
                    PartySet::from_iter([peer]),
                    ExchangeMessage::Repeat(id),
                )
            }
            ExchangeMessage::Sent(_) => {}
            ExchangeMessage::Repeat(id) => {
                *self.requests.get_mut(&peer)?.fragments.get_mut(&id)? = false;
                let offers = &mut self.find_step(id)?.offers;
                if (offers.get(peer.to_index())?.as_ref())
                    .is_some_and(|fragment| !fragment.is_intact())
                {
                    offers.clear();
                }
            }
            ExchangeMessage::Invalid(headers) => {
                let headers = headers.into_iter().take(MAX_BANK_COUNT).collect();
                self.invalid_headers.insert(peer, headers);
            }
        }
        Some(())
    }

    fn record_request(&mut self, context: &mut Context, peer: PartyId, request: Request) {
        self.urgency = self.urgency.min(request.urgency);
        let mut previous = self
            .requests
            .remove(&peer)
            .map(|request| request.fragments)
            .unwrap_or_default();
        let is_asked = request.piece_senders.contains(context.party);
        let fragments = (request.fragments.into_iter().take(MAX_REQUESTED_COUNT))
            .filter(|&(step, _)| step == Step::Symbol || is_asked);
        let fragments =
            BTreeMap::from_iter(fragments.map(|id| (id, previous.remove(&id) == Some(true))));
        if peer != context.party {
            for (id, _) in previous.into_iter().filter(|&(_, is_sent)| is_sent) {
                cancel_chunks(
                    context,
                    peer,
                    self.id.to_prefix(),
                    to_sequence(id)..to_sequence(id) + 1,
                );
            }
            for (&id, _) in fragments
                .iter()
                .filter(|&(_, &is_sent)| is_sent && request.is_refresh)
            {
                self.send_behind_fragments(context, peer, id, ExchangeMessage::Sent(id));
            }
            if let Some(headers) = self.invalid_headers.get(&context.party) {
                self.send_control(
                    context,
                    PartySet::from_iter([peer]),
                    ExchangeMessage::Invalid(headers.iter().copied().collect()),
                );
            }
        }
        if request.is_awaited || !fragments.is_empty() {
            let (is_awaited, expires_at) =
                (request.is_awaited, context.now + ANNOUNCEMENT_LIFETIME);
            self.requests.insert(
                peer,
                PeerRequest {
                    fragments,
                    is_awaited,
                    expires_at,
                },
            );
        }
    }

    /// Applies the `output` of a task for `range`. Returns false if it has found this party's sum corrupted.
    pub(super) fn handle_computed(&mut self, range: u32, output: RangeOutput) -> bool {
        let Some(state) = self.ranges.get_mut(range as usize) else {
            return true;
        };
        let [symbols, pieces] = &mut state.steps;
        let fault = match output {
            RangeOutput::Fragments(step, outcome) => {
                if step == Step::Piece {
                    symbols.finish_attempt(&outcome);
                }
                let state = &mut state.steps[step as usize];
                state.is_computing_offers = false;
                outcome.map(|offers| state.offers = offers).err()
            }
            RangeOutput::Share(outcome) => {
                pieces.finish_attempt(&outcome);
                self.lacks_pieces_since.take_if(|_| outcome.is_ok());
                state.is_computing_share = false;
                outcome
                    .map(|share| state.share = Some(Arc::new(share)))
                    .err()
            }
        };
        if let Some(fault) = fault {
            tracing::warn!(?fault, "a sum of coded inputs does not match its hashes");
        }
        self.own_sum
            .take_if(|_| fault == Some(Fault::OwnSum))
            .is_none()
    }

    pub(super) fn handle_peer_returned(&mut self) {
        (self.refresh_backoff, self.refresh_at) = Default::default();
    }

    /// Updates this party's request, answers those of all parties, and starts the tasks that they need.
    pub(super) fn advance_ranges(&mut self, context: &mut Context) {
        (self.requests)
            .retain(|&party, request| context.now < request.expires_at || party == context.party);
        self.select_piece_senders(context);
        // The request for a piece can need symbols, which this party also requests from itself.
        for _ in 0..2 {
            self.record_request(context, context.party, self.build_request());
        }
        self.send_request(context);
        let Some(own_sum) = self.own_sum.clone() else {
            return;
        };
        if own_sum.sum.invalid_headers.is_empty() {
            let unsent = self.requests.iter().flat_map(|(&party, request)| {
                (request.fragments.iter())
                    .filter_map(move |(&id, &is_sent)| (!is_sent).then_some((id, party)))
            });
            let mut unsent = Vec::from_iter(unsent);
            unsent.sort_unstable();
            for (id, party) in unsent {
                self.serve_fragment(context, &own_sum, party, id);
            }
        }
        for range in self.list_window() {
            self.combine_pieces(context, own_sum.clone(), range);
        }
    }

    /// Presumes that the punctual peers need their first fragment too, which saves the hop of their requests.
    pub(super) fn presume_requests(&mut self, context: &Context) {
        let step = match self.own_sum.as_ref().is_some_and(|own| own.keys.is_some()) {
            true => Step::Symbol,
            false => Step::Piece,
        };
        for peer in context.peer_view.punctual_peers.iter() {
            self.requests.entry(peer).or_insert_with(|| PeerRequest {
                fragments: BTreeMap::from([((step, 0), false)]),
                is_awaited: false,
                expires_at: context.now + ANNOUNCEMENT_LIFETIME,
            });
        }
    }

    /// Returns whether this party has asked for fragments.
    pub(super) fn has_started(&self) -> bool {
        !(self.piece_senders.is_empty() && self.own_request.0.is_empty())
    }

    /// Returns whether this party's request names the fragment `id`.
    pub(super) fn is_fragment_awaited(&self, id: FragmentId) -> bool {
        self.own_request.0.contains(&id)
    }

    /// In an opening, asks the next d+1 punctual peers for their pieces, and all parties once those are late. The
    /// other exchanges have no own piece to tell when that is, and their fragments are small.
    fn select_piece_senders(&mut self, context: &Context) {
        let window = self.list_window();
        let Some(own) = self.own_sum.as_ref().filter(|_| !window.is_empty()) else {
            return;
        };
        let has_own_piece = !self.ranges[window[0] as usize].steps[Step::Piece as usize]
            .offers
            .is_empty();
        self.lacks_pieces_since =
            has_own_piece.then(|| self.lacks_pieces_since.unwrap_or(context.now));
        let is_late = (self.lacks_pieces_since)
            .is_some_and(|time| context.now - time >= *SLOW_DEALER_TIMEOUTS.start());
        let view = &context.peer_view;
        let (earlier, later): (Vec<_>, Vec<_>) = (view.punctual_peers - view.distant_peers)
            .iter()
            .partition(|&peer| peer < context.party);
        let count = self.count_needed_pieces() + 1;
        let peers = PartySet::from_iter(later.into_iter().chain(earlier).take(count));
        let is_opening = own.keys.is_some() && own.sum.invalid_headers.is_empty();
        self.piece_senders = self.piece_senders
            | match is_opening && !is_late && peers.len() == count {
                true => peers,
                false => context.peers,
            };
        self.piece_senders.insert(context.party);
    }

    /// Returns the first ranges whose shares this party needs, and can derive.
    fn list_window(&self) -> Vec<u32> {
        let is_derivable = (self.own_sum.as_ref())
            .is_some_and(|own| own.keys.is_some() || own.sum.invalid_headers.is_empty());
        let ranges = (0..)
            .zip(&self.ranges)
            .filter(|(_, range)| range.share.is_none());
        let count = WINDOW_RANGE_COUNT * usize::from(self.needs_share && is_derivable);
        ranges.take(count).map(|(index, _)| index).collect()
    }

    fn count_needed_pieces(&self) -> usize {
        match self.own_sum.as_ref().is_some_and(|own| own.keys.is_some()) {
            true => self.party.scheme.get_dimension(),
            false => self.party.count_needed_fragments(),
        }
    }

    fn build_request(&self) -> Request {
        let pieces = self
            .list_window()
            .into_iter()
            .filter(|_| self.count_needed_pieces() > 0);
        let opens_symbols = (self.own_sum.as_ref())
            .is_some_and(|own| own.keys.is_some() && own.sum.invalid_headers.is_empty());
        let symbols = (self
            .requests
            .values()
            .flat_map(|request| &request.fragments))
        .filter(|&(&(step, range), &is_sent)| {
            let lacks_piece =
                |state: &RangeState| state.steps[Step::Piece as usize].offers.is_empty();
            opens_symbols
                && step == Step::Piece
                && !is_sent
                && self.ranges.get(range as usize).is_some_and(lacks_piece)
        })
        .map(|(&(_, range), _)| (Step::Symbol, range));
        let mut fragments = Vec::from_iter(pieces.map(|range| (Step::Piece, range)).chain(symbols));
        fragments.sort_unstable_by_key(|&(step, range)| (range, step));
        fragments.dedup();
        Request {
            source: self.source.clone(),
            urgency: self.urgency,
            fragments,
            piece_senders: self.piece_senders,
            is_awaited: self.is_awaited,
            is_refresh: false,
        }
    }

    fn send_request(&mut self, context: &mut Context) {
        let mut request = self.build_request();
        let content = (
            request.fragments.clone(),
            request.is_awaited,
            request.piece_senders,
        );
        let is_empty = request.fragments.is_empty() && !request.is_awaited;
        request.is_refresh = content == self.own_request;
        if !request.is_refresh {
            self.own_request = content;
            self.refresh_backoff = Backoff::default();
        } else if context.now < self.refresh_at || is_empty {
            return;
        }
        let interval = self.refresh_backoff.record_failure(HOLDER_QUERY_INTERVALS);
        self.refresh_at = context.now + scale_query_interval(interval, context.peers.len() + 1);
        for &id in request.fragments.iter().filter(|_| request.is_refresh) {
            let rejected = self
                .find_step(id)
                .map(|step| std::mem::take(&mut step.rejected))
                .unwrap_or_default();
            self.send_control(
                context,
                rejected & context.responsive_peers,
                ExchangeMessage::Repeat(id),
            );
            if rejected.contains(context.party) {
                self.handle_message(context, context.party, ExchangeMessage::Repeat(id));
            }
        }
        self.send_control(
            context,
            context.responsive_peers,
            ExchangeMessage::Request(request),
        );
    }

    /// Sends the fragment `id` to `receiver`, or starts its computation.
    fn serve_fragment(
        &mut self,
        context: &mut Context,
        own_sum: &OwnSum,
        receiver: PartyId,
        id: FragmentId,
    ) -> Option<()> {
        let offer = self.find_step(id)?.offers.get_mut(receiver.to_index());
        let fragment = match (id.0, offer) {
            (Step::Symbol, Some(offer @ Some(_))) => offer.take()?,
            (Step::Piece, Some(offer)) => offer.clone()?,
            _ => return self.compute_offers(context, own_sum.clone(), id),
        };
        self.requests.get_mut(&receiver)?.fragments.insert(id, true);
        let message = ExchangeMessage::Fragment(id, fragment);
        match receiver == context.party {
            true => self.handle_message(context, receiver, message)?,
            false => self.send_behind_fragments(context, receiver, id, message),
        }
        Some(())
    }

    fn compute_offers(
        &mut self,
        context: &mut Context,
        OwnSum { sum, keys }: OwnSum,
        (step, range): FragmentId,
    ) -> Option<()> {
        let (steps, index) = (
            &mut self.ranges.get_mut(range as usize)?.steps,
            range as usize,
        );
        (!steps[step as usize].is_computing_offers && (step == Step::Piece || keys.is_some()))
            .then_some(())?;
        let parameters = self.party.keys.parameters;
        let symbols = match (step, &keys) {
            (Step::Piece, Some(_)) => {
                steps[Step::Symbol as usize].take_attempt(parameters.get_quorum_size())?
            }
            _ => BTreeMap::new(),
        };
        steps[step as usize].is_computing_offers = true;
        self.spawn_task(context, range, move |party| {
            RangeOutput::Fragments(
                step,
                match (step, keys) {
                    (Step::Symbol, Some(keys)) => (party.compute_symbols((&sum, &keys), index))
                        .map(|symbols| symbols.into_iter().map(Some).collect()),
                    (_, Some(_)) => (party.open_symbol(&sum, index, &symbols))
                        .map(|piece| vec![Some(piece); parameters.party_count]),
                    (_, None) => party.cut_fragments(&sum, index),
                },
            )
        });
        Some(())
    }

    fn combine_pieces(
        &mut self,
        context: &mut Context,
        OwnSum { sum, keys }: OwnSum,
        range: u32,
    ) -> Option<()> {
        let (count, index) = (self.count_needed_pieces(), range as usize);
        let state = Some(&mut self.ranges[index]).filter(|state| !state.is_computing_share)?;
        let pieces = state.steps[Step::Piece as usize].take_attempt(count)?;
        state.is_computing_share = true;
        self.spawn_task(context, range, move |party| {
            RangeOutput::Share(match keys {
                Some(keys) => party
                    .unmask_rows((sum.layout, &keys), index, &pieces)
                    .map(RangeShare::Rows),
                None => party
                    .decode_share(&sum, index, &pieces)
                    .map(RangeShare::Coded),
            })
        });
        Some(())
    }

    fn spawn_task(
        &self,
        context: &mut Context,
        range: u32,
        run: impl FnOnce(&CodedParty) -> RangeOutput + Send + 'static,
    ) {
        let (id, party) = (self.id, self.party.clone());
        (context.outbox).spawn_task(self.urgency.to_priority(), move || {
            InputOutput::Range(id, range, run(&party))
        });
    }

    fn find_step(&mut self, (step, range): FragmentId) -> Option<&mut StepState> {
        Some(&mut self.ranges.get_mut(range as usize)?.steps[step as usize])
    }

    fn find_awaited_step(&mut self, id: FragmentId) -> Option<&mut StepState> {
        self.is_fragment_awaited(id).then(|| self.find_step(id))?
    }

    fn send_control(&self, context: &mut Context, receivers: PartySet, message: ExchangeMessage) {
        (context.outbox).send_message(
            receivers,
            ReductionMessage::Exchange(self.id, message).into(),
            Delivery::Control,
        );
    }

    fn send_behind_fragments(
        &self,
        context: &mut Context,
        receiver: PartyId,
        id: FragmentId,
        message: ExchangeMessage,
    ) {
        let delivery = self
            .urgency
            .to_delivery(self.id.to_prefix(), to_sequence(id));
        let message = ReductionMessage::Exchange(self.id, message).into();
        (context.outbox).send_message(PartySet::from_iter([receiver]), message, delivery);
    }
}

/// Returns the position of a fragment among the cancellable sends of its exchange.
fn to_sequence((step, range): FragmentId) -> u32 {
    2 * range + step as u32
}
