//! Which parties hold which seed of a coded input. Stored inputs depend on these tables, so they never change.

use crate::{SharingParameters, Subset};

/// Returns, for each seed, the 2t parties that lack it. Any t parties are in one of these subsets.
///
/// The list is empty if each party has one seed of its own: with dealt randomness, and with 2t+1 parties.
pub(super) fn list_seed_subsets(parameters: SharingParameters) -> Vec<Subset> {
    let (party_count, threshold) = (parameters.party_count, parameters.threshold);
    let holder_count = party_count - 2 * threshold;
    if parameters.is_dealt || holder_count == 1 {
        return Vec::new();
    }
    let parties = Subset::from_members(0..party_count);
    let groups = Subset::list_holder_groups(party_count, threshold).into_iter();
    groups
        .map(|holders| Subset(parties.0 & !holders.0))
        .collect()
}

impl Subset {
    /// Returns few groups of n-2t parties, such that any t parties are disjoint from one of them. The members of a
    /// group can share any value that they all know with degree 2t. The sizes must allow PRSS.
    pub fn list_holder_groups(party_count: usize, threshold: usize) -> Vec<Self> {
        let size = party_count.saturating_sub(2 * threshold).max(1);
        match find_covering(party_count, threshold) {
            Some(groups) => groups.iter().copied().map(Self).collect(),
            None => (0..=threshold)
                .map(|index| Self::from_members(index * size..(index + 1) * size))
                .collect(),
        }
    }
}

/// Returns the holders of each seed as a bit mask, unless t+1 disjoint sets of holders exist. These are the
/// complements of the smallest covering designs C(n, 2t, t) that simulated annealing has found.
#[rustfmt::skip]
fn find_covering(party_count: usize, threshold: usize) -> Option<&'static [u16]> {
    Some(match (party_count, threshold) {
        (7, 2) => &[0x1c, 0x23, 0x45, 0x4a, 0x70],
        (8, 2) => &[0x3a, 0x55, 0x63, 0x96, 0xac, 0xc9],
        (9, 3) => &[0x015, 0x045, 0x058, 0x0a2, 0x128, 0x160, 0x182],
        (10, 3) => &[0x04b, 0x0ac, 0x0e2, 0x131, 0x154, 0x189, 0x21a, 0x225, 0x2d0, 0x306],
        (11, 3) => &[0x03d, 0x0cb, 0x166, 0x2b2, 0x358, 0x385, 0x4d4, 0x513, 0x5a8, 0x60e, 0x661],
        (11, 4) => &[0x038, 0x046, 0x089, 0x091, 0x206, 0x241, 0x2c0, 0x502, 0x504],
        (12, 3) => &[
            0x1e9, 0x23b, 0x3d2, 0x4cd, 0x536, 0x6e4, 0x70d, 0x8bc, 0x955, 0xa87, 0xb4a, 0xc63, 0xd8a, 0xe58,
            0xf90,
        ],
        (12, 4) => &[
            0x0aa, 0x116, 0x183, 0x1a1, 0x223, 0x258, 0x454, 0x542, 0x60c, 0x829, 0x8c4, 0xa09, 0xb20, 0xc90,
        ],
        (13, 4) => &[
            0x006e, 0x01c9, 0x029a, 0x02c5, 0x0361, 0x040f, 0x0594, 0x0932, 0x0a51, 0x0aa4, 0x0c61, 0x0f08,
            0x10e1, 0x1151, 0x11a8, 0x1306, 0x1630, 0x181c, 0x1c82,
        ],
        (13, 5) => &[
            0x0038, 0x0105, 0x0250, 0x02a0, 0x0460, 0x0488, 0x0848, 0x0890, 0x0e00, 0x1003, 0x1102,
        ],
        _ => return None,
    })
}
