//! How the rows of an input follow their IDs from one counterparty list to another.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use quorate_circuit::Program;
use quorate_circuit::report::{RowMap, normalize_id};
use serde::{Deserialize, Serialize};

use crate::content_id::ContentId;
use crate::specification::Specification;

/// What the rows of an input to a report mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputRows {
    /// The counterparty list.
    pub list: ContentId,
    /// Whether the counterparties of one `group_id` share a row.
    pub sums_groups: bool,
}

impl InputRows {
    /// Returns the rows of the inputs to a job, or `None` if it has no list.
    pub fn from_job(specification: &Specification, program: &Program) -> Option<Self> {
        Some(Self {
            list: specification.counterparties?,
            sums_groups: matches!(program, Program::Report(_)),
        })
    }
}

/// Everything that a [`ListChange`] is a function of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChangedRows {
    /// The rows of the input, and those of the job.
    pub rows: [InputRows; 2],
    /// Whether a group's total goes only to a row with the group's ID. That is the rule for the inputs of
    /// release 0.2.0, whose jobs derive their stored outcomes from the comparison again.
    pub matches_ids_only: bool,
}

/// The difference between the list of an input and the list of a job that uses it. It is public.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListChange {
    /// The map from the input's rows to the job's.
    pub map: Arc<RowMap>,
    /// Per row of the job, whether the input lacks it or has other counterparties in it.
    pub is_mismatched: Vec<bool>,
    /// The number of counterparties in the input's list.
    pub old_count: usize,
    /// The number of those that the job's list lacks.
    pub removed_count: usize,
    /// The number of those that the job's list has in another group.
    pub regrouped_count: usize,
    /// Whether the job's list has a `group_id`.
    pub has_groups: bool,
    /// Whether the input has totals of several counterparties that have their own rows in the job.
    /// `map` puts each total in the row of the group's first member.
    pub has_group_totals: bool,
}

/// The normalized ID of each counterparty, and that of its group or else its own.
type ListIds<'a> = Vec<(Cow<'a, str>, Cow<'a, str>)>;

/// Returns the IDs of a list, without its groups unless it `keeps_groups`, and whether it has a `group_id`.
fn decode_list(data: &[u8], keeps_groups: bool) -> Option<(ListIds<'_>, bool)> {
    let cells: Vec<(&str, &str, Option<&str>)> = postcard::from_bytes(data).ok()?;
    let has_groups = cells.iter().any(|(.., group_id)| group_id.is_some());
    let ids = cells.into_iter().map(|(id, _, group_id)| {
        let group_id = group_id.filter(|_| keeps_groups).unwrap_or(id);
        (normalize_id(id), normalize_id(group_id))
    });
    Some((ids.collect(), has_groups))
}

/// What the amount of a row belongs to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RowKey<'a> {
    Counterparty(&'a str),
    Group(&'a str),
}

#[derive(Default)]
struct IndexedList<'a> {
    /// The row of each counterparty.
    counterparties: BTreeMap<&'a str, usize>,
    /// The row of each key.
    rows: BTreeMap<RowKey<'a>, usize>,
    row_count: usize,
}

impl<'a> IndexedList<'a> {
    /// Gives the members of a group that `is_summed` one row. Unless the list `sums_groups`, that is
    /// the row of the first member.
    fn new(ids: &'a ListIds<'_>, sums_groups: bool, is_summed: impl Fn(&str) -> bool) -> Self {
        let mut list = Self::default();
        for (id, group_id) in ids {
            let key = match is_summed(group_id) {
                true => RowKey::Group(group_id),
                false => RowKey::Counterparty(id),
            };
            let row = *list.rows.entry(key).or_insert(list.row_count);
            list.row_count += usize::from(row == list.row_count || !sums_groups);
            list.counterparties.insert(id, row);
        }
        list
    }
}

impl ListChange {
    /// Compares the encoded lists `old` and `new` of `changed`. Returns `None` if one is malformed.
    pub fn compare_lists(changed: ChangedRows, old: &[u8], new: &[u8]) -> Option<Self> {
        let [old_sums_groups, new_sums_groups] = changed.rows.map(|rows| rows.sums_groups);
        let places_totals = old_sums_groups && !new_sums_groups && !changed.matches_ids_only;
        let (old_ids, _) = decode_list(old, old_sums_groups)?;
        let (new_ids, has_groups) = decode_list(new, new_sums_groups || places_totals)?;
        let mut group_sizes = BTreeMap::<&str, usize>::new();
        if places_totals {
            for (_, group_id) in &old_ids {
                *group_sizes.entry(group_id).or_default() += 1;
            }
            group_sizes.retain(|_, size| *size > 1);
        }
        let is_summed = |group_id: &str| !places_totals || group_sizes.contains_key(group_id);
        let old = IndexedList::new(&old_ids, old_sums_groups, is_summed);
        let new = IndexedList::new(&new_ids, new_sums_groups, is_summed);
        let mut targets = vec![None; old.row_count];
        for (key, &row) in &old.rows {
            targets[row] = new.rows.get(key).copied();
        }
        let mut is_mismatched = vec![false; new.row_count];
        let (mut removed_count, mut regrouped_count) = (0, 0);
        for (id, &old_row) in &old.counterparties {
            let (mapped_row, listed_row) = (targets[old_row], new.counterparties.get(id).copied());
            removed_count += usize::from(listed_row.is_none());
            if mapped_row != listed_row {
                regrouped_count += usize::from(listed_row.is_some());
                for row in mapped_row.into_iter().chain(listed_row) {
                    is_mismatched[row] = true;
                }
            }
        }
        for (id, &row) in &new.counterparties {
            is_mismatched[row] |= !old.counterparties.contains_key(id);
        }
        Some(Self {
            map: Arc::new(RowMap::new(targets, new.row_count)),
            is_mismatched,
            old_count: old.counterparties.len(),
            removed_count,
            regrouped_count,
            has_groups,
            has_group_totals: !group_sizes.is_empty(),
        })
    }
}

#[cfg(test)]
mod tests {
    use quorate_types::ids::encode_value;

    use super::*;

    /// Compares two lists that are written as `ID ID:GROUP ...`.
    fn compare_texts(old: &str, new: &str) -> ListChange {
        let [old, new] = [old, new].map(|text| {
            let rows = text.split(' ').map(|row| match row.split_once(':') {
                Some((id, group_id)) => (id, "", Some(group_id)),
                None => (row, "", None),
            });
            encode_value(&Vec::from_iter(rows))
        });
        let rows = InputRows {
            list: ContentId::from_bytes(&old),
            sums_groups: true,
        };
        let changed = ChangedRows {
            rows: [rows; 2],
            matches_ids_only: false,
        };
        ListChange::compare_lists(changed, &old, &new).unwrap()
    }

    #[test]
    fn rows_follow_their_ids_in_any_letter_case() {
        let change = compare_texts("A B C", "c D A");
        assert_eq!(*change.map, RowMap::new([Some(2), None, Some(0)], 3));
        assert_eq!(change.is_mismatched, [false, true, false]);
        assert_eq!((change.removed_count, change.regrouped_count), (1, 0));
    }

    #[test]
    fn a_group_with_other_members_is_mismatched() {
        let change = compare_texts("A:G B:G C:H D:I E:I F:J", "A:G B:H C:H D:I F:J");
        assert_eq!(change.is_mismatched, [true, true, true, false]);
        assert_eq!((change.removed_count, change.regrouped_count), (1, 1));
        assert_eq!(compare_texts("A B", "A B:A").regrouped_count, 1);
    }
}
