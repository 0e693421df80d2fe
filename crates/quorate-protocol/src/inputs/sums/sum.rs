//! The running sum of one job's inputs that have the same rows.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quorate_api::coded_input::{CodedAccumulator, CodedTerm};
use quorate_api::input_shares::InputShares;
use quorate_api::job_id::JobId;
use quorate_circuit::InputKind;
use quorate_circuit::machine::{Buffer, WireVector};
use quorate_math::Field;
use quorate_types::ids::Digest;

use crate::inputs::{Consumer, EARLY_PRIORITY, InputRequest, SavedInput};

/// An input that has yet to be added, or to be subtracted because its bank has replaced it.
pub(super) struct Term {
    pub bank: usize,
    pub input: SavedInput,
    pub is_negative: bool,
}

/// The shares of a sum. The tasks add to it in any order, which does not affect the result.
#[derive(Default)]
pub(super) struct Accumulator {
    /// Copied on write, if the engine has it.
    shares: Mutex<Arc<Buffer>>,
    /// By row count, the sums of the coded inputs. They are copied on write too.
    coded_sums: Mutex<BTreeMap<usize, Arc<CodedAccumulator>>>,
    /// The loads that a task has taken. A load is repeated when its priority rises, and counts once.
    claimed_loads: Mutex<BTreeSet<u64>>,
}

impl Accumulator {
    /// Adds or subtracts the `input` of `load`, and returns true, unless another task has taken that.
    pub(super) fn apply_term(&self, load: u64, input: &InputShares, is_negative: bool) -> bool {
        if !self.claimed_loads.lock().insert(load) {
            return false;
        }
        let mut term = Buffer::new(input.get_masked().data.len());
        input.write_shares(0, &mut term);
        let mut shares = self.shares.lock();
        let shares = Arc::make_mut(&mut shares);
        // The inputs to different programs can differ in their padding.
        if shares.len() < term.len() {
            let previous = std::mem::replace(shares, Buffer::new(term.len()));
            shares[..previous.len()].copy_from_slice(&previous);
        }
        match is_negative {
            true => Field::Prime.subtract_vector(&mut shares[..term.len()], &term),
            false => Field::Prime.add_vector(&mut shares[..term.len()], &term),
        }
        true
    }

    /// Like [`Self::apply_term`], for a coded input.
    pub(super) fn apply_coded_term(&self, load: u64, term: &CodedTerm, is_negative: bool) -> bool {
        let is_claimed = self.claimed_loads.lock().insert(load);
        if is_claimed {
            let mut sums = self.coded_sums.lock();
            Arc::make_mut(sums.entry(term.layout.row_count).or_default())
                .apply_term(term, is_negative);
        }
        is_claimed
    }

    /// Returns the current sums of the coded inputs, which later terms do not change.
    pub(super) fn share_coded_sums(&self) -> Vec<Arc<CodedAccumulator>> {
        let sums = self.coded_sums.lock();
        sums.values()
            .filter(|sum| !sum.is_empty())
            .cloned()
            .collect()
    }

    /// Returns the current shares, which later terms do not change.
    pub(super) fn share_result(&self) -> InputShares {
        let data = Bytes::from_owner(SharedBuffer(self.shares.lock().clone()));
        InputShares::from_explicit(WireVector::from_input(InputKind::Integers, data))
    }
}

struct SharedBuffer(Arc<Buffer>);

impl AsRef<[u8]> for SharedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// A term that is being read or applied.
pub(super) struct Load {
    pub term: Term,
    /// Whether the input was missing at the start of the load.
    pub is_fetched: bool,
}

/// The job that has the slots, and the key of the rows.
pub(super) type SumKey = (JobId, Digest);

pub(super) struct Sum {
    pub key: SumKey,
    /// The size of one input.
    pub size_bytes: usize,
    /// By bank, the inputs that the sum has once no term is pending.
    pub inputs: BTreeMap<usize, SavedInput>,
    /// The terms that wait for a load: those that may be stored, and those that were found missing.
    pub queued_terms: VecDeque<Term>,
    pub missing_terms: VecDeque<Term>,
    pub loads: BTreeMap<u64, Load>,
    pub accumulator: Arc<Accumulator>,
    pub requests: BTreeMap<Consumer, InputRequest>,
    /// The consumers that have got the sum.
    pub served_consumers: BTreeSet<Consumer>,
    /// Whether a plan has selected the inputs, so that the slots no longer do.
    pub is_planned: bool,
}

impl Sum {
    pub(super) fn new(key: SumKey, size_bytes: usize) -> Self {
        Self {
            key,
            size_bytes,
            inputs: BTreeMap::new(),
            queued_terms: VecDeque::new(),
            missing_terms: VecDeque::new(),
            loads: BTreeMap::new(),
            accumulator: Arc::default(),
            requests: BTreeMap::new(),
            served_consumers: BTreeSet::new(),
            is_planned: false,
        }
    }

    /// Queues the terms that make `input` the summand of `bank`.
    pub(super) fn set_input(&mut self, bank: usize, input: SavedInput) {
        let previous = self.inputs.insert(bank, input.clone());
        if previous.as_ref() != Some(&input) {
            let terms = previous
                .map(|input| (input, true))
                .into_iter()
                .chain([(input, false)]);
            (self.queued_terms).extend(terms.map(|(input, is_negative)| Term {
                bank,
                input,
                is_negative,
            }));
        }
    }

    /// Returns whether the sum can become that of `inputs` by reading only those. The others are deleted
    /// with the decision of the plan.
    pub(super) fn can_extend_to(&self, inputs: &BTreeMap<usize, SavedInput>) -> bool {
        (self.requests.is_empty() || self.inputs.len() == inputs.len())
            && (self.inputs.iter()).all(|(bank, input)| inputs.get(bank) == Some(input))
            && (self.iter_pending_terms()).all(|term| inputs.get(&term.bank) == Some(&term.input))
    }

    pub(super) fn iter_pending_terms(&self) -> impl Iterator<Item = &Term> {
        (self.loads.values().map(|load| &load.term))
            .chain(&self.queued_terms)
            .chain(&self.missing_terms)
    }

    pub(super) fn get_priority(&self) -> u64 {
        let priorities = self.requests.values().map(|request| request.priority);
        priorities.min().unwrap_or(EARLY_PRIORITY)
    }
}
