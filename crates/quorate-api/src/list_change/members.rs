//! Maps the total of a group by its members, so that the name of the group does not matter.

use super::{IndexedList, OptionalRows};

/// The fields of [`super::ListChange`] that depend on the rule for groups.
pub(super) struct RowTargets {
    /// Per row of the input, the row of the job.
    pub targets: OptionalRows,
    pub is_mismatched: Vec<bool>,
    pub inexact_count: usize,
}

/// Gives each row of `old` the row of its first member in `new`, whose counterparties and groups are `new_ids`.
pub(super) fn follow_members(
    [old, new]: [&IndexedList; 2],
    new_ids: &[[u32; 2]],
    new_sums_groups: bool,
) -> RowTargets {
    let [old_count, new_count] = [old, new].map(|list| list.row_count as usize);
    let [mut targets, mut groups] = [(); 2].map(|()| OptionalRows::new(old_count));
    let mut is_inexact = vec![false; old_count];
    let (mut has_source, mut is_mismatched) = (vec![false; new_count], vec![false; new_count]);
    for (&[id, group], index) in new_ids.iter().zip(0..) {
        let row = (new.counterparties.get_row(id).filter(|_| new_sums_groups)).unwrap_or(index);
        let Some(old_row) = old.counterparties.get_row(id) else {
            is_mismatched[row as usize] = true;
            continue;
        };
        is_inexact[old_row as usize] |= match groups.get_row(old_row) {
            Some(first_group) => first_group != group,
            None => {
                groups.set_row(old_row, group);
                targets.set_row(old_row, row);
                // A sum of two rows would have been neither floored, counted nor bounded as one amount.
                std::mem::replace(&mut has_source[row as usize], true)
            }
        };
    }
    for (id, old_row) in old.counterparties.iter_pairs() {
        is_inexact[old_row as usize] |=
            new.counterparties.get_row(id).is_none() && targets.get_row(old_row).is_some();
    }
    RowTargets {
        targets,
        is_mismatched,
        inexact_count: is_inexact.into_iter().filter(|&flag| flag).count(),
    }
}
