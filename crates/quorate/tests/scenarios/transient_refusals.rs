//! Refusals whose causes pass end a command only if enough parties share the cause.

use std::cell::Cell;

use quorate_api::refusal::Refusal;
use quorate_api::request::{RequestBody, Response, ResponseBody};

use crate::cluster::{Cluster, build_parameters, build_values, get_refusal};
use crate::world::Packet;

/// Runs `steps`. The party with each index of `refusals` refuses the first request for which `is_selected` holds.
async fn run_with_refusals<T>(
    cluster: &Cluster,
    is_selected: fn(&RequestBody) -> bool,
    refusals: &[Refusal],
    steps: impl Future<Output = T>,
) -> T {
    let pending = Vec::from_iter(refusals.iter().cloned().map(Some).map(Cell::new));
    let edit_packet = |packet| {
        if let Packet::Request(_, party, request) = &packet
            && is_selected(&request.body)
            && let Some(refusal) = pending.get(party.to_index()).and_then(Cell::take)
        {
            let (id, body) = (request.id, ResponseBody::Refused(refusal));
            return vec![Packet::Response(*party, Response { id, body })];
        }
        vec![packet]
    };
    let output = cluster.run_with_edits(edit_packet, steps).await;
    assert!(pending.iter().all(|refusal| refusal.take().is_none()));
    output
}

#[tokio::test(start_paused = true)]
async fn a_request_is_repeated_after_transient_refusals_with_different_causes() {
    let cluster = &Cluster::start_default().await;
    let job = &(cluster.create_job(&build_parameters("daily")).await).unwrap();
    let (id, is_selected) = (job.get_id(), |body: &_| {
        matches!(body, RequestBody::GetSlot(_))
    });
    let (unknown, not_open) = (
        Refusal::UnknownJob(id.clone()),
        Refusal::NotOpen(id.clone()),
    );
    for refusals in [
        [not_open.clone(), not_open.clone(), Refusal::NotMember],
        [unknown.clone(), not_open.clone(), Refusal::NotMember],
        [unknown, not_open.clone(), Refusal::JoinedLater(id)],
    ] {
        let submission = cluster.submit_input(job, 0, 100);
        (run_with_refusals(cluster, is_selected, &refusals, submission).await).unwrap();
    }
    let (refusals, submission) = (vec![not_open.clone(); 3], cluster.submit_input(job, 0, 100));
    let outcome = run_with_refusals(cluster, is_selected, &refusals, submission).await;
    assert_eq!(get_refusal(outcome), not_open);
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_repeated_after_transient_refusals_with_different_causes() {
    let cluster = &Cluster::start_default().await;
    let job = &(cluster.create_job(&build_parameters("daily")).await).unwrap();
    let refusals = [Refusal::NotMember, Refusal::NotOpen(job.get_id())];
    let is_selected = |body: &_| matches!(body, RequestBody::Transfer(_));
    let upload = cluster.banks[0].store_input(job, build_values(1), false, cluster.get_deadline());
    (run_with_refusals(cluster, is_selected, &refusals, upload).await).unwrap();
}

/// Runs `steps`. Parties 0 and 1 answer the first request for which `is_selected` holds, and all others get `refusal`.
async fn run_with_superseded_answers<T>(
    cluster: &Cluster,
    is_selected: fn(&RequestBody) -> bool,
    refusal: &Refusal,
    steps: impl Future<Output = T>,
) -> T {
    let (may_answer, request_id) = ([true, true, false, false].map(Cell::new), Cell::new(None));
    let edit_packet = |packet| {
        match &packet {
            Packet::Request(_, party, request) if is_selected(&request.body) => {
                request_id.set(Some(request.id));
                if !may_answer[party.to_index()].get() {
                    let (id, body) = (request.id, ResponseBody::Refused(refusal.clone()));
                    return vec![Packet::Response(*party, Response { id, body })];
                }
            }
            Packet::Response(party, response) if Some(response.id) == request_id.get() => {
                may_answer[party.to_index()].set(false)
            }
            _ => {}
        }
        vec![packet]
    };
    cluster.run_with_edits(edit_packet, steps).await
}

#[tokio::test(start_paused = true)]
async fn a_request_ends_if_its_answers_split_because_the_series_has_ended_meanwhile() {
    let cluster = &Cluster::start_default().await;
    let job = &(cluster.create_job(&build_parameters("daily")).await).unwrap();
    let (id, unknown) = (job.get_id(), Refusal::UnknownJob(job.get_id()));
    cluster.submit_input(job, 0, 100).await.unwrap();
    for refusal in [unknown.clone(), Refusal::SeriesEnded(id.clone())] {
        let is_selected = |body: &_| matches!(body, RequestBody::GetSlot(_));
        let submission =
            cluster.banks[0].submit_input(job, build_values(1), true, cluster.get_deadline());
        let outcome = run_with_superseded_answers(cluster, is_selected, &refusal, submission).await;
        assert_eq!(get_refusal(outcome), refusal);
    }
    let is_selected = |body: &_| matches!(body, RequestBody::CancelJob(..));
    let cancellation = cluster.desk.cancel_job(&id, cluster.get_deadline());
    let outcome = run_with_superseded_answers(cluster, is_selected, &unknown, cancellation).await;
    assert_eq!(get_refusal(outcome), unknown);
}
