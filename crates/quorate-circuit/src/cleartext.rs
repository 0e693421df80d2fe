//! Evaluates a program on cleartext inputs, with the machine that parties run on shares.
//!
//! Masks are random, as in a real run, so a compiler error that is hidden by zero masks shows.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorate_math::{Field, LinearHash, PrssSeed, write_permutation_share};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use crate::machine::{
    Backend, BitInput, BitShares, CheckTerm, Machine, Secret, SecretSource, StageError, Subject,
    WireVector, evaluate_view,
};
use crate::stage::{
    Encoding, InputId, InputSource, MaskSummand, Masking, OpeningId, Release, Stage, Step,
    VariableId,
};
use crate::{InputKind, InputPart, Program, ProgramContext, ProgramError};

/// Why a cleartext evaluation has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CleartextError {
    /// The program refused to build a step.
    #[error(transparent)]
    Program(#[from] ProgramError),
    /// The step with this index is malformed, or an input is missing.
    #[error("step {0}: {1}")]
    Stage(usize, StageError),
    /// In the stage with this index, an assertion is false or a `Bits` opening is not bits.
    #[error("stage {0} would fail the integrity check at {1:?}")]
    Check(usize, Subject),
}

/// Runs `program` on `inputs`, the packed parts of each bank, and returns the elements of each view.
/// The dealers' parts are drawn from a fixed seed.
pub fn evaluate_cleartext<Part: AsRef<[u8]>>(
    program: &Program,
    context: &ProgramContext,
    inputs: &BTreeMap<usize, Vec<Part>>,
) -> Result<Vec<Vec<u8>>, CleartextError> {
    program.validate_parameters()?;
    let mut evaluator = CleartextEvaluator::default();
    for (&bank, parts) in inputs {
        let layout = program.get_input_layout(bank);
        evaluator.set_bundle(InputSource::Bank(bank), &layout, parts);
    }
    let (layout, mut rng) = (
        program.get_dealer_layout(context.threshold, context.is_dealt),
        StdRng::seed_from_u64(0),
    );
    for &dealer in &context.dealers {
        let parts = program.draw_dealer_parts(context.threshold, context.is_dealt, &mut rng);
        evaluator.set_bundle(InputSource::Dealer(dealer), &layout, &parts);
    }
    loop {
        match program.build_step(context, evaluator.get_revealed())? {
            Step::Stage(stage) => evaluator.run_stage(stage)?,
            Step::Release(release) => return evaluator.evaluate_release(&release),
        }
    }
}

/// The state of a cleartext evaluation between two stages.
#[derive(Default)]
pub struct CleartextEvaluator {
    inputs: BTreeMap<InputId, WireVector>,
    variables: BTreeMap<VariableId, Variable>,
    revealed: Vec<Bytes>,
    published: Bytes,
    mask_seed: u32,
    preparation_seed: u32,
}

struct Variable {
    masked: WireVector,
    /// Unmasked, with one element per bit.
    elements: Vec<u8>,
}

impl CleartextEvaluator {
    /// Provides the packed input part `id`.
    pub fn set_input(&mut self, id: InputId, kind: InputKind, data: &[u8]) {
        let vector = WireVector::from_input(kind, Bytes::copy_from_slice(data));
        self.inputs.insert(id, vector);
    }

    /// Provides the packed `parts` of `source`, which have `layout`.
    pub fn set_bundle(
        &mut self,
        source: InputSource,
        layout: &[InputPart],
        parts: &[impl AsRef<[u8]>],
    ) {
        for (part, (layout, data)) in layout.iter().zip(parts).enumerate() {
            self.set_input(InputId { source, part }, layout.kind, data.as_ref());
        }
    }

    /// Selects other masks, and so other results of [`crate::Builder::sample_bits`].
    pub fn set_mask_seed(&mut self, seed: u32) {
        self.mask_seed = seed;
    }

    /// Selects other prepared masks, and other randomness of the subsets.
    pub fn set_preparation_seed(&mut self, seed: u32) {
        self.preparation_seed = seed;
    }

    /// Returns the public output of each stage that has run.
    pub fn get_revealed(&self) -> &[Bytes] {
        &self.revealed
    }

    /// Returns the concatenated results of the latest stage's openings with [`Masking::Published`].
    pub fn get_published(&self) -> &[u8] {
        &self.published
    }

    /// Ends a preparation. Its variables are those that the first stage of the remainder reads.
    pub fn start_remainder(&mut self) {
        self.revealed.clear();
    }

    /// Runs the next stage.
    pub fn run_stage(&mut self, stage: Stage) -> Result<(), CleartextError> {
        let (stage, stage_index) = (Arc::new(stage), self.revealed.len());
        let mut backend = CleartextBackend {
            evaluator: self,
            stage: &stage,
            empty_hash: LinearHash::new(stage.field, b"cleartext"),
            residuals: BTreeMap::new(),
        };
        let mut machine = Machine::new(&Arc::clone(&stage).into(), &backend)
            .map_err(|error| CleartextError::Stage(stage_index, error))?;
        let mut backends = vec![backend.clone(); machine.get_subgraph_count()];
        for _ in 0..stage.get_round_count() {
            let opened = machine.compute_shares(&mut backends);
            machine.apply_opened(opened.into());
        }
        machine.run_deferred_work(&mut backends);
        let is_nonzero = |hash: &LinearHash| hash.compute_hash().iter().any(|&byte| byte != 0);
        let mut residuals = backends.into_iter().flat_map(|backend| backend.residuals);
        if let Some((subject, _)) = residuals.find(|(_, hash)| is_nonzero(hash)) {
            return Err(CleartextError::Check(stage_index, subject));
        }

        let mut variables = BTreeMap::new();
        for (id, opening, masked) in machine.get_outputs() {
            let size_bytes = masked.length * stage.field.get_element_size_bytes();
            let (mut elements, mut mask) = (vec![0; size_bytes], vec![0; size_bytes]);
            masked.write_elements(0, &mut elements);
            backend.write_secret(Secret::Mask(opening), &mut mask);
            stage.field.subtract_vector(&mut elements, &mask);
            variables.insert(id, Variable { masked, elements });
        }
        self.variables.retain(|id, _| stage.retained.contains(id));
        self.variables.extend(variables);
        self.revealed.push(machine.get_revealed());
        self.published = machine.join_results(Masking::Published);
        Ok(())
    }

    /// Splits the mask of a variable into uniform summands, of which the first is the rest.
    fn compute_summand(&self, summand: MaskSummand) -> Vec<u8> {
        let variable = &self.variables[&summand.variable];
        let draw_summand = |index: usize| {
            let seed = u64::from(summand.variable.0) << 32 | (index as u64) << 24;
            let mut rng = StdRng::seed_from_u64(seed ^ u64::from(self.mask_seed));
            Field::Prime.sample_vector(summand.element_count, &mut rng)
        };
        if summand.group_index > 0 {
            return draw_summand(summand.group_index);
        }
        let mut rest = variable.masked.data.to_vec();
        Field::Prime.subtract_vector(&mut rest, &variable.elements);
        (1..summand.group_count)
            .for_each(|index| Field::Prime.subtract_vector(&mut rest, &draw_summand(index)));
        rest
    }

    /// Returns the elements of each view of `release`.
    pub fn evaluate_release(&self, release: &Release) -> Result<Vec<Vec<u8>>, CleartextError> {
        let views = (0..release.views.len()).map(|view| evaluate_view(release, view, &mut &*self));
        let views = views.collect::<Result<_, _>>();
        views.map_err(|error| CleartextError::Stage(self.revealed.len(), error))
    }
}

impl SecretSource for &CleartextEvaluator {
    fn get_input(&self, id: InputId) -> Option<&WireVector> {
        self.inputs.get(&id)
    }

    fn get_variable(&self, id: VariableId) -> Option<&WireVector> {
        Some(&self.variables.get(&id)?.masked)
    }

    fn write_secret(&mut self, secret: Secret, output: &mut [u8]) {
        let subset_seed: PrssSeed = u128::from(self.preparation_seed).to_le_bytes();
        match secret {
            Secret::Input { source, offset } => self.inputs[&source].write_elements(offset, output),
            Secret::Variable { id, .. } => output.copy_from_slice(&self.variables[&id].elements),
            Secret::Permutation(_) => write_permutation_share(&subset_seed, 1, output),
            Secret::SubsetRandomness(_, vector) => vector.write_share(&subset_seed, 1, output),
            Secret::MaskSummand(summand) => {
                summand.write_share(&self.compute_summand(summand), 1, false, output)
            }
            Secret::PreparedMask { index, is_bits } => {
                let seed = u64::from(self.preparation_seed) << 33 | u64::from(!is_bits) << 32;
                StdRng::seed_from_u64(!(seed | u64::from(index))).fill_bytes(output);
                if is_bits {
                    output.iter_mut().for_each(|element| *element &= 1);
                }
            }
            Secret::Mask(_) => unreachable!("a release has no openings"),
        }
    }
}

#[derive(Clone)]
struct CleartextBackend<'a> {
    evaluator: &'a CleartextEvaluator,
    stage: &'a Stage,
    empty_hash: LinearHash,
    /// The hash of each identity, which must end as zero.
    residuals: BTreeMap<Subject, LinearHash>,
}

impl SecretSource for CleartextBackend<'_> {
    fn get_input(&self, id: InputId) -> Option<&WireVector> {
        self.evaluator.inputs.get(&id)
    }

    fn get_variable(&self, id: VariableId) -> Option<&WireVector> {
        Some(&self.evaluator.variables.get(&id)?.masked)
    }

    fn write_secret(&mut self, secret: Secret, output: &mut [u8]) {
        let Secret::Mask(id) = secret else {
            return self.evaluator.write_secret(secret, output);
        };
        let (field, opening) = (self.stage.field, &self.stage.openings[id.0 as usize]);
        let stage_index = self.evaluator.revealed.len() as u64;
        let seed = u64::from(self.evaluator.mask_seed).reverse_bits();
        let mut rng = StdRng::seed_from_u64(seed ^ (stage_index << 32 | u64::from(id.0)));
        let mask = WireVector {
            field,
            is_packed: opening.encoding != Encoding::Elements,
            length: opening.get_mask_length(),
            data: field
                .sample_vector(opening.get_wire_length(), &mut rng)
                .into(),
        };
        mask.write_elements(0, output);
    }
}

impl Backend for CleartextBackend<'_> {
    fn get_bit_shares(&self) -> BitShares {
        BitShares::Subfield
    }

    fn get_bit_input(&self, id: InputId) -> Arc<dyn BitInput> {
        Arc::new(self.evaluator.inputs[&id].clone())
    }

    fn add_zero_sharing(&mut self, _: OpeningId, _: &mut [u8]) {}

    fn absorb_term(&mut self, term: CheckTerm, offset: usize, elements: &[u8]) {
        if let Some(residual) = self.get_residual(term) {
            residual.absorb_vector(0, offset, elements);
        }
    }

    fn absorb_nibbles(&mut self, term: CheckTerm, offset: usize, nibbles: &[u8]) {
        if let Some(residual) = self.get_residual(term) {
            residual.absorb_nibbles(0, offset, nibbles);
        }
    }
}

impl CleartextBackend<'_> {
    /// A cleartext operand has no degree to check, and so no hash.
    fn get_residual(&mut self, term: CheckTerm) -> Option<&mut LinearHash> {
        let (CheckTerm::Linear(subject) | CheckTerm::Product(subject)) = term else {
            return None;
        };
        Some((self.residuals.entry(subject)).or_insert_with(|| self.empty_hash.clone()))
    }
}
