//! Boolean circuits.

use serde::{Deserialize, Serialize};

use super::typing::check_condition;

/// The most gates of one circuit, and the most input wires.
pub const MAX_GATE_COUNT: usize = 1 << 20;

/// A circuit whose wires are numbered from zero: first the bits of all inputs, then one per gate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BooleanCircuit {
    /// The number of bits of each input.
    pub input_widths: Vec<usize>,
    /// Each gate reads only earlier wires.
    pub gates: Vec<Gate>,
    /// The wires of each output.
    pub outputs: Vec<Vec<u32>>,
}

/// A gate, with the wires that it reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gate {
    /// Exclusive or, which needs no communication.
    Xor(u32, u32),
    /// Conjunction, which opens one bit.
    And(u32, u32),
    /// Negation.
    Not(u32),
    /// A public bit.
    Constant(bool),
}

impl Gate {
    pub(super) fn iter_operands(self) -> impl Iterator<Item = usize> {
        let operands = match self {
            Self::Xor(left, right) | Self::And(left, right) => [Some(left), Some(right)],
            Self::Not(wire) => [Some(wire), None],
            Self::Constant(_) => [None, None],
        };
        operands.into_iter().flatten().map(|wire| wire as usize)
    }
}

impl BooleanCircuit {
    pub(super) fn count_input_wires(&self) -> usize {
        self.input_widths
            .iter()
            .copied()
            .fold(0, usize::saturating_add)
    }

    pub(super) fn validate_wires(&self) -> Result<(), String> {
        let (input_count, gate_count) = (self.count_input_wires(), self.gates.len());
        check_condition(
            (1..=MAX_GATE_COUNT).contains(&input_count) && gate_count <= MAX_GATE_COUNT,
            || {
                format!(
                    "{input_count} input wires and {gate_count} gates, expected an input and at most {MAX_GATE_COUNT} of each"
                )
            },
        )?;
        for (index, gate) in self.gates.iter().enumerate() {
            check_condition(
                gate.iter_operands().all(|wire| wire < input_count + index),
                || format!("gate {index} reads a wire that is not defined before it"),
            )?;
        }
        let is_defined = |&wire: &u32| (wire as usize) < input_count + gate_count;
        check_condition(
            self.outputs
                .iter()
                .all(|wires| !wires.is_empty() && wires.iter().all(is_defined)),
            || "an output is empty or has an undefined wire".into(),
        )
    }

    /// Returns, per wire, the number of AND gates on its longest path. The circuit must be valid.
    pub(super) fn compute_depths(&self) -> Vec<usize> {
        let mut depths = vec![0; self.count_input_wires()];
        for gate in &self.gates {
            let depth = gate.iter_operands().map(|wire| depths[wire]).max();
            depths.push(depth.unwrap_or(0) + usize::from(matches!(gate, Gate::And(..))));
        }
        depths
    }

    /// Returns the bits of all outputs for the bits of all inputs. The circuit must be valid.
    pub(super) fn evaluate_bits(&self, mut wires: Vec<bool>) -> Vec<bool> {
        for &gate in &self.gates {
            wires.push(match gate {
                Gate::Xor(left, right) => wires[left as usize] ^ wires[right as usize],
                Gate::And(left, right) => wires[left as usize] & wires[right as usize],
                Gate::Not(wire) => !wires[wire as usize],
                Gate::Constant(bit) => bit,
            });
        }
        self.outputs
            .iter()
            .flatten()
            .map(|&wire| wires[wire as usize])
            .collect()
    }
}
