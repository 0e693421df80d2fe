//! The randomness of one stage: what each party deals, and what is extracted.
//!
//! A dealing is a function of the dealer's pairwise keys and the [`SegmentId`], so a dealer keeps no
//! state and can repeat it after any restart. A register fixes the dealers of each segment, so a
//! dealing enters at most one extraction.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quorate_circuit::machine::Buffer;
use quorate_math::{
    Dealing, Field, Keystream, SharingKind, SharingParameters, extract_sharings, unpack_bits,
};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{PairwiseKeys, Section};
use crate::ids::{Digest, JobDigest, PartyId, PartySet};
use crate::register::ContinuityValue;

/// The sections of a segment. The index of a section is the stream of its keystreams.
const SECTION_KINDS: [SharingKind; 3] =
    [SharingKind::Random, SharingKind::Chosen, SharingKind::Zero];
/// The stream of a dealer's own keystream that holds its random bits.
const BIT_STREAM: u64 = SECTION_KINDS.len() as u64;

/// The size of one party's shares of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Demand {
    /// The field of the shares.
    pub field: Field,
    /// Degree-t sharings of uniform elements.
    pub element_bytes: usize,
    /// Degree-t sharings of uniform bits, one byte each.
    pub bit_bytes: usize,
    /// Degree-2t sharings of zero.
    pub zero_bytes: usize,
}

impl Demand {
    /// Returns the size of all shares.
    pub(crate) fn get_size_bytes(&self) -> usize {
        self.get_section_sizes()
            .into_iter()
            .fold(0, usize::saturating_add)
    }

    /// Returns whether a segment of this size has all the sharings of `other`.
    pub fn covers_demand(&self, other: Self) -> bool {
        let mut sizes = (self.get_section_sizes().into_iter()).zip(other.get_section_sizes());
        self.field == other.field && sizes.all(|(own_bytes, other_bytes)| own_bytes >= other_bytes)
    }

    /// Returns the demand of `factor` times as many sharings.
    pub(crate) fn scale_counts(self, factor: usize) -> Self {
        Self {
            element_bytes: self.element_bytes * factor,
            bit_bytes: self.bit_bytes * factor,
            zero_bytes: self.zero_bytes * factor,
            ..self
        }
    }

    fn get_section_sizes(&self) -> [usize; 3] {
        [self.element_bytes, self.bit_bytes, self.zero_bytes]
    }
}

/// Names a segment. Different IDs give independent randomness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentId {
    /// The digest of the job.
    pub job: JobDigest,
    /// Makes the segments after a rollback of the disks differ from those before it.
    pub continuity: ContinuityValue,
    /// The zero-based index of the stage.
    pub stage_index: u32,
    /// Distinguishes the segments of one stage. Each attempt that runs the stage takes another.
    pub generation: u32,
    /// At least what the stage consumes.
    pub demand: Demand,
}

/// One party's shares of a segment. Each section has at least the size of the [`Demand`].
#[derive(Debug)]
pub struct Segment {
    /// Shares of uniform elements.
    pub elements: Section,
    /// Shares of uniform bits.
    pub bits: Section,
    /// Shares of zero.
    pub zeros: Section,
}

impl SegmentId {
    /// Returns the size of the correction from `dealer` to `receiver`, which may be zero.
    pub(crate) fn get_correction_size_bytes(
        &self,
        parameters: SharingParameters,
        dealer: PartyId,
        receiver: PartyId,
    ) -> usize {
        let ranges = self.locate_corrections(parameters, dealer, receiver);
        ranges.into_iter().flatten().map(|range| range.len()).sum()
    }

    /// Returns this party's corrections for those of `receivers` that need one.
    pub fn deal_corrections(
        &self,
        keys: &PairwiseKeys,
        receivers: PartySet,
    ) -> BTreeMap<PartyId, Bytes> {
        let (parameters, dealer) = (keys.parameters, keys.party);
        let keystreams = keys.derive_keystreams(self.compute_label(dealer));
        let mut corrections: Vec<_> = receivers
            .iter()
            .map(|party| {
                (
                    party,
                    vec![0; self.get_correction_size_bytes(parameters, dealer, party)],
                )
            })
            .filter(|(_, correction)| !correction.is_empty())
            .collect();
        for section in 0..SECTION_KINDS.len() {
            let mut outputs: Vec<_> = corrections
                .iter_mut()
                .filter_map(|(party, correction)| {
                    let range =
                        self.locate_corrections(parameters, dealer, *party)[section].clone()?;
                    Some((party.to_index(), &mut correction[range]))
                })
                .collect();
            let write_bits = |offset, bits: &mut [u8]| {
                write_random_bits(&keystreams[dealer.to_index()], offset, bits)
            };
            self.build_dealing(parameters, dealer, section)
                .write_corrections(&keystreams, write_bits, &mut outputs);
        }
        (corrections.into_iter())
            .map(|(party, correction)| (party, correction.into()))
            .collect()
    }

    /// Returns this party's shares, given 2t+1 `dealers` and their corrections of the right size.
    pub fn extract_segment(
        &self,
        keys: &PairwiseKeys,
        dealers: PartySet,
        corrections: &BTreeMap<PartyId, Bytes>,
    ) -> Segment {
        let parameters = keys.parameters;
        let keystreams: Vec<_> = dealers
            .iter()
            .map(|dealer| keys.derive_keystream(dealer, self.compute_label(dealer)))
            .collect();
        let [elements, bits, zeros] = std::array::from_fn(|section| {
            let dealings: Vec<_> = (dealers.iter().zip(&keystreams))
                .map(|(dealer, keystream)| {
                    let range =
                        self.locate_corrections(parameters, dealer, keys.party)[section].clone();
                    (keystream, range.map(|range| &corrections[&dealer][range]))
                })
                .collect();
            let row_bytes = self.get_dealt_sizes(parameters)[section];
            let mut rows: Vec<_> = (0..=parameters.threshold)
                .map(|_| Buffer::new(row_bytes))
                .collect();
            let mut outputs: Vec<_> = rows.iter_mut().map(|row| &mut row[..]).collect();
            let is_bits = SECTION_KINDS[section] == SharingKind::Chosen;
            extract_sharings(
                self.demand.field,
                is_bits,
                section as u64,
                &dealings,
                &mut outputs,
            );
            Section { rows }
        });
        Segment {
            elements,
            bits,
            zeros,
        }
    }

    /// Returns the size of each section of one dealing, which yields t+1 times as much.
    fn get_dealt_sizes(&self, parameters: SharingParameters) -> [usize; 3] {
        (self.demand.get_section_sizes())
            .map(|size_bytes| size_bytes.div_ceil(8 * (parameters.threshold + 1)) * 8)
    }

    /// Returns the range of each section in a correction.
    fn locate_corrections(
        &self,
        parameters: SharingParameters,
        dealer: PartyId,
        receiver: PartyId,
    ) -> [Option<Range<usize>>; 3] {
        let (sizes_bytes, mut end) = (self.get_dealt_sizes(parameters), 0);
        std::array::from_fn(|section| {
            let dealing = self.build_dealing(parameters, dealer, section);
            (sizes_bytes[section] > 0 && dealing.has_correction(receiver.to_index())).then(|| {
                end += sizes_bytes[section];
                end - sizes_bytes[section]..end
            })
        })
    }

    fn build_dealing(
        &self,
        parameters: SharingParameters,
        dealer: PartyId,
        section: usize,
    ) -> Dealing {
        Dealing {
            field: self.demand.field,
            parameters,
            kind: SECTION_KINDS[section],
            dealer: dealer.to_index(),
            stream: section as u64,
        }
    }

    fn compute_label(&self, dealer: PartyId) -> Digest {
        Digest::from_value("quorate v2 dealing", &(self, dealer))
    }
}

/// `offset` and the length of `bits` are multiples of 8.
fn write_random_bits(keystream: &Keystream, offset: usize, bits: &mut [u8]) {
    let mut packed = Zeroizing::new(vec![0; bits.len() / 8]);
    keystream.add_bytes(BIT_STREAM, offset / 8, &mut packed);
    unpack_bits(bits, &packed);
}
