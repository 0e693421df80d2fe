//! One party's sum of coded inputs.

use std::collections::BTreeMap;

use quorate_circuit::machine::Buffer;
use quorate_math::BlockLayout;
use quorate_types::ids::Digest;

use super::FIELD;
use super::hashed_blocks::HashedBlocks;

/// The indices of a party's vectors of one input or of one sum. The checksums are those among the header's tags.
pub(super) const CHECKSUMS: usize = 0;
pub(super) const MASK_SHARE: usize = 1;
pub(super) const PIECE: usize = 2;

/// What one input adds to a party's sum.
#[derive(Debug)]
pub struct CodedTerm {
    /// The digest of its header.
    pub header: Digest,
    /// Only inputs with equal layouts are added.
    pub layout: BlockLayout,
    /// `None` if the party's seeds contradict the header.
    pub(super) vectors: Option<[HashedBlocks; 3]>,
}

/// A running sum. The order of its terms does not affect it.
#[derive(Clone, Default)]
pub struct CodedAccumulator {
    layout: Option<BlockLayout>,
    vectors: [Buffer; 3],
    /// By header, how often each term has been added less how often it has been subtracted, unless that is zero,
    /// and the secret hashes of its vectors.
    terms: BTreeMap<Digest, (i64, Option<[Buffer; 3]>)>,
}

/// A party's sum of a fixed set of inputs.
#[derive(Debug)]
pub struct CodedSum {
    /// See [`Self::compute_id`].
    pub id: Digest,
    /// The layout of each input.
    pub layout: BlockLayout,
    /// The inputs whose seeds for this party contradict their headers. With any, the party has no vectors.
    pub invalid_headers: Vec<Digest>,
    pub(super) vectors: Option<[HashedBlocks; 3]>,
}

impl CodedSum {
    /// Returns the name of the sum of the inputs with these `headers`, in ascending order.
    pub fn compute_id(headers: impl IntoIterator<Item = Digest>) -> Digest {
        Digest::from_value("quorate v6 coded sum", &Vec::from_iter(headers))
    }
}

impl CodedAccumulator {
    /// Adds or subtracts `term`. A subtraction may precede the addition that it reverts.
    ///
    /// Panics if `term` has another layout than the earlier ones.
    pub fn apply_term(&mut self, term: &CodedTerm, is_negative: bool) {
        assert_eq!(
            *self.layout.get_or_insert(term.layout),
            term.layout,
            "layout"
        );
        let sign = if is_negative {
            FIELD.negate_element(1)
        } else {
            1
        };
        for (sum, vector) in self.vectors.iter_mut().zip(term.vectors.iter().flatten()) {
            if sum.is_empty() {
                *sum = Buffer::new(vector.data.len());
            }
            FIELD.add_scaled(sum, sign, &vector.data);
        }
        let hashes = (term.vectors.as_ref())
            .map(|vectors| vectors.each_ref().map(|vector| vector.hashes.clone()));
        let (count, _) = self.terms.entry(term.header).or_insert((0, hashes));
        *count += if is_negative { -1 } else { 1 };
        if *count == 0 {
            self.terms.remove(&term.header);
        }
    }

    /// Returns whether every term has been subtracted again.
    pub fn is_empty(&self) -> bool {
        self.terms.is_empty()
    }

    /// Returns a copy of the sum, if it has a term. The copy matches its secret hashes only if it has each input that
    /// its ID names exactly once.
    pub fn copy_sum(&self) -> Option<CodedSum> {
        self.terms.first_key_value()?;
        let invalid_terms = self
            .terms
            .iter()
            .filter(|(_, (_, hashes))| hashes.is_none());
        let invalid_headers = Vec::from_iter(invalid_terms.map(|(&header, _)| header));
        let copy_vector = |index: usize| {
            let mut terms = self
                .terms
                .values()
                .flat_map(|(_, hashes)| hashes)
                .map(|hashes| &hashes[index]);
            let mut hashes = terms.next().cloned().unwrap_or_default();
            terms.for_each(|term| FIELD.add_vector(&mut hashes, term));
            let data = self.vectors[index].clone();
            HashedBlocks { data, hashes }
        };
        Some(CodedSum {
            id: CodedSum::compute_id(self.terms.keys().copied()),
            layout: self.layout?,
            vectors: invalid_headers
                .is_empty()
                .then(|| std::array::from_fn(copy_vector)),
            invalid_headers,
        })
    }
}
