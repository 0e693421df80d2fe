//! Old and new parties, joined by links that take one tick.

mod privacy;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorate_math::{Field, SharingParameters, reconstruct_checked, share_vector};
use quorate_transfer::content::Urgency;
use quorate_types::ids::{Digest, PartyId, PartySet, PlanDigest};
use quorate_types::time::Timestamp;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::message::CHUNK_BYTES;
use super::*;
use crate::action::{Action, Outbox};
use crate::context::Context;
use crate::message::{DirectoryMessage, Message, TaskOutput};

const ITEM: Item = Item::Result(PlanDigest(Digest([7; 32])));
const FIELDS: [Field; 2] = [Field::Binary, Field::Prime];
const TICK: Duration = Duration::from_millis(100);

/// Changes the answer of a dealer to a new party, and returns whether it arrives.
type AnswerFilter = Box<dyn FnMut(PartyId, PartyId, &mut DealerAnswer) -> bool>;

struct OldParty {
    dealer: Dealer,
    /// With its descriptor. The party denies the item without one.
    share: Option<(u8, Vec<u8>)>,
}

struct Cluster {
    field: Field,
    new_parameters: SharingParameters,
    random: ChaCha8Rng,
    now: Timestamp,
    secret: Vec<u8>,
    old_parties: BTreeMap<PartyId, OldParty>,
    new_parties: BTreeMap<PartyId, Resharing>,
    filter_answer: AnswerFilter,
    /// Every share that a new party has accepted, by its sharing.
    shares: BTreeMap<Digest, BTreeMap<PartyId, Vec<u8>>>,
    is_lost: bool,
}

impl Cluster {
    /// `old` and `new` are pairs of party count and threshold.
    fn new(field: Field, old: (usize, usize), new: (usize, usize), size_bytes: usize) -> Self {
        let [old, new] = [old, new].map(|(n, t)| SharingParameters::new(n, t).unwrap());
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let secret = field.sample_vector(size_bytes / field.get_element_size_bytes(), &mut random);
        let shares = share_vector(field, &secret, old.threshold, old.party_count, &mut random);
        let old_parties = shares.into_iter().map(|share| OldParty {
            dealer: Dealer::new(&mut random),
            share: Some((0, share)),
        });
        Self {
            field,
            new_parameters: new,
            now: Timestamp::default(),
            secret,
            old_parties: (0..).map(PartyId).zip(old_parties).collect(),
            new_parties: (PartySet::with_all(new.party_count).iter())
                .map(|party| (party, Resharing::new(old, new.threshold)))
                .collect(),
            random,
            filter_answer: Box::new(|_, _, _| true),
            shares: BTreeMap::new(),
            is_lost: false,
        }
    }

    fn get_old_party(&mut self, index: u8) -> &mut OldParty {
        self.old_parties.get_mut(&PartyId(index)).unwrap()
    }

    fn create_context<'a>(&self, party: PartyId, outbox: &'a mut Outbox) -> Context<'a> {
        let party_count = self.new_parameters.party_count;
        let mut context = Context::with_responsive_peers(self.now, party, party_count, outbox);
        context.responsive_peers = context.peers & self.new_parties.keys().copied().collect();
        context
    }

    fn run_ticks(&mut self, tick_count: usize) {
        for _ in 0..tick_count {
            self.now = self.now + TICK;
            let mut answers = BTreeMap::<_, Vec<_>>::new();
            for dealer in Vec::from_iter(self.old_parties.keys().copied()) {
                for (receiver, mut answer) in self.run_old_party(dealer) {
                    if (self.filter_answer)(dealer, receiver, &mut answer) {
                        answers.entry(receiver).or_default().push((dealer, answer));
                    }
                }
            }
            let mut messages = Vec::new();
            for party in Vec::from_iter(self.new_parties.keys().copied()) {
                let sent = self.run_new_party(party, answers.remove(&party).unwrap_or_default());
                messages.extend(sent.into_iter().map(|message| (party, message)));
            }
            for (&party, resharing) in &mut self.new_parties {
                for (sender, message) in messages.iter().filter(|(sender, _)| *sender != party) {
                    resharing.handle_announcements(self.now, *sender, message.clone());
                }
            }
        }
    }

    fn run_old_party(&mut self, party: PartyId) -> Vec<(PartyId, DealerAnswer)> {
        let (mut outbox, field) = (Outbox::default(), self.field);
        let (context, degree) = (
            &mut self.create_context(party, &mut outbox),
            self.new_parameters.threshold,
        );
        let OldParty { dealer, share } = self.get_old_party(party.0);
        for (_, item) in dealer.list_needed_items() {
            let Some((descriptor, data)) = share.clone() else {
                dealer.deny_item(item);
                continue;
            };
            dealer.add_share(context, (item, degree), move || {
                Some(OldShare {
                    coded: None,
                    field,
                    descriptor: vec![descriptor].into(),
                    annotation: Bytes::new(),
                    data: data.clone().into(),
                })
            });
        }
        let mut answers = dealer.handle_tick(context);
        while let Some(Action::Compute(task)) = context.outbox.poll_action() {
            match unwrap_output((task.run)()) {
                ResharingOutput::Dealing(item, dealing) => {
                    dealer.add_dealing(context.now, item, dealing)
                }
                ResharingOutput::Pieces(receiver, pieces) => {
                    answers.push((receiver, DealerAnswer::Pieces(pieces)))
                }
                ResharingOutput::Chunk(..) => unreachable!(),
            }
        }
        answers
    }

    fn run_new_party(
        &mut self,
        party: PartyId,
        answers: Vec<(PartyId, DealerAnswer)>,
    ) -> Vec<Announcements> {
        let (mut outbox, mut messages) = (Outbox::default(), Vec::new());
        let context = &mut self.create_context(party, &mut outbox);
        let resharing = self.new_parties.get_mut(&party).unwrap();
        resharing.set_items([(ITEM, Urgency::LOWEST)]);
        for (dealer, answer) in answers {
            resharing.handle_answer(context, dealer, answer);
        }
        let dealers = self.old_parties.keys().copied().collect();
        for (dealer, query) in resharing.handle_tick(context, dealers) {
            let old_party = self.old_parties.get_mut(&dealer);
            old_party.map(|old_party| old_party.dealer.handle_query(self.now, party, query));
        }
        while let Some(action) = context.outbox.poll_action() {
            match action {
                Action::Send {
                    message: Message::Directory(DirectoryMessage::Resharing(message)),
                    ..
                } => messages.push(message),
                Action::Compute(task) => match unwrap_output((task.run)()) {
                    ResharingOutput::Chunk(id, chunk) => _ = resharing.add_chunk(id, chunk),
                    _ => unreachable!(),
                },
                _ => unreachable!(),
            }
        }
        while let Some(event) = resharing.poll_event() {
            self.is_lost |= matches!(event, ResharingEvent::Lost(_));
            if let ResharingEvent::Reshared(_, vector) = event {
                let share = vector.assemble_share().unwrap().to_vec();
                self.shares
                    .entry(vector.id)
                    .or_default()
                    .insert(party, share);
            }
        }
        messages
    }

    /// Asserts that each sharing with more than t' shares has the secret and the degree t', and returns the
    /// greatest number of shares of one.
    fn count_holders(&self) -> usize {
        let degree = self.new_parameters.threshold;
        for shares in self.shares.values().filter(|shares| shares.len() > degree) {
            let shares = Vec::from_iter(
                shares
                    .iter()
                    .map(|(party, share)| (party.to_share_index(), &share[..])),
            );
            assert!(reconstruct_checked(self.field, degree, &shares).unwrap() == self.secret);
            assert!(
                self.secret.is_empty()
                    || reconstruct_checked(self.field, degree - 1, &shares).is_err()
            );
        }
        self.shares.values().map(BTreeMap::len).max().unwrap_or(0)
    }
}

fn unwrap_output(output: TaskOutput) -> ResharingOutput {
    match output {
        TaskOutput::Resharing(output) => *output,
        _ => unreachable!(),
    }
}

#[test]
fn all_new_parties_get_one_sharing_at_any_size_and_threshold() {
    let changes = [
        ((3, 1), (11, 3)),
        ((11, 3), (4, 1)),
        ((11, 3), (11, 5)),
        ((11, 5), (11, 3)),
        ((13, 4), (14, 5)),
        ((14, 5), (13, 4)),
        ((100, 33), (4, 1)),
        ((4, 1), (100, 33)),
    ];
    for (field, (old, new)) in itertools::iproduct!(FIELDS, changes) {
        let mut cluster = Cluster::new(field, old, new, 64);
        cluster.run_ticks(6);
        assert_eq!(
            cluster.count_holders(),
            new.0,
            "{field:?}, {old:?} to {new:?}"
        );
        assert_eq!(cluster.shares.len(), 1);
    }
}

#[test]
fn a_vector_may_be_empty_or_exceed_the_window() {
    for (field, size_bytes) in itertools::iproduct!(FIELDS, [0, 10 * CHUNK_BYTES + 8]) {
        let mut cluster = Cluster::new(field, (7, 3), (3, 1), size_bytes);
        cluster.run_ticks(10);
        assert_eq!(cluster.count_holders(), 3, "{field:?}, {size_bytes} bytes");
    }
}

#[test]
fn any_quorum_of_each_epoch_suffices() {
    for first in 0..5 {
        let mut cluster = Cluster::new(Field::Prime, (11, 3), (11, 3), 64);
        (cluster.old_parties).retain(|party, _| (first..first + 7).contains(&party.0));
        (cluster.new_parties).retain(|party, _| (4 - first..11 - first).contains(&party.0));
        cluster.run_ticks(6);
        assert_eq!(cluster.count_holders(), 7);
    }
}

#[test]
fn up_to_t_dealers_with_wrong_shares_are_replaced() {
    for (field, wrong_count) in itertools::iproduct!(FIELDS, 1..=3) {
        let mut cluster = Cluster::new(field, (11, 3), (4, 1), 64);
        for index in 0..wrong_count {
            cluster.get_old_party(index).share.as_mut().unwrap().1[0] ^= 1;
        }
        let spare_dealers = cluster.old_parties.split_off(&PartyId(7));
        cluster.run_ticks(100);
        assert!(cluster.shares.is_empty(), "{field:?}, {wrong_count} wrong");
        cluster.old_parties.extend(spare_dealers);
        // Three checks locate one wrong dealer, and more take random selections.
        cluster.run_ticks(if wrong_count == 1 { 40 } else { 6000 });
        assert_eq!(cluster.count_holders(), 4, "{field:?}, {wrong_count} wrong");
    }
}

#[test]
fn a_party_with_wrong_pieces_accepts_none_and_delays_no_other() {
    for field in FIELDS {
        let mut cluster = Cluster::new(field, (7, 2), (7, 2), 64);
        cluster.filter_answer = Box::new(|dealer, receiver, answer| {
            if let (DealerAnswer::Pieces(pieces), 0..3, 0..2) = (answer, dealer.0, receiver.0) {
                pieces[0].data = vec![0; 64].into();
            }
            true
        });
        for tick_count in [6, 100] {
            cluster.run_ticks(tick_count);
            assert_eq!((cluster.count_holders(), cluster.shares.len()), (5, 1));
        }
    }
}

#[test]
fn the_dealings_before_and_after_a_restart_are_never_combined() {
    for (tick_count, late_party_count) in itertools::iproduct!(1..6, 0..3) {
        let mut cluster = Cluster::new(Field::Prime, (3, 1), (3, 1), 64);
        cluster.filter_answer = Box::new(move |_, receiver, _| receiver.0 >= late_party_count);
        cluster.run_ticks(tick_count);
        cluster.get_old_party(0).dealer = Dealer::new(&mut cluster.random);
        cluster.filter_answer = Box::new(|_, _, _| true);
        cluster.run_ticks(150);
        assert_eq!(
            cluster.count_holders(),
            3,
            "restart after {tick_count} ticks"
        );
    }
}

#[test]
fn the_shares_of_different_old_sharings_are_never_dealt_together() {
    let mut cluster = Cluster::new(Field::Prime, (3, 1), (3, 1), 64);
    cluster.get_old_party(0).share.as_mut().unwrap().0 = 1;
    cluster.filter_answer = Box::new(|_, _, answer| {
        assert!(matches!(answer, DealerAnswer::Offers(_)));
        true
    });
    cluster.run_ticks(100);
    cluster.get_old_party(0).share.as_mut().unwrap().0 = 0;
    cluster.filter_answer = Box::new(|_, _, _| true);
    cluster.run_ticks(100);
    assert_eq!(cluster.count_holders(), 3);
}

#[test]
fn dealers_whose_pieces_do_not_arrive_are_replaced() {
    let mut cluster = Cluster::new(Field::Prime, (11, 3), (7, 3), 64);
    cluster.filter_answer =
        Box::new(|dealer, _, answer| dealer.0 >= 4 || matches!(answer, DealerAnswer::Offers(_)));
    cluster.run_ticks(100);
    assert_eq!(cluster.count_holders(), 7);
}

#[test]
fn a_bare_quorum_avoids_the_dealers_that_any_of_its_parties_cannot_hear() {
    let mut cluster = Cluster::new(Field::Prime, (11, 3), (7, 3), 64);
    cluster.filter_answer = Box::new(|dealer, receiver, _| dealer.0 >= 4 || dealer != receiver);
    cluster.run_ticks(150);
    assert_eq!(cluster.count_holders(), 7);
}

#[test]
fn an_item_is_lost_only_if_more_than_t_dealers_deny_it() {
    for denial_count in [2, 3] {
        let mut cluster = Cluster::new(Field::Prime, (5, 2), (3, 1), 64);
        (0..denial_count).for_each(|index| cluster.get_old_party(index).share = None);
        cluster.run_ticks(100);
        assert_eq!(cluster.is_lost, denial_count == 3);
    }
}
