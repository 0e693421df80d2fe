//! The service of the roster's chain.

use std::net::TcpListener;
use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_transport::membership::collect_member_keys;
use quorate_transport::{
    ChainReader, ChainServer, DownloadLimiter, FetchError, Listener, TransportConfig, fetch_chain,
};
use quorate_types::ids::{MemberId, PartyId};
use quorate_types::roster::Roster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;

/// It takes 6 s through [`relay_slowly`], which is longer than the timeout of a handshake.
const ANSWER_BYTES: usize = 120 << 10;

/// Passes 20 KiB per second from `server` to `client`, and notifies `download` once the answer is on its way.
async fn relay_slowly(client: TcpStream, server: TcpStream, download: &Notify) {
    let ((mut client_input, mut client_output), (mut server_input, mut server_output)) =
        (client.into_split(), server.into_split());
    tokio::spawn(async move { tokio::io::copy(&mut client_input, &mut server_output).await });
    let (mut buffer, mut total_bytes) = ([0; 2 << 10], 0);
    while let Ok(size_bytes @ 1..) = server_input.read(&mut buffer).await {
        client_output
            .write_all(&buffer[..size_bytes])
            .await
            .expect("the client reads the answer");
        total_bytes += size_bytes;
        if total_bytes > ANSWER_BYTES / 10 {
            download.notify_one();
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_large_answer_arrives_over_a_slow_link_and_defers_its_copies() {
    let parameters = SharingParameters::new(3, 1).unwrap();
    let (roster, identities) = Roster::generate_local(parameters, &mut rand::rng());
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let server_address = socket.local_addr().unwrap();
    let listener = Listener::start_accepting(socket, MemberId(0), None).unwrap();
    let key = identities[0].get_signing_key().clone();
    let build_answer = |_: &_, _, _| vec![7; ANSWER_BYTES];
    let _server = ChainServer::start_serving(&listener, key, (&roster, &[]), build_answer).unwrap();

    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [proxy.local_addr().unwrap(), server_address, server_address];
    let config = TransportConfig {
        signing_key: identities[3].get_signing_key().clone(),
        member_keys: collect_member_keys(&roster),
        party_members: roster.get_roles().parties,
        party_addresses: addresses.map(|address| address.to_string()).into(),
        roster_fingerprint: roster.get_epoch(),
        links_file: None,
    };
    let (limiter, download) = (DownloadLimiter::default(), Notify::new());
    let fetch = |party| {
        fetch_chain(
            config.clone(),
            party,
            &roster,
            ChainReader::Client,
            &limiter,
        )
    };
    let (answer, (), copy) = tokio::join!(
        fetch(PartyId(0)),
        async {
            let client = proxy.accept().await.unwrap().0;
            let server = TcpStream::connect(server_address).await.unwrap();
            relay_slowly(client, server, &download).await
        },
        async {
            download.notified().await;
            fetch(PartyId(1)).await
        }
    );
    assert_eq!(answer.unwrap(), vec![7; ANSWER_BYTES]);
    assert_eq!(copy, Err(FetchError::Deferred));
    assert_eq!(fetch(PartyId(1)).await.unwrap().len(), ANSWER_BYTES);
}
