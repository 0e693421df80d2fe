//! The part of a new party: it orders the items, bounds their memory, and batches their messages.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quorate_component::peers::timeouts::{
    ANNOUNCEMENT_LIFETIME, LOSS_RETRY_DELAY, SLOW_DEALER_TIMEOUTS,
};
use quorate_component::retry::Backoff;
use quorate_math::SharingParameters;
use quorate_transfer::content::Urgency;
use quorate_types::delivery::{Delivery, TrafficClass};
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::{Timestamp, scale_timeout};

use super::attempt::{Attempt, PeerAnnouncements, View};
use super::download::{CombinedChunk, ResharedVector};
use super::message::{Announcement, Announcements, DealerAnswer, DealerQuery, Item, Request};
use crate::context::Context;

/// The size of all dealers' requested pieces while the timeout is at its minimum. It halves when that doubles.
/// Awaited items have a window of their own.
const WINDOW_BYTES: usize = 32 << 20;
/// No share is assembled behind unchecked ones of this size.
const MAX_UNCHECKED_BYTES: usize = 64 << 20;
/// The most announcements in one message.
const MAX_ANNOUNCEMENT_COUNT: usize = 256;

/// What the resharing tells the owner of an item.
pub(crate) enum ResharingEvent {
    /// 2t'+1 parties have had shares of this sharing in memory. Another sharing can follow while the item is set.
    Reshared(Item, ResharedVector),
    /// t+1 old parties have proven the loss of the item.
    Lost(Item),
    /// A peer works on an item that is not set here, and may need this party for it.
    Announced(Item),
}

/// Gets this party's shares of the items that the previous epoch has.
pub(crate) struct Resharing {
    /// The responsive dealers that have sent no status within [`Self::get_timeout`], and may have stopped.
    pub overdue_dealers: PartySet,
    /// The party count by which the timeouts and the repetitions [scale](scale_timeout).
    pub load_scale: usize,
    old_parameters: SharingParameters,
    new_threshold: usize,
    attempts: BTreeMap<Item, Attempt>,
    announcements: BTreeMap<Item, PeerAnnouncements>,
    /// Until when this party avoids each dealer that was late or wrong.
    suspects: BTreeMap<PartyId, Timestamp>,
    /// By peer, the dealers that it avoids and when it has said so.
    avoided_dealers: BTreeMap<PartyId, (Timestamp, PartySet)>,
    /// Of the timeout of pieces. It is common to all items, because they queue on the same links.
    backoff: Backoff,
    /// Until then the backoff stays, because the pending requests precede its last change.
    backoff_changes_at: Timestamp,
    events: VecDeque<ResharingEvent>,
}

impl Resharing {
    pub(crate) fn new(old_parameters: SharingParameters, new_threshold: usize) -> Self {
        Self {
            overdue_dealers: PartySet::default(),
            load_scale: 1,
            old_parameters,
            new_threshold,
            attempts: BTreeMap::new(),
            announcements: BTreeMap::new(),
            suspects: BTreeMap::new(),
            avoided_dealers: BTreeMap::new(),
            backoff: Backoff::default(),
            backoff_changes_at: Timestamp::default(),
            events: VecDeque::new(),
        }
    }

    /// Works on `items`, whose number the caller bounds, and drops all others.
    pub(crate) fn set_items(&mut self, items: impl IntoIterator<Item = (Item, Urgency)>) {
        let items = BTreeMap::from_iter(items);
        self.attempts.retain(|item, _| items.contains_key(item));
        for (item, urgency) in items {
            let attempt = self.attempts.entry(item);
            (attempt.or_insert_with(|| Attempt::new(item, urgency))).urgency = urgency;
        }
    }

    /// Returns whether 2t'+1 parties have selected the same dealers of `item`, and this party awaits their share.
    pub(crate) fn is_progressing(&self, item: Item) -> bool {
        self.attempts.get(&item).is_some_and(|attempt| {
            attempt.is_supported
                && (attempt.download.as_ref()).is_some_and(|download| !download.is_taken())
        })
    }

    /// Returns whether [`Self::handle_tick`] has nothing to do.
    pub(crate) fn is_idle(&self) -> bool {
        self.attempts.is_empty() && self.announcements.is_empty()
    }

    /// Returns the current timeout of a request to a dealer.
    pub(crate) fn get_timeout(&self) -> Duration {
        scale_timeout(
            self.backoff.get_delay(SLOW_DEALER_TIMEOUTS),
            self.load_scale,
        )
    }

    /// Repeats the announcements, which a peer may have missed.
    pub(crate) fn handle_peer_returned(&mut self) {
        self.attempts
            .values_mut()
            .for_each(Attempt::record_progress);
    }

    pub(crate) fn poll_event(&mut self) -> Option<ResharingEvent> {
        self.events.pop_front()
    }

    /// Applies an answer of the old party `dealer`.
    pub(crate) fn handle_answer(
        &mut self,
        context: &mut Context,
        dealer: PartyId,
        answer: DealerAnswer,
    ) {
        match answer {
            DealerAnswer::Offers(offers) => {
                for (item, offer) in offers {
                    if let Some(attempt) = self.attempts.get_mut(&item)
                        && attempt.record_offer(dealer, offer) > self.old_parameters.threshold
                    {
                        self.events.push_back(ResharingEvent::Lost(item));
                    }
                }
            }
            DealerAnswer::Pieces(pieces) => {
                for piece in pieces {
                    if let Some(attempt) = self.attempts.get_mut(&piece.item)
                        && let Some(duration) = attempt.add_piece(context, dealer, piece)
                        && 4 * duration < self.backoff.get_delay(SLOW_DEALER_TIMEOUTS)
                        && context.now >= self.backoff_changes_at
                    {
                        self.backoff.record_success();
                        self.backoff_changes_at = context.now + *SLOW_DEALER_TIMEOUTS.start();
                    }
                }
            }
        }
    }

    /// Applies a message of the new party `peer`.
    pub(crate) fn handle_announcements(
        &mut self,
        now: Timestamp,
        peer: PartyId,
        message: Announcements,
    ) {
        (self.avoided_dealers).insert(peer, (now, message.avoided_dealers));
        for (item, mut announcement) in message.items {
            if announcement.selection.dealers.len() != self.old_parameters.get_quorum_size() {
                continue;
            }
            let peers = self.announcements.entry(item).or_default();
            // A later message may have overtaken this one.
            if let Some((_, previous)) = peers.remove(&peer)
                && previous.selection == announcement.selection
            {
                announcement.checks = announcement.checks.or(previous.checks);
            }
            match self.attempts.get_mut(&item) {
                Some(attempt) => attempt.has_new_checks |= announcement.checks.is_some(),
                None => self.events.push_back(ResharingEvent::Announced(item)),
            }
            peers.insert(peer, (now, announcement));
        }
    }

    /// Applies [`super::ResharingOutput::Chunk`].
    pub(crate) fn add_chunk(
        &mut self,
        (item, id, index): (Item, Digest, usize),
        chunk: Option<CombinedChunk>,
    ) -> Option<()> {
        let attempt = self.attempts.get_mut(&item)?;
        let download = (attempt.download.as_mut()).filter(|download| download.id == id)?;
        download.add_chunk(index, chunk)?;
        download.get_checks()?;
        attempt.record_progress();
        Some(())
    }

    /// Takes the next step of each item, and returns the queries to send. `responsive_dealers` are old parties.
    pub(crate) fn handle_tick(
        &mut self,
        context: &mut Context,
        responsive_dealers: PartySet,
    ) -> BTreeMap<PartyId, DealerQuery> {
        self.expire_announcements(context);
        if self.attempts.is_empty() {
            return BTreeMap::new();
        }
        let view = self.build_view(context, responsive_dealers);
        let (mut queries, mut announcements) = (Queries::default(), Vec::new());
        let (no_peers, mut has_timed_out) = (PeerAnnouncements::new(), false);
        for (&item, attempt) in &mut self.attempts {
            let peers = self.announcements.get(&item).unwrap_or(&no_peers);
            let mut suspects = (attempt.get_selected_download())
                .map(|download| download.expire_requests(view.now, view.timeout))
                .unwrap_or_default();
            if !suspects.is_empty() {
                attempt.start_round();
                has_timed_out = true;
            }
            suspects = suspects | attempt.take_silent_dealers(&view).unwrap_or_default();
            attempt.update_selection(&view, peers);
            attempt.apply_pushed_pieces(context);
            announcements.extend(attempt.poll_announcement(&view).map(|value| (item, value)));
            match attempt.check_share(&view, peers) {
                Some(Ok(vector)) => (self.events).push_back(ResharingEvent::Reshared(item, vector)),
                Some(Err(wrong_dealers)) => suspects = suspects | wrong_dealers,
                None => {}
            }
            let expires_at = view.now + LOSS_RETRY_DELAY;
            (self.suspects).extend(suspects.iter().map(|dealer| (dealer, expires_at)));
            if !responsive_dealers.is_empty()
                && let Some(request) = attempt.poll_query(&view)
            {
                queries.add_request(
                    responsive_dealers - attempt.list_served_dealers(),
                    (item, attempt.urgency, request),
                );
            }
        }
        if has_timed_out {
            self.backoff_changes_at = view.now + self.backoff.record_failure(SLOW_DEALER_TIMEOUTS);
        }
        self.request_pieces(&view, &mut queries);
        self.send_announcements(context, announcements);
        queries.0
    }

    fn expire_announcements(&mut self, context: &Context) {
        let lifetime = scale_timeout(ANNOUNCEMENT_LIFETIME, self.load_scale);
        let is_current = |time: Timestamp| context.now - time <= lifetime;
        (self.avoided_dealers).retain(|_, (time, _)| is_current(*time));
        self.announcements.retain(|_, peers| {
            // The checks of a peer that has stopped are still valid, but it sends no others.
            peers.retain(|&peer, (time, announcement)| {
                is_current(*time)
                    && (announcement.checks.is_some() || context.responsive_peers.contains(peer))
            });
            !peers.is_empty()
        });
        self.suspects.retain(|_, time| context.now < *time);
    }

    fn build_view(&mut self, context: &Context, responsive_dealers: PartySet) -> View {
        let dealers = PartySet::with_all(self.old_parameters.party_count);
        let avoided = (dealers - responsive_dealers)
            | self.overdue_dealers
            | self.suspects.keys().copied().collect();
        (self.avoided_dealers).insert(context.party, (context.now, avoided));
        let count_avoiders = |dealer| {
            let sets = self.avoided_dealers.values();
            sets.filter(|(_, set)| set.contains(dealer)).count()
        };
        View {
            now: context.now,
            party: context.party,
            responsive_peers: context.responsive_peers,
            new_threshold: self.new_threshold,
            old_threshold: self.old_parameters.threshold,
            responsive_dealers,
            overdue_dealers: self.overdue_dealers,
            avoider_counts: dealers.iter().map(count_avoiders).collect(),
            timeout: self.get_timeout(),
            load_scale: self.load_scale,
        }
    }

    /// Requests the chunks of the most urgent items that fit into the windows.
    fn request_pieces(&mut self, view: &View, queries: &mut Queries) {
        let slowdown = (self.backoff.get_delay(SLOW_DEALER_TIMEOUTS))
            .div_duration_f64(*SLOW_DEALER_TIMEOUTS.start()) as usize;
        let window_bytes = WINDOW_BYTES / self.old_parameters.get_quorum_size() / slowdown;
        // Urgencies differ between the parties, so all of them also admit one common item.
        let common_item = (self.attempts.keys().copied()).find(|&item| self.is_progressing(item));
        let (mut downloads, mut open_bytes) = (Vec::new(), [0; 2]);
        for (&item, attempt) in &mut self.attempts {
            let urgency = attempt.urgency;
            if let Some(download) =
                (attempt.get_selected_download()).filter(|download| !download.is_taken())
            {
                open_bytes[usize::from(urgency.is_awaited())] += download.count_open_bytes();
                downloads.push((urgency, item, download));
            }
        }
        downloads.sort_by_key(|&(urgency, ..)| urgency);
        let mut earlier_bytes = 0_usize;
        for (urgency, item, download) in downloads {
            if earlier_bytes > MAX_UNCHECKED_BYTES && Some(item) != common_item {
                download.discard_chunks();
                continue;
            }
            earlier_bytes = earlier_bytes.saturating_add(download.sharing.size_bytes);
            let open_bytes = &mut open_bytes[usize::from(urgency.is_awaited())];
            while *open_bytes < window_bytes
                && let Some((index, dealers)) = download.request_chunk(view.now)
            {
                *open_bytes += download.sharing.get_chunk_range(index).len();
                queries.add_request(dealers, (item, urgency, Request::Piece(index)));
            }
        }
    }

    fn send_announcements(&self, context: &mut Context, announcements: Vec<(Item, Announcement)>) {
        let delivery = Delivery::Bulk {
            class: TrafficClass::CatchUp,
            priority: 0,
            tag: None,
        };
        for items in announcements.chunks(MAX_ANNOUNCEMENT_COUNT) {
            let message = Announcements {
                avoided_dealers: self.avoided_dealers[&context.party].1,
                items: items.to_vec(),
            };
            (context.outbox).send_message(context.responsive_peers, message.into(), delivery);
        }
    }
}

/// By dealer.
#[derive(Default)]
struct Queries(BTreeMap<PartyId, DealerQuery>);

impl Queries {
    fn add_request(&mut self, dealers: PartySet, request: (Item, Urgency, Request)) {
        for dealer in dealers.iter() {
            self.0.entry(dealer).or_default().0.push(request);
        }
    }
}
