//! What the parties see of a submission does not depend on the bank's amounts.

use std::cell::RefCell;
use std::collections::BTreeSet;

use quorate_api::request::{InputProposal, RequestBody};
use quorate_circuit::report::AMOUNT_LIMIT_HUNDREDTHS;
use quorate_client::JobOptions;
use tokio::sync::watch;

use crate::cluster::{Cluster, build_parameters, build_values, sleep_seconds};
use crate::world::Packet;

#[tokio::test(start_paused = true)]
async fn the_seed_of_an_interrupted_submission_serves_no_second_saved_input() {
    let cluster = &Cluster::start_default().await;
    let job = cluster.create_job(&build_parameters("daily")).await;
    let job = job.unwrap();
    let (sender, mut receiver) = watch::channel(None);
    let record_proposal = |packet| {
        if let Packet::Request(_, _, request) = &packet
            && let RequestBody::CommitInput { proposal, .. } = &request.body
            && let InputProposal::Input(record) = &**proposal
        {
            sender.send_replace(Some(record.bundle.clone()));
        }
        vec![packet]
    };
    let interrupt_submission = async {
        tokio::select! {
            _ = cluster.submit_input(&job, 0, 1) => panic!("the submission ended before its proposal"),
            _ = receiver.changed() => {}
        }
    };
    (cluster.run_with_edits(record_proposal, interrupt_submission)).await;
    sleep_seconds(2).await;

    let server = (cluster.banks[0].clone()).without_cache_writes([7; 32].into());
    let replacement = server.submit_input(&job, build_values(2), true, cluster.get_deadline());
    assert_eq!(replacement.await.unwrap().revision, 1);
    let receipt = cluster.replace_input(&job, 0, 1).await.unwrap();
    assert_ne!(Some(receipt.record.bundle), *sender.borrow());
}

#[tokio::test(start_paused = true)]
async fn a_bank_downloads_the_same_tables_whichever_limit_it_exceeds() {
    const ROW_COUNT: usize = 1200;
    let cluster = &Cluster::start_default().await;
    let reports = ["block", "stripe"]
        .map(|name| format!("[[report]]\nname = '{name}'\ntop = 1\ngroup_by = '{name}'\n"));
    let mut options = JobOptions {
        reports: Some(reports.concat()),
        ..JobOptions::default()
    };
    let rows = (0..ROW_COUNT).map(|row| format!("C{row},B{},S{}\n", 2 * row / ROW_COUNT, row % 2));
    let list = format!("counterparty_id,block,stripe\n{}", String::from_iter(rows));
    let list = options.parse_list("list", list.as_bytes()).unwrap();
    let parameters = options.build_report("daily".parse().unwrap(), list);
    let job = cluster.create_job(&parameters.unwrap()).await.unwrap();

    let limit = AMOUNT_LIMIT_HUNDREDTHS;
    for (bank, amount) in [1, limit - 1, limit].into_iter().enumerate() {
        let digests = RefCell::new(BTreeSet::new());
        let record_download = |packet| {
            if let Packet::Request(_, _, request) = &packet
                && let RequestBody::GetContent(_, digest, _) = request.body
            {
                digests.borrow_mut().insert(digest);
            }
            vec![packet]
        };
        let (values, deadline) = (vec![amount; ROW_COUNT], cluster.get_deadline());
        let check = cluster.banks[bank].check_input(&job, values, deadline);
        let outcome = cluster.run_with_edits(record_download, check).await;
        assert_eq!((outcome.is_ok(), digests.take().len()), (bank == 0, 2));
    }
}
