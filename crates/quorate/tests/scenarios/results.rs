//! Deadlines, status, recipients and certificates.

mod default_policy;
mod encryption;
mod ended_jobs;
mod input_ranges;
mod long_verifications;
mod overflow;
mod provisional_answers;
mod quorum_views;
mod status;
mod stored_shares;

use std::sync::Arc;

use quorate_api::plan::JobFailure;
use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, ResponseBody};
use quorate_client::{ClientError, JobOptions, JobState};
use quorate_files::{CounterpartyList, Exposures};

use crate::cluster::{Cluster, build_parameters, get_refusal, get_total, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn an_absent_bank_and_its_party_do_not_block_the_job() {
    let cluster = Cluster::start_default().await;
    cluster.stop_parties([0]);
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..3, 5).await;
    let unfinished = cluster
        .desk
        .get_result(&job, false, cluster.get_deadline())
        .await;
    assert!(
        matches!(unfinished, Err(ClientError::Unfinished(_))),
        "{unfinished:?}"
    );
    let result = cluster.wait_for_result(&job).await.unwrap();
    assert_eq!(
        (get_total(&result), result.absent_banks),
        (15, vec!["bank-04".to_owned()])
    );
    assert_eq!(
        get_refusal(cluster.submit_input(&job, 3, 1).await),
        Refusal::JobClosed(job.get_id())
    );
    let status = cluster
        .desk
        .get_status(&job.get_id(), cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(
        (status.state, status.due_at),
        (JobState::Finished, Some(job.instance.get_deadline()))
    );
    let json = serde_json::to_value(&status).unwrap();
    assert_eq!(
        (&json["state"], &json["handoff_count"]),
        (&"finished".into(), &0.into())
    );
    assert!(
        json["finished_at"]
            .as_str()
            .unwrap()
            .starts_with("2027-01-15T08:00:")
    );
}

#[tokio::test(start_paused = true)]
async fn a_job_with_too_few_inputs_fails() {
    let cluster = Cluster::start_default().await;
    let mut needs_all = build_parameters("needs-all");
    needs_all.min_bank_count = Some(4);
    for (parameters, count, expected) in [
        (
            build_parameters("daily"),
            2,
            JobFailure::TooFewFreshInputs {
                count: 2,
                required_count: 3,
                missing_banks: vec!["bank-03".to_owned(), "bank-04".to_owned()],
            },
        ),
        (
            needs_all,
            3,
            JobFailure::TooFewBanks {
                count: 3,
                required_count: 4,
                missing_banks: vec!["bank-04".to_owned()],
            },
        ),
    ] {
        let job = cluster.create_job(&parameters).await.unwrap();
        cluster.submit_inputs(&job, 0..count, 1).await;
        let error = cluster.wait_for_result(&job).await.unwrap_err();
        assert!(
            matches!(&error, ClientError::JobFailed(_, failure) if *failure == expected),
            "{error}"
        );
        let status = cluster
            .desk
            .get_status(&job.get_id(), cluster.get_deadline())
            .await
            .unwrap();
        assert_eq!(
            (status.state, status.failure),
            (JobState::Failed, Some(expected.to_string()))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_bank_recipient_gets_ranks_and_other_banks_get_nothing() {
    let cluster = Cluster::start_default().await;
    let mut parameters = build_parameters("daily");
    parameters.recipients = vec!["risk-desk".to_owned(), "bank-01".to_owned()];
    let job = cluster.create_job(&parameters).await.unwrap();
    cluster.submit_inputs(&job, 0..4, 5).await;
    assert_eq!(cluster.wait_for_total(&job).await, 20);
    let result = cluster.banks[0]
        .get_result(&job, true, cluster.get_deadline())
        .await
        .unwrap();
    let rows = result.to_report().unwrap().rows;
    assert_eq!(
        (rows[0].counterparty_id.as_str(), rows[0].total_exposure),
        ("C0", None)
    );
    let response = cluster
        .send_request(1, RequestBody::GetResult(job.get_id()))
        .await;
    assert!(
        matches!(response, ResponseBody::Refused(Refusal::NotRecipient(_))),
        "{response:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn connected_counterparties_are_added_up() {
    let cluster = Cluster::start_default().await;
    let list = CounterpartyList::parse_bytes(
        "list",
        b"counterparty_id,name,group_id\nA,Alpha,G\nB,Beta,\nC,Gamma,G\n",
    );
    let mut parameters = quorate_client::JobParameters::new_report(
        "groups".parse().unwrap(),
        list.unwrap(),
        &Default::default(),
    )
    .unwrap();
    parameters.currency = Some("EUR".to_owned());
    let job = cluster.create_job(&parameters).await.unwrap();
    let exposures =
        Exposures::parse_bytes("input", b"counterparty_id,exposure\nA,2\nB,3\nC,2\n").unwrap();
    for bank in &cluster.banks {
        bank.submit_input(
            &job,
            job.compute_values(&exposures).unwrap(),
            false,
            cluster.get_deadline(),
        )
        .await
        .unwrap();
    }
    let rows = cluster
        .wait_for_result(&job)
        .await
        .unwrap()
        .to_report()
        .unwrap()
        .rows;
    let rows = Vec::from_iter(
        rows.iter()
            .map(|row| (row.counterparty_id.as_str(), row.total_exposure)),
    );
    assert_eq!(rows, [("G", Some(1600)), ("B", Some(1200))]);
}

#[tokio::test(start_paused = true)]
async fn an_altered_certificate_or_receipt_does_not_verify() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let mut receipt = cluster.submit_input(&job, 3, 1).await.unwrap();
    cluster.submit_inputs(&job, 0..3, 1).await;
    let certificate = cluster.wait_for_result(&job).await.unwrap().certificate;
    let json = serde_json::to_string(&certificate).unwrap();
    serde_json::from_str::<quorate_client::ResultCertificate>(&json)
        .unwrap()
        .verify(&cluster.roster)
        .unwrap();
    assert_eq!(certificate.plan.inputs[3].as_ref(), Some(&receipt.record));

    let (mut without_bank, mut repeated_signer) = (certificate.clone(), certificate);
    without_bank.plan.inputs[3] = None;
    repeated_signer.signatures.0[1] = repeated_signer.signatures.0[0];
    receipt.revision += 1;
    assert!(without_bank.verify(&cluster.roster).is_err());
    assert!(repeated_signer.verify(&cluster.roster).is_err());
    assert!(receipt.verify(&cluster.roster).is_err());
}

#[tokio::test(start_paused = true)]
async fn cluster_status_reports_the_slack() {
    let cluster = Cluster::start_default().await;
    for (stopped_count, expected_slack) in [(0, 1), (1, 0), (2, -1), (3, -2)] {
        cluster.stop_parties(0..stopped_count);
        sleep_seconds(5).await;
        let status = cluster
            .desk
            .get_cluster_status(cluster.get_deadline())
            .await
            .unwrap();
        assert_eq!(status.slack, expected_slack);
        assert_eq!(status.ready_count as isize, 3 + expected_slack);
        assert_eq!(status.parties[0].is_responsive, stopped_count == 0);
        assert_eq!(status.parties[3].is_safe_to_stop, expected_slack > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn each_result_has_the_names_of_its_own_list() {
    let cluster = Cluster::start_default().await;
    let names = [("first", "Alpha"), ("second", "Beta"), ("third", "Beta")];
    for (id, name) in names {
        let text = format!("counterparty_id,name\nC1,{name}\n");
        let list = CounterpartyList::parse_bytes("list.csv", text.as_bytes()).unwrap();
        let parameters = JobOptions::default().build_report(id.parse().unwrap(), list);
        let job = cluster.create_job(&parameters.unwrap()).await.unwrap();
        for bank in &cluster.banks {
            let submission = bank.submit_input(&job, vec![1], false, cluster.get_deadline());
            submission.await.unwrap();
        }
    }
    let mut lists = Vec::new();
    for (id, name) in names {
        let id = id.parse().unwrap();
        let result = (cluster.desk).get_result_by_id(&id, true, cluster.get_deadline());
        let result = result.await.unwrap();
        assert_eq!(result.to_report().unwrap().rows[0].name, name);
        lists.extend(result.job.counterparties);
    }
    assert!(
        Arc::ptr_eq(&lists[1], &lists[2]),
        "the list was downloaded twice"
    );
}

#[tokio::test(start_paused = true)]
async fn an_audit_names_why_a_saved_input_is_not_in_the_result() {
    use quorate_client::{AuditDocument, InputUsage};

    let cluster = Cluster::start_default().await;
    let parameters = build_parameters("daily");
    let job = cluster.create_job(&parameters).await.unwrap();
    let mut documents = Vec::new();
    for amount in [1, 2] {
        let receipt = cluster.replace_input(&job, 0, amount).await.unwrap();
        documents.push(AuditDocument::from_receipt(&cluster.roster, &receipt));
    }
    cluster.submit_inputs(&job, 1..4, 1).await;
    let certificate = cluster.wait_for_result(&job).await.unwrap().certificate;
    documents.push(AuditDocument::from_certificate(
        &cluster.roster,
        &certificate,
    ));
    let (first, second) = (&documents[0], &documents[1]);
    let used = &second.inputs[0];
    assert_eq!(first.find_input_usage(&documents[..2]), None);
    assert_eq!(
        second.find_input_usage(&documents),
        Some(InputUsage::Included)
    );
    assert_eq!(
        first.find_input_usage(&documents),
        Some(InputUsage::Replaced(used))
    );
    assert_eq!(
        first.find_input_usage(&documents[2..]),
        Some(InputUsage::OtherInput(used))
    );
    for expected in ["no later revision", "stale", "absent"] {
        let mut documents = documents.clone();
        let certificate = &mut documents[2];
        certificate.inputs[0] = first.inputs[0].clone();
        match expected {
            "stale" => certificate.plan.as_mut().unwrap().stale_banks = vec![used.bank.clone()],
            "absent" => drop(certificate.inputs.remove(0)),
            _ => {}
        }
        let usage = second.find_input_usage(&documents);
        assert!(
            matches!(usage, Some(InputUsage::Contradiction(cause)) if cause.contains(expected)),
            "{usage:?}"
        );
    }
}
