//! How the cluster's status shows a party that has sent corrupted shares.

use quorate_protocol::engine;
use quorate_protocol::message::Message;
use quorate_types::ids::{PartyId, PartySet};

use crate::cluster::{Cluster, sleep_seconds};
use crate::world::Packet;

#[tokio::test(start_paused = true)]
async fn a_party_is_named_as_faulty_only_after_t_plus_one_reports() {
    let cluster = Cluster::start_default().await;
    let report = Message::Engine(engine::Message::FaultReport(PartySet::from_iter([
        PartyId(3),
    ])));
    for (reporter, is_named) in [(PartyId(0), false), (PartyId(1), true)] {
        let packets = (PartySet::with_all(4).without_party(reporter).iter())
            .map(|receiver| Packet::Message(reporter, receiver, report.clone()));
        cluster.lock_world().packets.extend(packets);
        sleep_seconds(1).await;
        let status = cluster
            .desk
            .get_cluster_status(cluster.get_deadline())
            .await
            .unwrap();
        let flags = Vec::from_iter(status.parties.iter().map(|party| party.is_faulty));
        assert_eq!(flags, [false, false, false, is_named]);
    }
}
