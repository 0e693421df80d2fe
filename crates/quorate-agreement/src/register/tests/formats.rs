//! Snapshots of the wire and disk formats.

use bytes::Bytes;
use quorate_types::ids::{PartyId, encode_value};
use quorate_types::time::Timestamp;

use crate::register::incarnation::{Incarnation, IncarnationVector, VectorEncoding};
use crate::register::log::{CertifiedEntry, Cursor, Entry, Subject};
use crate::register::message::{Body, PullRequest, PullResponse, VotePage};
use crate::register::testing::{ABSENT, Cluster, INPUT, build_key};
use crate::register::vote::{Ballot, Choice, Vote};
use crate::register::{Message, RemovalKind, UsableEpochs};

fn format_bytes(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn message_encodings_are_stable() {
    let sender = Incarnation {
        counter: 1,
        nonce: 2,
    };
    let ballot = Ballot { round: 3, owner: 4 };
    let votes = vec![(
        build_key(5),
        Vote {
            promised: ballot,
            choice: Choice::Accepted(ballot, INPUT),
            receipts: Vec::new(),
        },
    )];
    let entries = vec![CertifiedEntry {
        certificate: Some(vec![11].into()),
        entry: Entry {
            subject: Subject::Group("job".into()),
            value: ABSENT,
        },
    }];
    let cursor = Cursor {
        segment: 6,
        sequence: 7,
    };
    let request = PullRequest {
        cursor,
        log_digest: 8,
        first_vote: Some(build_key(5)),
        is_page_requested: true,
        sent_at: Timestamp(10),
    };
    let response = PullResponse {
        requester: sender,
        request: request.clone(),
        entries: Vec::new(),
        next_cursor: cursor,
        has_more_entries: false,
        vote_page: Some(VotePage {
            is_source: true,
            is_copy: false,
            votes: Vec::new(),
            next_key: None,
        }),
    };
    let full_vector = VectorEncoding::Full([(PartyId(0), sender)].into(), Default::default());
    let encodings = [
        (VectorEncoding::Digest(9), Body::RepeatedVotes(votes)),
        (VectorEncoding::Digest(9), Body::Outcomes(entries)),
        (full_vector, Body::Superseded),
        (VectorEncoding::Digest(9), Body::PullRequest(request)),
        (VectorEncoding::Digest(9), Body::PullResponse(response)),
        (
            VectorEncoding::Digest(9),
            Body::RemovalQuery(vec![Subject::Archive("job".into())]),
        ),
    ]
    .map(|(vector, body)| {
        format_bytes(&encode_value(&Message {
            sender,
            vector,
            usable_epochs: UsableEpochs::default(),
            is_sealed: true,
            roster_version: 7,
            body: Box::new(body),
        }))
    });
    assert_eq!(
        encodings,
        [
            "010201090000010901036a6f6200050000030402030405696e7075740007",
            "01020109000001010101036a6f6206616273656e7401010b07",
            "01020001000102000000010207",
            "010201090000010306070801036a6f6200050000010a07",
            "0102010900000104010206070801036a6f6200050000010a00060700010100000007",
            "01020109000001070102036a6f6207"
        ]
    );
}

#[test]
fn record_encodings_are_stable() {
    let mut cluster = Cluster::start_cluster(3, 1);
    cluster.propose_value(0..3, 0, INPUT);
    cluster.wait_for_decision(0);
    cluster.pass_deadline([0], 1);
    cluster.remove_group([0], RemovalKind::Expiry, (b"old", ABSENT));
    cluster.call_parties([0], |registers| {
        let subject = Subject::Retirement(UsableEpochs {
            first_epoch: 9,
            earlier_epochs: [7].into(),
        });
        let value = Default::default();
        registers.learn_entries([Entry { subject, value }]);
    });
    cluster.run_for(10);
    let records = cluster.nodes[0].disk.records.iter();
    let encodings: Vec<_> = records
        .map(|(key, value)| format!("{} {}", format_bytes(key), format_bytes(value)))
        .collect();
    assert_eq!(
        encodings,
        [
            concat!(
                "720100 07030001ebe1f6f7bfb9c7f7ce010101e2e8e8d5c894f2b43a020194b8f6f886f3f1b76603",
                "001908e56b8daf4f0d8a54c83cfbd60229f89ede52e502398f09ae190e9fe883aa",
                "ee3fd32a67034862856fe0e309def43b5c162c115478171a47f13e5dd4e6760001",
                "d056fac1b37f16c6b30fe95985c1a4e1f418685a2b9eac7fb0aa02953f15113f76",
                "6912f7a1928e61a2258ffebf6142f5a4173df08a6d8c1162b4172cd8a3610e02b8",
                "09b801d01c6b410f8a28527ff344722cb490c5f2ecdf9d90e27f421314698dc76e",
                "971d640931a77297f9f1fef11bad6fa41f40e97c0885d1f4bc9f841ca90b00"
            ),
            "720101 0101f281d2eede98b8d722000201b6fecef2f9c0a7d1d6010002b597d1d5bfb6aefe5f00",
            "72010200036a6f6200000000 030005696e707574",
            "72010200036a6f6200010000 0200000106616273656e740101",
            concat!(
                "72010201036f6c64 0501850102",
                "00000719c4c093946837f05af54dc3e8f7d53df78c28b9898666d583eab4c9dae675",
                "37963608454e36ca4c5ec5f2796c2982f63a0f943c2d8ec76fa0d9933760a103",
                "010086327aa3f60e5c30894c63ff59c83e3d8ec808746f5a969ac6b41bfdf9ad0605",
                "afd54481f6bd234ea736d6340dd893a0e323a38839d965ea648ece051482150b",
                "06616273656e74"
            ),
            "72010203090107 030200",
            "720103 04090107"
        ]
    );
}

#[test]
fn decisions_and_votes_of_release_0_3_0_move_to_the_current_keys_once_a_write_succeeds() {
    let mut cluster = Cluster::new(3, 1, 0);
    let old_key = |number| [&b"r\x01\x02\x00\x03job"[..], &[number]].concat();
    let new_key = |number| [old_key(0), vec![number, 0, 0]].concat();
    let records = [
        (5, Bytes::from_static(b"\x03\x00\x05input")),
        (6, Bytes::from_static(b"\x02\x00\x00\x01\x06absent\x01\x01")),
    ];
    let node = &mut cluster.nodes[0];
    node.disk.records = records
        .clone()
        .map(|(number, record)| (old_key(number), record))
        .into();
    node.is_disk_full = true;
    cluster.start_parties([0]);
    cluster.run_for(100);
    assert_eq!(cluster.nodes[0].disk.records.len(), records.len());
    cluster.nodes[0].is_disk_full = false;
    for _ in 0..2 {
        cluster.run_for(5000);
        assert_eq!(
            cluster.get_registers(0).get_decision(&build_key(5)),
            Some(&INPUT)
        );
        let stored = &cluster.nodes[0].disk.records;
        for (number, expected) in &records {
            assert_eq!(stored.get(&old_key(*number)), None);
            assert_eq!(stored.get(&new_key(*number)), Some(expected));
        }
        cluster.start_parties([0]);
    }
}

#[test]
fn unsigned_incarnations_of_release_0_4_0_stay_recorded_and_block_no_sync() {
    let mut cluster = Cluster::new(4, 1, 0);
    let build_entry = |party| {
        (
            PartyId(party),
            Incarnation {
                counter: 90,
                nonce: 2,
            },
        )
    };
    let record = encode_value(&(0u8, IncarnationVector::from_iter((0..4).map(build_entry))));
    for node in &mut cluster.nodes[..2] {
        (node.disk.records).insert(b"r\x01\x00".into(), record.clone().into());
    }
    cluster.wipe_parties([2]);
    for _ in 0..2 {
        cluster.start_parties(0..3);
        assert!(cluster.wait_until(|registers| registers.is_synced()) < 500);
        let registers = cluster.get_registers(0);
        assert!(registers.get_incarnation_counter(PartyId(1)) > 90);
        assert_eq!(registers.get_incarnation_counter(PartyId(3)), 90);
        assert_eq!(registers.get_started_parties().len(), 4);
    }
}
