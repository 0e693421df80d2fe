//! Gives each seed to all of its holders for about 24 public bytes (`journal/seed-tree.md`).
//!
//! Each party has a key. A group `G` of several parties splits into two groups `L` and `R`, and has
//!
//! ```text
//! key(G)        = PRF(key(L), label)
//! correction(G) = PRF(key(L), label) XOR PRF(key(R), label)
//! ```
//!
//! The correction is public, so every party of `G` derives the key. A coalition outside `G` lacks the keys of
//! both `L` and `R`, so `key(G)` is pseudorandom to it. A seed is derived in the same way for the group of its
//! holders. Each label is used once, and most groups serve many seeds.

use std::collections::BTreeSet;

use quorate_math::{PrssSeed, Subset};
use quorate_types::ids::Digest;
use zeroize::Zeroizing;

use super::Seeds;

/// The parties with a zero in one bit of their index. The lowest bit gives equal halves at any party count.
const SPLIT_MASKS: [u16; 4] = [0x5555, 0x3333, 0x0f0f, 0x00ff];

/// The groups that a list of subsets needs.
pub(crate) struct KeyTree {
    context: Digest,
    party_count: usize,
    /// The parties of each node: the single parties, the inner groups, and the holders of each seed.
    /// The halves of a group precede it, and a node's index is its label.
    groups: Vec<Subset>,
    first_seed_index: usize,
}

impl KeyTree {
    /// Each of `subsets` must exclude at least two parties.
    pub(crate) fn new(party_count: usize, subsets: &[Subset], context: Digest) -> Self {
        let parties = Subset::from_members(0..party_count);
        let holders = subsets.iter().map(|subset| parties.0 & !subset.0);
        let mut inner_groups = BTreeSet::new();
        let mut halves = Vec::from_iter(holders.clone().flat_map(split_group));
        while let Some(group) = halves.pop() {
            if group.count_ones() > 1 && inner_groups.insert(group) {
                halves.extend(split_group(group));
            }
        }
        let single_parties = (0..party_count).map(|party| 1 << party);
        Self {
            context,
            party_count,
            first_seed_index: party_count + inner_groups.len(),
            groups: Vec::from_iter(
                single_parties
                    .chain(inner_groups)
                    .chain(holders)
                    .map(Subset),
            ),
        }
    }

    /// Returns the seeds and the corrections that follow from the key of each party.
    pub(crate) fn build_seeds(&self, party_keys: &[PrssSeed]) -> (Seeds, Vec<PrssSeed>) {
        let mut keys: Seeds = Zeroizing::new(Vec::with_capacity(self.groups.len()));
        keys.extend(party_keys);
        let mut corrections = Vec::new();
        for index in self.party_count..self.groups.len() {
            let [left, right] =
                (self.find_halves(index)).map(|half| self.evaluate_prf(&keys[half], index));
            keys.push(left);
            corrections.push(xor_keys(left, right));
        }
        (keys[self.first_seed_index..].to_vec().into(), corrections)
    }

    /// Returns the seeds that `party` holds, or `None` if the number of `corrections` is wrong.
    pub(crate) fn derive_seeds(
        &self,
        party: usize,
        party_key: &PrssSeed,
        corrections: &[PrssSeed],
    ) -> Option<Seeds> {
        if self.party_count + corrections.len() != self.groups.len() {
            return None;
        }
        let mut keys: Seeds = Zeroizing::new(vec![PrssSeed::default(); self.groups.len()]);
        keys[party] = *party_key;
        let mut seeds: Seeds = Zeroizing::new(Vec::with_capacity(self.groups.len()));
        for (index, &correction) in (self.party_count..).zip(corrections) {
            if !self.groups[index].contains(party) {
                continue;
            }
            let [left, right] = self.find_halves(index);
            keys[index] = match self.groups[left].contains(party) {
                true => self.evaluate_prf(&keys[left], index),
                false => xor_keys(self.evaluate_prf(&keys[right], index), correction),
            };
            if index >= self.first_seed_index {
                seeds.push(keys[index]);
            }
        }
        Some(seeds)
    }

    fn find_halves(&self, index: usize) -> [usize; 2] {
        let inner_groups = &self.groups[self.party_count..self.first_seed_index];
        split_group(self.groups[index].0).map(|half| match half.count_ones() {
            1 => half.trailing_zeros() as usize,
            _ => self.party_count + inner_groups.partition_point(|group| group.0 < half),
        })
    }

    /// The input has 20 bytes, which separates it from the hashed lists of seeds under the same context.
    fn evaluate_prf(&self, key: &PrssSeed, label: usize) -> PrssSeed {
        let mut input = Zeroizing::new([0; size_of::<PrssSeed>() + size_of::<u32>()]);
        input[..key.len()].copy_from_slice(key);
        input[key.len()..].copy_from_slice(&(label as u32).to_le_bytes());
        blake3::keyed_hash(&self.context.0, &*input)
            .as_bytes()
            .as_chunks()
            .0[0]
    }
}

fn split_group(group: u16) -> [u16; 2] {
    (SPLIT_MASKS.iter())
        .map(|mask| [group & mask, group & !mask])
        .find(|halves| !halves.contains(&0))
        .expect("a group has at least two parties")
}

fn xor_keys(left: PrssSeed, right: PrssSeed) -> PrssSeed {
    std::array::from_fn(|index| left[index] ^ right[index])
}

#[cfg(test)]
mod tests {
    use quorate_math::{SharingParameters, list_subsets};

    use super::*;

    /// A key reveals those of the nodes that it is a half of, and no others.
    #[test]
    fn the_keys_of_a_coalition_lead_to_no_half_of_its_own_seed() {
        for (party_count, threshold) in [(3, 1), (7, 2), (11, 3), (13, 4)] {
            let subsets = list_subsets(SharingParameters::new(party_count, threshold).unwrap());
            let tree = KeyTree::new(party_count, &subsets, Digest::default());
            for coalition in &subsets {
                let mut is_known =
                    Vec::from_iter((0..party_count).map(|party| coalition.contains(party)));
                for index in party_count..tree.groups.len() {
                    is_known.push(tree.find_halves(index).iter().any(|&half| is_known[half]));
                }
                let expected = subsets.iter().map(|subset| subset != coalition);
                assert!(expected.eq(is_known.drain(tree.first_seed_index..)));
            }
        }
    }
}
