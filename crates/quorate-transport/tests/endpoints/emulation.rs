//! Emulated links.

use std::time::{Duration, Instant};

use quorate_transport::LinkChange;
use quorate_types::delivery::Delivery;
use quorate_types::ids::{PartyId, PartySet};

use crate::harness::{Cluster, build_bulk_delivery};

/// Longer than the interval at which endpoints read the links file.
const RELOAD_DELAY: Duration = Duration::from_millis(300);

#[tokio::test]
async fn messages_take_the_latency_and_outlive_their_sender() {
    let cluster = Cluster::with_links(2, 200.0, None);
    let [sender, mut receiver] = cluster.start_parties().await;
    while sender
        .endpoint
        .get_peer_status(PartyId(1))
        .round_trip_time
        .is_none()
    {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(
        sender.endpoint.get_peer_status(PartyId(1)).round_trip_time
            >= Some(Duration::from_millis(395))
    );
    let sent_at = Instant::now();
    sender.send_message(1, "last", Delivery::Control);
    // In steps, so that the sender's tasks run in between even if the process stalls.
    for _ in 0..10 {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    drop(sender);
    assert_eq!(receiver.receive_message().await.1, "last");
    assert!(sent_at.elapsed() >= Duration::from_millis(198));
}

/// The sockets of a capped link with this latency are polled, and those of a faster link are not.
#[tokio::test]
async fn polled_sockets_keep_the_latency_and_survive_a_change_of_the_link() {
    let cluster = Cluster::with_links(2, 100.0, Some(1000.0));
    let [sender, mut receiver] = cluster.start_parties().await;
    let message: Vec<u8> = (0..20_000_000u32)
        .map(|index| (index % 251) as u8)
        .collect();
    for latency_ms in [100, 1, 100] {
        sender.send_message(1, message.clone(), build_bulk_delivery(0));
        cluster.change_links(0, false, LinkChange::LatencyMs(latency_ms as f64));
        assert_eq!(receiver.receive_message().await.1, message);
        tokio::time::sleep(RELOAD_DELAY).await;
        let sent_at = Instant::now();
        sender.send_message(1, "probe", Delivery::Control);
        assert_eq!(receiver.receive_message().await.1, "probe");
        assert!(sent_at.elapsed() >= Duration::from_millis(latency_ms - 1));
    }
    drop(sender);
    receiver.wait_for_change(false).await;
}

#[tokio::test]
async fn caps_apply_to_the_total_in_each_direction() {
    let cluster = Cluster::with_links(3, 0.0, Some(16.0));
    let [mut hub, mut first, mut second] = cluster.start_parties().await;
    let started_at = Instant::now();
    hub.endpoint.send_message(
        PartySet::with_all(3),
        &[vec![0; 500_000].into()],
        build_bulk_delivery(0),
    );
    for spoke in [&mut first, &mut second] {
        spoke.receive_message().await;
    }
    assert!(started_at.elapsed() >= Duration::from_millis(495));

    let started_at = Instant::now();
    for spoke in [&first, &second] {
        spoke.send_message(0, vec![0; 500_000], build_bulk_delivery(0));
    }
    hub.receive_message().await;
    hub.receive_message().await;
    assert!(started_at.elapsed() >= Duration::from_millis(495));
}

#[tokio::test]
async fn a_slow_receiver_blocks_neither_other_links_nor_cancellation() {
    let cluster = Cluster::with_links(3, 5.0, Some(1000.0));
    cluster.change_links(1, false, LinkChange::BandwidthMbit(1.0));
    let [sender, mut slow, mut fast] = cluster.start_parties().await;
    // The slow receiver would need longer for this than a test waits.
    sender.endpoint.send_message(
        PartySet::with_all(3),
        &[vec![0; 20_000_000].into()],
        build_bulk_delivery(0),
    );
    sender.send_message(1, "after", build_bulk_delivery(1));
    assert_eq!(fast.receive_message().await.1.len(), 20_000_000);
    sender.send_message(1, "control", Delivery::Control);
    assert_eq!(slow.receive_message().await.1, "control");
    sender.endpoint.cancel_sends(PartySet::with_all(3), 1, 0..1);
    assert_eq!(slow.receive_message().await.1, "after");
}

#[tokio::test]
async fn a_short_one_way_cut_stalls_one_direction() {
    let cluster = Cluster::with_links(2, 5.0, None);
    let [mut muted, mut other] = cluster.start_parties().await;
    cluster.change_links(0, true, LinkChange::Cut);
    tokio::time::sleep(RELOAD_DELAY).await;
    muted.send_message(1, "stalled", Delivery::Control);
    other.send_message(0, "passes", Delivery::Control);
    assert_eq!(muted.receive_message().await.1, "passes");
    let stalled = tokio::time::timeout(RELOAD_DELAY, other.receive_message()).await;
    assert!(stalled.is_err());
    cluster.change_links(0, false, LinkChange::Heal);
    assert_eq!(other.receive_message().await.1, "stalled");
}

#[tokio::test]
#[ignore = "second tier"]
async fn a_long_cut_ends_the_connections_and_healing_restores_them() {
    let cluster = Cluster::with_links(2, 5.0, None);
    let mut parties = cluster.start_parties::<2>().await;
    let cut_at = Instant::now();
    cluster.change_links(0, false, LinkChange::Cut);
    for party in &mut parties {
        party.wait_for_change(false).await;
        assert!(cut_at.elapsed() >= Duration::from_secs(3));
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.change_links(0, false, LinkChange::Heal);
    for party in &mut parties {
        party.wait_for_change(true).await;
    }
    parties[0].send_message(1, "healed", build_bulk_delivery(0));
    assert_eq!(parties[1].receive_message().await.1, "healed");
}
