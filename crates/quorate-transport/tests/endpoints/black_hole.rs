//! A path that passes handshakes and heartbeats, and large records slowly or not at all.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use quorate_transport::PartyEvent;
use quorate_types::ids::PartyId;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{Cluster, Party, bind_listener, build_bulk_delivery, wait_until};

const MAX_RECORD_BYTES: usize = 3000;

#[derive(Default)]
struct Path {
    is_repaired: AtomicBool,
    /// Whether a large record arrives after all, at 500 bytes per second.
    is_trickling: bool,
    /// The connections that have stalled at a large record.
    stall_count: AtomicUsize,
    reset_count: AtomicUsize,
}

/// Copies TLS records. If `is_faulty`, it drops everything from the first large one on.
async fn copy_records(
    mut input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    path: &Path,
    is_faulty: bool,
) -> io::Result<()> {
    let mut is_stalled = false;
    loop {
        let mut record = vec![0; 5];
        input.read_exact(&mut record).await?;
        let size_bytes = usize::from(u16::from_be_bytes([record[3], record[4]]));
        record.resize(5 + size_bytes, 0);
        input.read_exact(&mut record[5..]).await?;
        if is_faulty && size_bytes > MAX_RECORD_BYTES && path.is_trickling {
            for part in record.chunks(50) {
                output.write_all(part).await?;
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            continue;
        }
        if is_faulty
            && size_bytes > MAX_RECORD_BYTES
            && !path.is_repaired.load(Ordering::Relaxed)
            && !std::mem::replace(&mut is_stalled, true)
        {
            path.stall_count.fetch_add(1, Ordering::Relaxed);
        }
        if !is_stalled {
            output.write_all(&record).await?;
        }
    }
}

/// Returns the address of a proxy for `target`, whose path is faulty toward it or else from it.
async fn start_proxy(target: String, path: Arc<Path>, is_inbound_faulty: bool) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("a free port");
    let address = listener.local_addr().expect("an address").to_string();
    tokio::spawn(async move {
        while let Ok((mut inbound, _)) = listener.accept().await {
            let (target, path) = (target.clone(), path.clone());
            tokio::spawn(async move {
                let mut outbound = TcpStream::connect(target).await.expect("a bound port");
                let (dialer, acceptor) = (inbound.split(), outbound.split());
                let outcome = tokio::try_join!(
                    copy_records(dialer.0, acceptor.1, &path, is_inbound_faulty),
                    copy_records(acceptor.0, dialer.1, &path, !is_inbound_faulty),
                );
                if outcome.is_err_and(|error| error.kind() == io::ErrorKind::ConnectionReset) {
                    path.reset_count.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
    });
    address
}

#[tokio::test]
#[ignore = "second tier"]
async fn a_path_that_drops_large_packets_in_one_direction_stays_disconnected_until_its_repair() {
    let (cluster, path) = (Cluster::new(2), Arc::<Path>::default());
    let mut parties = Vec::new();
    for index in 0..2 {
        let mut config = cluster.build_config(index);
        let address = &mut config.party_addresses[1 - index];
        *address = start_proxy(address.clone(), path.clone(), index == 0).await;
        parties.push(Party::start_endpoint(config, cluster.clone_listener(index)));
    }
    for party in &mut parties {
        party.wait_for_change(true).await;
    }
    wait_until(|| {
        parties[0].send_message(1, vec![0; 10_000], build_bulk_delivery(0));
        let is_connected = |(party, peer): (&Party, u8)| {
            party.endpoint.get_peer_status(PartyId(peer)).is_connected
        };
        path.stall_count.load(Ordering::Relaxed) > 0
            && !parties.iter().zip([1, 0]).any(is_connected)
    })
    .await;
    for party in &mut parties {
        while party.events.try_recv().is_ok() {}
    }
    // An orderly close would leave the kernel retransmitting the backlog.
    wait_until(|| path.reset_count.load(Ordering::Relaxed) > 0).await;
    let stall_count = path.stall_count.load(Ordering::Relaxed);
    wait_until(|| path.stall_count.load(Ordering::Relaxed) > stall_count + 1).await;
    for party in &mut parties {
        while let Ok(event) = party.events.try_recv() {
            let is_connected =
                matches!(event, PartyEvent::ConnectionChange { is_connected, .. } if is_connected);
            assert!(!is_connected, "the faulty path counts as connected");
        }
    }
    path.is_repaired.store(true, Ordering::Relaxed);
    for party in &mut parties {
        party.wait_for_change(true).await;
    }
}

#[tokio::test]
#[ignore = "second tier"]
async fn a_frame_that_arrives_for_longer_than_the_silence_timeout_keeps_its_connection() {
    let cluster = Cluster::new(2);
    let path = Arc::new(Path {
        is_trickling: true,
        ..Path::default()
    });
    let mut configs = [0, 1].map(|index| cluster.build_config(index));
    let address = &mut configs[0].party_addresses[1];
    *address = start_proxy(address.clone(), path, true).await;
    // Only the sender's dials succeed, so no connection is replaced.
    let hung_listener = bind_listener();
    configs[1].party_addresses[0] = hung_listener.local_addr().expect("an address").to_string();
    let [mut sender, mut receiver] = [0, 1]
        .map(|index| Party::start_endpoint(configs[index].clone(), cluster.clone_listener(index)));
    sender.wait_for_change(true).await;
    sender.send_message(1, vec![7; 3500], build_bulk_delivery(0));
    assert_eq!(receiver.receive_message().await.1, vec![7; 3500]);
}
