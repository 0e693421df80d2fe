//! A party or a bank with a slow link delays no other bank's input.

use super::*;

/// The time that one copy takes at 1 Mbit/s.
const SLOW_COPY_MS: u64 = PART_BYTES as u64 * 8 / 1000;

#[test]
fn a_slow_gateway_sends_the_input_of_its_own_bank_first() {
    let mut network = Network::new(1);
    for index in 1..=4 {
        network.send_from_client(index, build_upload(20 + index as u16, index));
    }
    network.run_for(Duration::from_secs(1));
    network.start_transfers(1);
    // The link of this model cannot cancel the one copy that it has started.
    let duration_ms = network.wait_until_saved(0);
    assert!(duration_ms < 5 * SLOW_COPY_MS / 2, "{duration_ms}");
    // The other banks have no other route here.
    network.nodes[0].bandwidth_mbit = FAST_MBIT;
    network.wait_until_saved(1);
}

#[test]
fn a_slow_forwarder_stops_its_copies_once_another_has_delivered_them() {
    let mut network = Network::new(1);
    network.send_from_client(1, build_upload(20, 1));
    network.run_for(Duration::from_secs(1));
    network.send_to_party(PartyId(5), 1, build_upload(20, 1));
    network.run_for(Duration::from_secs(30));
    let copy_count = network.count_sent_copies(OWN_PARTY);
    assert!(copy_count < 1.5, "{copy_count}");
}

#[test]
fn a_slow_link_carries_no_whole_copy_to_a_slow_forwarder() {
    for (bank_mbit, peer_mbit) in [(1, 1), (1, 3)] {
        let mut network = Network::new(bank_mbit);
        (network.nodes[1..=3].iter_mut()).for_each(|node| node.bandwidth_mbit = peer_mbit);
        network.start_transfers(1);
        let duration_ms = network.wait_until_saved(0);
        assert!(duration_ms < 2 * SLOW_COPY_MS, "{duration_ms}");
        let copy_count = network.count_sent_copies(OWN_PARTY);
        assert!(copy_count < 1.7, "{copy_count}");
    }
}

#[test]
fn a_bank_keeps_its_forwarder_if_all_links_are_equally_slow() {
    let mut network = Network::new(8);
    (network.nodes.iter_mut()).for_each(|node| node.bandwidth_mbit = 8);
    network.start_transfers(1);
    let mut forwarders = PartySet::default();
    while network.list_saved_transfers().is_empty() {
        assert!(network.now_us < 60_000_000);
        network.run_for(Duration::from_millis(1));
        for (sender, receiver, message) in network.in_flight.values() {
            if matches!(message, Message::Range(range) if *sender == OWN_PARTY && range.purpose == Purpose::Forward)
            {
                forwarders.insert(*receiver);
            }
        }
    }
    assert!(!forwarders.is_empty());
    assert!(
        forwarders.len() == 1,
        "forwarder_count={}",
        forwarders.len()
    );
}

/// TCP's window still has the size that the fast link allowed, so the socket sends at once what it gets. A queue that
/// all flows share drops the excess, together with the heartbeats and the confirmations.
#[test]
fn a_bank_at_10_mbit_sends_no_more_at_once_than_a_queue_of_100_ms_holds() {
    const QUEUE_BYTES: usize = 125_000;
    const TRANSFER_COUNT: usize = 12;
    let mut network = Network::new(10);
    network.start_transfers(TRANSFER_COUNT as u64);
    network.run_for(Duration::from_secs(1));
    let now = Timestamp(network.now_us);
    assert!(network.nodes[0].receiver.is_link_saturated(now));
    let mut peak_bytes = 0;
    for _ in 0..400 {
        network.run_for(Duration::from_millis(10));
        let messages = network.nodes[0].queues.iter().flatten();
        let sizes = messages.map(|(_, message)| match message {
            Message::Range(range) => range.data.len(),
            Message::Status(..) => 0,
        });
        peak_bytes = peak_bytes.max(sizes.sum());
    }
    let stored_count = network.list_saved_transfers().len();
    assert_eq!(stored_count, TRANSFER_COUNT);
    assert!(
        peak_bytes <= QUEUE_BYTES,
        "peak_bytes={peak_bytes} overflows the queue of the link"
    );
}

/// Other traffic, and TCP's slow start, make the first samples far too low.
#[test]
fn a_slow_link_reaches_its_rate_soon_after_a_low_first_measurement() {
    let mut network = Network::new(2);
    network.start_transfers(10);
    network.run_for(Duration::from_millis(700));
    network.nodes[0].bandwidth_mbit = 10;
    // The rest takes 2,580 ms.
    let duration_ms = network.wait_until_saved(9);
    assert!(duration_ms < 3200, "{duration_ms}");
}

#[test]
fn a_relay_that_answers_late_after_a_retransmission_keeps_its_uploads() {
    let mut network = Network::new(10);
    network.start_transfers(12);
    network.run_for(Duration::from_secs(1));
    for _ in 0..3 {
        network.nodes[0].uplink_free_us += 170_000;
        network.run_for(Duration::from_millis(200));
    }
    network.wait_until_saved(11);
    let copy_count = network.count_sent_copies(OWN_PARTY);
    assert!(copy_count < 12.5, "{copy_count}");
}

#[test]
fn a_round_trip_above_the_initial_estimate_is_not_taken_for_a_queue() {
    let mut network = Network::new(FAST_MBIT);
    (network.added_latency, network.has_round_trip_times) = (Duration::from_millis(120), false);
    network.run_for(Duration::from_millis(100));
    network.has_round_trip_times = true;
    network.run_for(Duration::from_secs(10));
    network.start_transfers(30);
    let duration_ms = network.wait_until_saved(29);
    assert!(duration_ms < 3000, "{duration_ms}");
}

#[test]
#[should_panic(expected = "the uploads took")]
fn a_round_trip_that_has_just_grown_is_not_taken_for_a_queue() {
    let mut network = Network::new(FAST_MBIT);
    network.run_for(Duration::from_secs(1));
    network.added_latency = Duration::from_millis(60);
    network.run_for(Duration::from_secs(10));
    network.start_transfers(10);
    let duration_ms = network.wait_until_saved(9);
    assert!(duration_ms < 3000, "the uploads took {duration_ms} ms");
}

#[test]
fn small_inputs_do_not_renew_an_ended_saturation() {
    let mut network = Network::new(1);
    network.start_transfers(1);
    network.run_for(Duration::from_secs(2));
    assert!(
        network.nodes[0]
            .receiver
            .is_link_saturated(Timestamp(network.now_us))
    );
    network.run_for(Duration::from_secs(6));
    network.nodes[0].bandwidth_mbit = FAST_MBIT;
    for index in 1..5 {
        let bundle = BundleData {
            header: Bytes::from(index.to_string()),
            part_lists: vec![Vec::new()],
        };
        let data = bundle.into_payloads().remove(0);
        (network.nodes.iter_mut()).for_each(|node| node.is_disk_blocked = true);
        let range = TransferRange {
            size_bytes: data.len() as u64,
            data,
            ..build_upload(BANK.0, index)
        };
        network.send_from_client(index, range);
        network.run_for(Duration::from_millis(500));
        let now = Timestamp(network.now_us);
        assert!(!network.nodes[0].receiver.is_link_saturated(now), "{index}");
        (network.nodes.iter_mut()).for_each(|node| node.is_disk_blocked = false);
        network.run_for(Duration::from_secs(4));
    }
}

#[test]
fn a_long_round_trip_is_not_taken_for_silence() {
    const LATENCY_MS: u64 = 1500;
    let mut network = Network::new(10);
    network.added_latency = Duration::from_millis(LATENCY_MS);
    network.run_for(Duration::from_secs(1));
    for index in 0..3 {
        network.send_from_client(index, build_upload(BANK.0, index));
        // The probe takes one round trip, and the forwarder's receipts another.
        let duration_ms = network.wait_until_saved(index);
        assert!(duration_ms < 5 * LATENCY_MS, "{index}: {duration_ms}");
    }
    let copy_count = network.count_sent_copies(OWN_PARTY);
    assert!(copy_count < 5.5, "{copy_count}");
}
