//! Signals over real TCP that must not make a slow link change its forwarder, such as the burst after a retransmission.

use bytes::Bytes;
use quorate_types::ids::{BankId, Digest};

use super::*;
use crate::transfer::TransferId;

const START: Timestamp = Timestamp(1_000_000);
const FORWARDER: PartyId = PartyId(1);
const OTHER_PARTY: PartyId = PartyId(2);
/// About 1 Mbit/s.
const SLOW_RATE: RateSample = build_rate(64_000, 500_000);

const fn build_rate(size_bytes: u64, duration_us: u64) -> RateSample {
    RateSample {
        size_bytes,
        duration: Duration::from_micros(duration_us),
    }
}

/// Returns a selector whose forwarder has got `rates` at [`START`].
fn create_selector(rates: &[RateSample]) -> RouteSelector {
    let mut selector = RouteSelector::new(START);
    selector.mode = Mode::Forwarding(FORWARDER);
    selector.heard_at.insert(FORWARDER, START);
    (rates.iter()).for_each(|&rate| selector.record_rate(START, FORWARDER, rate, false));
    selector
}

#[test]
fn a_burst_does_not_shorten_the_silence_timeout() {
    for (rates, pause_ms) in [
        (&[build_rate(4096, 100)][..], 500),
        (&[SLOW_RATE, build_rate(48_000, 100)][..], 1000),
    ] {
        let (mut selector, now) = (
            create_selector(rates),
            START + Duration::from_millis(pause_ms),
        );
        selector.exclude_silent_parties(
            now,
            PartySet::from_iter([FORWARDER]),
            MIN_SILENCE_TIMEOUT / 3,
        );
        assert!(selector.is_usable(FORWARDER), "pause_ms={pause_ms}");
    }
}

/// Returns a selector that has had the chance to start sampling.
fn create_sampling_selector(is_congested: bool) -> RouteSelector {
    let id = TransferId {
        attempt: 0,
        header: Digest::default(),
        bank: BankId(0),
        job: "job".parse().unwrap(),
    };
    let payloads = vec![Bytes::from(vec![0; MIN_SAMPLED_BUNDLE_BYTES as usize])];
    let transfer = Outgoing::new(id, None, payloads, PartySet::with_all(3), 3, 0);
    let mut selector = create_selector(&[SLOW_RATE]);
    if is_congested {
        selector.record_congestion(START);
    }
    selector.start_sampling(START, &transfer, &[FORWARDER, OTHER_PARTY]);
    selector
}

#[test]
fn a_congested_link_carries_no_samples() {
    let counts = [false, true]
        .map(|is_congested| (create_sampling_selector(is_congested).get_sampled_parties()).len());
    assert_eq!(counts, [1, 0]);
}

#[test]
fn a_sample_that_is_confirmed_late_excludes_no_forwarder() {
    let outcomes = [300, 1300].map(|delay_ms| {
        let mut selector = create_sampling_selector(false);
        let status = TransferStatus {
            received_bytes: SAMPLE_BYTES,
            rate: build_rate(28_000, 100),
            can_forward: true,
            ..TransferStatus::default()
        };
        selector.record_answer(
            START + Duration::from_millis(delay_ms),
            OTHER_PARTY,
            &status,
        );
        selector.is_usable(FORWARDER)
    });
    assert_eq!(outcomes, [false, true]);
}

#[test]
fn a_very_slow_link_leaves_a_saturated_forwarder_only_if_its_uplink_is_slow() {
    let rate_at_10_mbit = build_rate(640_000, 500_000);
    let cases = [
        (SLOW_RATE, false),
        (SLOW_RATE, true),
        (rate_at_10_mbit, false),
    ];
    let outcomes = cases.map(|(rate, is_uplink_slow)| {
        let mut selector = create_selector(&[rate]);
        let status = TransferStatus {
            is_link_saturated: true,
            is_uplink_slow,
            ..TransferStatus::default()
        };
        selector.record_answer(START, FORWARDER, &status);
        selector.is_usable(FORWARDER)
    });
    assert_eq!(outcomes, [true, false, false]);
}

#[test]
fn an_unmeasured_forwarder_gets_more_time_on_a_congested_link() {
    let outcomes = [false, true].map(|is_congested| {
        let mut selector = create_selector(&[]);
        if is_congested {
            selector.record_congestion(START);
        }
        let (now, parties) = (
            START + Duration::from_millis(1200),
            PartySet::from_iter([FORWARDER]),
        );
        selector.exclude_silent_parties(now, parties, MIN_SILENCE_TIMEOUT);
        selector.is_usable(FORWARDER)
    });
    assert_eq!(outcomes, [false, true]);
}

/// Starts a small bundle every 200 ms, and returns when the route ceases to be direct. All parties confirm the bundle
/// with `index` at the time `get_confirmation_ms(index)`.
fn find_direct_end_ms(get_confirmation_ms: impl Fn(u64) -> u64) -> Option<u64> {
    let parties = PartySet::with_all(7);
    let candidates = Vec::from_iter(parties.iter());
    let (mut selector, mut transfers) = (RouteSelector::new(START), Vec::new());
    let status = TransferStatus {
        received_bytes: 4,
        ..TransferStatus::default()
    };
    (0..10_000).step_by(20).find(|&time_ms| {
        let now = START + Duration::from_millis(time_ms);
        if time_ms % 200 == 0 {
            let id = TransferId {
                attempt: 0,
                header: Digest::from_value("test", &time_ms),
                bank: BankId(0),
                job: "job".parse().unwrap(),
            };
            let payloads = vec![Bytes::from_static(b"data")];
            let mut transfer = Outgoing::new(id, None, payloads, parties, parties.len(), time_ms);
            for party in parties.iter() {
                transfer.take_range(now, party, |_| 4).unwrap();
            }
            transfers.push(transfer);
        }
        for (index, transfer) in (0..).zip(&mut transfers) {
            for party in parties
                .iter()
                .filter(|_| time_ms == get_confirmation_ms(index))
            {
                transfer.apply_status(now, party, &status);
            }
        }
        selector.select_route(now, &transfers, &candidates, true) != Route::Direct
    })
}

#[test]
fn overlapping_small_bundles_end_direct_copies_only_if_their_delay_grows() {
    assert_eq!(find_direct_end_ms(|index| 200 * index + 300), None);
    // The fifth bundle starts at 800 ms, and is the first to take over 1,200 ms.
    assert_eq!(find_direct_end_ms(|index| 500 * index + 300), Some(2020));
}
