//! Only the result names the banks that skipped unlisted IDs.

use quorate_client::InputValues;
use quorate_types::ids::encode_value;

use super::*;

/// Submits the same amounts in every call, and returns the revision.
async fn submit_values(
    cluster: &Cluster,
    (job, bank): (&Job, usize),
    skipped_ids: &[&str],
    is_replacement: bool,
) -> Result<u32, ClientError> {
    let values = InputValues {
        source: None,
        values: vec![1; job.require_counterparties()?.len()],
        skipped_ids: skipped_ids.iter().map(|&id| id.to_owned()).collect(),
    };
    let receipt =
        cluster.banks[bank].submit_input(job, values, is_replacement, cluster.get_deadline());
    Ok(receipt.await?.revision)
}

async fn assert_skipping_banks(cluster: &Cluster, id: &str, name: Option<&str>, expected: &[&str]) {
    let report = get_report(cluster, id, name).await.unwrap();
    assert_eq!(report.skipping_banks, expected, "{id}");
    assert_eq!(report.possibly_skipping_banks, [""; 0]);
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn skipped_ids_are_named_in_carried_restated_and_archived_inputs() {
    for (is_dealt, reports) in [(false, None), (true, Some(REPORTS))] {
        let config = DirectoryConfig::default();
        let mut cluster = Cluster::start_with_parameters(choose_parameters(is_dealt), config).await;
        for bank in 0..4 {
            let policy = Policy {
                restatement_window_seconds: 40,
                ..Policy::new_for_local_cluster()
            };
            cluster.set_policy(bank, policy);
        }
        let (cluster, name) = (&cluster, reports.map(|_| "all"));
        let series = create_series(cluster, reports).await;
        let first = series.with_occurrence(1).unwrap();
        for (bank, skipped_ids) in [&["X"][..], &[], &[], &["X", "Y"]].into_iter().enumerate() {
            (submit_values(cluster, (&first, bank), skipped_ids, false).await).unwrap();
        }
        assert_skipping_banks(cluster, "hourly@1", name, &["bank-01", "bank-04"]).await;
        let restatement = restate_occurrence(cluster, "hourly@1", "fix")
            .await
            .unwrap();
        (submit_input(cluster, &restatement.with_restatement_consent(true), 0, 2).await).unwrap();
        submit_inputs(cluster, &series, 2, 0..3).await;
        let check_jobs = async || {
            assert_skipping_banks(cluster, "hourly@1", name, &["bank-01", "bank-04"]).await;
            assert_skipping_banks(cluster, "hourly@2", name, &["bank-04"]).await;
            assert_skipping_banks(cluster, "fix", name, &["bank-04"]).await;
        };
        check_jobs().await;
        assert_eq!(cluster.count_archived_jobs(), [0; 4]);

        (cluster
            .desk
            .cancel_job(&parse_id("hourly"), cluster.get_deadline())
            .await)
            .unwrap();
        sleep_seconds(200).await;
        cluster.stop_parties(0..4);
        cluster.start_parties(0..4);
        check_jobs().await;
        assert!(
            cluster
                .count_archived_jobs()
                .iter()
                .all(|&count| count >= 3)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn equal_amounts_can_add_skipped_ids_and_only_a_replacement_withdraws_them() {
    let cluster = &Cluster::start_default().await;
    let job = &cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    for (skipped_ids, is_replacement, expected_revision) in [
        (&[][..], false, 0),
        (&["X"], false, 1),
        (&["Y", "Z"], true, 1),
        (&[], false, 1),
        (&[], true, 2),
    ] {
        let revision = submit_values(cluster, (job, 0), skipped_ids, is_replacement).await;
        assert_eq!(revision.unwrap(), expected_revision);
    }
    submit_values(cluster, (job, 1), &["X"], false)
        .await
        .unwrap();
    cluster.submit_inputs(job, 2..4, 1).await;
    assert_skipping_banks(cluster, "daily", None, &["bank-02"]).await;

    for (bank, skipped_ids) in [(0, &[][..]), (1, &["X"]), (1, &[])] {
        submit_values(cluster, (job, bank), skipped_ids, false)
            .await
            .unwrap();
    }
    for (bank, skipped_ids, is_replacement) in [(0, &["X"][..], false), (1, &[], true)] {
        let outcome = submit_values(cluster, (job, bank), skipped_ids, is_replacement).await;
        assert_eq!(get_refusal(outcome), Refusal::JobClosed(job.get_id()));
    }
}

#[tokio::test(start_paused = true)]
async fn the_records_of_inputs_with_and_without_skipped_ids_have_the_same_size_and_no_plain_flag() {
    let cluster = &Cluster::start_default().await;
    let job = &(cluster.create_job(&build_parameters("daily")).await).unwrap();
    for (bank, skipped_ids) in [&[][..], &["X"], &["X", "Y"], &[]].into_iter().enumerate() {
        (submit_values(cluster, (job, bank), skipped_ids, false).await).unwrap();
    }
    let result = cluster.wait_for_result(job).await.unwrap();
    assert_eq!(result.skipping_banks, ["bank-02", "bank-03"]);
    let records = Vec::from_iter(result.certificate.plan.inputs.iter().flatten());
    for record in &records {
        assert_eq!(record.skip_flag.get_plain_flag(), None);
        assert_eq!(encode_value(record).len(), encode_value(records[0]).len());
    }
}
