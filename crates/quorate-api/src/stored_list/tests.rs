use quorate_types::ids::encode_value;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::list_change::{ChangedRows, InputRows, ListChange};

const CHUNK_BYTES: usize = 32 << 10;

type OwnedRow = (String, String, Option<String>);

fn generate_row(random: &mut ChaCha8Rng) -> OwnedRow {
    let group_id = (random.random_bool(0.1)).then(|| format!("G{}", random.random_range(0..50)));
    let id = format!("{:020X}", random.random::<u64>());
    (id, "name ".repeat(random.random_range(0..40)), group_id)
}

fn borrow_row((id, name, group_id): &OwnedRow) -> ListRow<'_> {
    (id, name, group_id.as_deref())
}

/// Encodes `rows`, and checks that the blobs decode to them.
fn encode_rows(rows: &[OwnedRow], base: Option<&EncodedList>) -> EncodedList {
    let mut encoder = ListEncoder::new(rows.len(), |index| borrow_row(&rows[index]));
    encoder.chunk_bytes = CHUNK_BYTES;
    let list = encoder.encode_list(base.map(open_list).as_ref());
    assert!((open_list(&list).iter_rows()).eq(rows.iter().map(|row| Some(borrow_row(row)))));
    assert!(list.iter_blobs().all(|(_, data)| data.len() <= CHUNK_BYTES));
    list
}

fn open_list(list: &EncodedList) -> StoredList {
    let get_chunk = |id| Some(list.iter_blobs().find(|blob| blob.0 == id)?.1.clone());
    StoredList::new(list.root.clone(), get_chunk).unwrap()
}

fn open_blob(data: Vec<u8>, chunk: &[u8]) -> Option<StoredList> {
    let root = (ContentId::from_bytes(&data), data.into());
    StoredList::new(root, |_| Some(Bytes::copy_from_slice(chunk)))
}

#[test]
fn a_short_list_is_one_blob_in_the_format_of_earlier_releases() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let rows = Vec::from_iter((0..200).map(|_| generate_row(random)));
    let list = encode_rows(&rows, None);
    assert_eq!(list.root.1, encode_value(&rows));
    assert_eq!(list.iter_blobs().count(), 1);
}

#[test]
fn amendments_add_few_bytes_and_compare_like_single_blobs() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let mut rows = Vec::from_iter((0..2000).map(|_| generate_row(random)));
    let mut list = encode_rows(&rows, None);
    let (list_bytes, mut added_bytes) = (open_list(&list).count_bytes(), 0);
    for day in 0..60 {
        let old_rows = rows.clone();
        let [first, second, third] = [(); 3].map(|()| random.random_range(0..rows.len() - 1));
        rows.remove(first);
        rows.insert(second, generate_row(random));
        rows[third].0.make_ascii_lowercase();
        rows[first].2 = Some(rows[second].0.clone());
        rows.swap(day, third);
        let amended = encode_rows(&rows, Some(&list));
        let new_blobs = amended.new_chunks.iter().chain([&amended.root]);
        added_bytes += new_blobs.map(|(_, data)| data.len()).sum::<usize>();
        assert!(amended.iter_blobs().count() <= 30);
        assert_eq!(encode_rows(&rows, Some(&amended)).root, amended.root);

        let changed = ChangedRows {
            rows: [1, 2].map(|bit| InputRows {
                list: list.root.0,
                sums_groups: day & bit != 0,
            }),
            matches_ids_only: day & 4 != 0,
            follows_members: true,
        };
        let single_blobs =
            [&old_rows, &rows].map(|rows| open_blob(encode_value(rows), &[]).unwrap());
        assert_eq!(
            ListChange::compare_lists(changed, [&list, &amended].map(open_list)).unwrap(),
            ListChange::compare_lists(changed, single_blobs).unwrap()
        );
        list = amended;
    }
    assert!(added_bytes / 60 < list_bytes / 50, "{added_bytes}");
}

#[test]
fn a_shuffled_or_mostly_removed_list_reuses_no_chunk() {
    let random = &mut ChaCha8Rng::seed_from_u64(3);
    let mut rows = Vec::from_iter((0..5000).map(|index| (format!("{index:020}"), "".into(), None)));
    let list = encode_rows(&rows, None);
    let remaining = Vec::from_iter(rows.iter().step_by(3).cloned());
    rows.shuffle(random);
    for rows in [rows, remaining] {
        assert_eq!(
            encode_rows(&rows, Some(&list)).root,
            encode_rows(&rows, None).root
        );
    }
}

#[test]
fn a_manifest_with_an_invalid_run_or_past_a_limit_is_malformed() {
    let chunk = encode_value(&vec![("A", "", None::<&str>); 1000]);
    let id = ContentId::from_bytes(&chunk);
    let count_rows =
        |ids: Vec<ContentId>, runs: Vec<[u32; 3]>| {
            let runs = Vec::from_iter(runs.into_iter().map(
                |[chunk_index, first_row, row_count]| Run {
                    chunk_index,
                    first_row,
                    row_count,
                },
            ));
            open_blob(encode_manifest(&ids, &runs), &chunk).map(|list| list.count_rows())
        };
    assert_eq!(count_rows(vec![id], vec![[0, 1, 999]]), Some(999));
    let size_bytes = MAX_LIST_CHUNK_BYTES + 1;
    for (ids, runs) in [
        (vec![id], vec![[0, 1, 1000]]),
        (vec![id], vec![[1, 0, 1]]),
        (vec![id], vec![[0, u32::MAX, 2]]),
        (vec![id], vec![[0, 0, 1000]; 5001]),
        (vec![id; MAX_CHUNK_COUNT + 1], vec![[0, 0, 1]]),
        (vec![ContentId { size_bytes, ..id }], vec![[0, 0, 1]]),
    ] {
        assert_eq!(count_rows(ids, runs), None);
    }
}
