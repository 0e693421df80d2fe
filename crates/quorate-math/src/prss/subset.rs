//! Subsets of parties, and the polynomials that vanish on them.

use crate::ShareIndex;
use crate::{Field, SharingParameters};

/// A set of parties with indices below 16; bit `i` stands for party `i`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Subset(pub u16);

impl Subset {
    /// Returns the set of `members`, without those from index 16 on.
    pub fn from_members(members: impl IntoIterator<Item = usize>) -> Self {
        let members = members.into_iter().filter(|&party| party < 16);
        Self(members.fold(0, |bits, party| bits | 1 << party))
    }

    /// Returns whether `party` is a member. The holders of a subset's key are the non-members.
    pub fn contains(self, party: usize) -> bool {
        party < 16 && self.0 >> party & 1 == 1
    }

    /// Returns whether every member of `other` is a member.
    pub fn contains_all(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }

    /// Returns the members in ascending order.
    pub fn iter_members(self) -> impl Iterator<Item = usize> {
        (0..16).filter(move |&party| self.contains(party))
    }

    /// Returns few groups of n-2t parties, such that every t-subset is disjoint from one of them. The members of
    /// that group all hold the subset's key, and can share any function of it with degree 2t.
    ///
    /// The complements of the groups are a covering design. Panics unless the sizes allow PRSS.
    pub fn list_holder_groups(party_count: usize, threshold: usize) -> Vec<Self> {
        let size = party_count.saturating_sub(2 * threshold).max(1);
        let groups: &[u16] = match (party_count, threshold) {
            (7, 2) => &[0xe, 0x13, 0x15, 0x64, 0x68],
            (8, 2) => &[0x35, 0x53, 0x66, 0x8b, 0xac, 0xd8],
            (9, 3) => &[0xb, 0x70, 0x86, 0x8c, 0x114, 0x160, 0x190],
            (10, 3) => &[
                0x1b, 0x66, 0x71, 0x12c, 0x14a, 0x194, 0x289, 0x2a2, 0x2d0, 0x305,
            ],
            (11, 3) => &[
                0xad, 0xd3, 0x174, 0x26a, 0x307, 0x398, 0x41e, 0x549, 0x5a2, 0x631, 0x6c4,
            ],
            (12, 3) => &[
                0x1dc, 0x2d3, 0x30f, 0x45e, 0x4ad, 0x571, 0x7a2, 0x837, 0x9c3, 0xae4, 0xb38, 0xc9a,
                0xd46, 0xe49, 0xf14,
            ],
            (11, 4) => &[0x13, 0xa4, 0x109, 0x118, 0x211, 0x242, 0x444, 0x460, 0x602],
            (12, 4) => &[
                0x93, 0xe1, 0x131, 0x1a2, 0x1d0, 0x238, 0x309, 0x40d, 0x41c, 0x644, 0x846, 0xa84,
                0xc48, 0xe02,
            ],
            (13, 4) => &[
                0x155, 0x21b, 0x2c5, 0x3a1, 0x3d0, 0x496, 0x568, 0x84e, 0x8a3, 0xb14, 0xc25, 0xcd0,
                0xf02, 0x10b8, 0x1126, 0x1443, 0x160c, 0x1909, 0x1a60,
            ],
            (13, 5) => &[
                0x7, 0x141, 0x1c0, 0x218, 0x428, 0x430, 0x818, 0xa20, 0xe00, 0x1006, 0x1081,
            ],
            _ => {
                assert!(
                    (threshold + 1) * size <= party_count.max(2 * threshold + 1),
                    "party_count {party_count} and threshold {threshold} have no holder groups"
                );
                let build_group = |index| Self::from_members(index * size..(index + 1) * size);
                return (0..=threshold).map(build_group).collect();
            }
        };
        groups.iter().copied().map(Self).collect()
    }

    /// Evaluates at `point` the polynomial that weights this t-subset's keystream in a random
    /// sharing.
    ///
    /// The binary polynomial is 1 at 0, so that shared bits are bits. The prime polynomial is not
    /// normalized, so that its values are small integers, which multiply faster.
    pub fn compute_random_coefficient(self, field: Field, point: u64) -> u64 {
        let value = self.evaluate_vanishing_polynomial(field, point);
        match field {
            Field::Binary => field.multiply_elements(
                value,
                field.invert_element(self.evaluate_vanishing_polynomial(field, 0)),
            ),
            Field::Prime => value,
        }
    }

    /// Evaluates at `point` the polynomial that weights this (2t-1)-subset's keystream in a
    /// sharing of zero.
    pub fn compute_zero_coefficient(self, field: Field, point: u64) -> u64 {
        field.multiply_elements(point, self.evaluate_vanishing_polynomial(field, point))
    }

    pub(super) fn evaluate_vanishing_polynomial(self, field: Field, point: u64) -> u64 {
        self.iter_members().fold(1, |product, member| {
            field.multiply_elements(
                product,
                field.subtract_elements(field.get_evaluation_point(ShareIndex(member)), point),
            )
        })
    }
}

/// Returns all t-subsets in ascending order, or none if the cluster is too large for PRSS.
pub fn list_subsets(parameters: SharingParameters) -> Vec<Subset> {
    if !parameters.supports_prss() {
        return Vec::new();
    }
    (0..1u16 << parameters.party_count)
        .filter(|mask| mask.count_ones() as usize == parameters.threshold)
        .map(Subset)
        .collect()
}

/// Returns the t-subsets whose seeds `party` holds, in ascending order.
pub fn list_held_subsets(parameters: SharingParameters, party: usize) -> Vec<Subset> {
    let mut subsets = list_subsets(parameters);
    subsets.retain(|subset| !subset.contains(party));
    subsets
}
