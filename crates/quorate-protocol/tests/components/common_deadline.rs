//! Many jobs with one deadline.

use quorate_agreement::register::MAX_UNDECIDED_COUNT;

/// A known issue: at its deadline, a job proposes the end of every empty slot and its closing at once, whatever other
/// jobs have proposed. Each proposal beyond the limit is refused, logged and repeated on every tick.
#[test]
#[should_panic(expected = "at one deadline exceeds MAX_UNDECIDED_COUNT")]
fn the_proposals_of_jobs_with_one_deadline_fit_the_limit_of_undecided_registers() {
    let (job_count, bank_count) = (300, 1500);
    let proposal_count = job_count * (bank_count + 1);
    assert!(
        proposal_count <= MAX_UNDECIDED_COUNT,
        "proposal_count={proposal_count} at one deadline exceeds MAX_UNDECIDED_COUNT"
    );
}
