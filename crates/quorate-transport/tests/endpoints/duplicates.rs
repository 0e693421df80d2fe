//! Two processes with the identity key of party 0.

use std::sync::Arc;
use std::time::Duration;

use quorate_transport::{ClientEndpoint, ClientEvent, Dialing, PartyEvent};
use quorate_types::delivery::Delivery;
use quorate_types::ids::PartyId;
use tokio::sync::{Notify, oneshot};

use crate::harness::{Cluster, Party, bind_listener, wait_for_event, wait_until};

/// Longer than two of the longest pauses between dials.
const REDIAL_DURATION: Duration = Duration::from_millis(4500);

/// Repeats `text` until each of `peers`, which are the parties from 1 on, has received it.
async fn wait_until_admitted(process: &Party, text: &'static str, peers: &mut [Party]) {
    for (index, peer) in (1..).zip(peers) {
        wait_until(|| {
            process.send_message(index, text, Delivery::Control);
            std::iter::from_fn(|| peer.events.try_recv().ok()).any(|event| {
                matches!(event, PartyEvent::Message { frame, .. } if frame.get_bytes() == text)
            })
        })
        .await;
        wait_until(|| peer.endpoint.get_peer_status(PartyId(0)).is_connected).await;
    }
}

/// Checks that `peers` keep their connections to party 0, and get no message from `duplicate`.
async fn assert_excluded(duplicate: &Party, peers: &mut [Party]) {
    for peer in &mut *peers {
        while peer.events.try_recv().is_ok() {}
    }
    for _ in 0..100 {
        for index in 1..=peers.len() as u8 {
            duplicate.send_message(index, "excluded", Delivery::Control);
        }
        tokio::time::sleep(REDIAL_DURATION / 100).await;
    }
    for peer in peers {
        while let Ok(event) = peer.events.try_recv() {
            match event {
                PartyEvent::Message { frame, .. } => assert_ne!(frame.get_bytes(), "excluded"),
                PartyEvent::ConnectionChange { is_connected, .. } => assert!(is_connected),
                _ => {}
            }
        }
    }
}

#[tokio::test]
#[ignore = "second tier"]
async fn a_second_process_is_fenced_until_the_one_at_the_address_stops() {
    let cluster = Cluster::new(4);
    let [original, mut peers @ ..] = cluster.start_parties::<3>().await;
    let listener = bind_listener();
    let mut client_config = cluster.build_config(0);
    client_config.party_addresses[0] = listener.local_addr().unwrap().to_string();
    let mut duplicate = Party::start_endpoint(cluster.build_config(0), listener);
    assert_excluded(&duplicate, &mut peers).await;
    wait_until(|| duplicate.endpoint.is_fenced()).await;
    assert!(!original.endpoint.is_fenced());

    let (client, mut events) =
        ClientEndpoint::start_dialing(client_config, Dialing::Nearest).unwrap();
    // A refusal would fail a command that the admitted process may still complete.
    for _ in 0..2 {
        let wait_for_disconnection = wait_for_event(&mut events, |event| match event {
            ClientEvent::Connected(party @ PartyId(0)) => {
                client.send_request(party, vec!["request".into()]);
                None
            }
            ClientEvent::Disconnected(PartyId(0)) => Some(()),
            ClientEvent::Refused { reason, .. } => panic!("refused with reason={reason}"),
            _ => None,
        });
        wait_for_disconnection.await;
    }
    while let Ok(event) = duplicate.events.try_recv() {
        assert!(
            !matches!(
                event,
                PartyEvent::Request { .. } | PartyEvent::ClientClosed(_)
            ),
            "{event:?}"
        );
    }

    drop(original);
    wait_until_admitted(&duplicate, "duplicate", &mut peers).await;
    assert!(!duplicate.endpoint.is_fenced());
}

#[tokio::test]
#[ignore = "second tier"]
async fn a_process_at_the_address_replaces_a_running_one() {
    let cluster = Cluster::with_links(3, 5.0, None);
    let mut peers = [1, 2].map(|party| cluster.start_party(party));
    let earlier = cluster.start_moved_party(0);
    wait_until_admitted(&earlier, "earlier", &mut peers).await;
    let later = cluster.start_party(0);
    wait_until(|| earlier.endpoint.is_fenced()).await;
    wait_until_admitted(&later, "later", &mut peers).await;
    assert_excluded(&earlier, &mut peers).await;
    assert!(!later.endpoint.is_fenced());
}

#[tokio::test]
#[ignore = "second tier"]
async fn the_connected_process_stays_if_none_is_at_the_address() {
    let cluster = Cluster::new(3);
    let mut peers = [1, 2].map(|party| cluster.start_party(party));
    let earlier = cluster.start_moved_party(0);
    wait_until_admitted(&earlier, "earlier", &mut peers).await;
    let later = cluster.start_moved_party(0);
    assert_excluded(&later, &mut peers).await;
    wait_until(|| later.endpoint.is_fenced()).await;
    assert!(!earlier.endpoint.is_fenced());
}

#[tokio::test]
#[ignore = "second tier"]
async fn a_restart_is_never_fenced_by_the_open_connections_of_a_stopped_host() {
    for is_at_address in [true, false] {
        let cluster = Arc::new(Cluster::new(3));
        let mut peers = [1, 2].map(|party| cluster.start_party(party));
        let power_loss = Arc::new(Notify::new());
        let (stop_sender, stop_receiver) = oneshot::channel();
        let (_exit_sender, exit_receiver) = std::sync::mpsc::channel::<()>();
        let shared = (cluster.clone(), power_loss.clone());
        std::thread::spawn(move || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder.enable_all().build().unwrap().block_on(async {
                let _stopped = shared.0.start_party(0);
                shared.1.notified().await;
                stop_sender.send(()).unwrap();
                exit_receiver.recv().unwrap_err();
            });
        });
        for peer in &peers {
            let get_status = || peer.endpoint.get_peer_status(PartyId(0));
            wait_until(|| get_status().round_trip_time.is_some()).await;
        }
        power_loss.notify_one();
        stop_receiver.await.unwrap();

        let restarted = match is_at_address {
            true => cluster.start_party(0),
            false => cluster.start_moved_party(0),
        };
        tokio::select! {
            () = wait_until(|| restarted.endpoint.is_fenced()) => {
                panic!("the restart is fenced with is_at_address={is_at_address}")
            }
            () = wait_until_admitted(&restarted, "restarted", &mut peers) => {}
        }
    }
}

#[tokio::test]
async fn a_peer_that_disagrees_about_the_address_fences_nobody_and_follows_the_majority() {
    let cluster = Cluster::new(4);
    let listener = bind_listener();
    let mut outdated_config = cluster.build_config(3);
    outdated_config.party_addresses[0] = listener.local_addr().unwrap().to_string();
    let outdated_peer = Party::start_endpoint(outdated_config, cluster.clone_listener(3));
    let earlier = Party::start_endpoint(cluster.build_config(0), listener);
    let get_status = || outdated_peer.endpoint.get_peer_status(PartyId(0));
    wait_until(|| get_status().round_trip_time.is_some()).await;

    let mut later = cluster.start_party(0);
    assert_eq!(later.wait_for_change(false).await, PartyId(3));
    tokio::time::sleep(REDIAL_DURATION / 4).await;
    assert!(!later.endpoint.is_fenced());

    let mut peers = [
        cluster.start_party(1),
        cluster.start_party(2),
        outdated_peer,
    ];
    wait_until(|| earlier.endpoint.is_fenced()).await;
    wait_until_admitted(&later, "later", &mut peers).await;
    assert!(!later.endpoint.is_fenced());
}

/// Starts parties 0 to 2, without a link between 0 and 2. The address of party 3 never answers.
async fn start_minimal_quorum(cluster: &Cluster) -> (Party, [Party; 2]) {
    let start_with_cut_link = |party: usize, peer: usize| {
        let mut config = cluster.build_config(party);
        config.party_addresses[peer] = config.party_addresses[3].clone();
        Party::start_endpoint(config, cluster.clone_listener(party))
    };
    let original = start_with_cut_link(0, 2);
    let mut peers = [cluster.start_party(1), start_with_cut_link(2, 0)];
    wait_until_admitted(&original, "original", &mut peers[..1]).await;
    (original, peers)
}

#[tokio::test]
async fn a_second_process_is_fenced_in_a_minimal_quorum_although_the_first_has_a_cut_link() {
    let cluster = Cluster::new(4);
    let (original, mut peers) = start_minimal_quorum(&cluster).await;
    let duplicate = cluster.start_moved_party(0);
    wait_until(|| duplicate.endpoint.is_fenced()).await;
    // Meanwhile party 2 reports the end of the connections that it had admitted.
    assert_excluded(&duplicate, &mut peers[..1]).await;
    assert_excluded(&duplicate, &mut peers).await;
    assert!(!original.endpoint.is_fenced());

    drop(original);
    wait_until_admitted(&duplicate, "duplicate", &mut peers).await;
}

#[tokio::test]
#[should_panic(expected = "left: b\"excluded\"")]
async fn a_second_process_that_cannot_reach_the_address_is_fenced_despite_a_cut_link() {
    let cluster = Cluster::new(4);
    let (_original, mut peers) = start_minimal_quorum(&cluster).await;
    let mut config = cluster.build_config(0);
    config.party_addresses[0] = config.party_addresses[3].clone();
    let duplicate = Party::start_endpoint(config, bind_listener());
    let is_admitted = || peers[1].endpoint.get_peer_status(PartyId(0)).is_connected;
    wait_until(|| duplicate.endpoint.is_fenced() || is_admitted()).await;
    assert_excluded(&duplicate, &mut peers[..1]).await;
    assert_excluded(&duplicate, &mut peers).await;
}
