//! The randomness of one stage: what each party deals, and what is extracted.
//!
//! A dealing is a function of the dealer's pairwise keys and the [`SegmentId`], so a dealer keeps no
//! state and can repeat it after any restart. A register fixes the dealers of each segment, so a
//! dealing enters at most one extraction.
//!
//! The dealings of d dealers yield d-t outputs, so more dealers need shorter dealings. A dealing is
//! divided into *parts*. The first suffices if nearly all parties deliver it, and each further one
//! lowers the number of dealers that are needed, down to 2t+1.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_circuit::machine::Buffer;
use quorate_math::{
    Dealing, Field, Keystream, SharingKind, SharingParameters, extract_sharings, unpack_bits,
};
use quorate_types::continuity::ContinuityValue;
use quorate_types::ids::{Digest, JobDigest, PartyId, PartySet};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Section, deal_twice};

/// The sections of a segment.
const SECTION_KINDS: [SharingKind; 3] =
    [SharingKind::Random, SharingKind::Chosen, SharingKind::Zero];
/// Within a part, each section has the stream of its index. This stream of a dealer's own keystream
/// holds its random bits.
const BIT_STREAM: usize = SECTION_KINDS.len();
/// The dealings of a smaller segment have one part, so its claim never waits for more than 2t+1 dealers.
const MIN_DIVIDED_BYTES: usize = 64 << 10;
/// For each part but the last, n divided by this number of dealers may be absent.
const ABSENCE_DIVISORS: [usize; 2] = [16, 6];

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
    pub fn get_size_bytes(&self) -> usize {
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
    pub fn scale_counts(self, factor: usize) -> Self {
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
    /// The parties that no dealer seeds, so that more of the others need no correction. See [`select_absent_parties`].
    pub absent_parties: PartySet,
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

/// Names one part of the dealings of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartId {
    /// The segment.
    pub segment: SegmentId,
    /// An index of [`SegmentId::list_dealer_counts`].
    pub index: usize,
}

impl SegmentId {
    /// Returns, for each part, how many dealers must deliver it and all earlier parts. The counts
    /// descend to 2t+1.
    pub fn list_dealer_counts(&self, parameters: SharingParameters) -> Vec<usize> {
        let (party_count, quorum_size) = (parameters.party_count, parameters.get_quorum_size());
        let is_divided = self.demand.get_size_bytes() >= MIN_DIVIDED_BYTES;
        let mut counts: Vec<_> = (ABSENCE_DIVISORS.into_iter())
            .map(|divisor| party_count - party_count.div_ceil(divisor))
            .filter(|&count| is_divided && count > quorum_size)
            .chain([quorum_size])
            .collect();
        counts.dedup();
        counts
    }

    /// Returns the ID of the part with `index`.
    pub fn get_part(self, index: usize) -> PartId {
        PartId {
            segment: self,
            index,
        }
    }

    /// Returns this party's shares. `corrections` has those of `dealers` for each of the first parts.
    /// Panics unless the number of `dealers` is that of the last of these parts.
    pub fn extract_segment(
        &self,
        keys: &PairwiseKeys,
        dealers: PartySet,
        corrections: &[BTreeMap<PartyId, Bytes>],
    ) -> Segment {
        let parameters = keys.parameters;
        let dealer_count = self.list_dealer_counts(parameters)[corrections.len() - 1];
        assert_eq!(dealers.len(), dealer_count, "dealer count");
        let keystreams: Vec<_> = dealers
            .iter()
            .map(|dealer| keys.derive_keystream(dealer, self.compute_label(dealer)))
            .collect();
        let mut sections = self
            .get_dealt_sizes(parameters, dealer_count)
            .map(|row_bytes| {
                let rows = (parameters.threshold..dealer_count).map(|_| Buffer::new(row_bytes));
                Vec::from_iter(rows)
            });
        for (index, corrections) in corrections.iter().enumerate() {
            let part = self.get_part(index);
            for (section, columns) in part.locate_columns(parameters).into_iter().enumerate() {
                let dealings: Vec<_> = (dealers.iter().zip(&keystreams))
                    .map(|(dealer, keystream)| {
                        let range = part.locate_corrections(parameters, dealer, keys.party)
                            [section]
                            .clone();
                        (keystream, range.map(|range| &corrections[&dealer][range]))
                    })
                    .collect();
                let rows = sections[section].iter_mut();
                extract_sharings(
                    self.demand.field,
                    SECTION_KINDS[section] == SharingKind::Chosen,
                    part.get_stream(section),
                    &dealings,
                    &mut Vec::from_iter(rows.map(|row| &mut row[columns.clone()])),
                );
            }
        }
        let [elements, bits, zeros] = sections.map(Section::from);
        Segment {
            elements,
            bits,
            zeros,
        }
    }

    /// Returns the size of each section of a dealing, if `dealer_count` dealings fill the segment.
    fn get_dealt_sizes(&self, parameters: SharingParameters, dealer_count: usize) -> [usize; 3] {
        let output_count = dealer_count - parameters.threshold;
        (self.demand.get_section_sizes())
            .map(|size_bytes| size_bytes.div_ceil(8 * output_count) * 8)
    }

    fn compute_label(&self, dealer: PartyId) -> Digest {
        Digest::from_value("quorate v2 dealing", &(self, dealer))
    }
}

impl PartId {
    /// Returns the size of the correction from `dealer` to `receiver`, which may be zero.
    pub fn get_correction_size_bytes(
        &self,
        parameters: SharingParameters,
        dealer: PartyId,
        receiver: PartyId,
    ) -> usize {
        let ranges = self.locate_corrections(parameters, dealer, receiver);
        ranges.into_iter().flatten().map(|range| range.len()).sum()
    }

    /// Returns [`Self::deal_corrections`] with their CRC-32, or none if this party's memory is faulty.
    pub fn deal_checked_corrections(
        &self,
        keys: &PairwiseKeys,
        receivers: PartySet,
    ) -> BTreeMap<PartyId, (u32, Bytes)> {
        if !keys.has_intact_secrets() {
            tracing::error!(
                "the pairwise secrets do not match their digest, so this party's memory is faulty"
            );
            return BTreeMap::new();
        }
        let (corrections, checksums) = deal_twice(
            || self.deal_corrections(keys, receivers),
            |corrections| Vec::from_iter(corrections.values().map(|data| crc32fast::hash(data))),
        )
        .unwrap_or_default();
        (corrections.into_iter().zip(checksums))
            .map(|((receiver, correction), checksum)| (receiver, (checksum, correction)))
            .collect()
    }

    /// Returns this party's corrections for those of `receivers` that need one.
    pub fn deal_corrections(
        &self,
        keys: &PairwiseKeys,
        receivers: PartySet,
    ) -> BTreeMap<PartyId, Bytes> {
        let (parameters, dealer) = (keys.parameters, keys.party);
        let keystreams = keys.derive_keystreams(self.segment.compute_label(dealer));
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
                    Some((party.to_share_index(), &mut correction[range]))
                })
                .collect();
            let write_bits = |offset, bits: &mut [u8]| {
                write_random_bits(
                    &keystreams[dealer.to_index()],
                    self.get_stream(BIT_STREAM),
                    offset,
                    bits,
                )
            };
            self.build_dealing(parameters, dealer, section)
                .write_corrections(&keystreams, write_bits, &mut outputs);
        }
        (corrections.into_iter())
            .map(|(party, correction)| (party, correction.into()))
            .collect()
    }

    /// Returns the range of this part in each section of a dealing.
    fn locate_columns(&self, parameters: SharingParameters) -> [Range<usize>; 3] {
        let counts = self.segment.list_dealer_counts(parameters);
        let get_ends = |index: usize| self.segment.get_dealt_sizes(parameters, counts[index]);
        let starts = self.index.checked_sub(1).map_or([0; 3], get_ends);
        let ends = get_ends(self.index);
        std::array::from_fn(|section| starts[section]..ends[section])
    }

    /// Returns the range of each section in a correction.
    fn locate_corrections(
        &self,
        parameters: SharingParameters,
        dealer: PartyId,
        receiver: PartyId,
    ) -> [Option<Range<usize>>; 3] {
        let (sizes_bytes, mut end) = (self.locate_columns(parameters).map(|range| range.len()), 0);
        std::array::from_fn(|section| {
            let dealing = self.build_dealing(parameters, dealer, section);
            (sizes_bytes[section] > 0 && dealing.has_correction(receiver.to_share_index())).then(
                || {
                    end += sizes_bytes[section];
                    end - sizes_bytes[section]..end
                },
            )
        })
    }

    fn build_dealing(
        &self,
        parameters: SharingParameters,
        dealer: PartyId,
        section: usize,
    ) -> Dealing {
        Dealing {
            field: self.segment.demand.field,
            parameters,
            kind: SECTION_KINDS[section],
            dealer: dealer.to_index(),
            absent_parties: select_absent_parties(parameters, self.segment.absent_parties)
                .to_bits(),
            stream: self.get_stream(section),
        }
    }

    fn get_stream(&self, section: usize) -> u64 {
        (self.index * (BIT_STREAM + 1) + section) as u64
    }
}

/// Returns `parties` if seeding none of them saves much and leaves 2t+1 others, and otherwise the empty set.
pub fn select_absent_parties(parameters: SharingParameters, parties: PartySet) -> PartySet {
    let party_count = parameters.party_count;
    let counts =
        party_count.div_ceil(ABSENCE_DIVISORS[1]) + 1..=party_count - parameters.get_quorum_size();
    match counts.contains(&parties.len()) {
        true => parties,
        false => PartySet::default(),
    }
}

/// `offset` and the length of `bits` are multiples of 8.
fn write_random_bits(keystream: &Keystream, stream: u64, offset: usize, bits: &mut [u8]) {
    let mut packed = Zeroizing::new(vec![0; bits.len() / 8]);
    keystream.add_bytes(stream, offset / 8, &mut packed);
    unpack_bits(bits, &packed);
}
