//! Adds the mistakes of users, and their corrections, to a workload.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::history::InputSeed;
use crate::script::{JobScript, SubmissionScript};

/// The stream of the generator, which leaves the other draws of a seed unchanged.
const RANDOM_STREAM: u64 = 0xC0EC;
const SERIES_RANDOM_STREAM: u64 = 0xA3E2;

/// Adds reverted replacements to some of `jobs`, and cancels some occurrences that have inputs.
pub(crate) fn add_corrections(jobs: &mut [JobScript], seed: u64) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(RANDOM_STREAM);
    for index in 0..jobs.len() {
        let Some(submission) = jobs[index].submissions.choose(random).cloned() else {
            continue;
        };
        if random.random_bool(0.3) {
            add_reverted_replacement(&mut jobs[index], &submission, random);
        }
        if let [cancelled, next, ..] = &mut jobs[index..]
            && cancelled.id.contains('@')
            && random.random_bool(0.4)
        {
            cancelled.cancel_delay = Some(submission.delay + draw_delay(random));
            // An absent bank keeps the occurrence open for the cancellation.
            let absent_bank = cancelled.submissions[0].bank;
            (cancelled.submissions).retain(|other| other.bank != absent_bank);
            (next.submissions).retain(|other| other.bank != submission.bank);
        }
    }
}

/// Amends and restates most series of reports.
pub(crate) fn add_series_corrections(jobs: &mut [JobScript], seed: u64) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(SERIES_RANDOM_STREAM);
    if !jobs[0].id.contains('@') || jobs[0].program.is_some() || random.random_bool(0.25) {
        return;
    }
    let amendment_count = random.random_range(0..=4);
    jobs[0].amendment_delays = (0..amendment_count)
        .map(|index| index * draw_delay(random))
        .collect();
    for job in jobs {
        job.allows_corrections = true;
        let Some(submission) = job.submissions.choose(random).cloned() else {
            continue;
        };
        // A silent bank has its input carried to the amended list.
        if !job.id.ends_with("@1") && random.random_bool(0.5) {
            job.submissions
                .retain(|other| other.bank != submission.bank);
        }
        job.restatement = random.random_bool(0.5).then(|| SubmissionScript {
            input: InputSeed(submission.input.0 + 1),
            ..submission
        });
    }
}

/// The bank of `first` replaces its input, times out, and submits the first input again.
fn add_reverted_replacement(
    job: &mut JobScript,
    first: &SubmissionScript,
    random: &mut ChaCha8Rng,
) {
    let replacement = SubmissionScript {
        delay: first.delay + draw_delay(random),
        input: InputSeed(first.input.0 + 1),
        is_replacement: true,
        lifetime: None,
        commit_delay: Some(3 * draw_delay(random)),
        ..*first
    };
    let reversal = SubmissionScript {
        delay: replacement.delay + draw_delay(random),
        input: first.input,
        is_replacement: random.random_bool(0.7),
        commit_delay: None,
        ..replacement
    };
    // A late bank keeps the job open for the delayed commit.
    let late_bank = job.submissions[0].bank;
    for submission in &mut job.submissions {
        if submission.bank == late_bank {
            submission.delay += job.deadline / 2;
        }
    }
    job.submissions.extend([replacement, reversal]);
}

pub(crate) fn draw_delay(random: &mut ChaCha8Rng) -> Duration {
    Duration::from_millis(random.random_range(200..1500))
}
