//! Connections between parties.

use std::time::Duration;

use bytes::Bytes;
use quorate_transport::{PartyEndpoint, TransportConfig, TransportError};
use quorate_types::delivery::{Delivery, RANGE_PRIORITY, TrafficClass};
use quorate_types::ids::{Digest, MemberId, PartyId, PartySet};

use crate::harness::{Cluster, Party, build_bulk_delivery, start_listener};

#[tokio::test]
async fn broadcasts_arrive_intact_and_are_counted() {
    let cluster = Cluster::new(3);
    let [sender, mut first, mut second] = cluster.start_parties().await;
    let payload: Bytes = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let pieces = [Bytes::from_static(b"head"), payload];
    for delivery in [Delivery::Control, build_bulk_delivery(0)] {
        std::thread::scope(|scope| {
            scope.spawn(|| {
                sender
                    .endpoint
                    .send_message(PartySet::with_all(3), &pieces, delivery)
            });
        });
        for receiver in [&mut first, &mut second] {
            assert!(receiver.receive_message().await == (PartyId(0), pieces.concat().into()));
        }
    }
    assert!((6_000_000..6_100_000).contains(&first.endpoint.get_traffic().received_bytes));
}

#[tokio::test]
#[ignore = "second tier"]
async fn simultaneous_dials_lose_no_message() {
    let cluster = Cluster::with_links(2, 30.0, None);
    let mut parties = [0, 1].map(|party| cluster.start_party(party));
    for party in &mut parties {
        let peer = party.wait_for_change(true).await;
        party.send_message(peer.0, "first", build_bulk_delivery(0));
    }
    // The redundant connections close in this time.
    tokio::time::sleep(Duration::from_secs(4)).await;
    for (party, peer) in parties.iter().zip([1, 0]) {
        party.send_message(peer, "second", build_bulk_delivery(0));
    }
    for party in &mut parties {
        assert_eq!(party.receive_message().await.1, "first");
        assert_eq!(party.receive_message().await.1, "second");
    }
}

#[tokio::test]
async fn a_restarted_party_reconnects_and_gets_no_stale_message() {
    let cluster = Cluster::new(2);
    let [mut survivor, stopped] = cluster.start_parties().await;
    drop(stopped);
    survivor.wait_for_change(false).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    survivor.send_message(1, "stale", Delivery::Control);
    let mut restarted = cluster.start_party(1);
    survivor.wait_for_change(true).await;
    survivor.send_message(1, "fresh", Delivery::Control);
    assert_eq!(restarted.receive_message().await.1, "fresh");
}

#[test]
#[ignore = "second tier"]
fn connections_survive_a_freeze_of_three_seconds() {
    let build_runtime = || {
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap()
    };
    let cluster = Cluster::new(2);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            build_runtime().block_on(async {
                let mut frozen = cluster.start_party(1);
                frozen.receive_message().await;
                std::thread::sleep(Duration::from_secs(3));
                frozen.send_message(0, "resumed", Delivery::Control);
                frozen.receive_message().await;
            });
        });
        build_runtime().block_on(async {
            let mut observer = cluster.start_party(0);
            observer.wait_for_change(true).await;
            observer.send_message(1, "freeze", Delivery::Control);
            assert_eq!(observer.receive_message().await.1, "resumed");
            observer.send_message(1, "stop", Delivery::Control);
            observer.wait_for_change(false).await;
        });
    });
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "second tier"]
async fn a_stalled_application_stops_bulk_traffic_and_keeps_its_connections() {
    let cluster = Cluster::new(2);
    let [sender, mut receiver] = cluster.start_parties().await;
    let payload = Bytes::from(vec![0; 1 << 20]);
    for _ in 0..250 {
        sender.send_message(1, payload.clone(), build_bulk_delivery(0));
    }
    // Longer than the silence timeout.
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(receiver.endpoint.get_traffic().received_bytes < 140 << 20);
    assert!(sender.endpoint.get_peer_status(PartyId(1)).queued_bytes > 50 << 20);
    for _ in 0..250 {
        assert_eq!(receiver.receive_message().await.1.len(), payload.len());
    }
}

#[tokio::test]
async fn a_member_without_a_party_cannot_start_one() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = Cluster::new(2).build_config(2);
    let listener = start_listener(&config, listener);
    let result = PartyEndpoint::start_listening(config, &listener, drop);
    assert!(matches!(result, Err(TransportError::NotParty)));
}

#[tokio::test]
async fn a_reserved_link_carries_only_uploads_and_control_messages_until_it_is_released() {
    let cluster = Cluster::new(3);
    let [mut reserved, mut peer, _other] = cluster.start_parties().await;
    let upload = Delivery::Bulk {
        class: TrafficClass::CatchUp,
        priority: RANGE_PRIORITY,
        tag: None,
    };
    let list = Delivery::Bulk {
        class: TrafficClass::CatchUp,
        priority: 0,
        tag: None,
    };
    reserved.endpoint.set_link_reserved(true, |_| true);
    reserved.send_message(1, "vote", Delivery::Control);
    assert_eq!(peer.receive_message().await.1, "vote");
    reserved.send_message(1, "share", build_bulk_delivery(0));
    reserved.send_message(1, "upload", upload);
    assert_eq!(peer.receive_message().await.1, "upload");
    peer.send_message(0, "share", build_bulk_delivery(0));
    peer.send_message(0, "list", list);
    assert_eq!(reserved.receive_message().await.1, "list");
    reserved.endpoint.set_link_reserved(false, |_| true);
    for party in [&mut reserved, &mut peer] {
        assert_eq!(party.receive_message().await.1, "share");
    }

    // Without these two, the other parties are no quorum.
    peer.endpoint.set_link_reserved(true, |_| true);
    peer.send_message(0, "vote", Delivery::Control);
    assert_eq!(reserved.receive_message().await.1, "vote");
    reserved
        .endpoint
        .set_link_reserved(true, |peers| peers.is_empty());
    reserved.send_message(1, "share", build_bulk_delivery(0));
    assert_eq!(peer.receive_message().await.1, "share");
}

#[tokio::test]
async fn a_rate_limit_holds_bulk_data_until_it_has_credit_or_the_quorum_needs_the_link() {
    let cluster = Cluster::new(3);
    let [mut slow, mut peer, _other] = cluster.start_parties().await;
    let list = Delivery::Bulk {
        class: TrafficClass::CatchUp,
        priority: 0,
        tag: None,
    };
    slow.endpoint.set_rate_limit(Some(3 << 10));
    slow.send_message(1, "vote", Delivery::Control);
    assert_eq!(peer.receive_message().await.1, "vote");
    peer.send_message(0, "share", build_bulk_delivery(0));
    peer.send_message(0, "list", list);
    assert_eq!(slow.receive_message().await.1, "list");
    peer.endpoint.set_rate_limit(None);
    assert_eq!(slow.receive_message().await.1, "share");

    // This takes a minute under the limit.
    let piece = "x".repeat(60 << 10);
    peer.send_message(0, piece.clone(), build_bulk_delivery(0));
    peer.endpoint.set_rate_limit(None);
    peer.send_message(0, "list", list);
    assert_eq!(slow.receive_message().await.1, "list");
    (peer.endpoint).set_link_reserved(false, |peers| peers.is_empty());
    assert_eq!(slow.receive_message().await.1, piece);
}

#[tokio::test]
async fn the_id_of_a_member_implies_no_party() {
    let cluster = Cluster::new(2);
    let build_config = |index| {
        let mut config = cluster.build_config(index);
        let ids = [9, 0, 1].map(MemberId);
        config.member_keys = ids
            .into_iter()
            .zip(config.member_keys.into_values())
            .collect();
        config.party_members = ids[..2].to_vec();
        config
    };
    let [mut first, mut second] = [0, 1]
        .map(|index| Party::start_endpoint(build_config(index), cluster.clone_listener(index)));
    assert_eq!(first.wait_for_change(true).await, PartyId(1));
    assert_eq!(second.wait_for_change(true).await, PartyId(0));
    let listener = start_listener(&build_config(2), cluster.clone_listener(1));
    let outcome = PartyEndpoint::start_listening(build_config(2), &listener, drop);
    assert!(matches!(outcome, Err(TransportError::NotParty)));
}

#[tokio::test]
async fn endpoints_of_two_fingerprints_share_a_port_and_end_independently() {
    let cluster = Cluster::new(2);
    let [
        [old_sender, mut new_sender],
        [mut old_receiver, mut new_receiver],
    ] = [0, 1].map(|index| {
        let listener = start_listener(&cluster.build_config(index), cluster.clone_listener(index));
        [1, 2].map(|byte| {
            let config = TransportConfig {
                roster_fingerprint: Digest([byte; 32]),
                ..cluster.build_config(index)
            };
            Party::attach_endpoint(config, &listener).unwrap()
        })
    });
    for party in [&mut old_receiver, &mut new_sender, &mut new_receiver] {
        party.wait_for_change(true).await;
    }
    drop(old_sender);
    old_receiver.wait_for_change(false).await;
    new_sender.send_message(1, "new", Delivery::Control);
    assert_eq!(new_receiver.receive_message().await.1, "new");
}

#[tokio::test]
async fn small_messages_share_a_write_in_a_large_cluster() {
    const MESSAGE_COUNT: usize = 100;
    const WRITE_PERIOD: Duration = Duration::from_millis(42);
    let cluster = Cluster::new(100);
    let [mut sender, mut receiver] = [0, 1].map(|party| cluster.start_party(party));
    sender.wait_for_change(true).await;
    receiver.wait_for_change(true).await;
    let (started_at, mut sent_sizes) = (std::time::Instant::now(), Vec::new());
    for _ in 0..MESSAGE_COUNT {
        sender.send_message(1, "vote", Delivery::Control);
        tokio::time::sleep(Duration::from_millis(1)).await;
        sent_sizes.push(sender.endpoint.get_traffic().sent_bytes);
    }
    sent_sizes.dedup();
    // The other connection writes a keepalive in at most as many periods.
    let max_write_count = 2 * (started_at.elapsed().div_duration_f64(WRITE_PERIOD) as usize + 2);
    assert!(sent_sizes.len() <= max_write_count, "{sent_sizes:?}");
    for _ in 0..MESSAGE_COUNT {
        assert_eq!(receiver.receive_message().await.1, "vote");
    }
}
