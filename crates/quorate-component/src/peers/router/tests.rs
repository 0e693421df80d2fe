//! Four routers that exchange heartbeats over cut links.

use quorate_types::time::TICK_INTERVAL;

use super::*;

const START: Timestamp = Timestamp(1_000_000_000);

fn create_router(index: u8) -> Router {
    Router::new(PartyId(index), SharingParameters::new(4, 1).unwrap(), START)
}

/// Runs four routers for three seconds over the links for which `is_linked(sender, receiver)`.
fn run_routers(is_linked: impl Fn(u8, u8) -> bool) -> (Vec<Router>, Timestamp) {
    run_routers_for(3000, |_, sender, receiver| is_linked(sender, receiver))
}

/// The first argument of `is_linked` is the elapsed time in milliseconds.
fn run_routers_for(
    duration_ms: u128,
    is_linked: impl Fn(u128, u8, u8) -> bool,
) -> (Vec<Router>, Timestamp) {
    let mut routers: Vec<_> = (0..4).map(create_router).collect();
    let mut now = START;
    while (now - START).as_millis() < duration_ms {
        now = now + TICK_INTERVAL;
        for sender in PartySet::with_all(4).iter() {
            routers[sender.to_index()].advance_time(now);
            routers[sender.to_index()].update_routes(now);
            routers[sender.to_index()].update_health(now, PartySet::default(), PartySet::default());
            for receiver in routers[sender.to_index()]
                .poll_heartbeat_receivers(now, false)
                .iter()
            {
                let reports = routers[sender.to_index()].build_heartbeat(now, receiver);
                if is_linked((now - START).as_millis(), sender.0, receiver.0) {
                    routers[receiver.to_index()].record_message(now, sender);
                    routers[receiver.to_index()].handle_heartbeat(now, sender, &reports);
                }
            }
        }
    }
    (routers, now)
}

#[test]
fn one_way_cut_is_relayed_in_that_direction_only() {
    let (routers, _) = run_routers(|sender, receiver| (sender, receiver) != (0, 3));
    assert_eq!(routers[0].get_relay(PartyId(3)), Some(PartyId(1)));
    assert_eq!(routers[3].get_relay(PartyId(0)), None);
    assert!(
        routers
            .iter()
            .all(|router| router.get_responsive_peers().len() == 3)
    );
}

#[test]
fn chain_of_links_connects_all_parties() {
    let (routers, _) = run_routers(|sender, receiver| sender.abs_diff(receiver) == 1);
    assert_eq!(routers[3].get_relay(PartyId(0)), Some(PartyId(2)));
    assert_eq!(routers[2].get_relay(PartyId(0)), Some(PartyId(1)));
}

#[test]
fn clique_omits_the_party_with_missing_links() {
    let (routers, now) = run_routers(|sender, receiver| receiver != 1 || sender == 2);
    let relaying = routers[0].get_relaying(now);
    assert_eq!(relaying.relayed_peers, PartySet::from_iter([PartyId(1)]));
    assert_eq!(
        relaying.clique,
        PartySet::with_all(4).without_party(PartyId(1))
    );
}

#[test]
fn heartbeats_go_early_only_with_another_message() {
    let mut router = create_router(0);
    let mut count_receivers = |elapsed_ms, is_sending| {
        let now = START + Duration::from_millis(elapsed_ms);
        router.poll_heartbeat_receivers(now, is_sending).len()
    };
    let polls = [
        (0, false),
        (40, true),
        (60, false),
        (60, true),
        (140, false),
        (160, false),
    ];
    let counts = polls.map(|(elapsed_ms, is_sending)| count_receivers(elapsed_ms, is_sending));
    assert_eq!(counts, [3, 0, 0, 3, 0, 3]);
}

#[test]
fn party_that_only_sends_is_unresponsive() {
    let (routers, _) = run_routers(|_, receiver| receiver != 2);
    assert!(!routers[0].get_responsive_peers().contains(PartyId(2)));
    assert!(routers[2].get_responsive_peers().is_empty());
}

#[test]
fn peer_that_is_briefly_unheard_keeps_its_direct_route() {
    let (mut routers, now) = run_routers(|_, _| true);
    let report = LinkReport {
        session: Session::default(),
        wall_time: None,
        receiver_time: None,
        party: PartyId(3),
        time: now,
        roster_version: Some(0),
        heard_parties: PartySet::from_iter([PartyId(1)]),
        suspects: PartySet::default(),
        round_trip_ms: None,
    };
    routers[0].handle_heartbeat(now, PartyId(3), &[report]);
    assert!(routers[0].update_routes(now).rerouted_peers.is_empty());
    assert!(routers[0].get_responsive_peers().contains(PartyId(3)));
    assert_eq!(routers[0].get_relay(PartyId(3)), None);
}

#[test]
fn own_freeze_does_not_mark_peers_unresponsive() {
    let (mut routers, now) = run_routers(|_, _| true);
    let now = now + Duration::from_secs(2);
    routers[0].advance_time(now);
    routers[0].update_routes(now);
    assert_eq!(routers[0].get_responsive_peers().len(), 3);
}

#[test]
fn reports_from_the_time_of_an_own_freeze_keep_the_routes() {
    let (mut routers, now) = run_routers(|_, _| true);
    let resumed_at = now + Duration::from_secs(2);
    let responsive_counts = [0, 150, 300, 450].map(|elapsed_ms| {
        let now = resumed_at + Duration::from_millis(elapsed_ms);
        routers[0].advance_time(now);
        let peers = PartySet::with_all(4).without_party(PartyId(0));
        for party in peers.iter() {
            let report = LinkReport {
                roster_version: None,
                session: Session::default(),
                wall_time: None,
                receiver_time: None,
                party,
                time: now,
                heard_parties: peers,
                suspects: PartySet::default(),
                round_trip_ms: None,
            };
            routers[0].handle_heartbeat(now, party, &[report]);
        }
        routers[0].update_routes(now);
        routers[0].get_responsive_peers().len()
    });
    assert_eq!(responsive_counts, [3, 3, 3, 0]);
}

#[test]
fn healed_partition_does_not_delay_a_relay_that_the_quorum_needs() {
    let (routers, _) = run_routers_for(3100, |elapsed_ms, sender, receiver| match elapsed_ms {
        1000..2000 => sender != 3 && receiver != 3,
        2500.. => (sender, receiver) != (0, 3) && sender != 2,
        _ => true,
    });
    assert_eq!(routers[0].get_relay(PartyId(3)), Some(PartyId(1)));
}

#[test]
fn heartbeats_do_not_restore_a_link_that_lacks_a_connection() {
    let (mut routers, now) = run_routers(|_, _| true);
    let (router, peer) = (&mut routers[0], PartyId(2));
    router.record_disconnect(peer);
    router.record_message(now, peer);
    assert!(!router.get_heard_parties(now).contains(peer));
    router.record_connection(peer);
    assert!(router.record_message(now, peer));
    assert!(router.get_heard_parties(now).contains(peer));
}

#[test]
fn disconnect_invalidates_only_a_directly_received_report() {
    let (mut routers, now) = run_routers(|sender, receiver| sender.abs_diff(receiver) != 3);
    routers[0].record_disconnect(PartyId(2));
    routers[0].record_disconnect(PartyId(3));
    routers[0].update_routes(now);
    assert!(!routers[0].get_responsive_peers().contains(PartyId(2)));
    assert_eq!(routers[0].get_relay(PartyId(3)), Some(PartyId(1)));
}

#[test]
fn relay_that_the_quorum_needs_resumes_without_delay_after_a_report_expires() {
    let (mut routers, now) = run_routers(|sender, receiver| sender.abs_diff(receiver) == 1);
    let report = routers[0].peers[2].report.take();
    routers[0].update_routes(now);
    assert_eq!(routers[0].get_relay(PartyId(2)), None);
    routers[0].peers[2].report = report;
    routers[0].update_routes(now + TICK_INTERVAL);
    assert_eq!(routers[0].get_relay(PartyId(2)), Some(PartyId(1)));
}

#[test]
fn relay_is_replaced_only_by_a_much_faster_one() {
    let (mut routers, now) = run_routers(|sender, receiver| (sender, receiver) != (0, 3));
    routers[0].set_round_trip_times(&[Some(Duration::from_millis(100)); 4]);
    routers[2].set_round_trip_times(&[Some(Duration::ZERO); 4]);
    let reports = routers[2].build_heartbeat(now, PartyId(0));
    routers[0].handle_heartbeat(now, PartyId(2), &reports);
    let relays = [30, 200].map(|onward_ms| {
        routers[1].set_round_trip_times(&[Some(Duration::from_millis(onward_ms)); 4]);
        let reports = routers[1].build_heartbeat(now, PartyId(0));
        routers[0].handle_heartbeat(now, PartyId(1), &reports);
        routers[0].update_routes(now);
        routers[0].get_relay(PartyId(3))
    });
    assert_eq!(relays, [Some(PartyId(1)), Some(PartyId(2))]);
}

#[test]
fn party_that_restarts_with_an_earlier_clock_is_reached_through_a_relay() {
    let (mut routers, mut now) = run_routers(|sender, receiver| sender.abs_diff(receiver) != 3);
    let known_report = routers[0].get_report(now, PartyId(3)).unwrap();
    for tick_index in 0..400 {
        now = now + TICK_INTERVAL;
        let relay_report = LinkReport {
            party: PartyId(1),
            heard_parties: PartySet::with_all(4),
            ..known_report
        };
        let report = LinkReport {
            time: Timestamp(tick_index),
            ..known_report
        };
        routers[0].record_message(now, PartyId(1));
        routers[0].handle_heartbeat(now, PartyId(1), &[relay_report, report]);
        routers[0].update_routes(now);
    }
    assert_eq!(routers[0].get_relay(PartyId(3)), Some(PartyId(1)));
}

/// Makes `reporter` find `suspect` slow, and returns the view of party 0 after its heartbeat.
fn report_suspect(
    routers: &mut [Router],
    now: Timestamp,
    reporter: u8,
    suspect: u8,
) -> PeerView<'static> {
    let router = &mut routers[usize::from(reporter)];
    router.update_health(
        now,
        PartySet::from_iter([PartyId(suspect)]),
        PartySet::default(),
    );
    assert!(!router.poll_heartbeat_receivers(now, false).is_empty());
    let reports = router.build_heartbeat(now, PartyId(0));
    routers[0].handle_heartbeat(now, PartyId(reporter), &reports);
    routers[0].update_health(now, PartySet::default(), PartySet::default());
    routers[0].update_routes(now);
    routers[0].view
}

#[test]
fn party_that_t_plus_one_others_find_slow_is_unhealthy_and_the_last_choice_of_relay() {
    let (mut routers, now) = run_routers(|sender, receiver| (sender, receiver) != (0, 3));
    for (reporter, is_healthy, relay) in [(2, true, 1), (3, false, 2)] {
        let view = report_suspect(&mut routers, now, reporter, 1);
        assert_eq!(view.healthy_parties.contains(PartyId(1)), is_healthy);
        assert_eq!(view.punctual_peers.contains(PartyId(1)), is_healthy);
        assert_eq!(routers[0].get_relay(PartyId(3)), Some(PartyId(relay)));
        assert!(view.standbys.is_empty());
    }
}

#[test]
fn party_that_reports_itself_is_a_standby_only_while_the_others_are_a_quorum() {
    let (mut routers, now) = run_routers(|_, _| true);
    let counts = [1, 2].map(|party| {
        report_suspect(&mut routers, now, party, party)
            .standbys
            .len()
    });
    assert_eq!(counts, [1, 0]);
}

#[test]
fn a_distant_party_does_not_replace_a_near_one_that_reports_itself() {
    let counts = [100, 1000].map(|time_ms| {
        let (mut routers, now) = run_routers(|_, _| true);
        let times = [0, 100, 100, time_ms].map(|time_ms| Some(Duration::from_millis(time_ms)));
        routers[0].set_round_trip_times(&times);
        report_suspect(&mut routers, now, 1, 1).standbys.len()
    });
    assert_eq!(counts, [1, 0]);
}

#[test]
fn a_distant_party_does_not_replace_a_near_one_that_reserves_its_link() {
    let outcomes = [[100, 100], [100, 1000], [1000, 1000]].map(|[reserving_ms, other_ms]| {
        let (mut routers, now) = run_routers(|_, _| true);
        let times =
            [0, reserving_ms, 100, other_ms].map(|time_ms| Some(Duration::from_millis(time_ms)));
        routers[0].set_round_trip_times(&times);
        routers[0].has_near_quorum_without(now, PartySet::from_iter([PartyId(1)]))
    });
    assert_eq!(outcomes, [true, false, true]);
}

#[test]
fn peer_behind_a_growing_queue_stays_responsive_until_it_stops() {
    let (mut receiver, mut sender) = (create_router(0), create_router(1));
    let mut now = START;
    // Heartbeats that were sent 100 ms apart arrive up to 1.4 s apart.
    for (index, gap_ms) in (0..).zip([0, 300, 600, 1400, 5000]) {
        for _ in 0..gap_ms / 100 {
            now = now + Duration::from_millis(100);
            receiver.advance_time(now);
        }
        receiver.update_routes(now);
        let is_responsive = receiver.get_responsive_peers().contains(PartyId(1));
        assert_eq!(is_responsive, (1..5000).contains(&gap_ms), "{gap_ms} ms");
        let sent_at = START + Duration::from_millis(100) * index;
        sender.record_message(sent_at, PartyId(0));
        receiver.record_message(now, PartyId(1));
        receiver.handle_heartbeat(
            now,
            PartyId(1),
            &sender.build_heartbeat(sent_at, PartyId(0)),
        );
    }
}

#[test]
fn silent_peer_stays_recent_for_a_limited_time() {
    for (duration_ms, recent_count) in [(4000, 3), (7000, 2)] {
        let (routers, _) = run_routers_for(duration_ms, |elapsed_ms, sender, _| {
            sender != 3 || elapsed_ms < 1000
        });
        assert_eq!(routers[0].get_responsive_peers().len(), 2);
        assert_eq!(routers[0].view.recent_peers.len(), recent_count);
    }
}

#[test]
fn peer_is_present_during_a_brief_absence() {
    for (duration_ms, present_count) in [(2000, 3), (3000, 2)] {
        let (routers, now) = run_routers_for(duration_ms, |elapsed_ms, sender, _| {
            sender != 3 || elapsed_ms < 1000
        });
        assert_eq!(routers[0].get_responsive_peers().len(), 2);
        assert_eq!(routers[0].get_present_peers(now).len(), present_count);
    }
}

#[test]
fn large_cluster_tolerates_a_lag_and_ignores_an_old_report_of_a_crashed_party() {
    let parameters = SharingParameters::new(100, 33).unwrap();
    let [mut router, mut crashed_router] =
        [0, 1].map(|index| Router::new(PartyId(index), parameters, START));
    let (crashed_party, lagging_party) = (PartyId(1), PartyId(2));
    crashed_router.record_message(START, PartyId(0));
    let reports = crashed_router.build_heartbeat(START, PartyId(0));
    router.handle_heartbeat(START, crashed_party, &reports);
    let has_report = [6, 7, 20].map(|elapsed_s| {
        let now = START + Duration::from_secs(elapsed_s);
        router.handle_heartbeat(now, lagging_party, &reports);
        router.get_report(now, crashed_party).is_some()
    });
    assert_eq!(has_report, [true, false, false]);
}
