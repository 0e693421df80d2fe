//! The result stores of a cluster, joined without loss or delay.

use bytes::Bytes;
use quorate_circuit::OutputFormat;
use quorate_component::storage::{BlobName, ReadError};
use quorate_math::{Field, SharingParameters, share_vector};
use quorate_types::roster::Roster;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::window::WINDOW_RESULT_COUNT;
use super::*;
use crate::action::{Action, Outbox};
use crate::directory::fixture::create_context;
use crate::message::{DirectoryMessage, Message, TaskOutput};

const PLAN: PlanDigest = PlanDigest(Digest([7; 32]));
const FIELDS: [Field; 2] = [Field::Binary, Field::Prime];

struct Node {
    results: Results,
    files: BTreeMap<BlobName, Bytes>,
    /// The digest byte of the snapshot, and the shares that it gives.
    snapshot: Option<(u8, Vec<u8>)>,
    /// This many derivations give a wrong element.
    fault_count: usize,
    /// Whether a bit flips in each piece that the party sends.
    has_faulty_pieces: bool,
    /// Whether the disk refuses every file but that of [`PLAN`], which replaces a snapshot.
    is_disk_full: bool,
}

struct Cluster {
    field: Field,
    parameters: SharingParameters,
    now: Timestamp,
    nodes: Vec<Node>,
}

fn build_views(field: Field, (snapshot, shares): (u8, Vec<u8>)) -> DerivedViews {
    DerivedViews {
        snapshot: Digest([snapshot; 32]),
        compiler_version: 1,
        layer_count: 19,
        format: OutputFormat::Arrays(field),
        views: vec![shares.into()],
        run: RunSummary::default(),
    }
}

impl Cluster {
    fn new(field: Field, party_count: usize, threshold: usize) -> Self {
        let parameters = SharingParameters::new(party_count, threshold).unwrap();
        let (roster, identities) =
            Roster::generate_local(parameters, &mut ChaCha8Rng::seed_from_u64(1));
        let create_node = |party: PartyId| {
            let keys = PairwiseKeys::new(&roster, &identities[party.to_index()], party);
            Node {
                results: Results::new(keys.into(), Digest([9; 32]), &StoredState::default()),
                files: BTreeMap::new(),
                snapshot: None,
                fault_count: 0,
                has_faulty_pieces: false,
                is_disk_full: false,
            }
        };
        let nodes = roster.get_parties().iter().map(create_node).collect();
        Self {
            field,
            parameters,
            now: Timestamp::default(),
            nodes,
        }
    }

    /// Returns the shares of one result that `snapshot` gives.
    fn list_shares(&self, snapshot: u8) -> Vec<Vec<u8>> {
        let (parameters, random) = (
            self.parameters,
            &mut ChaCha8Rng::seed_from_u64(snapshot.into()),
        );
        share_vector(
            self.field,
            &[1; 24],
            parameters.threshold,
            parameters.party_count,
            random,
        )
    }

    /// Gives each party its element of `snapshots`, where 0 is none.
    fn require_result(&mut self, snapshots: &[u8]) {
        for (index, &snapshot) in snapshots.iter().enumerate() {
            let (shares, has_snapshot) = (self.list_shares(snapshot).remove(index), snapshot > 0);
            let node = &mut self.nodes[index];
            node.snapshot = has_snapshot.then_some((snapshot, shares));
            (node.results).require_result(
                PLAN,
                Requirement {
                    due_at: self.now,
                    has_snapshot,
                    is_final: true,
                    is_inherited: false,
                },
            );
        }
    }

    /// Runs the first `party_count` parties for two minutes.
    fn run_parties(&mut self, party_count: usize) {
        let parties = PartySet::with_all(party_count);
        for _ in 0..1200 {
            self.now = self.now + Duration::from_millis(100);
            let mut deliveries = VecDeque::from_iter(parties.iter().map(|party| (party, None)));
            while let Some((party, message)) = deliveries.pop_front() {
                let mut outbox = Outbox::default();
                let context = &mut create_context(&mut outbox);
                (context.now, context.party) = (self.now, party);
                context.peers = PartySet::with_all(self.nodes.len()).without_party(party);
                context.responsive_peers = context.peers & parties;
                let node = &mut self.nodes[party.to_index()];
                match message {
                    Some((sender, message)) => {
                        node.results
                            .handle_message(context, sender, message, |_| false)
                    }
                    None => node.results.handle_tick(context, true, None),
                }
                for (receivers, message) in node.run_actions(context, self.field) {
                    deliveries.extend(
                        (receivers & parties)
                            .iter()
                            .map(|receiver| (receiver, Some((party, message.clone())))),
                    );
                }
            }
        }
    }

    fn read_shares(&self) -> Vec<Option<Vec<u8>>> {
        Vec::from_iter(self.nodes.iter().map(|node| {
            let file = node.files.get(&BlobName::Result(PLAN))?;
            let file = &node.results.files.key.decrypt_data(file)?;
            Some(
                OutputShares::decode_file(file, node.results.owner, PLAN)?
                    .get_view(0)?
                    .into(),
            )
        }))
    }

    fn has_settled(&self, snapshot: u8) -> bool {
        (self.read_shares().into_iter()).eq(self.list_shares(snapshot).into_iter().map(Some))
            && (self.nodes.iter()).all(|node| {
                node.results.is_settled(PLAN) && node.results.count_missing_results() == 0
            })
    }
}

impl Node {
    /// Returns the messages.
    fn run_actions(
        &mut self,
        context: &mut Context,
        field: Field,
    ) -> Vec<(PartySet, ResultMessage)> {
        let mut messages = Vec::new();
        while let Some(event) = self.results.poll_event() {
            if let ResultEvent::DerivationNeeded(plan, _) = event {
                let mut views = build_views(field, self.snapshot.clone().unwrap());
                views.views[0][context.party.to_index() % 24] ^= self.fault_count.min(255) as u8;
                self.fault_count = self.fault_count.saturating_sub(1);
                self.results.finish_derivation(context, plan, Some(views));
            }
        }
        while let Some(action) = context.outbox.poll_action() {
            match action {
                Action::Send {
                    receivers,
                    message: Message::Directory(DirectoryMessage::Results(mut message)),
                    ..
                } => {
                    if let ResultMessage::Piece(.., piece) = &mut message
                        && self.has_faulty_pieces
                    {
                        let (mut data, index) = (piece.to_vec(), context.party.to_index());
                        data[index % 7] ^= 1 << (index / 7 % 8);
                        *piece = data.into();
                    }
                    messages.push((receivers, message));
                }
                Action::Compute(task) => match (task.run)() {
                    TaskOutput::Results(output) => self.results.handle_computed(context, *output),
                    _ => unreachable!(),
                },
                Action::WriteBlob { id, name, data, .. } => {
                    let is_durable = !self.is_disk_full || name == BlobName::Result(PLAN);
                    self.files.extend(is_durable.then_some((name, data)));
                    self.results.handle_written(context, id, is_durable);
                }
                Action::ReadBlob(name @ BlobName::Result(plan)) => (self.results).handle_read(
                    context,
                    plan,
                    self.files.get(&name).cloned().ok_or(ReadError::Missing),
                ),
                Action::DeleteBlob(name) => _ = self.files.remove(&name),
                _ => {}
            }
        }
        messages
    }
}

#[test]
fn parties_whose_every_derivation_is_wrong_get_their_shares_from_the_others() {
    for (field, (party_count, threshold)) in itertools::iproduct!(FIELDS, [(4, 1), (7, 2), (11, 3)])
    {
        let mut cluster = Cluster::new(field, party_count, threshold);
        (cluster.nodes.iter_mut().step_by(3).take(threshold))
            .for_each(|node| node.fault_count = usize::MAX);
        cluster.require_result(&vec![1; party_count]);
        cluster.run_parties(party_count);
        assert!(cluster.has_settled(1), "{field:?}, {party_count} parties");
    }
}

#[test]
fn shares_are_checked_and_repaired_although_t_helpers_send_corrupted_pieces() {
    let (party_count, threshold) = (31, 10);
    let mut cluster = Cluster::new(Field::Binary, party_count, threshold);
    (cluster.nodes.iter_mut().skip(1).step_by(3)).for_each(|node| node.has_faulty_pieces = true);
    cluster.require_result(&Vec::from_iter(
        (0..party_count).map(|index| u8::from(index > 0)),
    ));
    cluster.run_parties(party_count);
    assert!(cluster.has_settled(1));
}

#[test]
fn a_bare_quorum_stores_nothing_until_all_its_derivations_are_right() {
    for field in FIELDS {
        let mut cluster = Cluster::new(field, 3, 1);
        cluster.nodes[1].fault_count = usize::MAX;
        cluster.require_result(&[1; 3]);
        cluster.run_parties(3);
        assert_eq!(cluster.read_shares(), [None, None, None]);
        cluster.nodes[1].fault_count = 0;
        cluster.run_parties(3);
        assert!(cluster.has_settled(1));
    }
}

#[test]
fn unchecked_shares_are_not_passed_on_while_another_holder_may_return() {
    let mut cluster = Cluster::new(Field::Binary, 4, 1);
    cluster.require_result(&[1, 1, 0, 1]);
    cluster.run_parties(3);
    assert_eq!(cluster.read_shares(), [None, None, None, None]);
    assert!((cluster.nodes.iter()).all(|node| node.results.count_missing_results() == 1));
    cluster.run_parties(4);
    assert!(cluster.has_settled(1));
}

#[test]
fn the_last_t_plus_one_holders_store_only_shares_that_they_have_derived_twice() {
    let mut cluster = Cluster::new(Field::Binary, 4, 1);
    cluster.nodes[0].fault_count = 5;
    cluster.require_result(&[1, 1, 0, 0]);
    cluster.run_parties(4);
    assert!(cluster.has_settled(1));
}

#[test]
fn parties_with_different_snapshots_converge_on_one_sharing() {
    for snapshots in [
        [1, 1, 1, 1, 2, 2, 2, 2],
        [1, 2, 1, 2, 1, 2, 2, 0],
        [2, 2, 2, 2, 2, 1, 3, 1],
    ] {
        let mut cluster = Cluster::new(Field::Prime, 8, 2);
        cluster.require_result(&snapshots);
        cluster.run_parties(8);
        assert!(
            cluster.has_settled(1) || cluster.has_settled(2),
            "{snapshots:?}"
        );
    }
}

#[test]
#[ignore = "second tier"]
fn results_that_a_full_disk_refuses_do_not_block_the_conversion_of_an_older_snapshot() {
    let mut cluster = Cluster::new(Field::Binary, 4, 1);
    cluster.nodes[3].is_disk_full = true;
    cluster.require_result(&[1; 4]);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        let requirement = Requirement {
            due_at: Timestamp(1),
            has_snapshot: index < 3,
            is_final: true,
            is_inherited: false,
        };
        for plan_index in 0..WINDOW_RESULT_COUNT {
            let plan = PlanDigest(Digest::from_value("plan", &plan_index));
            node.results.require_result(plan, requirement);
        }
    }
    cluster.run_parties(4);
    let results = &cluster.nodes[3].results;
    assert!(results.is_settled(PLAN));
    assert_eq!(results.count_missing_results(), WINDOW_RESULT_COUNT);
}

#[test]
fn a_file_is_deleted_only_after_two_equal_invalid_reads() {
    let mut cluster = Cluster::new(Field::Binary, 3, 1);
    cluster.require_result(&[1; 3]);
    cluster.run_parties(3);
    let (node, mut outbox) = (&mut cluster.nodes[0], Outbox::default());
    let context = &mut create_context(&mut outbox);
    assert!(node.results.load_shares(context, PLAN).is_none());
    for (byte, is_kept) in [(1, true), (2, true), (2, false)] {
        (node.results).handle_computed(context, ResultOutput::File(PLAN, Err(Digest([byte; 32]))));
        assert_eq!(node.results.is_settled(PLAN), is_kept);
    }
}

#[test]
fn the_work_on_a_year_of_snapshots_is_bounded_and_starts_with_the_newest() {
    let results = &mut Cluster::new(Field::Binary, 3, 1).nodes.remove(0).results;
    let get_plan = |index: u64| PlanDigest(Digest::from_value("plan", &index));
    let build_requirement = |index| Requirement {
        due_at: Timestamp(index),
        has_snapshot: true,
        is_final: true,
        is_inherited: false,
    };
    (0..270_000)
        .for_each(|index| results.require_result(get_plan(index), build_requirement(index)));
    let mut outbox = Outbox::default();
    let context = &mut create_context(&mut outbox);
    results.handle_tick(context, true, None);
    results.check_result(context.now, (get_plan(5), build_requirement(5)), true);
    results.handle_tick(context, true, None);
    let expected = ((269_992..270_000)
        .rev()
        .map(|index| (index, u64::MAX))
        .chain([(5, CLIENT_PRIORITY)]))
    .map(|(index, priority)| ResultEvent::DerivationNeeded(get_plan(index), priority));
    assert_eq!(results.events, Vec::from_iter(expected));
    assert_eq!(
        (results.window.len(), results.count_missing_results()),
        (WINDOW_RESULT_COUNT + 1, 270_000)
    );
}

#[test]
fn a_file_keeps_its_encoding_and_any_flipped_bit_invalidates_it() {
    let owner = Owner {
        roster: Digest([9; 32]),
        threshold: 3,
        share_index: 2,
    };
    for (field, expected) in FIELDS
        .into_iter()
        .zip(["bc2153b919f5997c", "a51e8518e2f9f217"])
    {
        let file =
            OutputShares::new(owner, build_views(field, (1, vec![5; 16]))).encode_file(owner, PLAN);
        assert_eq!(&Digest::from_bytes(&file).to_string()[..16], expected);
        assert!(OutputShares::decode_file(&file, owner, PLAN).is_some());
        for bit in 0..8 * file.len() {
            let mut copy = file.to_vec();
            copy[bit / 8] ^= 1 << (bit % 8);
            assert!(
                OutputShares::decode_file(&copy.into(), owner, PLAN).is_none(),
                "bit {bit}"
            );
        }
    }
}

#[test]
fn a_multiple_of_valid_shares_has_a_wrong_tag() {
    let owner = Owner {
        roster: Digest([9; 32]),
        threshold: 1,
        share_index: 0,
    };
    for field in FIELDS {
        let shares = OutputShares::new(owner, build_views(field, (1, vec![5; 16])));
        let mut multiple = vec![0; shares.data.len()];
        field.add_scaled(&mut multiple, 3, &shares.data);
        let ResultRecord { sharing, run, .. } = shares.record;
        assert!(OutputShares::from_tagged_data(owner, sharing, run, multiple.into()).is_none());
    }
}

#[test]
fn a_provisional_file_that_is_read_before_its_job_has_ended_counts_as_missing() {
    let cluster = &mut Cluster::new(Field::Binary, 3, 1);
    let views = build_views(cluster.field, (1, cluster.list_shares(1).remove(0)));
    let (node, name) = (&mut cluster.nodes[0], BlobName::Result(PLAN));
    let owner = node.results.owner;
    (node.files).insert(
        name,
        OutputShares::new(owner, views).encode_file(owner, PLAN),
    );
    let stored = StoredState {
        blobs: [name].into(),
        ..StoredState::default()
    };
    node.results.files = ResultFiles::new(owner, node.results.files.key.clone(), &stored);
    node.results.set_predecessor(true);

    let mut outbox = Outbox::default();
    let context = &mut create_context(&mut outbox);
    node.results.load_shares(context, PLAN);
    node.run_actions(context, cluster.field);
    assert!(node.results.get_record(PLAN).is_some());
    let requirement = Requirement {
        due_at: context.now,
        has_snapshot: false,
        is_final: true,
        is_inherited: true,
    };
    node.results.require_result(PLAN, requirement);
    assert_eq!(node.results.count_missing_results(), 1);
}
