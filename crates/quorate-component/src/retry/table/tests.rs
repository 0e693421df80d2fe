//! The requests of party 0 to five peers, of which the first four are punctual.

use super::*;
use crate::peers::PeerView;

const MIB: usize = 1 << 20;
const TIMEOUT: Duration = *SILENT_LINK_TIMEOUTS.start();

fn select_parties(indices: impl IntoIterator<Item = u8>) -> PartySet {
    indices.into_iter().map(PartyId).collect()
}

fn run_test(piece_count: usize, test: impl FnOnce(&mut RequestTable<u8>, &mut Context<()>)) {
    let mut context = Context {
        now: Timestamp(0),
        wall_clock: Default::default(),
        party: PartyId(0),
        peers: select_parties(1..6),
        responsive_peers: select_parties(1..6),
        peer_view: PeerView {
            punctual_peers: select_parties(1..5),
            ..PeerView::default()
        },
        outbox: (),
    };
    test(
        &mut RequestTable::new(6, piece_count, (8 << 20, 8 << 20)),
        &mut context,
    );
}

/// Requests `item_count` items of 1 MiB, and returns the sources that are asked.
fn request_items(table: &mut RequestTable<u8>, context: &Context<()>, item_count: u8) -> Vec<u8> {
    (0..item_count)
        .filter_map(|key| table.start_request(context, key, MIB, context.peers))
        .flat_map(|sources| sources.iter().map(|source| source.0))
        .collect()
}

#[test]
fn copies_share_one_limit_and_are_striped_over_punctual_sources() {
    run_test(1, |table, context| {
        assert_eq!(request_items(table, context, 30), [1, 2, 3, 4, 1, 2, 3, 4]);
        assert!(request_items(table, context, 30).is_empty());
        table.finish_request(context.now, &2, PartyId(5));
        assert_eq!(request_items(table, context, 30), [3]);
    });
}

#[test]
fn request_moves_once_to_a_punctual_source() {
    run_test(1, |table, context| {
        let sources = [1, 1, 2, 3].map(|punctual_peer| {
            context.peer_view.punctual_peers = select_parties([punctual_peer]);
            request_items(table, context, 1)
        });
        assert_eq!(sources, [vec![1], vec![], vec![2], vec![]]);
    });
}

#[test]
fn silent_link_gets_one_request_at_a_time_and_a_doubling_timeout() {
    run_test(1, |table, context| {
        context.responsive_peers = select_parties(1..5);
        for (expected_count, factor) in [(8, 1), (1, 2), (1, 4)] {
            assert_eq!(request_items(table, context, 30).len(), expected_count);
            let expired_counts = [(); 2].map(|()| {
                context.now = context.now + TIMEOUT * factor / 2;
                table.expire_requests(context).len()
            });
            assert_eq!(expired_counts, [0, expected_count]);
        }
    });
}

#[test]
fn own_freeze_expires_no_request() {
    run_test(1, |table, context| {
        request_items(table, context, 1);
        context.now = context.now + 5 * TIMEOUT;
        context.peer_view.resumed_at = context.now;
        assert!(table.expire_requests(context).is_empty());
    });
}

#[test]
fn only_the_late_helper_is_replaced_and_pieces_of_other_helper_sets_are_ignored() {
    run_test(2, |table, context| {
        let add_piece = |table: &mut RequestTable<u8>, now, sender, helpers: [u8; 2]| {
            let origin = (PartyId(sender), select_parties(helpers));
            (table.add_piece(now, &0, origin, vec![0; MIB].into())).is_some()
        };
        assert_eq!(request_items(table, context, 1), [1, 2]);
        assert!(!add_piece(table, context.now, 1, [1, 2]));
        context.now = context.now + TIMEOUT;
        assert_eq!(
            table.expire_requests(context),
            [(0, select_parties([1, 2]))]
        );
        assert_eq!(request_items(table, context, 1), [1, 3]);
        let completions = [(1, [1, 2]), (2, [1, 3]), (3, [1, 3]), (1, [1, 3])]
            .map(|(sender, helpers)| add_piece(table, context.now, sender, helpers));
        assert_eq!(completions, [false, false, false, true]);
    });
}

#[test]
fn timeout_doubles_and_requests_stay_while_all_helpers_deliver_late() {
    run_test(2, |table, context| {
        assert_eq!(request_items(table, context, 4).len(), 8);
        context.now = context.now + TIMEOUT / 2;
        let origin = (PartyId(1), select_parties([1, 2]));
        table.add_piece(context.now, &0, origin, vec![0; MIB].into());
        context.now = context.now + TIMEOUT / 2;
        assert_eq!(table.expire_requests(context).len(), 4);

        assert_eq!(request_items(table, context, 1), [3, 4]);
        context.now = context.now + TIMEOUT;
        assert!(table.expire_requests(context).is_empty());
        context.peer_view.punctual_peers = select_parties([1, 2, 3]);
        assert!(request_items(table, context, 1).is_empty());
    });
}

#[test]
fn a_small_limit_admits_many_small_items_and_bounds_their_number() {
    run_test(4, |table, context| {
        *table = RequestTable::new(6, 4, (16 << 10, 16 << 10));
        let sources = (0..=u8::MAX).map(|key| table.start_request(context, key, 8, context.peers));
        assert_eq!(sources.flatten().count(), 64);
    });
}
