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
}

struct IndexedList<'a> {
    /// The row of each counterparty.
    counterparties: BTreeMap<Cow<'a, str>, usize>,
    /// The row of each group, or of each counterparty that has none.
    rows: BTreeMap<Cow<'a, str>, usize>,
    has_groups: bool,
}

impl<'a> IndexedList<'a> {
    fn decode_list((rows, data): (InputRows, &'a [u8])) -> Option<Self> {
        let cells: Vec<(&str, &str, Option<&str>)> = postcard::from_bytes(data).ok()?;
        let mut list = Self {
            counterparties: BTreeMap::new(),
            rows: BTreeMap::new(),
            has_groups: cells.iter().any(|(.., group_id)| group_id.is_some()),
        };
        for (id, _, group_id) in cells {
            let row_count = list.rows.len();
            let row_id = normalize_id(group_id.filter(|_| rows.sums_groups).unwrap_or(id));
            let row = *list.rows.entry(row_id).or_insert(row_count);
            list.counterparties.insert(normalize_id(id), row);
        }
        Some(list)
    }
}

impl ListChange {
    /// Compares two encoded lists. Returns `None` if one is malformed.
    pub fn compare_lists(old: (InputRows, &[u8]), new: (InputRows, &[u8])) -> Option<Self> {
        let (old, new) = (
            IndexedList::decode_list(old)?,
            IndexedList::decode_list(new)?,
        );
        let mut targets = vec![None; old.rows.len()];
        for (id, &row) in &old.rows {
            targets[row] = new.rows.get(id).copied();
        }
        let mut is_mismatched = vec![false; new.rows.len()];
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
            map: Arc::new(RowMap::new(targets, new.rows.len())),
            is_mismatched,
            old_count: old.counterparties.len(),
            removed_count,
            regrouped_count,
            has_groups: new.has_groups,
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
        ListChange::compare_lists((rows, &old), (rows, &new)).unwrap()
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
