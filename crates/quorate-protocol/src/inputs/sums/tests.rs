use bytes::Bytes;
use quorate_api::content_id::ContentId;
use quorate_api::input_upload::ReceiverKeys;
use quorate_api::plan::BundleId;
use quorate_circuit::InputKind;
use quorate_circuit::machine::WireVector;
use quorate_types::ids::{Digest, JobDigest, PartyId};

use super::*;
use crate::action::{Action, Outbox, TaskOutput};
use crate::directory::fixture::{create_context, create_resources};

const WINDOW_COUNT: usize = 8;
/// An input with at least this amount is not stored.
const MISSING: u64 = 1 << 40;

/// Holds each request with the amount of its input, which is the size of the header.
#[derive(Default)]
struct FakeStore(Vec<(InputRequest, u64)>);

impl InputStore for FakeStore {
    fn get_receiver_keys(&self, _: PartyId) -> ReceiverKeys {
        unreachable!("the tests upload nothing")
    }

    fn load_input(
        &mut self,
        _: &mut Context,
        _: &mut Content,
        input: &SavedInput,
        request: InputRequest,
    ) {
        self.0.push((request, input.bundle.header.size_bytes));
    }

    fn is_stored(&self, _: &Content, bundle: &BundleId) -> bool {
        bundle.header.size_bytes < MISSING
    }

    fn cancel_requests(&mut self, consumer: Consumer) {
        self.0.retain(|(request, _)| request.consumer != consumer);
    }

    fn handle_blob(&mut self, _: &mut Context, _: &mut Content, _: Digest, _: &Bytes) {}

    fn handle_computed(&mut self, _: &mut Context, _: &mut Content, _: InputOutput) {}
}

struct Fixture {
    sums: InputSums,
    store: FakeStore,
    content: Content,
    outbox: Outbox,
    read_count: usize,
}

fn build_input(amount: u64) -> SavedInput {
    let header = ContentId {
        digest: Digest::default(),
        size_bytes: amount,
    };
    SavedInput {
        bundle: BundleId {
            header,
            parts: Vec::new(),
        },
        job: JobDigest::default(),
    }
}

fn build_key(job: &str) -> SumKey {
    (job.parse().unwrap(), Digest::default())
}

impl Fixture {
    fn new() -> Self {
        Self {
            sums: InputSums::new(WINDOW_COUNT * MIN_LOAD_BYTES * WINDOW_BUDGET_DIVISOR),
            store: FakeStore::default(),
            content: create_resources(&mut create_context(&mut Outbox::default())).content,
            outbox: Outbox::default(),
            read_count: 0,
        }
    }

    fn update_sums(&mut self, update: impl FnOnce(&mut InputSums, &mut Context, &mut Sources)) {
        let sources = &mut Sources {
            store: &mut self.store,
            content: &mut self.content,
        };
        update(
            &mut self.sums,
            &mut create_context(&mut self.outbox),
            sources,
        );
    }

    fn submit_early(&mut self, bank: usize, amount: u64) {
        self.update_sums(|sums, context, sources| {
            if sums.sums.is_empty() {
                sums.sums.push(Sum::new(build_key("job"), 8));
            }
            sums.sums[0].set_input(bank, build_input(amount));
            sums.advance_sums(context, sources);
        });
    }

    fn request_sum(&mut self, job: &str, plan: u8, amounts: impl IntoIterator<Item = u64>) {
        let plan = PlanDigest(Digest([plan; 32]));
        let request = InputRequest {
            consumer: Consumer::Engine(plan),
            input: InputId::from_bank(0, 0),
            priority: 0,
            backoff: Backoff::default(),
        };
        let inputs = amounts.into_iter().map(build_input).enumerate().collect();
        self.update_sums(|sums, context, sources| {
            sums.add_request(context, sources, (build_key(job), 8), inputs, request)
        });
    }

    /// Serves the loads of all amounts below `amount_limit`, and returns the sums that the engine gets.
    fn run_loads(&mut self, amount_limit: u64) -> Vec<u64> {
        let mut totals = Vec::new();
        loop {
            assert!(self.store.0.len() <= 2 * WINDOW_COUNT);
            for (request, amount) in Vec::from_iter(
                self.store
                    .0
                    .extract_if(.., |(_, amount)| *amount < amount_limit),
            ) {
                let Consumer::Sum(load) = request.consumer else {
                    unreachable!()
                };
                let shares = WireVector::from_input(
                    InputKind::Integers,
                    amount.to_le_bytes().to_vec().into(),
                );
                self.read_count += 1;
                self.update_sums(|sums, context, _| {
                    sums.handle_shares(context, load, InputShares::from_explicit(shares))
                });
            }
            let Some(Action::Compute(task)) = self.outbox.poll_action() else {
                return totals;
            };
            let TaskOutput::Input(output) = (task.run)() else {
                unreachable!()
            };
            match *output {
                InputOutput::Shares(.., shares) => totals
                    .push(quorate_math::Field::Prime.read_element(&shares.get_masked().data, 0)),
                InputOutput::AppliedTerm(Some(load)) => self
                    .update_sums(|sums, context, sources| sums.finish_load(context, sources, load)),
                _ => {}
            }
        }
    }
}

#[test]
fn a_sum_of_1500_inputs_holds_only_a_window_of_them() {
    let mut fixture = Fixture::new();
    fixture.request_sum("job", 1, 1..=1500);
    assert_eq!(fixture.store.0.len(), WINDOW_COUNT);
    assert_eq!(fixture.run_loads(MISSING), [1500 * 1501 / 2]);
    fixture.update_sums(|sums, context, sources| sums.handle_tick(context, sources, |_| false));
    assert_eq!(
        (fixture.read_count, fixture.sums.get_size_bytes()),
        (1500, 0)
    );
}

#[test]
fn a_replaced_input_is_subtracted_and_the_plan_reads_only_the_new_ones() {
    let mut fixture = Fixture::new();
    for (bank, amount) in [(0, 1), (1, 20), (0, 300)] {
        fixture.submit_early(bank, amount);
    }
    assert!(fixture.run_loads(MISSING).is_empty());
    fixture.request_sum("job", 1, [300, 20, 4000]);
    assert_eq!(
        (fixture.run_loads(MISSING), fixture.read_count),
        (vec![4320], 5)
    );
}

#[test]
fn a_plan_neither_includes_nor_awaits_an_input_that_it_does_not_name() {
    for early_inputs in [&[(0, 1), (2, 50)][..], &[(0, 50)], &[(0, MISSING), (0, 1)]] {
        let mut fixture = Fixture::new();
        early_inputs
            .iter()
            .for_each(|&(bank, amount)| fixture.submit_early(bank, amount));
        fixture.run_loads(MISSING);
        fixture.request_sum("job", 1, [1, 20]);
        assert_eq!(fixture.run_loads(MISSING), [21]);
    }
}

#[test]
fn an_early_load_that_a_plan_repeats_counts_once() {
    let mut fixture = Fixture::new();
    fixture.submit_early(0, 1);
    let started_load = fixture.store.0.remove(0);
    fixture.request_sum("job", 1, [1, 20]);
    assert!(
        fixture
            .store
            .0
            .iter()
            .map(|(request, _)| request.priority)
            .eq([0, 0])
    );
    fixture.store.0.insert(0, started_load);
    assert_eq!(fixture.run_loads(MISSING), [21]);
}

#[test]
fn the_reports_of_a_set_share_a_sum_until_one_is_retried() {
    let mut fixture = Fixture::new();
    for (plan, read_count) in [(1, 2), (2, 2), (1, 4)] {
        fixture.request_sum("job", plan, [1, 20]);
        assert_eq!(
            (fixture.run_loads(MISSING), fixture.read_count),
            (vec![21], read_count)
        );
    }
}

#[test]
fn two_waiting_plans_of_one_job_each_get_their_own_sum() {
    let mut fixture = Fixture::new();
    fixture.request_sum("job", 1, [1, 20]);
    fixture.request_sum("job", 2, [1, 20, 300]);
    assert_eq!(fixture.run_loads(MISSING), [21, 321]);
}

#[test]
fn missing_inputs_delay_only_their_own_job() {
    let mut fixture = Fixture::new();
    fixture.request_sum("job", 1, [MISSING + 1; 100]);
    fixture.request_sum("other", 2, [1, MISSING, MISSING]);
    assert_eq!(fixture.run_loads(MISSING + 1), [2 * MISSING + 1]);
    assert_eq!(fixture.run_loads(u64::MAX), [100 * (MISSING + 1)]);
}
