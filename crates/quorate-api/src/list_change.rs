//! How the rows of an input follow their IDs from one counterparty list to another.

mod members;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use quorate_circuit::Program;
use quorate_circuit::report::{RowMap, fold_id_case, normalize_id};
use serde::{Deserialize, Serialize};

use self::members::{RowTargets, follow_members};
use crate::content_id::ContentId;
use crate::specification::Specification;
use crate::stored_list::StoredList;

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
    /// Whether a group's total follows its members, and an ID its other Unicode form. The plans of releases up
    /// to 0.4.0 matched a total by the ID of its group.
    pub follows_members: bool,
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
    /// The number of the input's rows that `map` cannot carry exactly: the job's list has their members in several
    /// groups, lacks some of them, or sums them with another row.
    pub inexact_count: usize,
    /// Whether the job's list has a `group_id`.
    pub has_groups: bool,
    /// Whether the input has totals of several counterparties that have their own rows in the job.
    /// `map` puts each total in the row of the group's first member.
    pub has_group_totals: bool,
}

/// A vector of optional row indices, with 4 bytes for each.
struct OptionalRows(Vec<u32>);

impl OptionalRows {
    fn new(length: usize) -> Self {
        Self(vec![0; length])
    }

    fn get_row(&self, index: u32) -> Option<u32> {
        self.0.get(index as usize)?.checked_sub(1)
    }

    fn set_row(&mut self, index: u32, row: u32) {
        self.0[index as usize] = row + 1;
    }

    /// Yields each index that has a row, with that row.
    fn iter_pairs(&self) -> impl Iterator<Item = (u32, u32)> {
        (0..self.0.len() as u32).filter_map(|index| Some((index, self.get_row(index)?)))
    }
}

/// Two lists, with a number in place of each normalized ID.
struct NumberedLists {
    /// Per list and counterparty, its number, and that of its group or else its own.
    ids: [Vec<[u32; 2]>; 2],
    /// Exceeds every number.
    number_count: usize,
}

impl NumberedLists {
    /// Ignores the groups of a list unless it `keeps_groups`. Returns `None` if a row is malformed.
    ///
    /// Only group IDs and the IDs of changed rows enter a hash table. A row that both lists take from
    /// the same chunk is numbered by its index in the old list.
    fn new(
        lists: &[StoredList; 2],
        keeps_groups: [bool; 2],
        matches_unicode_forms: bool,
    ) -> Option<Self> {
        let (shared_rows, old_count) = (find_shared_rows(lists), lists[0].count_rows());
        let mut numbers = HashMap::default();
        let mut ids = (lists.each_ref()).map(|list| Vec::with_capacity(list.count_rows()));
        for (side, list) in lists.iter().enumerate() {
            for (location, index) in list.iter_locations().zip(0..) {
                let old_row = shared_rows[side].get_row(index);
                if let Some(old_row) = old_row.filter(|_| !keeps_groups[side]) {
                    ids[side].push([old_row; 2]);
                    continue;
                }
                let mut assign_number = |id| {
                    let next_number = (old_count + numbers.len()) as u32;
                    *numbers.entry(fold_id_case(id)).or_insert(next_number)
                };
                let (id, _, group_id) = list.decode_row(location)?;
                let number = old_row.unwrap_or_else(|| assign_number(id));
                let group_id = group_id.filter(|_| keeps_groups[side]);
                ids[side].push([number, group_id.map_or(number, assign_number)]);
            }
        }
        // The ID of a shared row can also be that of a group.
        if keeps_groups.contains(&true) {
            let mut group_numbers = OptionalRows::new(old_count);
            for (location, index) in lists[0].iter_locations().zip(0..) {
                if let Some(&number) = numbers.get(&fold_id_case(lists[0].decode_row(location)?.0))
                {
                    group_numbers.set_row(index, number);
                }
            }
            for number in ids.iter_mut().flatten().flatten() {
                *number = group_numbers.get_row(*number).unwrap_or(*number);
            }
        }
        let number_count = old_count + numbers.len();
        let mut numbered = Self { ids, number_count };
        if matches_unicode_forms && numbers.keys().any(|id| !id.is_ascii()) {
            numbered.match_unicode_forms(&numbers);
        }
        Some(numbered)
    }

    /// Gives an ID that only the new list has the number of its other Unicode form, if only the old list has that.
    /// A stored list can have both forms as two counterparties, so equal spellings take precedence.
    fn match_unicode_forms(&mut self, numbers: &HashMap<Cow<'_, str>, u32>) {
        let mut is_listed = vec![[false; 2]; self.number_count];
        for (side, ids) in self.ids.iter().enumerate() {
            for &number in ids.iter().flatten() {
                is_listed[number as usize][side] = true;
            }
        }
        let [old_ids, new_ids] = [[true, false], [false, true]].map(|sides| {
            let ids = (numbers.iter()).filter(|&(_, &number)| is_listed[number as usize] == sides);
            BTreeMap::from_iter(ids.map(|(id, &number)| (number, normalize_id(id))))
        });
        let mut old_numbers =
            HashMap::from_iter(old_ids.into_iter().map(|(number, id)| (id, number)));
        let mut aliases = OptionalRows::new(self.number_count);
        for (number, id) in new_ids {
            if let Some(old_number) = old_numbers.remove(&id) {
                aliases.set_row(number, old_number);
            }
        }
        for number in self.ids[1].iter_mut().flatten() {
            *number = aliases.get_row(*number).unwrap_or(*number);
        }
    }
}

/// Returns, for the rows of each list that the other takes from the same chunk, their index in the old list.
fn find_shared_rows([old, new]: &[StoredList; 2]) -> [OptionalRows; 2] {
    let mut old_rows =
        Vec::from_iter((old.chunks.iter()).map(|chunk| OptionalRows::new(chunk.get_row_count())));
    for (location, index) in old.iter_locations().zip(0..) {
        old_rows[location.chunk_index as usize].set_row(location.row, index);
    }
    let by_chunk = BTreeMap::from_iter(old.chunks.iter().map(|chunk| chunk.id).zip(&old_rows));
    let old_rows = Vec::from_iter(new.chunks.iter().map(|chunk| by_chunk.get(&chunk.id)));
    let mut shared_rows = [old, new].map(|list| OptionalRows::new(list.count_rows()));
    for (location, index) in new.iter_locations().zip(0..) {
        let rows = old_rows[location.chunk_index as usize];
        if let Some(old_row) = rows.and_then(|rows| rows.get_row(location.row)) {
            shared_rows[0].set_row(old_row, old_row);
            shared_rows[1].set_row(index, old_row);
        }
    }
    shared_rows
}

/// The rows of a list, by the numbers of the IDs.
struct IndexedList {
    /// The row that includes each counterparty.
    counterparties: OptionalRows,
    /// The rows that belong to one counterparty, and those that belong to a group.
    rows: [OptionalRows; 2],
    row_count: u32,
}

impl IndexedList {
    /// Gives the members of a group that `is_summed` one row. Unless the list `sums_groups`, that is
    /// the row of the first member.
    fn new(ids: &[[u32; 2]], sums_groups: bool, is_summed: &[bool]) -> Self {
        let mut list = Self {
            counterparties: OptionalRows::new(is_summed.len()),
            rows: [(); 2].map(|()| OptionalRows::new(is_summed.len())),
            row_count: 0,
        };
        for &[id, group_id] in ids {
            let (rows, key) = match is_summed[group_id as usize] {
                true => (&mut list.rows[1], group_id),
                false => (&mut list.rows[0], id),
            };
            let row = rows.get_row(key).unwrap_or(list.row_count);
            rows.set_row(key, row);
            list.row_count += u32::from(row == list.row_count || !sums_groups);
            list.counterparties.set_row(id, row);
        }
        list
    }
}

impl ListChange {
    /// Compares the old and the new list of `changed`. Returns `None` if one is malformed.
    pub fn compare_lists(changed: ChangedRows, lists: [StoredList; 2]) -> Option<Self> {
        let [old_sums_groups, new_sums_groups] = changed.rows.map(|rows| rows.sums_groups);
        let places_totals = old_sums_groups && !new_sums_groups && !changed.matches_ids_only;
        let has_groups = lists[1].has_groups();
        let keeps_groups = [
            old_sums_groups && lists[0].has_groups(),
            (new_sums_groups || places_totals) && has_groups,
        ];
        let NumberedLists {
            ids: [old_ids, new_ids],
            number_count,
        } = NumberedLists::new(&lists, keeps_groups, changed.follows_members)?;
        drop(lists);
        let mut is_summed = vec![!places_totals; number_count];
        if places_totals {
            let mut has_member = vec![false; number_count];
            for group in old_ids.iter().map(|&[_, group_id]| group_id as usize) {
                is_summed[group] = std::mem::replace(&mut has_member[group], true);
            }
        }
        let old = IndexedList::new(&old_ids, old_sums_groups, &is_summed);
        drop(old_ids);
        let new = IndexedList::new(&new_ids, new_sums_groups, &is_summed);
        let mut targets = OptionalRows::new(old.row_count as usize);
        for (old_rows, new_rows) in old.rows.iter().zip(&new.rows) {
            for (key, row) in old_rows.iter_pairs() {
                if let Some(target) = new_rows.get_row(key) {
                    targets.set_row(row, target);
                }
            }
        }
        let mut is_mismatched = vec![false; new.row_count as usize];
        let (mut old_count, mut removed_count, mut regrouped_count) = (0, 0, 0);
        for (id, old_row) in old.counterparties.iter_pairs() {
            let (mapped_row, listed_row) =
                (targets.get_row(old_row), new.counterparties.get_row(id));
            old_count += 1;
            removed_count += usize::from(listed_row.is_none());
            if mapped_row != listed_row {
                regrouped_count += usize::from(listed_row.is_some());
                for row in mapped_row.into_iter().chain(listed_row) {
                    is_mismatched[row as usize] = true;
                }
            }
        }
        for (id, row) in new.counterparties.iter_pairs() {
            is_mismatched[row as usize] |= old.counterparties.get_row(id).is_none();
        }
        let mut inexact_count = 0;
        if changed.follows_members && keeps_groups.contains(&true) {
            RowTargets {
                targets,
                is_mismatched,
                inexact_count,
            } = follow_members([&old, &new], &new_ids, new_sums_groups);
        }
        let targets = (0..old.row_count).map(|row| Some(targets.get_row(row)? as usize));
        Some(Self {
            map: Arc::new(RowMap::new(targets, new.row_count as usize)),
            is_mismatched,
            old_count,
            removed_count,
            regrouped_count,
            inexact_count,
            has_groups,
            has_group_totals: places_totals && is_summed.contains(&true),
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
            follows_members: false,
        };
        let open_list = |data: Vec<u8>| {
            StoredList::new((ContentId::from_bytes(&data), data.into()), |_| None).unwrap()
        };
        ListChange::compare_lists(changed, [old, new].map(open_list)).unwrap()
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
