//! Connections from clients.

use std::time::Duration;

use bytes::Bytes;
use quorate_transport::{
    ClientEndpoint, ClientEvent, Dialing, LinkChange, MAX_CLIENT_CONNECTIONS_PER_MEMBER,
    PartyEvent, TransportConfig,
};
use quorate_types::ids::{ClientId, Digest, MemberId, PartyId};
use rustix::process::{Resource, getrlimit, setrlimit};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::harness::{Cluster, Party, bind_listener, create_key, wait_for_event};

async fn wait_for_connection(events: &mut UnboundedReceiver<ClientEvent>) {
    wait_for_event(events, |event| {
        matches!(event, ClientEvent::Connected(PartyId(0))).then_some(())
    })
    .await;
}

async fn receive_request(party: &mut Party) -> (ClientId, Bytes) {
    wait_for_event(&mut party.events, |event| match event {
        PartyEvent::Request { client, frame } => Some((client, frame.into_bytes())),
        _ => None,
    })
    .await
}

/// Returns the reason for which a client with `config` is refused.
async fn wait_for_refusal(config: TransportConfig) -> String {
    let (client, mut events) =
        ClientEndpoint::start_dialing(config, Dialing::AllParties).expect("a valid configuration");
    wait_for_event(&mut events, |event| match event {
        ClientEvent::Refused { reason, .. } => Some(reason),
        _ => {
            client.send_request(PartyId(0), vec!["request".into()]);
            None
        }
    })
    .await
}

#[tokio::test]
async fn a_member_without_a_party_connects_to_one_reachable_party_until_it_dials_all() {
    let cluster = Cluster::with_links(3, 1.0, None);
    // With equal latencies, the member would select party 0.
    cluster.change_links(0, false, LinkChange::Cut);
    let mut parties = [0, 1, 2].map(|party| cluster.start_party(party));
    let (client, mut events) =
        ClientEndpoint::start_dialing(cluster.build_config(3), Dialing::Nearest).unwrap();
    let first_party = wait_for_event(&mut events, find_connected_party).await;
    client.send_request(first_party, vec!["request".into()]);
    receive_request(&mut parties[first_party.to_index()]).await;
    assert!(client.is_dialing_deferred() && events.is_empty());
    client.dial_all_parties();
    assert_eq!(
        wait_for_event(&mut events, find_connected_party).await.0,
        3 - first_party.0
    );
}

fn find_connected_party(event: ClientEvent) -> Option<PartyId> {
    match event {
        ClientEvent::Connected(party) => Some(party),
        _ => None,
    }
}

#[tokio::test]
async fn a_client_moves_to_one_other_party_when_its_party_stops() {
    let cluster = Cluster::new(5);
    let mut parties = [0, 1, 2, 3, 4].map(|party| Some(cluster.start_party(party)));
    let (client, mut events) =
        ClientEndpoint::start_dialing(cluster.build_config(0), Dialing::Nearest).unwrap();
    for _ in 0..3 {
        let party = wait_for_event(&mut events, find_connected_party).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert!(client.is_dialing_deferred() && events.is_empty());
        parties[party.to_index()] = None;
    }
}

#[tokio::test]
async fn a_client_passes_over_frozen_parties() {
    // The listeners of the other parties complete TCP handshakes, and accept nothing.
    let cluster = Cluster::new(3);
    let _party = cluster.start_party(2);
    let mut config = cluster.build_config(3);
    let frozen_listeners = [0, 1].map(|_| bind_listener());
    for (address, listener) in config.party_addresses.iter_mut().zip(&frozen_listeners) {
        *address = listener.local_addr().unwrap().to_string();
    }
    let (client, mut events) = ClientEndpoint::start_dialing(config, Dialing::Spread(0)).unwrap();
    let connection = wait_for_event(&mut events, find_connected_party);
    // A handshake times out after 5 s.
    let party = tokio::time::timeout(Duration::from_secs(4), connection).await;
    assert_eq!(party, Ok(PartyId(2)));
    assert!(client.is_dialing_deferred());
}

#[tokio::test]
async fn requests_for_further_gateways_stay_within_the_budget() {
    let cluster = Cluster::new(6);
    let _parties = [0, 1, 2, 3, 4, 5].map(|party| cluster.start_party(party));
    let (client, mut events) =
        ClientEndpoint::start_dialing(cluster.build_config(6), Dialing::Nearest).unwrap();
    let (mut connected_count, mut dial_count) = (0, 0);
    let request_gateways = async {
        loop {
            client.add_gateway();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let count_connections = wait_for_event(&mut events, |event| {
        match event {
            ClientEvent::Connected(_) => {
                (connected_count, dial_count) = (connected_count + 1, dial_count + 1)
            }
            ClientEvent::Disconnected(_) => connected_count -= 1,
            _ => {}
        }
        assert!(connected_count <= 2);
        (dial_count == 3).then_some(())
    });
    tokio::select! {
        () = count_connections => {}
        () = request_gateways => {}
    }
}

#[tokio::test]
async fn requests_name_their_member_and_get_responses() {
    let cluster = Cluster::new(1);
    let mut party = cluster.start_party(0);
    for member in [0, 1] {
        let (client, mut events) =
            ClientEndpoint::start_dialing(cluster.build_config(member.into()), Dialing::AllParties)
                .unwrap();
        wait_for_connection(&mut events).await;
        client.send_request(PartyId(0), vec!["request".into()]);
        let (id, request) = receive_request(&mut party).await;
        assert_eq!((id.member, request), (MemberId(member), "request".into()));
        party.endpoint.send_response(id, vec!["response".into()]);
        let response = wait_for_event(&mut events, |event| match event {
            ClientEvent::Response { frame, .. } => Some(frame.into_bytes()),
            _ => None,
        });
        assert_eq!(response.await, "response");
        drop(client);
        let is_closed =
            |event| matches!(event, PartyEvent::ClientClosed(closed) if closed == id).then_some(());
        wait_for_event(&mut party.events, is_closed).await;
    }
}

#[tokio::test]
async fn a_client_reconnects_to_a_restarted_party() {
    let cluster = Cluster::new(1);
    let (client, mut events) =
        ClientEndpoint::start_dialing(cluster.build_config(1), Dialing::AllParties).unwrap();
    for _ in 0..2 {
        let mut party = cluster.start_party(0);
        wait_for_connection(&mut events).await;
        client.send_request(PartyId(0), vec!["request".into()]);
        assert_eq!(receive_request(&mut party).await.1, "request");
    }
}

#[tokio::test]
async fn a_request_overtakes_an_upload_that_outlives_its_drained_client() {
    let cluster = Cluster::with_links(1, 150.0, Some(8.0));
    let mut party = cluster.start_party(0);
    let (client, mut events) =
        ClientEndpoint::start_dialing(cluster.build_config(1), Dialing::AllParties).unwrap();
    wait_for_connection(&mut events).await;
    client.send_upload(PartyId(0), 0, vec![vec![0; 1_000_000].into()]);
    tokio::time::sleep(Duration::from_millis(20)).await;
    client.send_request(PartyId(0), vec!["request".into()]);
    client.wait_until_drained().await;
    drop(client);
    assert_eq!(receive_request(&mut party).await.1.len(), "request".len());
    assert_eq!(receive_request(&mut party).await.1.len(), 1_000_000);
}

#[tokio::test]
async fn other_keys_and_rosters_are_refused() {
    let cluster = Cluster::new(1);
    let mut party = cluster.start_party(0);
    let unknown_key = create_key(9);

    let mut unknown_config = cluster.build_config(1);
    unknown_config
        .member_keys
        .insert(MemberId(1), unknown_key.verifying_key().to_bytes());
    unknown_config.signing_key = unknown_key.clone();
    assert!(
        wait_for_refusal(unknown_config)
            .await
            .contains("does not accept this identity key")
    );

    let mut other_server = cluster.build_config(1);
    other_server
        .member_keys
        .insert(MemberId(0), unknown_key.verifying_key().to_bytes());
    assert!(
        wait_for_refusal(other_server)
            .await
            .contains("does not match the roster")
    );

    let other_roster = TransportConfig {
        roster_fingerprint: Digest([2; 32]),
        ..cluster.build_config(1)
    };
    assert!(
        wait_for_refusal(other_roster)
            .await
            .contains("different roster fingerprints")
    );

    assert!(party.events.try_recv().is_err());
}

#[tokio::test]
async fn a_connection_past_the_limit_is_refused_and_other_members_still_connect() {
    // The default soft limit of 1,024 descriptors is too low for both ends of all connections.
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    let cluster = Cluster::new(1);
    let mut party = cluster.start_party(0);
    let mut clients = Vec::new();
    for member in std::iter::repeat_n(1, MAX_CLIENT_CONNECTIONS_PER_MEMBER).chain([0]) {
        let (client, mut events) =
            ClientEndpoint::start_dialing(cluster.build_config(member), Dialing::AllParties)
                .unwrap();
        wait_for_connection(&mut events).await;
        client.send_request(PartyId(0), vec!["request".into()]);
        receive_request(&mut party).await;
        clients.push(client);
    }
    let reason = wait_for_refusal(cluster.build_config(1)).await;
    assert!(reason.contains("limit of client connections"), "{reason}");
}

#[tokio::test]
async fn a_replaced_key_loses_its_connection_and_the_new_key_connects() {
    let cluster = Cluster::new(1);
    let party = cluster.start_party(0);
    let mut config = cluster.build_config(1);
    let (_old_client, mut old_events) =
        ClientEndpoint::start_dialing(config.clone(), Dialing::AllParties).unwrap();
    wait_for_connection(&mut old_events).await;

    config.signing_key = create_key(9);
    let new_key = config.signing_key.verifying_key().to_bytes();
    config.member_keys.insert(MemberId(1), new_key);
    party.endpoint.set_member_keys(config.member_keys.clone());
    wait_for_event(&mut old_events, |event| {
        matches!(event, ClientEvent::Refused { .. }).then_some(())
    })
    .await;
    let (client, mut events) = ClientEndpoint::start_dialing(config, Dialing::AllParties).unwrap();
    wait_for_connection(&mut events).await;
    client.send_request(PartyId(0), vec![Bytes::from_static(b"request")]);
    wait_for_event(&mut { party.events }, |event| {
        matches!(event, PartyEvent::Request { .. }).then_some(())
    })
    .await;
}
