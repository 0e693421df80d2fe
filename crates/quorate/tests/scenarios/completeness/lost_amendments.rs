//! A series whose amended program or list no party holds.

use std::time::Duration;

use quorate_api::refusal::Refusal;
use quorate_api::stored_list::may_be_manifest;
use quorate_client::{AmendmentOptions, Client, Job, ListSource, Policy};
use quorate_component::storage::BlobName;

use super::lost_content::lose_blobs;
use super::start_archiving_cluster;
use crate::amendments::{REPORTS, create_series, format_rows, submit_inputs};
use crate::cluster::{Cluster, get_refusal};
use crate::world::TestEnvironment;

const TIMEOUT: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn a_repeated_amendment_restores_its_lost_program_or_list() {
    for (reports, is_program_lost) in [(None, true), (None, false), (Some(REPORTS), true)] {
        let cluster = &start_archiving_cluster(false, 3600).await;
        let series = create_series(cluster, reports).await;
        submit_inputs(cluster, &series, 1, 0..4).await;
        let id = series.get_id().with_occurrence(None);
        let amend_series = async || {
            let rows = String::from_iter((0..101).map(|number| format!("C{number},P{number}\n")));
            let text = format!("counterparty_id,parent\n{rows}");
            let list = Some(ListSource::File("list".to_owned(), text.into()));
            let (options, deadline) = (AmendmentOptions::default(), cluster.get_deadline());
            cluster
                .desk
                .amend_series(&id, options, list, deadline)
                .await
        };
        let amended = amend_series().await.unwrap();
        // The creator's cache then has the list.
        let read_job = cluster
            .desk
            .get_job(&amended.get_id(), cluster.get_deadline())
            .await;
        let specification = read_job.unwrap().instance.get_specification().clone();
        let lost = match is_program_lost {
            true => specification.program,
            false => specification.counterparties.unwrap(),
        };
        lose_blobs(cluster, |name| *name == BlobName::Content(lost.digest)).await;
        let outcome = cluster.banks[0].get_job(&id, cluster.get_deadline()).await;
        assert_eq!(get_refusal(outcome), Refusal::ContentMissing);

        let repeated = amend_series().await.unwrap();
        assert_eq!(*repeated.instance.get_specification(), specification);
        submit_inputs(cluster, &series, 4, 0..4).await;
        assert_eq!(
            format_rows(cluster, "hourly@4", reports.and(Some("all"))).await,
            "C100=100300 C99=99297 C98=98294"
        );
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_amendment_succeeds_while_the_disks_are_full() {
    let cluster = &start_archiving_cluster(false, 3600).await;
    let id = (create_series(cluster, None).await.get_id()).with_occurrence(None);
    let amend_series = async |top| {
        let options = AmendmentOptions {
            top: Some(top),
            ..AmendmentOptions::default()
        };
        let amendment = (cluster.desk).amend_series(&id, options, None, cluster.get_deadline());
        amendment.await.map(|job| job.instance)
    };
    let amended = amend_series(2).await.unwrap();
    (cluster.lock_world().nodes.iter_mut()).for_each(|node| node.is_disk_full = true);
    // A failed write makes each party refuse further content.
    assert!(matches!(
        get_refusal(amend_series(1).await),
        Refusal::Storage(_)
    ));
    let repeated = amend_series(2).await.unwrap();
    assert_eq!(repeated.get_specification(), amended.get_specification());
}

/// Amends `hourly` with a list of `row_count` rows, which is large enough for the reuse of its chunk.
pub(super) async fn amend_large_list(desk: &Client<TestEnvironment>, row_count: usize) -> Job {
    let rows = (0..row_count).map(|number| format!("C{number},{}\n", "n".repeat(2000)));
    let text = "counterparty_id,name\n".to_owned() + &String::from_iter(rows);
    let list = Some(ListSource::File("list".to_owned(), text.into()));
    let (id, deadline) = ("hourly".parse().unwrap(), desk.compute_deadline(TIMEOUT));
    (desk
        .amend_series(&id, AmendmentOptions::default(), list, deadline)
        .await)
        .unwrap()
}

async fn lose_manifest(cluster: &Cluster, job: &Job) {
    let list = job.instance.get_specification().counterparties.unwrap();
    assert!(may_be_manifest(list));
    lose_blobs(cluster, |name| *name == BlobName::Content(list.digest)).await;
}

fn create_desk(cluster: &Cluster) -> Client<TestEnvironment> {
    let index = cluster.banks.len();
    let (roster, identity) = (cluster.roster.clone(), cluster.identities[index].clone());
    let policy = Policy::new_for_local_cluster();
    Client::new(cluster.build_environment(index), roster, identity, policy).unwrap()
}

/// The second amendment reuses the chunk of the first, which is the list of no occurrence.
#[tokio::test(start_paused = true)]
async fn an_amendment_replaces_a_lost_manifest_that_it_cannot_rebuild() {
    let cluster = &start_archiving_cluster(false, 3600).await;
    let series = create_series(cluster, None).await;
    amend_large_list(&cluster.desk, 200).await;
    lose_manifest(cluster, &amend_large_list(&cluster.desk, 201).await).await;

    let amended = amend_large_list(&create_desk(cluster), 201).await;
    submit_inputs(cluster, &series, amended.instance.occurrence.unwrap(), 0..4).await;
    assert_eq!(
        format_rows(cluster, &amended.get_id().to_string(), None).await,
        "C200=200600 C199=199597 C198=198594"
    );
}

/// A cache directory has no small blobs, so the creator holds the decoded list without its manifest.
#[tokio::test(start_paused = true)]
async fn a_creator_that_has_cached_only_the_rows_restores_a_lost_manifest() {
    let cluster = &start_archiving_cluster(false, 3600).await;
    let directory = tempfile::tempdir().unwrap();
    let desk = &create_desk(cluster).with_cache_directory(directory.path());
    let series = create_series(cluster, None).await;
    amend_large_list(desk, 200).await;
    submit_inputs(cluster, &series, 2, 0..4).await;
    let amended = amend_large_list(desk, 201).await;
    let id = amended.get_id();
    desk.get_job(&id, cluster.get_deadline()).await.unwrap();
    lose_manifest(cluster, &amended).await;

    let repeated = amend_large_list(desk, 201).await;
    assert_eq!(repeated.instance.definition, amended.instance.definition);
    let downloaded = cluster.banks[0].get_job(&id, cluster.get_deadline()).await;
    assert!(downloaded.unwrap().counterparties == amended.counterparties);
}
