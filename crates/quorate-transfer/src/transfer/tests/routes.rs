//! Signals that must not change the route of an upload, and the order of dealt shares on a slow link.

use quorate_api::trace::Usage;

use super::*;

/// The time that one copy takes at 1 Mbit/s.
const SLOW_COPY_MS: u64 = PART_BYTES as u64 * 8 / 1000;

/// Returns the bytes with `purpose` that [`OWN_PARTY`] has sent to `receiver`.
fn count_sent_bytes(network: &Network, receiver: PartyId, purpose: Purpose) -> usize {
    let ranges = network.sent_ranges.iter();
    (ranges.filter(|range| (range.0, range.1, range.2) == (OWN_PARTY, receiver, purpose)))
        .map(|range| range.3)
        .sum()
}

/// Returns the parties to which [`OWN_PARTY`] has sent at least `min_bytes` with `purpose`.
fn list_receivers(network: &Network, purpose: Purpose, min_bytes: usize) -> Vec<u8> {
    let has_bytes = |&index: &u8| count_sent_bytes(network, PartyId(index), purpose) >= min_bytes;
    (0..network.nodes.len() as u8).filter(has_bytes).collect()
}

/// Returns the upload `index`. `part_lists` says for each of its lists whether it has the part.
fn build_upload_with_parts(index: u64, part_lists: impl Iterator<Item = bool>) -> TransferRange {
    let mut upload = build_upload(BANK.0, index);
    let bundle = BundleData::from_payload(&upload.data).unwrap();
    let part_lists =
        part_lists.map(|has_part| bundle.part_lists[0][..usize::from(has_part)].to_vec());
    let bundle = BundleData {
        part_lists: part_lists.collect(),
        header: bundle.header.clone(),
    };
    upload.data = BundleData::join_payloads(&bundle.into_payloads());
    upload.size_bytes = upload.data.len() as u64;
    upload
}

/// Starts a dealt upload, of which the t parties after [`OWN_PARTY`] need only the header.
fn start_dealt_upload(network: &mut Network) {
    let seeded_indices = 1..=network.parameters.threshold;
    let parts = (0..network.nodes.len()).map(|index| !seeded_indices.contains(&index));
    network.send_from_client(0, build_upload_with_parts(0, parts));
}

fn is_saturated(network: &Network) -> bool {
    (network.nodes[0].receiver).is_link_saturated(Timestamp(network.now_us))
}

#[test]
fn a_burst_at_the_relay_does_not_shorten_the_silence_timeout() {
    let mut network = Network::new(1);
    network.start_transfers(2);
    // Like a retransmission, each pause ends with a burst.
    for pause_ms in [500, 1000] {
        network.run_for(Duration::from_millis(1000));
        network.nodes[1].downlink_free_us = network.now_us + 1000 * pause_ms;
        network.run_for(Duration::from_millis(pause_ms));
    }
    network.wait_until_saved(0);
    assert!(count_sent_bytes(&network, PartyId(1), Purpose::Forward) >= PART_BYTES);
    network.wait_until_saved(1);
    let copy_count = network.count_sent_copies(OWN_PARTY);
    assert!(copy_count < 2.2, "{copy_count}");
}

#[test]
fn a_congested_link_carries_no_further_probe_and_keeps_its_unmeasured_relay() {
    for congestion_start_ms in [0, 1000] {
        let mut network = Network::new(1);
        network.start_transfers(2);
        network.run_for(Duration::from_millis(congestion_start_ms));
        network.nodes[0].is_congested = true;
        network.run_for(Duration::from_millis(4200));
        network.nodes[0].is_congested = false;
        network.wait_until_saved(1);
        assert_eq!(
            list_receivers(&network, Purpose::Forward, 1),
            [1],
            "{congestion_start_ms}"
        );
        let probes = (network.sent_ranges.iter())
            .filter(|range| (range.0, range.2) == (OWN_PARTY, Purpose::Measure));
        assert_eq!(probes.count(), 2, "{congestion_start_ms}");
    }
}

#[test]
fn a_probe_that_is_answered_late_does_not_change_the_relay() {
    const PROBED_INDICES: [u8; 2] = [5, 8];
    for (bandwidth_mbit, late_index) in [(1, 5), (1, 8), (10, 5), (10, 8)] {
        let mut network = Network::new(bandwidth_mbit);
        network.nodes[late_index].downlink_free_us = network.now_us + 1_300_000;
        network.start_transfers(1);
        network.wait_until_saved(0);
        assert_eq!(
            list_receivers(&network, Purpose::Measure, 1),
            PROBED_INDICES
        );
        assert_eq!(
            list_receivers(&network, Purpose::Forward, 1),
            [1],
            "{bandwidth_mbit}"
        );
    }
}

#[test]
fn a_slow_bank_leaves_a_relay_whose_own_bank_fills_a_slow_link() {
    for bandwidth_mbit in [1, 10] {
        let mut network = Network::new(bandwidth_mbit);
        network.nodes[1].bandwidth_mbit = 10;
        for index in 100..130 {
            network.send_to_party(PartyId(1), index, build_upload(1, index));
        }
        network.run_for(Duration::from_secs(1));
        network.start_transfers(1);
        let duration_ms = network.wait_until_saved(0);
        assert!(count_sent_bytes(&network, PartyId(1), Purpose::Forward) < PART_BYTES / 2);
        assert!(
            duration_ms < SLOW_COPY_MS / bandwidth_mbit + 1500,
            "{duration_ms}"
        );
    }
}

#[test]
fn overlapping_small_bundles_stay_direct_on_a_distant_link() {
    let mut network = Network::new(FAST_MBIT);
    network.added_latency = Duration::from_millis(130);
    for index in 0..50 {
        network.send_from_client(index, build_upload_with_parts(index, [false].into_iter()));
        network.run_for(Duration::from_millis(200));
        assert!(!is_saturated(&network));
    }
    assert!(network.list_saved_transfers().len() >= 48);
    assert_eq!(list_receivers(&network, Purpose::Forward, 1), [0u8; 0]);
}

#[test]
fn a_party_whose_bank_fills_its_link_stores_the_copies_that_the_quorum_needs() {
    let mut network = Network::new(10);
    network.stopped_parties = (7..11).map(PartyId).collect();
    network.start_transfers(30);
    network.run_for(Duration::from_secs(1));
    assert!(is_saturated(&network));
    network.send_to_party(PartyId(3), 100, build_upload(3, 100));
    let duration_ms = network.wait_until_saved(100);
    assert!(duration_ms < 1000, "{duration_ms}");
}

#[test]
fn no_failure_during_an_outage_affects_the_route_after_it() {
    let mut network = Network::new(FAST_MBIT);
    network.start_transfers(1);
    network.stopped_parties = (1..11).map(PartyId).collect();
    network.run_for(Duration::from_secs(5));
    network.stopped_parties = PartySet::default();
    for party in (1..11).map(PartyId) {
        network.nodes[0].receiver.handle_peer_returned(party);
    }
    assert!(network.wait_until_saved(0) <= 400);
    network.run_for(Duration::from_secs(2));
    network.sent_ranges.clear();
    network.send_from_client(1, build_upload(BANK.0, 1));
    assert!(network.wait_until_saved(1) <= 200);
    assert!(list_receivers(&network, Purpose::Store, PART_BYTES).len() >= 6);
}

#[test]
fn a_lone_upload_on_a_slow_link_waits_for_no_probe_and_no_grant() {
    let mut network = Network::new(10);
    network.run_for(Duration::from_millis(20));
    network.start_transfers(1);
    // The relay is 25 ms away, and its fifth peer 55 ms. The probes take 40 ms.
    let duration_ms = network.wait_until_saved(0);
    assert!(
        duration_ms <= SLOW_COPY_MS / 10 + 40 + 2 * 25 + 2 * 55 + 50,
        "{duration_ms}"
    );
    assert!(network.count_sent_copies(OWN_PARTY) < 1.8);
}

#[test]
fn shares_for_unreachable_parties_do_not_saturate_the_link() {
    let mut network = Network::new(1);
    network.stopped_parties = (7..11).map(PartyId).collect();
    start_dealt_upload(&mut network);
    network.run_for(Duration::from_secs(2));
    assert!(is_saturated(&network));
    network.wait_until_saved(0);
    network.run_for(Duration::from_millis(1100));
    assert!(!is_saturated(&network));
}

#[test]
fn a_returning_party_gets_its_share_while_a_selected_party_is_slow() {
    let mut network = Network::new(10);
    network.stopped_parties = (7..11).map(PartyId).collect();
    network.nodes[6].bandwidth_mbit = 1;
    start_dealt_upload(&mut network);
    network.run_for(Duration::from_secs(1));
    network.nodes[6].downlink_free_us += 60_000_000;
    network.stopped_parties = (8..11).map(PartyId).collect();
    let duration_ms = network.wait_until_saved(0);
    assert!(duration_ms <= 1200 + SLOW_COPY_MS / 10, "{duration_ms}");
}

#[test]
fn a_round_of_ranges_on_a_slow_link_is_no_silence() {
    for party_count in [16, 49] {
        let mut network = Network::with_parties(party_count, 1);
        let share_count = network.parameters.threshold as u64;
        start_dealt_upload(&mut network);
        let duration_ms = network.wait_until_saved(0);
        assert!(
            duration_ms < (share_count + 2) * SLOW_COPY_MS,
            "{party_count}: {duration_ms}"
        );
        // The client leaves a gateway whose reports show no progress for some seconds.
        let reports = network
            .statuses
            .iter()
            .filter_map(|(_, status)| Some((status.time, status.forwarding?)));
        let mut reports = Vec::from_iter(reports);
        reports.dedup_by_key(|(_, report)| (report.forwarded_bytes, report.activity_bytes));
        assert!(
            reports
                .windows(2)
                .all(|pair| pair[1].0 - pair[0].0 < TURN_TIMEOUT)
        );
    }
}

#[test]
fn a_party_declines_the_uploads_of_its_own_bank_only_if_it_lags_for_lack_of_cpu_time() {
    let outcomes = [(0.1, 5), (0.6, 0), (0.6, 5)].map(|(busy_fraction, delay_seconds)| {
        let mut network = Network::new(FAST_MBIT);
        network.nodes[0].queueing_delay = Duration::from_secs(delay_seconds);
        network.nodes[0].receiver.record_usage(Usage {
            elapsed_seconds: 10.0,
            event_loop_seconds: 10.0 * busy_fraction,
            ..Default::default()
        });
        network.start_transfers(1);
        network.run_for(Duration::from_millis(300));
        network.get_status(0).forwarding.unwrap().can_forward
    });
    assert_eq!(outcomes, [true, true, false]);
}

#[test]
fn late_answers_do_not_saturate_the_link_of_a_busy_party() {
    let outcomes = [(0.1, 10.0), (0.6, 10.0), (0.1, 100.0)].map(|(busy_fraction, sent_mbit)| {
        let mut network = Network::new(10);
        network.start_transfers(30);
        network.run_for(Duration::from_secs(1));
        network.nodes[0].receiver.record_usage(Usage {
            elapsed_seconds: 10.0,
            event_loop_seconds: 10.0 * busy_fraction,
            sent_bytes: 10.0 * 125_000.0 * sent_mbit,
            ..Usage::default()
        });
        is_saturated(&network)
    });
    assert_eq!(outcomes, [true, false, false]);
}
