//! The banks' 30 inputs at the top of the hour, on links of 20 to 150 ms.

use super::*;

const JOB_COUNT: usize = 30;
const STEP_MS: u64 = 10;

fn create_network() -> Network {
    let mut network = Network::new(FAST_MBIT);
    network.is_wide_area = true;
    network.run_for(Duration::from_millis(20));
    network
}

/// Lets each of `banks` start a submission every 10 ms, and returns when each was saved, by bank and job.
/// `apply_faults` gets the time in milliseconds.
fn save_inputs(
    network: &mut Network,
    banks: std::ops::Range<u8>,
    mut apply_faults: impl FnMut(&mut Network, u64),
) -> Vec<[u64; JOB_COUNT]> {
    let mut times_ms = vec![[0; JOB_COUNT]; banks.len()];
    let (mut next_jobs, mut saved_count) = (vec![0; banks.len()], 0);
    for time_ms in (0..30_000).step_by(STEP_MS as usize) {
        apply_faults(network, time_ms);
        for (bank, next_job) in banks.clone().zip(&mut next_jobs) {
            if *next_job < JOB_COUNT as u64 && !network.nodes[usize::from(bank)].is_frozen {
                let index = 100 * u64::from(bank) + *next_job;
                let mut upload = build_upload(bank.into(), index);
                upload.id.job = build_range(*next_job).id.job;
                network.send_to_party(PartyId(bank), index, upload);
                *next_job += 1;
            }
        }
        network.run_for(Duration::from_millis(STEP_MS));
        let saved = network.list_saved_transfers();
        for &index in &saved[std::mem::replace(&mut saved_count, saved.len())..] {
            let bank = (index / 100) as usize - usize::from(banks.start);
            times_ms[bank][index as usize % 100] = time_ms + STEP_MS;
        }
        if saved_count == banks.len() * JOB_COUNT {
            return times_ms;
        }
    }
    panic!("saved_count={saved_count}");
}

#[test]
fn the_inputs_of_all_banks_are_saved_job_by_job_at_about_the_rate_of_the_links() {
    let times_ms = save_inputs(&mut create_network(), 0..PARTY_COUNT as u8, |_, _| ());
    // A job's copies take 27 ms of each link, and the round trips before the first receipts up to 900 ms.
    for (times_ms, job) in times_ms.iter().flat_map(|times| times.iter().zip(0..)) {
        assert!(*times_ms <= 900 + 27 * job, "job {job}: {times_ms} ms");
    }
}

#[test]
fn a_lone_bank_fills_its_link_after_few_round_trips() {
    let times_ms = save_inputs(&mut create_network(), 0..1, |_, _| ());
    // The copies take 820 ms, of which the relay carries 50 ms.
    assert!(
        times_ms[0].iter().all(|&time_ms| time_ms <= 1200),
        "{times_ms:?}"
    );
}

#[test]
fn freezes_at_a_bare_quorum_delay_only_the_frozen_banks() {
    const FREEZE_MS: u64 = 2000;
    const SILENCE_MS: u64 = 500;
    let apply_faults = |network: &mut Network, time_ms: u64| {
        network.stopped_parties.insert(PartyId(0));
        network.silent_parties = PartySet::default();
        for (index, start_ms, end_ms) in [
            (1, 600, u64::MAX),
            (9, 90, 90 + FREEZE_MS),
            (7, 410, 410 + FREEZE_MS),
        ] {
            network.nodes[index].is_frozen = (start_ms..end_ms).contains(&time_ms);
            if (start_ms + SILENCE_MS..end_ms).contains(&time_ms) {
                network.silent_parties.insert(PartyId(index as u8));
            }
        }
    };
    let times_ms = save_inputs(&mut create_network(), 2..PARTY_COUNT as u8, apply_faults);
    for (times_ms, bank) in times_ms.iter().zip(2..) {
        let limit_ms = if [7, 9].contains(&bank) {
            FREEZE_MS + 1200
        } else {
            FREEZE_MS
        };
        assert!(
            times_ms.iter().all(|&time_ms| time_ms < limit_ms),
            "bank {bank}: {times_ms:?}"
        );
    }
}
