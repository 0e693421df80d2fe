//! A model of the budget's chain, which runs the rules of [`super::budget`] themselves.
//!
//! Registers are write-once, which the models of `quorate-agreement` check. A party evaluates a request against any
//! prefix of the chain at any time, which covers lag, restarts, restored backups and the parties of a later epoch.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::{Itertools, iproduct};
use quorate_circuit::Program;
use quorate_circuit::report::ReportParameters;
use quorate_types::ids::{BankSet, MemberId};
use quorate_types::roster::Roster;
use quorate_types::signed::Signed;
use quorate_types::time::Timestamp;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{BudgetEntry, SpentBudget};
use crate::input_terms::InputTerms;
use crate::input_terms::tests::{build_job, build_record};
use crate::plan::{Closing, InputRecord, Plan};
use crate::policy::Policy;
use crate::specification::{Definition, JobInstance, Specification};

const WINDOW: Duration = Duration::from_secs(100);
const MAX_COUNT: usize = 2;
/// By occurrence and bank, the second at which the input was saved. The second occurrence carries an input, and the
/// later ones lack a bank.
const SOURCES: [[Option<u64>; 3]; 4] = [
    [Some(10), Some(10), Some(10)],
    [Some(10), Some(50), Some(50)],
    [Some(60), Some(60), None],
    [Some(140), Some(140), None],
];
/// The ID, the index of the source and the second of the creation. The second request repeats the first, the fourth
/// predates its inputs, and the sixth is after the window of the carried input.
const REQUESTS: [(&str, usize, u64); 8] = [
    ("a", 0, 20),
    ("a", 0, 25),
    ("b", 0, 30),
    ("c", 1, 0),
    ("d", 1, 105),
    ("e", 1, 115),
    ("f", 2, 70),
    ("g", 3, 150),
];
const BUDGET: &str = "no input is in more follow-ups than it allows, or in one after its window";
const BANKS: &str = "follow-ups of other banks have inputs that are a window apart";

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The request that each register has decided.
    chain: Vec<usize>,
    /// The requests whose definitions a party has supported.
    supported: BTreeSet<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// A party that knows this many entries evaluates the request.
    Evaluate(usize),
    /// An altered party proposes the request, and the others verify only the entry.
    Forge,
}

struct BudgetModel {
    roster: Roster,
    sources: Vec<Plan>,
    definitions: Vec<Signed<Definition>>,
    has_altered_party: bool,
    /// If false, each source counts only its own entries.
    shares_chain: bool,
    /// If false, any entry pays for its definition.
    checks_entries: bool,
}

impl BudgetModel {
    fn new(has_altered_party: bool) -> Self {
        let (roster, identities, job) = build_job(None);
        let to_time = |seconds| Timestamp::default() + Duration::from_secs(seconds);
        let policy = Policy {
            follow_up_window_seconds: WINDOW.as_secs() as u32,
            max_follow_up_count: MAX_COUNT as u32,
            ..Policy::default()
        };
        let report = Program::Report(ReportParameters::new(2, 1));
        let terms = InputTerms::new(&job, &report, Default::default(), &policy);
        let build_input = |seconds: Option<u64>| {
            Some(InputRecord {
                committed_at: to_time(seconds?),
                ..build_record(&roster, &identities[0], terms.clone())
            })
        };
        let sources = Vec::from_iter((1..).zip(SOURCES).map(|(occurrence, times)| Plan {
            job: JobInstance {
                occurrence: Some(occurrence),
                ..job.clone()
            },
            closing: Closing::new_run(&roster, 0),
            inputs: times.map(build_input).into(),
            excluded_banks: BankSet::default(),
        }));
        let definitions = REQUESTS.map(|(id, source, seconds)| {
            let definition = Definition {
                specification: sources[source].build_follow_up(Specification {
                    id: id.parse().unwrap(),
                    ..job.get_specification().clone()
                }),
                created_at: to_time(seconds),
            };
            Signed::new(&roster, &identities[3], MemberId(3), definition)
        });
        Self {
            definitions: definitions.into(),
            roster,
            sources,
            has_altered_party,
            shares_chain: true,
            checks_entries: true,
        }
    }

    /// Returns the entries of `chain`, newest first, unless a party would not verify one.
    fn build_entries(&self, chain: &[usize]) -> Option<Vec<BudgetEntry>> {
        chain.iter().try_fold(Vec::new(), |mut entries, &request| {
            let entry = BudgetEntry::new(entries.first(), self.definitions[request].clone());
            entries.insert(0, entry.ok()?);
            Some(entries)
        })
    }

    /// Returns whether `request` is paid for after `chain`, or `None` if it is refused.
    fn evaluate_request(&self, chain: &[usize], request: usize) -> Option<bool> {
        let (source, definition) = (
            &self.sources[REQUESTS[request].1],
            &self.definitions[request],
        );
        let mut chain = chain.to_vec();
        chain.retain(|&other| self.shares_chain || REQUESTS[other].1 == REQUESTS[request].1);
        if !self.checks_entries && chain.contains(&request) {
            return Some(true);
        }
        let budget = SpentBudget::new(
            self.build_entries(&chain)?.into_iter(),
            &source.describe_source(),
        );
        Some(
            budget
                .find_due_entry(&self.roster, source, definition)
                .ok()?
                .is_none(),
        )
    }

    fn is_within_budget(&self, state: &State) -> bool {
        let inputs = (state
            .supported
            .iter()
            .unique_by(|&&request| REQUESTS[request].0))
        .flat_map(|&request| SOURCES[REQUESTS[request].1].into_iter().enumerate())
        .filter(|(_, saved_at)| saved_at.is_some());
        let is_timely = |&request: &usize| {
            let (_, source, created_at) = REQUESTS[request];
            (SOURCES[source].iter().flatten())
                .all(|saved_at| created_at <= saved_at + WINDOW.as_secs())
        };
        inputs
            .counts()
            .into_values()
            .all(|count| count <= MAX_COUNT)
            && state.supported.iter().all(is_timely)
    }

    fn separates_banks(&self, state: &State) -> bool {
        let sources = (state.supported.iter())
            .map(|&request| self.sources[REQUESTS[request].1].describe_source());
        sources.tuple_combinations().all(|(left, right)| {
            left.banks == right.banks
                || (left.saved_at - right.saved_at).max(right.saved_at - left.saved_at) > WINDOW
        })
    }

    /// A client that has exited with a refusal by any party never gets its job.
    fn has_final_refusals(&self, state: &State) -> bool {
        (0..REQUESTS.len()).all(|request| {
            let outcomes = (0..=state.chain.len())
                .map(|length| self.evaluate_request(&state.chain[..length], request));
            (outcomes.skip_while(Option::is_some)).all(|outcome| outcome.is_none())
        })
    }

    /// Every entry pays for a job of its own.
    fn wastes_nothing(&self, state: &State) -> bool {
        state
            .chain
            .iter()
            .map(|&request| REQUESTS[request].0)
            .all_unique()
            && (state.chain.iter())
                .all(|&request| self.evaluate_request(&state.chain, request) == Some(true))
    }
}

impl Model for BudgetModel {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<(usize, Step)>) {
        let may_forge = self.has_altered_party && state.chain.len() <= MAX_COUNT;
        let steps = (0..=state.chain.len())
            .map(Step::Evaluate)
            .chain(may_forge.then_some(Step::Forge));
        actions.extend(iproduct!(0..REQUESTS.len(), steps));
    }

    fn next_state(&self, state: &State, (request, step): (usize, Step)) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Evaluate(length) if self.evaluate_request(&state.chain[..length], request)? => {
                state.supported.insert(request);
            }
            // The register after a shorter prefix has another decision.
            Step::Evaluate(length) if length < state.chain.len() => return None,
            _ => state.chain.push(request),
        }
        (!self.shares_chain || self.build_entries(&state.chain).is_some()).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(BUDGET, Self::is_within_budget),
            Property::always(BANKS, Self::separates_banks),
            Property::always("refusals are final", |model: &Self, state| {
                model.has_altered_party || model.has_final_refusals(state)
            }),
            Property::always("no entry is wasted", |model: &Self, state| {
                model.has_altered_party || model.wastes_nothing(state)
            }),
            Property::sometimes(
                "the budget renews, also for other banks",
                |_, state: &State| state.supported.is_superset(&[0, 2, 7].into()),
            ),
        ]
    }
}

#[test]
fn concurrent_requests_neither_exceed_nor_waste_the_budget() {
    BudgetModel::new(false)
        .checker()
        .spawn_bfs()
        .join()
        .assert_properties();
}

#[test]
fn an_altered_party_cannot_exceed_the_budget() {
    BudgetModel::new(true)
        .checker()
        .spawn_bfs()
        .join()
        .assert_properties();
}

#[test]
fn model_detects_a_budget_per_source() {
    let model = BudgetModel {
        shares_chain: false,
        ..BudgetModel::new(false)
    };
    let checker = model
        .checker()
        .finish_when(HasDiscoveries::AllOf([BUDGET, BANKS].into()))
        .spawn_bfs()
        .join();
    checker.assert_any_discovery(BUDGET);
    checker.assert_any_discovery(BANKS);
}

#[test]
fn model_detects_an_unchecked_entry() {
    let model = BudgetModel {
        checks_entries: false,
        ..BudgetModel::new(true)
    };
    (model
        .checker()
        .finish_when(HasDiscoveries::AllOf([BUDGET].into()))
        .spawn_bfs()
        .join())
    .assert_any_discovery(BUDGET);
}
