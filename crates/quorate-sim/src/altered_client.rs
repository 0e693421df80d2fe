//! A bank's client that checks no range, and forges the witness of its range proof.

use std::collections::{BTreeMap, BTreeSet};

use quorate_api::coded_input::{Alterations, CodedUpload};
use quorate_circuit::InputKind;
use quorate_client::{Client, Environment};
use quorate_math::{Field, PRIME_MODULUS, RangeClaim, pack_bits};

use crate::history::InputSeed;

/// The forged inputs of one simulation.
#[derive(Default)]
pub(crate) struct Forgeries {
    pub inputs: BTreeMap<InputSeed, Forgery>,
    /// The names of the banks that have submitted one.
    pub forging_banks: BTreeSet<String>,
    /// The union of `refused_banks` over all statuses.
    pub refused_banks: BTreeSet<String>,
}

impl Forgeries {
    /// Adds the `refused_banks` of a status. Panics if one of them has forged no input.
    pub fn record_refused_banks(&mut self, names: &[String]) {
        for name in names {
            assert!(
                self.forging_banks.contains(name),
                "refused_banks has {name}, which has forged no input"
            );
            self.refused_banks.insert(name.clone());
        }
    }
}

/// What the client puts in place of one element of its input, and how it builds the witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forgery {
    /// The maximum plus one.
    AboveMaximum,
    /// The minimum minus one.
    BelowMinimum,
    /// Half the modulus.
    HalfModulus,
    /// The maximum plus one, with the limbs and the counts of the valid input.
    ValidWitness,
    /// The maximum plus one, with one half added to every quotient and count.
    ShiftedWitness,
    /// The valid input of a report, in the form that is not coded.
    Uncoded,
    /// The valid amounts of a report, in a coded input with these defects.
    Coded(Alterations),
}

impl Forgery {
    /// Every variant that is about a range.
    pub const ALL: [Self; 5] = [
        Self::AboveMaximum,
        Self::BelowMinimum,
        Self::HalfModulus,
        Self::ValidWitness,
        Self::ShiftedWitness,
    ];

    /// Alters the first element of the widest of `ranges` that excludes half the modulus.
    fn alter_parts(self, ranges: &[RangeClaim], parts: &mut [Vec<u8>]) {
        let half_modulus = PRIME_MODULUS as i64 / 2;
        let (range, part) = (ranges.iter().zip(parts))
            .filter(|(range, _)| range.maximum < half_modulus)
            .max_by_key(|(range, _)| range.maximum - range.minimum)
            .expect("an input of the program has a range that excludes half the modulus");
        let value = match self {
            Self::AboveMaximum | Self::ValidWitness | Self::ShiftedWitness => range.maximum + 1,
            Self::BelowMinimum => range.minimum - 1,
            Self::HalfModulus => half_modulus,
            Self::Uncoded | Self::Coded(_) => unreachable!("only a program has ranges"),
        };
        Field::Prime.write_element(part, 0, to_element(value));
    }
}

/// Returns a `client` that submits any values, to a program or a report. A `forgery` of a range needs a program of
/// integers.
pub fn alter_client<E: Environment>(client: Client<E>, forgery: Option<Forgery>) -> Client<E> {
    client.with_upload_builder(move |format, identity, values, random| {
        let mut elements = values.iter().copied().map(to_element);
        let valid_parts = Vec::from_iter(format.layout.iter().map(|part| {
            let elements = Vec::from_iter((0..part.length).map(|_| elements.next().unwrap_or(0)));
            if part.kind == InputKind::Integers {
                return Field::Prime.encode_elements(&elements);
            }
            let mut packed = vec![0; part.get_size_bytes()];
            pack_bits(&mut packed, &Field::Binary.encode_elements(&elements));
            packed
        }));
        let mut parts = valid_parts.clone();
        match forgery {
            Some(Forgery::Coded(alterations)) => {
                let (roster, owner) = (format.roster, (format.bank, format.binding));
                return Ok(CodedUpload::encode_altered_rows(
                    roster,
                    identity,
                    owner,
                    &parts[0],
                    random,
                    alterations,
                )
                .into());
            }
            Some(Forgery::Uncoded) | None => {}
            Some(forgery) => forgery.alter_parts(format.ranges, &mut parts),
        }
        format.build_upload_with_witness(identity, &parts, random, |statement, arrays, random| {
            let mut witness = match forgery {
                Some(Forgery::ValidWitness) => statement.build_witness(&valid_parts, random),
                _ => statement.build_witness(arrays, random),
            };
            if forgery == Some(Forgery::ShiftedWitness) {
                Field::Prime.add_scalar(&mut witness, Field::Prime.invert_element(2));
            }
            witness
        })
    })
}

fn to_element(value: i64) -> u64 {
    value.rem_euclid(PRIME_MODULUS as i64) as u64
}
