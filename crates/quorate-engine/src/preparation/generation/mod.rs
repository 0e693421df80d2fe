//! The bundles of one generation at one party: dealing its own, and fetching the others.

mod spooling;

use std::collections::{BTreeMap, btree_map};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorate_api::bundle::BundleError;
use quorate_api::content_id::ContentId;
use quorate_circuit::stage::{InputId, InputSource};
use quorate_evaluation::packed_bundle::PackedShares;
use quorate_transfer::content::{Content, Urgency};
use quorate_types::entropy::Entropy;
use quorate_types::ids::{Digest, PartyId, PartySet};
use quorate_types::time::Timestamp;

use self::spooling::{Load, Restored};
use super::bundle::{BundleCodec, HeldBundle};
use super::claim::{DealerInputs, Offer};
use super::holdings::{Holding, Holdings};
use super::packed_stage::{PackedProgress, PackedState};
use super::spare_dealers::SpareDealers;
use crate::dealer_timers::SlowDealerTimer;
use crate::job_order::{JobPosition, Priority, compute_order_rank};
use crate::preparation::context::Context;
use crate::spool::Spool;

/// The output of a compute task of one generation.
pub struct TaskOutput {
    pub(super) generation: Digest,
    outcome: Result<Computed, BundleError>,
}

enum Computed {
    Dealt(Offer, Vec<(ContentId, Bytes)>),
    Opened(Offer, HeldBundle),
    Packed(PackedState),
    /// `None` if the spool file is damaged.
    Restored(Option<Restored>),
}

impl TaskOutput {
    /// Returns whether the engine waits for this output, so that no batching may delay it.
    pub(super) fn is_awaited(&self) -> bool {
        matches!(
            self.outcome,
            Ok(Computed::Packed(_) | Computed::Restored(_))
        )
    }
}

enum BundleState {
    Fetching,
    Opening,
    Held(HeldBundle),
}

pub(super) struct Generation {
    codec: BundleCodec,
    pub spare_dealers: SpareDealers,
    slow_dealers: SlowDealerTimer,
    created_at: Timestamp,
    /// The time from `created_at` until the claim.
    claim_duration: Duration,
    priority: Priority,
    /// Orders the bundles of jobs with equal priorities. It is `None` if those jobs interleave.
    order_rank: Option<u64>,
    /// `None` once this party has dealt.
    entropy: Option<Entropy>,
    /// Whether the task that deals this party's bundle runs.
    is_dealing: bool,
    is_claimed: bool,
    /// Whether the job can run with the bundles of an earlier generation.
    pub is_optional: bool,
    /// By dealer.
    bundles: BTreeMap<PartyId, (Offer, BundleState)>,
    /// By dealer, the blobs that this party has dealt, or the one that it fetches.
    blobs: BTreeMap<PartyId, Vec<ContentId>>,
    /// It stays the default unless the generation is packed or comes from the spool.
    packed_state: PackedState,
    load: Option<Load>,
    /// The result that the spool had, until the engine takes it.
    pub spooled_result: Option<Bytes>,
    /// When this party first had the whole preparation. It is zero for one from the spool.
    pub completed_at: Option<Timestamp>,
}

impl Generation {
    pub(crate) fn new(
        now: Timestamp,
        codec: BundleCodec,
        position: JobPosition,
        entropy: Entropy,
    ) -> Self {
        Self {
            order_rank: (codec.scheme.has_private_blobs())
                .then(|| compute_order_rank(position.job)),
            codec,
            spare_dealers: SpareDealers::new(now),
            slow_dealers: SlowDealerTimer::default(),
            created_at: now,
            claim_duration: Duration::ZERO,
            priority: position.priority,
            entropy: Some(entropy),
            is_dealing: false,
            is_claimed: false,
            is_optional: false,
            bundles: BTreeMap::new(),
            blobs: BTreeMap::new(),
            packed_state: PackedState::default(),
            load: None,
            spooled_result: None,
            completed_at: None,
        }
    }

    pub(crate) fn is_claimed(&self) -> bool {
        self.is_claimed
    }

    /// Deals if it is this party's turn, and fetches what the others offer. Returns the offers to
    /// claim once a quorum holds each of them. `preferred_dealers` come first in the order.
    pub(crate) fn collect_offers(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        holdings: &Holdings,
        preferred_dealers: PartySet,
        priority: Priority,
    ) -> Option<Vec<Offer>> {
        self.priority = priority;
        let (binding, parties) = (self.codec.binding, self.codec.roster.get_parties());
        let cluster = self.codec.roster.get_parameters();
        let (parameters, dealer_count) = match &self.codec.packing {
            Some(packing) => (packing.parameters, packing.parameters.get_quorum_size()),
            None => (cluster, self.codec.program.get_dealer_count(cluster)),
        };
        let first_index = (binding.to_prefix() % parameters.party_count as u64) as usize;
        let mut order = Vec::from_iter(parties.iter());
        order.sort_by_key(|&party| {
            let is_preferred = preferred_dealers.contains(party);
            (!is_preferred, party.to_index() < first_index)
        });
        let spare_count =
            (self.spare_dealers).count_dealers(context.now, parameters, priority.is_due());
        if (order.iter().take(dealer_count + spare_count)).any(|&party| party == context.party) {
            self.deal_bundle(context);
        }

        for peer in context.peers.iter() {
            let offer =
                (holdings.get_holding(peer, binding)).and_then(|known| known.offer.as_ref());
            if let Some(offer) = offer.filter(|offer| offer.dealer == peer) {
                self.add_offer(context, content, offer);
                self.locate_blob(holdings, offer);
            }
        }
        let mut claimable = Vec::new();
        let mut available_count = 0;
        for (offer, _) in order.iter().filter_map(|dealer| self.bundles.get(dealer)) {
            let priority = match available_count < dealer_count {
                true => priority,
                false => Priority::SPARE,
            };
            let is_available = self.fetch_bundle(context, content, holdings, offer, priority);
            available_count += usize::from(is_available);
            if holdings.find_holders(parties, binding, offer).len() >= parameters.get_quorum_size()
            {
                claimable.push(offer);
            }
        }
        let mut offers = Vec::from_iter(claimable.get(..dealer_count)?.iter().copied().cloned());
        offers.sort_by_key(|offer| offer.dealer);
        Some(offers)
    }

    /// Returns whether 2t+1 parties hold as many bundles of this packed generation as they would if all others were slow.
    pub(crate) fn could_claim_unpacked(&self, holdings: &Holdings) -> bool {
        let (cluster, parties) = (
            self.codec.roster.get_parameters(),
            self.codec.roster.get_parties(),
        );
        let held = self.bundles.values().filter(|(offer, _)| {
            holdings
                .find_holders(parties, self.codec.binding, offer)
                .len()
                >= cluster.get_quorum_size()
        });
        let slack = cluster.party_count - cluster.get_quorum_size();
        (self.codec.packing.as_ref())
            .is_some_and(|packing| held.count() + slack >= packing.parameters.get_quorum_size())
    }

    /// Starts the next task of a claimed packed generation, whose stage has made `progress`.
    pub(crate) fn advance_packed_state(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        holdings: &Holdings,
        progress: &PackedProgress,
    ) {
        let Some(packing) = self.codec.packing.clone().filter(|_| !self.is_loading()) else {
            return;
        };
        match (&self.packed_state, progress) {
            (PackedState::Collecting, _) if self.is_complete() => {
                let blobs = BTreeMap::from_iter(self.bundles.iter_mut().filter_map(
                    |(&dealer, (_, state))| match state {
                        BundleState::Held(HeldBundle::Blob(blob)) => {
                            Some((dealer, std::mem::take(blob)))
                        }
                        _ => None,
                    },
                ));
                self.spawn_task(context, move |codec| {
                    Ok(Computed::Packed(
                        packing.extract_shares(&codec.keys, &blobs),
                    ))
                });
                self.packed_state = PackedState::Computing;
            }
            (PackedState::Running(_, shares), PackedProgress::Finished(result)) => {
                let (shares, result) = (shares.clone(), result.clone());
                self.spawn_task(context, move |_| {
                    Ok(Computed::Packed(PackedState::Finished(
                        shares.unpack_result(&result),
                    )))
                });
                self.packed_state = PackedState::Computing;
            }
            (PackedState::Finished(_), _)
                if let Some((offer, _)) = self.bundles.get(&context.party) =>
            {
                let peers = context.responsive_peers;
                let holders = holdings.find_holders(peers, self.codec.binding, offer);
                if holders | holdings.find_complete_parties(peers, self.codec.binding) == peers {
                    for blob in self.blobs.remove(&context.party).unwrap_or_default() {
                        content.drop_volatile_blob(context, blob.digest);
                    }
                }
            }
            _ => {}
        }
    }

    pub(crate) fn has_packed_result(&self) -> bool {
        matches!(self.packed_state, PackedState::Finished(_))
    }

    /// Returns whether this party can still send the blobs of its own bundle.
    pub(crate) fn keeps_own_blobs(&self) -> bool {
        self.blobs.contains_key(&self.codec.party)
    }

    pub(crate) fn get_packed_shares(&self) -> Option<Arc<PackedShares>> {
        match &self.packed_state {
            PackedState::Running(shares, _) => Some(shares.clone()),
            _ => None,
        }
    }

    pub(crate) fn get_priority(&self) -> Priority {
        self.priority
    }

    /// Fetches the claimed `offers`, repeats this party's own if it is lost, and drops all other bundles.
    pub(crate) fn complete_claim(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        holdings: &Holdings,
        offers: &[Offer],
        priority: Priority,
    ) {
        self.priority = priority;
        if !std::mem::replace(&mut self.is_claimed, true) {
            self.claim_duration = context.now - self.created_at;
            self.drop_bundles(context, content, |offer| !offers.contains(offer));
        }
        // Otherwise this party's last holding would bring back the blobs that it has dropped.
        if self.has_packed_result() || self.is_loading() {
            return;
        }
        for offer in offers {
            self.add_offer(context, content, offer);
            self.locate_blob(holdings, offer);
            self.fetch_bundle(context, content, holdings, offer, priority);
        }
        if self.codec.is_deterministic() && self.bundles.contains_key(&context.party) {
            self.deal_bundle(context);
        }
    }

    /// Returns [`Self::has_slow_dealers`]. The last claimed bundles may take `timeout`, plus as long as
    /// the claim took, which grows with the load.
    pub(crate) fn poll_slow_dealers(&mut self, context: &Context, timeout: Duration) -> bool {
        let is_missing = |state: &BundleState| matches!(state, BundleState::Fetching);
        let missing_dealers = (self.bundles.iter())
            .filter(|(_, (_, state))| is_missing(state))
            .map(|(&dealer, _)| dealer)
            .collect();
        let quorum_size = self.codec.roster.get_parameters().get_quorum_size();
        let timeout = timeout + self.claim_duration;
        (self.slow_dealers).poll_expiry(context, missing_dealers, quorum_size, timeout);
        self.has_slow_dealers()
    }

    /// Returns whether the job is due, and this party has waited too long for its last bundles.
    fn has_slow_dealers(&self) -> bool {
        self.priority.is_due() && self.slow_dealers.is_expired()
    }

    /// Returns whether every bundle is held.
    fn is_complete(&self) -> bool {
        (self.bundles.values()).all(|(_, state)| matches!(state, BundleState::Held(_)))
    }

    /// Returns what the due job reads, once this party has all of it. The program names the dealers `dealers`.
    pub(crate) fn collect_inputs(&self, dealers: PartySet) -> Option<DealerInputs> {
        if let PackedState::Finished(inputs) = &self.packed_state {
            return Some(inputs.clone());
        }
        let held = self.bundles.values().map(|(_, state)| match state {
            BundleState::Held(held) => Some(held),
            _ => None,
        });
        name_parts(dealers, held).filter(|_| !self.is_loading())
    }

    pub(crate) fn build_holding(&self) -> Holding {
        let own_bundle = self.bundles.get(&self.codec.party);
        Holding {
            offer: (own_bundle.filter(|_| !self.is_claimed)).map(|(offer, _)| offer.clone()),
            blobs: (self.blobs.get(&self.codec.party))
                .filter(|_| self.codec.scheme.has_private_blobs())
                .cloned()
                .unwrap_or_default(),
            fingerprints: (self.bundles.values())
                .filter(|(_, state)| matches!(state, BundleState::Held(_)))
                .map(|(offer, _)| offer.get_fingerprint())
                .collect(),
            is_optional: self.is_optional && !self.is_claimed,
            has_slow_dealers: self.has_slow_dealers(),
            is_repeating_bundle: self.is_claimed
                && self.codec.is_deterministic()
                && own_bundle.is_some_and(|(_, state)| {
                    self.is_dealing || matches!(state, BundleState::Opening)
                }),
        }
    }

    /// Opens the blob `digest` if a bundle waits for it, and returns whether one did.
    pub(crate) fn open_blob(
        &mut self,
        context: &mut Context,
        digest: Digest,
        data: &Bytes,
    ) -> bool {
        let is_awaited = |offer: &Offer, state: &BundleState| {
            matches!(state, BundleState::Fetching)
                && get_blob(&self.blobs, offer.dealer, context.party).map(|blob| blob.digest)
                    == Some(digest)
        };
        let mut bundles = self.bundles.values_mut();
        if let Some((offer, state)) = bundles.find(|(offer, state)| is_awaited(offer, state)) {
            *state = BundleState::Opening;
            let (offer, data) = (offer.clone(), data.clone());
            self.spawn_task(context, move |codec| {
                let parts = codec.open_bundle(&offer, data)?;
                Ok(Computed::Opened(offer, parts))
            });
            return true;
        }
        false
    }

    pub(crate) fn handle_computed(
        &mut self,
        context: &mut Context,
        (content, spool): (&mut Content, &mut Spool),
        output: TaskOutput,
    ) {
        self.is_dealing &= matches!(
            output.outcome,
            Ok(Computed::Opened(..) | Computed::Packed(_) | Computed::Restored(_))
        );
        let claimed_offer = self.bundles.get(&context.party).map(|(offer, _)| offer);
        match output.outcome {
            Ok(Computed::Dealt(offer, _)) if self.is_claimed && claimed_offer != Some(&offer) => {}
            Ok(Computed::Dealt(offer, blobs)) => {
                self.add_offer(context, content, &offer);
                (self.blobs).insert(offer.dealer, blobs.iter().map(|(id, _)| *id).collect());
                for (id, data) in blobs {
                    self.open_blob(context, id.digest, &data);
                    content.hold_volatile_blob(id.digest, data);
                }
            }
            Ok(Computed::Opened(opened, parts)) => {
                let bundle = self.bundles.get_mut(&opened.dealer);
                if let Some((_, state)) = bundle.filter(|(offer, _)| *offer == opened) {
                    *state = BundleState::Held(parts);
                    // No peer can use a blob that was dealt to this party alone.
                    if self.codec.scheme.has_private_blobs()
                        && opened.dealer != context.party
                        && let Some(blob) = get_blob(&self.blobs, opened.dealer, context.party)
                    {
                        content.drop_volatile_blob(context, blob.digest);
                    }
                }
            }
            Ok(Computed::Packed(state)) => {
                if matches!(self.packed_state, PackedState::Computing) {
                    self.packed_state = state;
                }
            }
            Ok(Computed::Restored(restored)) => self.finish_load(content, spool, restored),
            // The blob has the offered digest, so another copy would fail too. Other dealers step in.
            Err(error) => tracing::warn!(%error, "a dealer's bundle is unusable"),
        }
    }

    /// Frees the bundles for which `is_dropped` holds.
    pub(crate) fn drop_bundles(
        &mut self,
        context: &mut Context,
        content: &mut Content,
        is_dropped: impl Fn(&Offer) -> bool,
    ) {
        for (_, (offer, _)) in (self.bundles).extract_if(.., |_, (offer, _)| is_dropped(offer)) {
            for blob in self.blobs.remove(&offer.dealer).unwrap_or_default() {
                content.drop_volatile_blob(context, blob.digest);
            }
        }
    }

    fn deal_bundle(&mut self, context: &mut Context) {
        if let Some(mut entropy) = self.entropy.take() {
            self.is_dealing = true;
            let mut random = entropy.create_generator();
            // Two generations get different bundles even from a generator whose state has repeated.
            random.set_stream(self.codec.binding.to_prefix());
            self.spawn_task(context, move |codec| {
                let (offer, blobs) = codec.deal_bundle(&mut random)?;
                Ok(Computed::Dealt(offer, blobs))
            });
        }
    }

    /// Adds `offer` in place of an earlier one of its dealer.
    fn add_offer(&mut self, context: &mut Context, content: &mut Content, offer: &Offer) {
        if (self.bundles.get(&offer.dealer)).is_none_or(|(known, _)| known != offer) {
            self.drop_bundles(context, content, |known| known.dealer == offer.dealer);
            (self.bundles).insert(offer.dealer, (offer.clone(), BundleState::Fetching));
        }
    }

    /// Records this party's blob of `offer`. With dealt randomness, only the dealer can name it.
    fn locate_blob(&mut self, holdings: &Holdings, offer: &Offer) {
        if let btree_map::Entry::Vacant(entry) = self.blobs.entry(offer.dealer) {
            if !self.codec.scheme.has_private_blobs() {
                entry.insert(vec![offer.content]);
            } else if let Some(holding) = holdings.get_holding(offer.dealer, self.codec.binding)
                && holding.fingerprints.contains(&offer.get_fingerprint())
            {
                entry.insert(holding.blobs.clone());
            }
        }
    }

    /// Requests the bundle if it is missing. Returns whether this party has it or can get it.
    fn fetch_bundle(
        &self,
        context: &mut Context,
        content: &mut Content,
        holdings: &Holdings,
        offer: &Offer,
        priority: Priority,
    ) -> bool {
        let Some((_, BundleState::Fetching)) = self.bundles.get(&offer.dealer) else {
            return true;
        };
        let candidates = match self.codec.scheme.has_private_blobs() {
            true => holdings.find_parties(
                context.responsive_peers & PartySet::from_iter([offer.dealer]),
                self.codec.binding,
                Holding::has_blobs,
            ),
            false => context.responsive_peers,
        };
        let sources = holdings.find_holders(candidates, self.codec.binding, offer);
        let blob =
            get_blob(&self.blobs, offer.dealer, context.party).filter(|_| !sources.is_empty());
        if let Some(blob) = blob {
            // A claim needs 2t+1 holders, so only the links that jobs do without may pause a spare bundle.
            let standbys = context.peer_view.standbys;
            let is_spare_awaited = self.priority.is_due()
                && !standbys.contains(context.party)
                && !(sources - standbys).is_empty();
            let urgency = match priority {
                Priority::SPARE if is_spare_awaited => Urgency::Spare,
                _ => priority.to_urgency(&self.codec.program, self.order_rank),
            };
            content.fetch_volatile_blob(context, blob, sources, urgency);
        }
        blob.is_some()
    }

    fn spawn_task(
        &self,
        context: &mut Context,
        run: impl FnOnce(&BundleCodec) -> Result<Computed, BundleError> + Send + 'static,
    ) {
        let codec = self.codec.clone();
        (context.outbox)
            .get_own_sink()
            .spawn_task(self.priority.to_rank().0, move || TaskOutput {
                generation: codec.binding,
                outcome: run(&codec),
            });
    }
}

/// Returns the parts of the `bundles` of `dealers` as the program names them, if all are opened.
fn name_parts<'a>(
    dealers: PartySet,
    bundles: impl Iterator<Item = Option<&'a HeldBundle>>,
) -> Option<DealerInputs> {
    let mut inputs = DealerInputs::new();
    for (dealer, bundle) in dealers.iter().zip(bundles) {
        let HeldBundle::Parts(parts) = bundle? else {
            return None;
        };
        let source = InputSource::Dealer(dealer.to_index());
        let ids = (0..).map(|part| InputId { source, part });
        inputs.extend(ids.zip(parts.iter().cloned()));
    }
    Some(inputs)
}

/// Returns the blob from which `party` derives its shares of the bundle of `dealer`.
fn get_blob(
    blobs: &BTreeMap<PartyId, Vec<ContentId>>,
    dealer: PartyId,
    party: PartyId,
) -> Option<ContentId> {
    let blobs = blobs.get(&dealer)?;
    blobs.get(party.to_index()).or(blobs.first()).copied()
}
