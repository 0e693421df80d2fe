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
