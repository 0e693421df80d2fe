//! A bank's input never gives way to one of an earlier period.

use quorate_api::plan::InputRecord;

use super::*;
use crate::world::LATENCY;

#[tokio::test(start_paused = true)]
async fn a_suspended_late_submission_displaces_no_timely_input() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 100 * PERIOD).await;
    let mut refusal_count = 0;
    for round_trip_count in 0..10 {
        let occurrence = 2 + 2 * round_trip_count;
        let missed = series.with_occurrence(occurrence - 1).unwrap();
        let job = wait_for_occurrence(cluster, &series, occurrence).await;
        cluster.submit_inputs(&job, 0..LATE_BANK, 1).await;
        let mut late_submission = std::pin::pin!(submit_late(cluster, &missed, 200, true));
        let timeout = LATENCY * 2 * round_trip_count + LATENCY / 2;
        let outcome = tokio::time::timeout(timeout, &mut late_submission).await;
        cluster.submit_input(&job, LATE_BANK, 300).await.unwrap();
        assert_eq!(cluster.wait_for_total(&job).await, 303);
        if outcome.is_err()
            && let Err(error) = late_submission.await
        {
            assert_eq!(
                get_refusal::<()>(Err(error)),
                Refusal::NewerInput(job.get_id())
            );
            refusal_count += 1;
        }
        assert_eq!(
            run_occurrence(cluster, &series, occurrence + 1).await,
            (303, true),
            "suspended after {round_trip_count} round trips"
        );
    }
    assert!(refusal_count >= 3, "{refusal_count}");
}

#[tokio::test(start_paused = true)]
async fn a_party_refuses_a_late_input_that_is_older_than_the_saved_or_carried_one() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 10 * PERIOD).await;
    let job = wait_for_occurrence(cluster, &series, 2).await;
    let receipt = cluster.submit_input(&job, LATE_BANK, 300).await.unwrap();
    for (occurrence, position) in [(2, 1), (3, 0)] {
        let target = wait_for_occurrence(cluster, &series, occurrence).await;
        let proposal = InputProposal::Input(InputRecord {
            occurrence: Some(occurrence),
            missed_occurrence: Some(1),
            terms: None,
            committed_at: cluster.lock_world().now,
            ..receipt.record.clone()
        });
        let request = cluster.build_commit(LATE_BANK, (target.get_id(), position), proposal, true);
        let response = cluster.send_request(LATE_BANK, request).await;
        assert!(
            matches!(&response, ResponseBody::Refused(Refusal::NewerInput(id)) if *id == job.get_id()),
            "occurrence {occurrence}: {response:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_file_that_a_later_occurrence_has_replaced_is_not_confirmed() {
    let cluster = &Cluster::start_default().await;
    let series = create_series(cluster, 100 * PERIOD).await;
    wait_for_occurrence(cluster, &series, 2).await;
    submit_late(cluster, &series, 200, false).await.unwrap();
    wait_for_occurrence(cluster, &series, 3).await;
    let receipt = submit_late(cluster, &series, 200, false).await.unwrap();
    assert_eq!(receipt.job.occurrence, Some(2));
    submit_late(cluster, &series, 300, true).await.unwrap();
    for occurrence in [3, 4] {
        wait_for_occurrence(cluster, &series, occurrence).await;
        assert_eq!(
            get_refusal(submit_late(cluster, &series, 200, false).await),
            Refusal::AlreadySubmitted(series.get_id().with_occurrence(Some(3)))
        );
        let options = SubmitOptions {
            needs_proof: true,
            late_reader: Some(ValueReader::new(|_| Ok(build_values(200).into()))),
            ..SubmitOptions::default()
        };
        let (bank, deadline) = (&cluster.banks[LATE_BANK], cluster.get_deadline());
        let proof = bank.submit_input(&series, build_values(200), options, deadline);
        assert_eq!(proof.await.unwrap().job.occurrence, Some(2));
        // The replacement can be repeated.
        let receipt = submit_late(cluster, &series, 300, true).await.unwrap();
        assert_eq!(receipt.job.occurrence, Some(3));
    }
    assert_eq!(run_occurrence(cluster, &series, 4).await, (303, true));
}
