//! Grants keep a party's memory bounded, and no slow or absent sender keeps it from the others.

use std::collections::BTreeMap;
use std::ops::Range;

use quorate_api::transfer::timeouts::EVIDENCE_LIFETIME;
use quorate_types::ids::{ClientId, MemberId};

use super::*;

/// Holds four copies, or three uploads.
const SMALL_LIMITS: TransferLimits = TransferLimits {
    guaranteed_bytes: 4 << 20,
    available_bytes: 0,
};
const NO_MEMORY: TransferLimits = TransferLimits {
    guaranteed_bytes: 0,
    available_bytes: 0,
};
const GATEWAY: PartyId = PartyId(5);

/// Announces `range` to [`GATEWAY`], and returns whether it gets a grant at once.
fn announce_range(network: &mut Network, index: u64, mut range: TransferRange) -> bool {
    range.data = Bytes::new();
    network.send_to_party(GATEWAY, index, range);
    network.get_status(index).granted_bytes > 0
}

/// Sends `bytes` of the copy `index` to [`GATEWAY`], and returns the size of the prefix that it holds.
fn send_partial_copy(
    network: &mut Network,
    (bank, index): (u16, u64),
    bytes: Range<usize>,
) -> usize {
    let mut range = build_range(index);
    (range.id.bank, range.offset) = (BankId(bank), bytes.start as u64);
    range.data = range.data.slice(bytes);
    network.send_to_party(GATEWAY, index, range);
    network.get_status(index).received_bytes as usize
}

/// Announces `uploads` to their gateways, and sends each once it is granted, for `duration`.
fn run_clients(
    network: &mut Network,
    mut uploads: BTreeMap<u64, (PartyId, TransferRange)>,
    duration: Duration,
) {
    for (&index, (party, range)) in &uploads {
        let mut query = range.clone();
        query.data = Bytes::new();
        network.send_to_party(*party, index, query);
    }
    for _ in 0..duration.as_millis() / 20 {
        let granted = (network.statuses.iter()).filter(|(_, status)| status.granted_bytes > 0);
        for index in Vec::from_iter(granted.map(|(index, _)| *index)) {
            if let Some((party, range)) = uploads.remove(&index) {
                network.send_to_party(party, index, range);
            }
        }
        network.run_for(Duration::from_millis(20));
    }
}

fn list_granted(network: &Network) -> Vec<u64> {
    let granted = (network.statuses.iter()).filter(|(_, status)| status.granted_bytes > 0);
    let indices = std::collections::BTreeSet::from_iter(granted.map(|(index, _)| *index));
    indices.into_iter().collect()
}

#[test]
fn clients_of_one_bank_get_grants_a_few_at_a_time() {
    let mut network = Network::new(FAST_MBIT);
    for index in 0..8 {
        announce_range(&mut network, index, build_upload(20, index));
    }
    assert_eq!(list_granted(&network), [0, 1]);
    network.send_to_party(GATEWAY, 0, build_upload(20, 0));
    assert_eq!(list_granted(&network), [0, 1, 2]);
    // Those two clients are frozen. A bank that has left a grant unused gets one at a time.
    network.run_for(Duration::from_secs(4));
    assert_eq!(list_granted(&network), [0, 1, 2, 3]);
}

#[test]
fn receivers_without_memory_hold_back_a_sender_until_they_have_stored_its_bundles() {
    const LIMIT_BYTES: u64 = 3 << 20;
    let mut network = Network::new(FAST_MBIT);
    for node in &mut network.nodes[1..] {
        node.is_disk_blocked = true;
        node.receiver.set_limits(TransferLimits {
            available_bytes: LIMIT_BYTES,
            ..NO_MEMORY
        });
    }
    network.start_transfers(30);
    network.run_for(Duration::from_secs(3));
    let sent_bytes = network.nodes[0].sent_bytes;
    network.run_for(Duration::from_secs(10));
    assert_eq!(network.nodes[0].sent_bytes, sent_bytes);
    (network.nodes.iter_mut()).for_each(|node| node.is_disk_blocked = false);
    network.run_for(Duration::from_secs(3));
    assert_eq!(network.list_saved_transfers().len(), 30);
    for node in &network.nodes[1..] {
        let peak_bytes = node.peak_buffered_bytes;
        assert!(
            (LIMIT_BYTES / 2..=LIMIT_BYTES).contains(&peak_bytes),
            "{peak_bytes}"
        );
    }
}

#[test]
fn neighbours_without_memory_do_not_hold_up_a_bank() {
    for bandwidth_mbit in [FAST_MBIT, 10] {
        let mut network = Network::new(bandwidth_mbit);
        for node in &mut network.nodes[1..=4] {
            node.is_disk_blocked = true;
            node.receiver.set_limits(NO_MEMORY);
        }
        network.start_transfers(10);
        network.run_for(Duration::from_secs(8));
        assert_eq!(
            network.list_saved_transfers().len(),
            10,
            "{bandwidth_mbit} Mbit/s"
        );
    }
}

#[test]
fn a_bank_that_announces_and_never_sends_delays_no_other() {
    let mut network = Network::new(FAST_MBIT);
    for index in 100..400 {
        announce_range(&mut network, index, build_range(index));
        announce_range(&mut network, index, build_upload(20, index));
    }
    for index in 0..5 {
        assert!(announce_range(
            &mut network,
            index,
            build_upload(21 + index as u16, index)
        ));
        network.send_to_party(GATEWAY, index, build_upload(21 + index as u16, index));
        assert!(network.wait_until_saved(index) < 250);
        network.run_for(Duration::from_secs(2));
    }
}

#[test]
fn frozen_senders_keep_the_memory_only_for_one_turn() {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(SMALL_LIMITS);
    let send_prefixes = |network: &mut Network, indices: Range<u64>, bytes: Range<usize>| {
        Vec::from_iter(
            indices
                .map(|index| send_partial_copy(network, (20 + index as u16, index), bytes.clone())),
        )
    };
    assert_eq!(
        send_prefixes(&mut network, 0..5, 0..100),
        [100, 100, 100, 100, 0]
    );
    network.run_for(TURN_TIMEOUT + TURN_TIMEOUT / 10);
    assert_eq!(send_prefixes(&mut network, 4..8, 0..100), [100; 4]);
    // The first transfer keeps its prefix, and now waits for the others.
    assert_eq!(send_prefixes(&mut network, 0..1, 100..200), [100]);
    network.run_for(TURN_TIMEOUT + TURN_TIMEOUT / 10);
    assert_eq!(send_prefixes(&mut network, 0..1, 100..200), [200]);
}

#[test]
fn a_blocked_disk_at_the_own_party_does_not_delay_the_uploads_of_its_bank() {
    for limit_bytes in [0, 3 << 20] {
        // One bundle is forwarded at any limit, and one more may wait for the disk.
        let max_bytes = limit_bytes + 3 * build_range(19).size_bytes + 1;
        let peak_bytes = measure_blocked_disk(limit_bytes);
        assert!(peak_bytes <= max_bytes, "peak_bytes={peak_bytes}");
    }
}

/// Returns the peak memory of the own party, whose disk is blocked while its bank saves 20 inputs.
fn measure_blocked_disk(limit_bytes: u64) -> u64 {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[0].is_disk_blocked = true;
    network.nodes[0].receiver.set_limits(TransferLimits {
        available_bytes: limit_bytes,
        ..NO_MEMORY
    });
    for index in 0..20 {
        network.send_from_client(index, build_upload(BANK.0, index));
        assert!(
            network.wait_until_saved(index) <= 400,
            "limit_bytes={limit_bytes}, index={index}"
        );
    }
    let peak_bytes = network.nodes[0].peak_buffered_bytes;
    // A copy that the party has skipped can still be stored.
    network.run_for(EVIDENCE_LIFETIME + TURN_TIMEOUT);
    network.nodes[0].is_disk_blocked = false;
    network.run_for(Duration::from_secs(1));
    assert!(!network.nodes[0].stored_indices.contains(&19));
    network.send_from_client(19, build_range(19));
    assert!(network.nodes[0].stored_indices.contains(&19));
    peak_bytes
}

#[test]
fn stalled_partial_bundles_are_evicted_only_beyond_the_guaranteed_memory_and_oldest_first() {
    const PREFIX_BYTES: usize = 300_000;
    // The minimum for 11 parties holds 19 prefixes.
    for (stalled_count, evicted_count) in [(1, 0), (21, 2)] {
        let mut network = Network::new(FAST_MBIT);
        network.nodes[5].receiver.set_limits(NO_MEMORY);
        for index in 0..stalled_count {
            send_partial_copy(&mut network, (0, index), 0..PREFIX_BYTES);
            network.run_for(TURN_TIMEOUT);
        }
        network.run_for(EVIDENCE_LIFETIME);
        assert_eq!(send_partial_copy(&mut network, (0, 100), 0..100), 100);
        assert_eq!(send_partial_copy(&mut network, (0, 101), 0..100), 0);
        for index in 0..stalled_count {
            let expected_bytes = usize::from(index >= evicted_count) * PREFIX_BYTES;
            assert_eq!(
                send_partial_copy(&mut network, (0, index), 0..0),
                expected_bytes
            );
        }
    }
}

#[test]
fn a_partial_bundle_whose_sender_waits_for_a_grant_is_not_evicted() {
    const PREFIX_BYTES: usize = 300_000;
    const WAITING_COUNT: u64 = 21;
    let mut network = Network::new(FAST_MBIT);
    for index in 0..WAITING_COUNT {
        send_partial_copy(&mut network, (0, index), 0..PREFIX_BYTES);
    }
    network.run_for(TURN_TIMEOUT);
    network.nodes[5].receiver.set_limits(NO_MEMORY);
    for second in 0..20 {
        // This transfer keeps the bank's only reservation.
        send_partial_copy(&mut network, (0, 100), second..second + 1);
        for index in 0..WAITING_COUNT {
            let bytes = PREFIX_BYTES..PREFIX_BYTES + 100;
            assert_eq!(
                send_partial_copy(&mut network, (0, index), bytes),
                PREFIX_BYTES
            );
        }
        network.run_for(Duration::from_secs(1));
    }
}

#[test]
fn the_partial_bundles_of_many_banks_are_not_evicted_while_they_wait_for_a_blocked_disk() {
    const PREFIX_BYTES: usize = 300_000;
    let mut network = Network::new(FAST_MBIT);
    for index in 0..21 {
        send_partial_copy(&mut network, (20 + index as u16, index), 0..PREFIX_BYTES);
    }
    // Unwritten copies take all the memory.
    network.nodes[5].is_disk_blocked = true;
    for index in 100..104 {
        let mut range = build_range(index);
        range.id.bank = BankId(index as u16);
        network.send_to_party(GATEWAY, index, range);
    }
    network.nodes[5].receiver.set_limits(SMALL_LIMITS);
    network.run_for(TURN_TIMEOUT + TURN_TIMEOUT / 10);
    for _ in 0..20 {
        for index in 0..21 {
            let bytes = PREFIX_BYTES..PREFIX_BYTES + 100;
            assert_eq!(
                send_partial_copy(&mut network, (20 + index as u16, index), bytes),
                PREFIX_BYTES
            );
        }
        network.run_for(Duration::from_secs(1));
    }
}

#[test]
fn the_stalled_partial_bundles_of_many_banks_are_evicted_oldest_first() {
    const PREFIX_BYTES: usize = 300_000;
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(SMALL_LIMITS);
    for index in 0..21 {
        send_partial_copy(&mut network, (50 - index as u16, index), 0..PREFIX_BYTES);
        network.run_for(TURN_TIMEOUT);
    }
    network.run_for(EVIDENCE_LIFETIME);
    for index in 0..21 {
        let received_bytes = send_partial_copy(&mut network, (50 - index as u16, index), 0..0);
        assert_eq!(received_bytes, usize::from(index >= 2) * PREFIX_BYTES);
    }
}

#[test]
fn ranges_after_a_gap_end_with_the_turn_of_their_transfer() {
    let received_sizes = [TURN_TIMEOUT / 2, 2 * TURN_TIMEOUT].map(|pause| {
        let mut network = Network::new(FAST_MBIT);
        send_partial_copy(&mut network, (20, 0), 100..200);
        network.run_for(pause);
        send_partial_copy(&mut network, (20, 0), 0..100)
    });
    assert_eq!(received_sizes, [200, 100]);
}

#[test]
fn copies_for_an_unknown_job_keep_the_memory_only_for_one_turn() {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(NO_MEMORY);
    network.nodes[5].is_disk_blocked = true;
    let send_copy = |network: &mut Network, bank: u16| {
        let mut range = build_range(bank.into());
        (range.id.bank, range.id.job) = (BankId(bank), "unknown".parse().unwrap());
        network.send_to_party(GATEWAY, bank.into(), range);
        network.get_status(bank.into()).granted_bytes > 0
    };
    let outcomes = [20, 21, 22, 23].map(|bank| send_copy(&mut network, bank));
    assert_eq!(outcomes, [true, true, true, false]);
    for _ in 0..8 {
        // The verification cannot start without the job.
        for (id, _) in std::mem::take(&mut network.nodes[5].unwritten_copies) {
            network.run_party(GATEWAY, |receiver, context| {
                receiver.handle_outcome(context, &id, None)
            });
        }
        network.run_for(TURN_TIMEOUT / 6);
    }
    assert!(send_copy(&mut network, 23));
}

#[test]
fn the_memory_does_not_grow_with_the_number_of_banks_and_no_byte_is_sent_twice() {
    const LIMITS: TransferLimits = TransferLimits {
        guaranteed_bytes: 0,
        available_bytes: 24 * PART_BYTES as u64,
    };
    for stopped_count in [0, 4] {
        let mut network = Network::new(FAST_MBIT);
        (network.nodes.iter_mut()).for_each(|node| node.receiver.set_limits(LIMITS));
        (network.nodes[..stopped_count].iter_mut()).for_each(|node| node.is_frozen = true);
        let uploads = (PARTY_COUNT..BANK_COUNT).map(|bank| {
            let gateway = PartyId((stopped_count + bank % (PARTY_COUNT - stopped_count)) as u8);
            (
                bank as u64,
                (gateway, build_upload(bank as u16, bank as u64)),
            )
        });
        run_clients(&mut network, uploads.collect(), Duration::from_secs(10));
        assert_eq!(
            network.list_saved_transfers().len(),
            BANK_COUNT - PARTY_COUNT,
            "{stopped_count}"
        );
        for node in &network.nodes[stopped_count..] {
            assert!(
                node.peak_buffered_bytes <= LIMITS.available_bytes,
                "{}",
                node.peak_buffered_bytes
            );
            assert!(node.received_bytes <= (BANK_COUNT - PARTY_COUNT) * PART_BYTES);
        }
    }
}

#[test]
fn a_copy_to_store_waits_neither_for_uploads_nor_for_withdrawn_copies() {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(SMALL_LIMITS);
    let granted_count = (20..30)
        .filter(|&bank| announce_range(&mut network, bank.into(), build_upload(bank, bank.into())))
        .count();
    assert_eq!(granted_count, 3);
    let mut withdrawal = build_upload(23, 23);
    withdrawal.purpose = Purpose::Withdraw;
    announce_range(&mut network, 23, withdrawal);
    assert!(announce_range(&mut network, 40, build_range(40)));
    network.run_for(TURN_TIMEOUT + TURN_TIMEOUT / 10);
    let granted = list_granted(&network);
    assert!(granted.len() == 7 && !granted.contains(&23), "{granted:?}");
}

#[test]
fn slow_banks_leave_the_memory_to_the_others() {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(NO_MEMORY);
    let mut offsets = [0; 6];
    for _ in 0..10 {
        for (bank, offset) in (20..).zip(&mut offsets) {
            *offset = send_partial_copy(&mut network, (bank, bank.into()), *offset..*offset + 1);
        }
        network.run_for(Duration::from_secs(1));
    }
    assert!(offsets.iter().all(|&offset| offset > 0), "{offsets:?}");
}

#[test]
fn the_largest_inputs_of_all_banks_stay_within_the_budget_and_delay_no_small_one() {
    const LIMITS: TransferLimits = TransferLimits {
        guaranteed_bytes: 120 << 20,
        available_bytes: 900 << 20,
    };
    /// The upload of the largest input of a program.
    const LARGE_BYTES: u64 = 120 << 20;
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(LIMITS);
    for bank in 20..31 {
        let mut range = build_range(bank.into());
        (range.id.bank, range.size_bytes) = (BankId(bank), LARGE_BYTES);
        range.data.truncate(100);
        network.send_to_party(GATEWAY, 100 + u64::from(bank), range);
    }
    let admitted = (120..131).filter(|&index| network.get_status(index).received_bytes > 0);
    assert!((1..=LIMITS.available_bytes / (2 * LARGE_BYTES)).contains(&(admitted.count() as u64)));
    assert_eq!(send_partial_copy(&mut network, (40, 40), 0..100), 100);
}

#[test]
fn all_parties_grant_small_copies_in_one_order_and_large_ones_from_different_banks() {
    let list_first_banks = |size_bytes| {
        let mut network = Network::new(FAST_MBIT);
        let find_first_bank = |party: PartyId| {
            // These copies show a fast link, and the next 11 grants fill its window, so that the others queue.
            for index in 1..=2 {
                let mut range = build_range(index);
                range.id.bank = BankId(50);
                network.send_to_party(party, 1000 + index, range);
            }
            for (bank, index) in (100..111).chain(20..40).zip(0..) {
                let mut range = TransferRange::new_query(build_range(0).id, size_bytes);
                range.id.bank = BankId(bank);
                range.size_bytes = if bank < 100 { size_bytes } else { 512 << 10 };
                network.send_to_party(party, index, range);
            }
            network.statuses.clear();
            let mut withdrawal = TransferRange::new_query(build_range(0).id, 0);
            (withdrawal.id.bank, withdrawal.purpose) = (BankId(100), Purpose::Withdraw);
            network.send_to_party(party, 0, withdrawal);
            assert!(!list_granted(&network).is_empty());
            list_granted(&network)
        };
        let parties = PartySet::with_all(PARTY_COUNT).iter();
        std::collections::BTreeSet::from_iter(parties.map(find_first_bank))
    };
    assert_eq!(list_first_banks(PART_BYTES as u64).len(), 1);
    assert!(list_first_banks(40 << 20).len() > PARTY_COUNT / 2);
}

#[test]
fn the_inputs_of_many_banks_are_saved_in_the_order_of_their_jobs() {
    const JOB_COUNT: u64 = 10;
    const INPUT_COUNT: u64 = 33 * JOB_COUNT;
    let mut network = Network::new(100);
    (network.nodes.iter_mut()).for_each(|node| node.bandwidth_mbit = 100);
    // Each bank announces its jobs in another order.
    let get_job = |index: u64| (index + 3 * (index / JOB_COUNT)) % JOB_COUNT;
    let uploads = (0..INPUT_COUNT).map(|index| {
        let bank = 20 + index / JOB_COUNT;
        let mut upload = build_upload(bank as u16, index);
        upload.id.job = build_range(get_job(index)).id.job;
        (index, (PartyId((bank % 11) as u8), upload))
    });
    // A party receives 102 MB, which takes 8.2 s.
    run_clients(&mut network, uploads.collect(), Duration::from_secs(10));
    let saved = network.list_saved_transfers();
    assert_eq!(saved.len() as u64, INPUT_COUNT);
    for job in 0..JOB_COUNT {
        let last_position = saved
            .iter()
            .rposition(|&index| get_job(index) == job)
            .unwrap();
        // The first two announcements of each bank are granted before its others are known.
        assert!(
            last_position as u64 <= (job + 4) * 33,
            "job {job} ends at input {last_position}"
        );
    }
}

#[test]
fn a_frozen_sender_blocks_no_other_bank_and_its_own_only_until_the_turn_timeout() {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(NO_MEMORY);
    assert_eq!(send_partial_copy(&mut network, (0, 0), 0..100), 100);
    assert_eq!(send_partial_copy(&mut network, (0, 1), 0..100), 0);
    assert_eq!(send_partial_copy(&mut network, (20, 20), 0..100), 100);
    for bank in 1..PARTY_COUNT as u16 {
        let index = 100 + u64::from(bank);
        assert_eq!(send_partial_copy(&mut network, (bank, index), 0..100), 100);
    }
    network.run_for(TURN_TIMEOUT);
    assert_eq!(send_partial_copy(&mut network, (0, 1), 0..100), 100);
    // The first transfer keeps its prefix, and now waits for the second.
    assert_eq!(send_partial_copy(&mut network, (0, 0), 100..200), 100);
    network.run_for(TURN_TIMEOUT);
    assert_eq!(send_partial_copy(&mut network, (0, 0), 100..200), 200);
}

#[test]
fn the_large_copies_of_one_bank_block_no_other_bank() {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(NO_MEMORY);
    let received_sizes = [(20, 0), (20, 1), (20, 2), (20, 3), (21, 4)].map(|(bank, index)| {
        let mut range = build_range(index);
        (range.id.bank, range.size_bytes) = (BankId(bank), 64 << 20);
        network.send_to_party(GATEWAY, index, range);
        network.get_status(index).received_bytes > 0
    });
    assert_eq!(received_sizes, [true, true, true, false, true]);
}

#[test]
fn the_partial_copies_of_one_bank_are_bounded_although_it_keeps_asking() {
    const PREFIX_BYTES: usize = 300_000;
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(SMALL_LIMITS);
    for index in 0..30 {
        send_partial_copy(&mut network, (20, index), 0..PREFIX_BYTES);
        for earlier in 0..index {
            send_partial_copy(&mut network, (20, earlier), 0..0);
        }
        network.run_for(TURN_TIMEOUT + TURN_TIMEOUT / 10);
    }
    let size_bytes = network.nodes[5].receiver.get_buffered_bytes();
    assert!(size_bytes <= 2 * 9 * PREFIX_BYTES as u64, "{size_bytes}");
}

#[test]
fn four_slow_senders_leave_a_grant_to_a_fifth() {
    let mut network = Network::new(FAST_MBIT);
    for bank in 20..25 {
        let mut range = build_range(bank.into());
        (range.id.bank, range.size_bytes) = (BankId(bank), 1 << 20);
        let is_granted = announce_range(&mut network, bank.into(), range);
        assert!(is_granted, "bank {bank} waits for the slow senders");
    }
}

#[test]
fn two_frozen_senders_block_no_bank_without_a_party() {
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5].receiver.set_limits(NO_MEMORY);
    for (bank, index) in [(20, 0), (20, 1), (21, 2), (21, 3)] {
        send_partial_copy(&mut network, (bank, index), 0..100);
    }
    let received_bytes = send_partial_copy(&mut network, (22, 4), 0..100);
    assert_eq!(received_bytes, 100, "bank 22 waits for the frozen senders");
}

#[test]
fn slow_senders_with_large_copies_do_not_limit_the_rate_of_a_fast_one() {
    const SIZE_BYTES: u64 = 40 << 20;
    /// 1 Mbit/s, for a round trip of 100 ms.
    const SLOW_STEP_BYTES: u64 = 12_500;
    const FAST_BANK: u16 = 30;
    let mut network = Network::new(FAST_MBIT);
    network.nodes[5]
        .receiver
        .set_limits(TransferLimits::default());
    let data = Bytes::from(vec![0; SIZE_BYTES as usize]);
    let mut offsets = BTreeMap::from_iter((20..=FAST_BANK).map(|bank| (bank, (0, 0))));
    let mut send_granted_bytes = || {
        for (&bank, (offset, granted_bytes)) in &mut offsets {
            let (size_bytes, step_bytes) = match bank {
                FAST_BANK => (SIZE_BYTES, SIZE_BYTES),
                _ => (4 << 20, SLOW_STEP_BYTES),
            };
            // The last byte would start the verification.
            let end = (*offset + step_bytes)
                .min(*granted_bytes)
                .min(size_bytes - 1);
            let mut range = TransferRange::new_query(build_range(bank.into()).id, size_bytes);
            (range.id.bank, range.offset) = (BankId(bank), *offset);
            range.data = data.slice(*offset as usize..end as usize);
            network.send_to_party(GATEWAY, bank.into(), range);
            (*offset, *granted_bytes) = (end, network.get_status(bank.into()).granted_bytes);
        }
        network.run_for(Duration::from_millis(100));
        offsets[&FAST_BANK].0 == SIZE_BYTES - 1
    };
    assert!(
        (0..20).any(|_| send_granted_bytes()),
        "the fast copy takes over 2 s"
    );
}

#[test]
fn three_banks_that_keep_stalling_delay_another_by_one_turn_at_most() {
    for size_bytes in [4 << 20, 64 << 20] {
        let mut network = Network::new(FAST_MBIT);
        network.nodes[5].receiver.set_limits(TransferLimits {
            guaranteed_bytes: 120 << 20,
            available_bytes: 0,
        });
        let send_prefix = |network: &mut Network, bank: u16, job_index: u64| {
            let (mut range, index) = (build_range(job_index), 100 * u64::from(bank) + job_index);
            (range.id.bank, range.size_bytes) = (BankId(bank), size_bytes);
            range.data.truncate(100);
            network.send_to_party(GATEWAY, index, range);
            network.get_status(index).received_bytes
        };
        for second in 0..10 {
            for (bank, job_index) in
                (20..23).flat_map(|bank| (0..20).map(move |index| (bank, index)))
            {
                send_prefix(&mut network, bank, job_index);
            }
            // A further bank comes with a later job, and leaves again.
            if second > TURN_TIMEOUT.as_secs() {
                let bank = 30 + second as u16;
                assert_eq!(
                    send_prefix(&mut network, bank, 99),
                    100,
                    "{size_bytes}, {second} s"
                );
                network.nodes[5].receiver.handle_client_closed(ClientId {
                    member: MemberId(bank),
                    connection: 100 * u64::from(bank) + 99,
                });
            }
            network.run_for(Duration::from_secs(1));
        }
    }
}
