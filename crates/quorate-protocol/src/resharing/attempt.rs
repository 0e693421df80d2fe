//! How the new parties converge on the dealers of one item, and check their shares.
//!
//! Each party ranks the dealers in the same way, so the first selections are usually equal. A party keeps a selection
//! that 2t'+1 responsive parties announce, and otherwise adopts the greatest one. Only a party that fails starts a
//! higher round.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use quorate_component::peers::timeouts::{ANNOUNCEMENT_LIFETIME, HOLDER_QUERY_INTERVALS};
use quorate_component::retry::Backoff;
use quorate_transfer::content::Urgency;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::{Timestamp, scale_timeout};

use super::algebra::{Verdict, open_checks};
use super::download::{Download, ResharedVector};
use super::message::{Announcement, Item, Offer, Piece, Request, Selection};
use crate::context::Context;

/// The last announcement of each peer about one item, with its time.
pub(super) type PeerAnnouncements = BTreeMap<PartyId, (Timestamp, Announcement)>;

/// What a party knows about both epochs at one instant.
pub(super) struct View {
    pub now: Timestamp,
    pub party: PartyId,
    pub responsive_peers: PartySet,
    pub new_threshold: usize,
    pub old_threshold: usize,
    pub responsive_dealers: PartySet,
    /// Those of them that have sent no status within `timeout`.
    pub overdue_dealers: PartySet,
    /// By dealer, the number of new parties that avoid it.
    pub avoider_counts: Vec<usize>,
    /// The timeout of a step.
    pub timeout: Duration,
    /// See [`super::Resharing::load_scale`].
    pub load_scale: usize,
}

/// One party's work on one item.
pub(super) struct Attempt {
    pub urgency: Urgency,
    /// It outlasts its selection, because the next round may have the same dealers.
    pub download: Option<Download>,
    /// Whether a share of the checks has arrived since they were last opened.
    pub has_new_checks: bool,
    /// Whether 2t'+1 responsive parties have this party's selection.
    pub is_supported: bool,
    item: Item,
    offers: BTreeMap<PartyId, Offer>,
    /// The pieces that have come with those offers. They outlast the rounds, so that no timeout discards progress.
    pushed_pieces: BTreeMap<PartyId, Piece>,
    deniers: PartySet,
    round: u32,
    selection: Option<Selection>,
    /// Since when the party has waited for further offers, or for consistent shares of the checks.
    waiting_since: Option<Timestamp>,
    query_count: u32,
    /// When the party first asked for its current `offers`, until it has reported the silent dealers.
    first_query_at: Option<Timestamp>,
    next_query_at: Timestamp,
    next_announcement_at: Timestamp,
}

/// Scales `interval` to `party_count` parties, up to the longest one, after which the receivers drop a query.
pub(crate) fn scale_query_interval(interval: Duration, party_count: usize) -> Duration {
    scale_timeout(interval, party_count).min(*HOLDER_QUERY_INTERVALS.end())
}

impl Attempt {
    pub(super) fn new(item: Item, urgency: Urgency) -> Self {
        Self {
            urgency,
            download: None,
            has_new_checks: false,
            is_supported: false,
            item,
            offers: BTreeMap::new(),
            pushed_pieces: BTreeMap::new(),
            deniers: PartySet::default(),
            round: 0,
            selection: None,
            waiting_since: None,
            query_count: 0,
            first_query_at: None,
            next_query_at: Timestamp::default(),
            next_announcement_at: Timestamp::default(),
        }
    }

    /// Applies the offer or the denial of `dealer`, and returns the number of dealers that deny the item.
    pub(super) fn record_offer(&mut self, dealer: PartyId, offer: Option<Offer>) -> usize {
        if self.offers.remove(&dealer) != offer {
            self.pushed_pieces.remove(&dealer);
        }
        self.deniers = self.deniers.without_party(dealer);
        match offer {
            None => _ = self.deniers.insert(dealer),
            Some(offer) => {
                let element_bytes = offer.sharing.field.get_element_size_bytes();
                let is_valid = offer.sharing.size_bytes.is_multiple_of(element_bytes);
                self.offers.extend(is_valid.then_some((dealer, offer)));
            }
        }
        self.deniers.len()
    }

    /// Applies a `piece` of `dealer`. If it completes a requested chunk, returns how long that has taken.
    pub(super) fn add_piece(
        &mut self,
        context: &mut Context,
        dealer: PartyId,
        mut piece: Piece,
    ) -> Option<Duration> {
        if let Some(offer) = piece
            .offer
            .take()
            .filter(|offer| offer.sharing.is_pushed(self.item))
        {
            self.record_offer(dealer, Some(*offer));
            self.pushed_pieces.insert(dealer, piece.clone());
        }
        (self.download.as_mut()?).add_piece(context, (dealer, piece), self.urgency.to_priority())
    }

    /// Gives a new download the pieces that have preceded it.
    pub(super) fn apply_pushed_pieces(&mut self, context: &mut Context) {
        if let Some(download) = &mut self.download
            && !self.pushed_pieces.is_empty()
            && download.open_first_chunk()
        {
            for (&dealer, piece) in &self.pushed_pieces {
                download.add_piece(context, (dealer, piece.clone()), self.urgency.to_priority());
            }
        }
    }

    /// Returns the dealers whose pieces this party has, unless the selection names other dealings of them.
    pub(super) fn list_served_dealers(&self) -> PartySet {
        let offering_dealers = PartySet::from_iter(self.offers.keys().copied());
        match self.selection {
            Some(selection) if (selection.dealers - offering_dealers).is_empty() => {
                PartySet::default()
            }
            _ => self.pushed_pieces.keys().copied().collect(),
        }
    }

    /// Returns the download of the current selection, once the party has its offers.
    pub(super) fn get_selected_download(&mut self) -> Option<&mut Download> {
        let id = self.selection?.id;
        self.download.as_mut().filter(|download| download.id == id)
    }

    /// Returns the request for all dealers, if one is due.
    pub(super) fn poll_query(&mut self, view: &View) -> Option<Request> {
        let now = view.now;
        (now >= self.next_query_at && self.get_selected_download().is_none()).then(|| {
            let backoff = Backoff::from_failure_count(self.query_count + 1);
            self.next_query_at = now
                + scale_query_interval(backoff.get_delay(HOLDER_QUERY_INTERVALS), view.load_scale);
            self.query_count += 1;
            self.first_query_at.get_or_insert(now);
            Request::Offer {
                is_repeated: self.query_count > 1,
            }
        })
    }

    /// Returns the responsive dealers whose offers are overdue, although 2t+1 others have arrived.
    pub(super) fn take_silent_dealers(&mut self, view: &View) -> Option<PartySet> {
        (self.first_query_at).take_if(|time| view.now - *time > 2 * view.timeout)?;
        (self.offers.len() > 2 * view.old_threshold)
            .then(|| view.responsive_dealers - self.offers.keys().copied().collect())
    }

    /// Adopts a selection of `peers`, or makes one.
    pub(super) fn update_selection(&mut self, view: &View, peers: &PeerAnnouncements) {
        let selections = peers
            .values()
            .map(|(_, announcement)| announcement.selection);
        // The checks of a stopped peer stay valid, but it will neither store its share nor vote for it.
        let is_supported = |own: Selection| {
            let supporters = peers.iter().filter(|&(&peer, (_, other))| {
                other.selection.id == own.id && view.responsive_peers.contains(peer)
            });
            supporters.count() >= 2 * view.new_threshold
        };
        if !self.selection.is_some_and(is_supported) {
            let greatest = (selections.chain(self.selection))
                .filter(|selection| selection.round >= self.round)
                .max_by_key(|selection| (selection.round, selection.id))
                .or_else(|| self.select_dealers(view));
            if greatest != self.selection {
                (self.selection, self.waiting_since) = (greatest, None);
                self.round = greatest.map_or(self.round, |selection| selection.round);
                self.record_progress();
            }
        }
        self.is_supported = self.selection.is_some_and(is_supported);
        if let Some(selection) = self.selection
            && self.get_selected_download().is_none()
        {
            match Download::new(self.item, selection.dealers, &self.offers) {
                Some(download) if download.id == selection.id => {
                    (self.download, self.waiting_since) = (Some(download), None)
                }
                _ if !(selection.dealers
                    - view.responsive_dealers
                    - self.list_served_dealers())
                .is_empty()
                    || self.can_replace_overdue_dealer(view, selection.dealers)
                    || self.has_waited(view.now, view.timeout + *HOLDER_QUERY_INTERVALS.end()) =>
                {
                    self.start_round()
                }
                _ => {}
            }
        }
    }

    /// Returns whether the offer of an overdue one of `dealers` is missing, while 2t+1 timely dealers have offered.
    fn can_replace_overdue_dealer(&self, view: &View, dealers: PartySet) -> bool {
        let offering_dealers = PartySet::from_iter(self.offers.keys().copied());
        !((dealers - offering_dealers) & view.overdue_dealers).is_empty()
            && (offering_dealers - view.overdue_dealers).len() > 2 * view.old_threshold
    }

    fn has_waited(&mut self, now: Timestamp, duration: Duration) -> bool {
        now - *self.waiting_since.get_or_insert(now) >= duration
    }

    /// Selects the first 2t+1 dealers in the ranking that offer one sharing. It waits briefly for the offers of earlier ones.
    fn select_dealers(&mut self, view: &View) -> Option<Selection> {
        let (item, round, dealer_count) = (self.item, self.round, 2 * view.old_threshold + 1);
        (self.offers.len() >= dealer_count).then_some(())?;
        let find_holders = |offer: &Offer| {
            let offers = (self.offers.iter()).filter(|(_, other)| other.sharing == offer.sharing);
            PartySet::from_iter(offers.map(|(&dealer, _)| dealer))
        };
        let holders = (self.offers.values().map(find_holders))
            .find(|holders| holders.len() >= dealer_count)?;
        let ranking = (view.responsive_dealers | holders)
            .iter()
            .sorted_by_cached_key(|dealer| {
                let draw = Digest::from_value("quorate dealer rank", &(item, round, dealer));
                (view.avoider_counts[dealer.to_index()], draw)
            });
        let preferred = PartySet::from_iter(ranking.clone().take(dealer_count));
        let dealers = ranking.filter(|&dealer| holders.contains(dealer));
        let dealers = PartySet::from_iter(dealers.take(dealer_count));
        (dealers == preferred || self.has_waited(view.now, *HOLDER_QUERY_INTERVALS.start()))
            .then_some(())?;
        let id = Download::new(item, dealers, &self.offers)?.id;
        Some(Selection { round, id, dealers })
    }

    /// Abandons the selection. The next one needs a piece or a new offer of each dealer, because that may have stopped.
    pub(super) fn start_round(&mut self) {
        self.round = self.round.saturating_add(1);
        (self.selection, self.waiting_since, self.is_supported) = (None, None, false);
        (self.offers).retain(|dealer, _| self.pushed_pieces.contains_key(dealer));
        (self.first_query_at, self.next_query_at) = (None, Timestamp::default());
    }

    /// Handles that the selection or this party's share of the checks has changed.
    pub(super) fn record_progress(&mut self) {
        (self.has_new_checks, self.next_announcement_at) = (true, Timestamp::default());
    }

    /// Returns the share once its checks pass, or the dealers that they prove wrong.
    pub(super) fn check_share(
        &mut self,
        view: &View,
        peers: &PeerAnnouncements,
    ) -> Option<Result<ResharedVector, PartySet>> {
        let is_overdue = (self.waiting_since).is_some_and(|time| view.now - time >= view.timeout);
        (std::mem::take(&mut self.has_new_checks) || is_overdue).then_some(())?;
        let selection = self.selection?;
        let download = (self.get_selected_download()).filter(|download| !download.is_taken())?;
        let mut shares = vec![(view.party.to_share_index(), download.get_checks()?)];
        shares.extend(peers.iter().filter_map(|(peer, (_, announcement))| {
            (announcement.selection.id == selection.id).then_some(())?;
            Some((peer.to_share_index(), &announcement.checks.as_ref()?[..]))
        }));
        (shares.len() > 2 * view.new_threshold).then_some(())?;
        let (field, receiver) = (download.sharing.field, (view.party, view.new_threshold));
        let wrong_dealers = match open_checks(field, selection.dealers, receiver, shares) {
            Verdict::Correct => return download.take_vector().map(Ok),
            Verdict::Undecided if !self.has_waited(view.now, view.timeout) => return None,
            Verdict::Undecided | Verdict::WrongPiece => PartySet::default(),
            Verdict::WrongDealers(dealers) => dealers,
        };
        tracing::warn!(item = ?self.item, dealers = ?selection.dealers, ?wrong_dealers, "a resharing has failed its parity checks");
        (self.download, self.pushed_pieces) = Default::default();
        self.start_round();
        Some(Err(wrong_dealers))
    }

    /// Returns the announcement if it has changed, or before it expires at the peers.
    pub(super) fn poll_announcement(&mut self, view: &View) -> Option<Announcement> {
        let selection = (self.selection).filter(|_| view.now >= self.next_announcement_at)?;
        self.next_announcement_at =
            view.now + scale_timeout(ANNOUNCEMENT_LIFETIME, view.load_scale) / 3;
        let checks = (self.get_selected_download())
            .and_then(|download| download.get_checks().map(Bytes::copy_from_slice));
        Some(Announcement { selection, checks })
    }
}
