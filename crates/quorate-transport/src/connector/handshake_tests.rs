//! A host name with several addresses.

use ed25519_dalek::SigningKey;
use quorate_types::ids::Digest;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

use super::*;

#[tokio::test]
async fn an_address_that_completes_only_the_tcp_handshake_does_not_block_the_next() {
    let hung_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [&hung_listener, &listener].map(|socket| socket.local_addr().unwrap());
    let signing_key = SigningKey::from_bytes(&[1; 32]);
    let config = TransportConfig {
        member_keys: [(MemberId(0), signing_key.verifying_key().to_bytes())].into(),
        party_members: vec![MemberId(0)],
        signing_key,
        party_addresses: vec![addresses[1].to_string()],
        roster_fingerprint: Digest([1; 32]),
        links_file: None,
    };
    let sockets = SocketFactory::new(MemberId(0), None, false).unwrap();
    let (connector, _shutdown) = Connector::new(config, sockets).unwrap();
    let acceptor = TlsAcceptor::from(connector.server_config.clone());
    let _server = tokio::spawn(async move { acceptor.accept(listener.accept().await?.0).await });
    let dial = connector.dial_addresses(PartyId(0), &addresses, ConnectionKind::Client);
    assert_eq!(dial.await.unwrap().1, addresses[1]);
}
