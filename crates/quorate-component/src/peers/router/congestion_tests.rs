//! When party 0 of four takes its own link for congested.

use quorate_types::time::TICK_INTERVAL;

use super::*;

const START: Timestamp = Timestamp(1_000_000_000);
const FAULT_TIME: Duration = Duration::from_secs(1);

/// Returns for how long the link counts as congested within 5 s. `get_delay` maps the time at which a peer
/// sends a heartbeat to its delay, or to `None` if it is lost.
fn measure_congestion(
    has_self_suspects: bool,
    get_delay: impl Fn(Duration) -> Option<Duration>,
) -> Duration {
    let parameters = SharingParameters::new(4, 1).unwrap();
    let [mut router, mut peers @ ..] =
        [0, 1, 2, 3].map(|index| Router::new(PartyId(index), parameters, START));
    let (mut in_flight, mut duration) = (Vec::new(), Duration::ZERO);
    let times = (1..).map(|index| TICK_INTERVAL * index);
    for time in times.take_while(|&time| time < Duration::from_secs(5)) {
        let now = START + time;
        for peer in &mut peers {
            peer.record_message(now, router.party);
            peer.suspects = PartySet::from_iter(has_self_suspects.then_some(peer.party));
            if !peer.poll_heartbeat_receivers(now, false).is_empty()
                && let Some(delay) = get_delay(time)
            {
                let reports = peer.build_heartbeat(now, router.party);
                in_flight.push((now + delay, peer.party, reports));
            }
        }
        router.advance_time(now);
        for (_, sender, reports) in in_flight.extract_if(.., |heartbeat| heartbeat.0 <= now) {
            router.record_message(now, sender);
            router.handle_heartbeat(now, sender, &reports);
        }
        router.update_routes(now);
        router.update_health(now, PartySet::default(), PartySet::default());
        duration += TICK_INTERVAL * u32::from(router.view.is_link_congested);
    }
    duration
}

#[test]
fn peers_that_reserve_their_links_do_not_congest_this_one() {
    let duration = measure_congestion(true, |_| Some(Duration::ZERO));
    assert_eq!(duration, Duration::ZERO);
}

#[test]
fn a_cut_counts_as_congestion_only_until_the_peers_are_silent() {
    let duration = measure_congestion(false, |time| (time < FAULT_TIME).then_some(Duration::ZERO));
    assert!(
        duration < MIN_HEARTBEAT_INTERVAL * SILENT_INTERVAL_COUNT,
        "duration={duration:?}"
    );
}

#[test]
fn a_silence_after_a_growing_queue_counts_as_congestion() {
    let duration = measure_congestion(false, |time| {
        (time < FAULT_TIME * 3 / 2).then(|| time.saturating_sub(FAULT_TIME) / 4)
    });
    assert!(duration > Duration::from_secs(3), "duration={duration:?}");
}

/// Returns for how long party 1 stays responsive after its last heartbeat. `standby` reports itself as slow.
fn measure_silence(standby: PartyId, is_link_slow: bool) -> Duration {
    let parameters = SharingParameters::new(4, 1).unwrap();
    let [mut router, mut peers @ ..] =
        [0, 1, 2, 3].map(|index| Router::new(PartyId(index), parameters, START));
    router.set_link_slow(is_link_slow);
    let get_suspects = |party| PartySet::from_iter((party == standby).then_some(party));
    let is_silent = |&time: &Duration| {
        let now = START + time;
        router.advance_time(now);
        for peer in (peers.iter_mut()).filter(|peer| peer.party != PartyId(1) || time <= FAULT_TIME)
        {
            peer.record_message(now, router.party);
            peer.suspects = get_suspects(peer.party);
            router.record_message(now, peer.party);
            router.handle_heartbeat(now, peer.party, &peer.build_heartbeat(now, router.party));
        }
        router.update_routes(now);
        router.update_health(now, get_suspects(router.party), PartySet::default());
        !router.responsive_peers.contains(PartyId(1))
    };
    (1..1000)
        .map(|index| TICK_INTERVAL * index)
        .find(is_silent)
        .unwrap()
        - FAULT_TIME
}

#[test]
fn only_the_links_of_a_standby_may_lose_heartbeats_for_two_seconds() {
    let cases = [(0, true), (1, false), (0, false), (2, false), (2, true)];
    let seconds =
        cases.map(|(standby, is_slow)| measure_silence(PartyId(standby), is_slow).as_secs());
    assert_eq!(seconds, [2, 2, 0, 0, 0]);
}

/// Returns for how long party 0, on a slow link, stays a standby after it last hears party 1.
fn measure_standby_time(is_heard_by_others: bool) -> Option<Duration> {
    let parameters = SharingParameters::new(4, 1).unwrap();
    let [mut router, mut peers @ ..] =
        [0, 1, 2, 3].map(|index| Router::new(PartyId(index), parameters, START));
    router.set_link_slow(true);
    let is_needed = |&time: &Duration| {
        let now = START + time;
        router.advance_time(now);
        let is_heard = |party| party != PartyId(1) || time <= FAULT_TIME;
        for peer in peers.iter_mut().filter(|peer| is_heard(peer.party)) {
            for other in PartySet::with_all(4).without_party(peer.party).iter() {
                if is_heard_by_others || is_heard(other) {
                    peer.record_message(now, other);
                }
            }
            router.record_message(now, peer.party);
            router.handle_heartbeat(now, peer.party, &peer.build_heartbeat(now, router.party));
        }
        router.update_routes(now);
        let own_party = PartySet::from_iter([router.party]);
        router.update_health(now, own_party, PartySet::default());
        router.view.standbys.is_empty()
    };
    let time = (1..500).map(|index| TICK_INTERVAL * index).find(is_needed);
    time.map(|time| time - FAULT_TIME)
}

#[test]
fn a_party_on_a_slow_link_is_needed_only_if_its_peers_miss_another_one_too() {
    assert_eq!(measure_standby_time(true), None);
    assert!(measure_standby_time(false).is_some_and(|time| time < Duration::from_secs(4)));
}
