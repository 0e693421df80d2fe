//! Saving, repeating and replacing inputs.

use std::time::Duration;

use bytes::Bytes;
use quorate_api::limits::MAX_REVISION_COUNT;
use quorate_api::refusal::Refusal;
use quorate_api::request::{InputProposal, RequestBody, ResponseBody};

use quorate_api::transfer::{BundleData, TransferId, TransferRange};
use quorate_circuit::Program;
use quorate_client::{Channel, ClientError, Environment, InputReceipt, Job, PolicyViolation};
use quorate_component::storage::BlobName;
use quorate_protocol::message::Message;
use quorate_types::ids::{BankId, Digest, PartyId};

use crate::amendments::choose_parameters;
use crate::cluster::{
    Cluster, JOB_DEADLINE, build_parameters, build_values, get_refusal, get_total, sleep_seconds,
};
use crate::world::{LATENCY, Packet};

/// Returns a whole upload as one range.
pub fn build_range(job: &Job, bank: u16, header: Bytes, parts: Vec<Bytes>) -> TransferRange {
    let id = TransferId {
        attempt: 0,
        header: Digest::from_bytes(&header),
        bank: BankId(bank),
        job: job.get_id(),
    };
    let part_lists = vec![parts];
    let data = BundleData { header, part_lists }.into_payloads().remove(0);
    let query = TransferRange::new_query(id, data.len() as u64);
    TransferRange { data, ..query }
}

/// Returns an upload in the name of `bank` of the saved input of `receipt`.
fn rebuild_upload(cluster: &Cluster, job: &Job, bank: u16, receipt: &InputReceipt) -> RequestBody {
    let world = cluster.lock_world();
    let blobs = &world.nodes[receipt.bank.to_index()].blobs;
    let mut contents = (receipt.record.bundle.iter_content())
        .map(|blob| blobs[&BlobName::Content(blob.digest)].clone());
    let header = contents.next().unwrap();
    RequestBody::Transfer(Box::new(build_range(job, bank, header, contents.collect())))
}

#[tokio::test(start_paused = true)]
async fn equal_amounts_succeed_and_other_amounts_need_a_replacement() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let first = cluster.submit_input(&job, 0, 100).await.unwrap();
    first.verify(&cluster.roster).unwrap();
    assert_eq!(
        cluster.submit_input(&job, 0, 100).await.unwrap().record,
        first.record
    );
    assert_eq!(
        get_refusal(cluster.submit_input(&job, 0, 200).await),
        Refusal::AlreadySubmitted(job.get_id())
    );
    assert_eq!(
        cluster.replace_input(&job, 0, 200).await.unwrap().revision,
        1
    );
    assert_eq!(
        get_refusal(cluster.submit_input(&job, 0, 100).await),
        Refusal::AlreadySubmitted(job.get_id())
    );
    cluster.submit_inputs(&job, 1..4, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 203);
    assert_eq!(
        cluster.submit_input(&job, 0, 200).await.unwrap().revision,
        1
    );
    assert_eq!(
        get_refusal(cluster.replace_input(&job, 0, 300).await),
        Refusal::JobClosed(job.get_id())
    );
}

#[tokio::test(start_paused = true)]
async fn parties_cannot_tell_that_a_replacement_restores_earlier_amounts() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let first = cluster.submit_input(&job, 0, 100).await.unwrap();
    cluster.replace_input(&job, 0, 200).await.unwrap();
    let restored = cluster.replace_input(&job, 0, 100).await.unwrap();
    assert_eq!(restored.revision, 2);
    assert_ne!(restored.record.amounts_tag, first.record.amounts_tag);
}

#[tokio::test(start_paused = true)]
async fn concurrent_clients_of_one_bank_agree_on_one_input() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let (left, right) = tokio::join!(
        cluster.submit_input(&job, 0, 100),
        cluster.submit_input(&job, 0, 200)
    );
    assert_ne!(left.is_ok(), right.is_ok());
    let expected = if left.is_ok() { 100 } else { 200 };
    let (left, right) = tokio::join!(
        cluster.submit_input(&job, 1, 1),
        cluster.submit_input(&job, 1, 1)
    );
    assert_eq!(left.unwrap().record, right.unwrap().record);
    let (left, right) = tokio::join!(
        cluster.replace_input(&job, 2, 10),
        cluster.replace_input(&job, 2, 20)
    );
    let last = if left.unwrap().revision > right.unwrap().revision {
        10
    } else {
        20
    };
    assert_eq!(cluster.wait_for_total(&job).await, expected + 1 + last);
}

#[tokio::test(start_paused = true)]
async fn a_commit_near_the_deadline_succeeds_exactly_if_it_is_in_the_plan() {
    let cluster = Cluster::start_default().await;
    let mut outcomes = Vec::new();
    for step_count in 0..6 {
        let job = cluster
            .create_job(&build_parameters(&format!("race-{step_count}")))
            .await
            .unwrap();
        cluster.submit_inputs(&job, 0..3, 1).await;
        // An absent bank keeps the job open, so only one of bank 0's replacement and bank 3 races.
        let (bank, replaced_amount) = if step_count % 2 == 0 { (0, 1) } else { (3, 0) };
        let client = &cluster.banks[bank];
        let input = client
            .store_input(&job, build_values(100), true, cluster.get_deadline())
            .await
            .unwrap();
        let remaining = job.instance.get_deadline() - client.compute_deadline(Duration::ZERO);
        tokio::time::sleep(remaining - LATENCY * step_count).await;
        let outcome = client.commit_input(input, cluster.get_deadline()).await;
        outcomes.push(outcome.is_ok());
        if outcome.is_ok() {
            assert_eq!(cluster.wait_for_total(&job).await, 103 - replaced_amount);
        } else {
            assert_eq!(get_refusal(outcome), Refusal::JobClosed(job.get_id()));
            assert_eq!(cluster.wait_for_total(&job).await, 3);
        }
    }
    assert!(
        outcomes.contains(&true) && outcomes.contains(&false),
        "{outcomes:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn the_last_allowed_revision_ends_the_slot() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    for amount in 1..=MAX_REVISION_COUNT {
        cluster.replace_input(&job, 0, amount.into()).await.unwrap();
    }
    assert_eq!(
        get_refusal(cluster.replace_input(&job, 0, 99).await),
        Refusal::TooManyRevisions
    );
    cluster.submit_inputs(&job, 1..4, 0).await;
    assert_eq!(
        cluster.wait_for_total(&job).await,
        MAX_REVISION_COUNT.into()
    );
}

#[tokio::test(start_paused = true)]
async fn a_slot_takes_only_its_own_banks_stored_bundle() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let receipt = cluster.submit_input(&job, 0, 1).await.unwrap();
    let build_upload = |bank| rebuild_upload(&cluster, &job, bank, &receipt);
    let proposal = InputProposal::Input(receipt.record.clone());
    let commit = cluster.build_commit(1, (job.get_id(), 0), proposal, true);
    deliver_commit(&cluster, 1, commit.clone()).await;
    for request in [build_upload(0), build_upload(1), commit] {
        match (&request, cluster.send_request(1, request.clone()).await) {
            (RequestBody::Transfer(_), ResponseBody::Refused(Refusal::InvalidRequest(_)))
            | (RequestBody::CommitInput { .. }, ResponseBody::InputMissing) => {}
            (_, response) => panic!("{response:?}"),
        }
        let response = cluster.send_request(cluster.banks.len(), request).await;
        assert!(
            matches!(response, ResponseBody::Refused(Refusal::NotBank)),
            "{response:?}"
        );
    }
    let status = cluster
        .desk
        .get_status(&job.get_id(), cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(status.submitted_banks, ["bank-01"]);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_for_a_job_outside_the_policy_or_for_invalid_values() {
    let cluster = Cluster::start_default().await;
    let mut for_other_bank = build_parameters("recipient");
    for_other_bank.recipients = vec!["bank-02".to_owned()];
    let mut all_totals = build_parameters("totals");
    let Program::Report(report) = &mut all_totals.program else {
        panic!("expected a report")
    };
    report.top_count = 1001;
    let valid = cluster
        .create_job(&build_parameters("valid"))
        .await
        .unwrap();
    for (parameters, expected) in [
        (
            for_other_bank,
            PolicyViolation::Recipient("bank-02".to_owned()),
        ),
        (all_totals, PolicyViolation::AllTotals),
    ] {
        let job = cluster.create_job(&parameters).await.unwrap();
        let blob_counts = cluster.count_blobs();
        let error = cluster.submit_input(&job, 0, 1).await.unwrap_err();
        assert!(
            matches!(&error, ClientError::Policy(_, violation) if *violation == expected),
            "{error}"
        );
        assert_eq!(
            cluster
                .submit_input(&valid, 0, i64::MAX)
                .await
                .unwrap_err()
                .get_exit_status(),
            2
        );
        sleep_seconds(1).await;
        assert_eq!(cluster.count_blobs(), blob_counts);
    }
}

/// Returns the exit status of a submission that fails because of full disks.
async fn submit_to_full_disks(cluster: &Cluster, job: &Job, bank: usize, amount: i64) -> u8 {
    let client = &cluster.banks[bank];
    let deadline = client.compute_deadline(JOB_DEADLINE / 3);
    let error = (client
        .submit_input(job, build_values(amount), false, deadline)
        .await)
        .unwrap_err();
    assert!(error.to_string().ends_with("the disk is full"), "{error}");
    error.get_exit_status()
}

#[tokio::test(start_paused = true)]
async fn full_disks_refuse_an_input_and_lose_nothing() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    let set_disks_full = |is_full| {
        cluster.lock_world().nodes[..2]
            .iter_mut()
            .for_each(|node| node.is_disk_full = is_full)
    };
    cluster.submit_inputs(&job, 0..2, 1).await;
    set_disks_full(true);
    // The first attempt has been proposed, so its outcome is unknown, also to its repetition.
    for _ in 0..2 {
        assert_eq!(submit_to_full_disks(&cluster, &job, 2, 5).await, 3);
    }
    set_disks_full(false);
    cluster.submit_input(&job, 2, 7).await.unwrap();
    tokio::time::sleep(JOB_DEADLINE).await;
    let result = cluster
        .desk
        .get_result(&job, false, cluster.get_deadline())
        .await
        .unwrap();
    assert_eq!(get_total(&result), 9);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_arrives_after_the_plan_needs_no_repair() {
    let cluster = Cluster::start_default().await;
    let job = cluster
        .create_job(&build_parameters("daily"))
        .await
        .unwrap();
    cluster.submit_inputs(&job, 0..3, 1).await;
    // The first party gets the last input neither from the bank nor by repair.
    let drop_blobs = async {
        loop {
            tokio::time::sleep(LATENCY / 4).await;
            cluster.lock_world().packets.retain(|packet| {
                !matches!(
                    packet,
                    Packet::Message(_, PartyId(0), Message::Directory(_))
                )
            });
        }
    };
    let finish_job = async {
        let receipt = cluster.submit_input(&job, 3, 1).await.unwrap();
        assert_eq!(cluster.wait_for_total(&job).await, 4);
        rebuild_upload(&cluster, &job, 3, &receipt)
    };
    let upload = tokio::select! {
        upload = drop_blobs => upload,
        upload = finish_job => upload,
    };
    let blob_counts = cluster.count_blobs();
    assert!(blob_counts[0] < blob_counts[1]);
    let response = cluster.send_request(3, upload).await;
    assert!(
        matches!(response, ResponseBody::Transfer(_)),
        "{response:?}"
    );
    let blob_counts = cluster.count_blobs();
    assert_eq!(blob_counts[0], blob_counts[1]);
}

/// Sends `commit` in the name of `bank` to all parties, and waits for the first party's answer.
async fn deliver_commit(cluster: &Cluster, bank: usize, commit: RequestBody) {
    let mut channel = cluster.build_environment(bank).open_channel();
    channel.send_request(cluster.roster.get_parties(), &commit);
    cluster.send_request(bank, commit).await;
}

/// Lets a replacement of bank 0 time out, and returns its commit request, which no party received.
async fn intercept_commit(cluster: &Cluster, job: &Job, amount: i64) -> RequestBody {
    let client = &cluster.banks[0];
    let input = client.store_input(job, build_values(amount), true, cluster.get_deadline());
    let input = input.await.unwrap();
    let outcome = client.commit_input(input, client.compute_deadline(Duration::ZERO));
    assert_eq!(outcome.await.unwrap_err().get_exit_status(), 3);
    let mut commit = None;
    cluster.lock_world().packets.retain(|packet| match packet {
        Packet::Request(.., request) if matches!(request.body, RequestBody::CommitInput { .. }) => {
            commit = Some(request.body.clone());
            false
        }
        _ => true,
    });
    commit.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_replacement_that_timed_out_never_overwrites_a_later_successful_submission() {
    let cluster = Cluster::start_default().await;
    for (amount, is_replacement) in [(100, false), (100, true), (300, true)] {
        let parameters = build_parameters(&format!("job-{amount}-{is_replacement}"));
        let job = cluster.create_job(&parameters).await.unwrap();
        cluster.submit_input(&job, 0, 100).await.unwrap();
        let delayed_commit = intercept_commit(&cluster, &job, 200).await;
        cluster.banks[0]
            .submit_input(
                &job,
                build_values(amount),
                is_replacement,
                cluster.get_deadline(),
            )
            .await
            .unwrap();
        deliver_commit(&cluster, 0, delayed_commit).await;
        cluster.submit_inputs(&job, 1..4, 0).await;
        assert_eq!(cluster.wait_for_total(&job).await, amount.into());
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_amounts_that_lose_to_a_delayed_replacement_are_uploaded_again_or_refused() {
    let cluster = Cluster::start_default().await;
    for is_replacement in [false, true] {
        let parameters = build_parameters(&format!("job-{is_replacement}"));
        let job = cluster.create_job(&parameters).await.unwrap();
        cluster.submit_input(&job, 0, 100).await.unwrap();
        let delayed_commit = intercept_commit(&cluster, &job, 200).await;
        let (client, deadline) = (&cluster.banks[0], cluster.get_deadline());
        let input = client.store_input(&job, build_values(100), is_replacement, deadline);
        let input = input.await.unwrap();
        deliver_commit(&cluster, 0, delayed_commit).await;
        let outcome = client.commit_input(input, deadline).await;
        cluster.submit_inputs(&job, 1..4, 0).await;
        let total = cluster.wait_for_total(&job).await;
        if is_replacement {
            assert_eq!((outcome.unwrap().revision, total), (2, 100));
        } else {
            let expected = Refusal::AlreadySubmitted(job.get_id());
            assert_eq!((get_refusal(outcome), total), (expected, 200));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_amounts_use_no_revision_and_store_no_blob() {
    let cluster = Cluster::start_default().await;
    let mut parameters = build_parameters("daily");
    parameters.deadline = Duration::from_secs(600);
    let job = cluster.create_job(&parameters).await.unwrap();
    let first = cluster.submit_input(&job, 0, 100).await.unwrap();
    let blob_counts = cluster.count_blobs();
    for _ in 0..=MAX_REVISION_COUNT {
        let receipt = cluster.replace_input(&job, 0, 100).await.unwrap();
        receipt.verify(&cluster.roster).unwrap();
        assert_eq!((receipt.revision, &receipt.record), (0, &first.record));
    }
    assert_eq!(cluster.count_blobs(), blob_counts);
    let replacement = cluster.replace_input(&job, 0, 200).await.unwrap();
    assert_eq!(replacement.revision, 1);
    cluster.submit_inputs(&job, 1..4, 0).await;
    assert_eq!(cluster.wait_for_total(&job).await, 200);
}

#[tokio::test(start_paused = true)]
async fn retries_during_full_disks_do_not_lock_a_bank_out() {
    let cluster = Cluster::start_default().await;
    let mut parameters = build_parameters("daily");
    parameters.deadline = 120 * JOB_DEADLINE;
    let job = cluster.create_job(&parameters).await.unwrap();
    let set_disks_full = |is_full| {
        (cluster.lock_world().nodes[..2].iter_mut()).for_each(|node| node.is_disk_full = is_full)
    };
    set_disks_full(true);
    for amount in 0..300 {
        submit_to_full_disks(&cluster, &job, 3, amount).await;
    }
    set_disks_full(false);
    cluster.submit_inputs(&job, 0..4, 69).await;
    assert_eq!(cluster.wait_for_total(&job).await, 4 * 69);
}

#[tokio::test(start_paused = true)]
async fn progress_extends_the_deadline_of_a_slow_upload() {
    const ROW_COUNT: usize = 20_000;
    const TIMEOUT: Duration = Duration::from_secs(1);
    let cluster = Cluster::start_default().await;
    let rows = String::from_iter((0..ROW_COUNT).map(|index| format!("C{index},name\n")));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("counterparty_id,name\n{rows}")).unwrap();
    let list = quorate_files::CounterpartyList::read_file(file.path()).unwrap();
    let parameters = quorate_client::JobParameters::new_report(
        "daily".parse().unwrap(),
        list,
        &Default::default(),
    );
    let job = cluster.create_job(&parameters.unwrap()).await.unwrap();
    // The ranges from the client reach its party at about three per second.
    let delay_ranges = async {
        let mut delayed = std::collections::VecDeque::new();
        tokio::time::sleep(LATENCY / 2).await;
        for step in 0u32.. {
            tokio::time::sleep(LATENCY).await;
            let packets = &mut cluster.lock_world().packets;
            for packet in std::mem::take(packets) {
                match &packet {
                    Packet::Request(.., request) if request.is_upload() => {
                        delayed.push_back(packet)
                    }
                    _ => packets.push_back(packet),
                }
            }
            if step.is_multiple_of(15) {
                packets.extend(delayed.pop_front());
            }
        }
    };
    let submit_twice = async {
        let client = &cluster.banks[0];
        let deadline = client.compute_deadline(TIMEOUT);
        let outcome = client
            .submit_input(&job, vec![1; ROW_COUNT], false, deadline)
            .await;
        assert_eq!(outcome.unwrap_err().get_exit_status(), 3);
        sleep_seconds(10).await;
        let client = client.clone().with_progress_timeout(TIMEOUT);
        let deadline = client.compute_deadline(TIMEOUT);
        let receipt = client
            .submit_input(&job, vec![2; ROW_COUNT], false, deadline)
            .await;
        assert!(receipt.unwrap().record.committed_at > deadline + TIMEOUT);
    };
    tokio::select! {
        () = delay_ranges => {}
        () = submit_twice => {}
    }
}

/// Each submission has a new client, and the party that answers first has missed the earlier ones.
#[tokio::test(start_paused = true)]
async fn a_restarted_server_does_not_repeat_the_bundle_of_a_replaced_input() {
    let cluster = &Cluster::start_default().await;
    let mut parameters = build_parameters("job");
    parameters.deadline = Duration::from_secs(600);
    let job = cluster.create_job(&parameters).await.unwrap();
    let submit_input = async |amount| {
        let server = (cluster.banks[1].clone()).without_cache_writes([7; 32].into());
        let receipt = server.submit_input(&job, build_values(amount), true, cluster.get_deadline());
        receipt.await.unwrap().record.bundle
    };
    let submit_inputs = async {
        cluster.lock_world().nodes[0].ignores_clients = true;
        let first = submit_input(1).await;
        submit_input(2).await;
        cluster.lock_world().nodes[0].ignores_clients = false;
        assert_ne!(submit_input(1).await, first);
    };
    let is_dropped =
        |_, receiver, message: &Message| receiver == 0 && matches!(message, Message::Register(_));
    cluster.run_with_drops(is_dropped, submit_inputs).await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_server_repeats_the_bundle_of_an_unsaved_input_and_a_running_one_does_not() {
    for is_dealt in [false, true] {
        let parameters = choose_parameters(is_dealt);
        let cluster = &Cluster::start_with_parameters(parameters, Default::default()).await;
        let job = cluster.create_job(&build_parameters("job")).await.unwrap();
        let start_server = || (cluster.banks[0].clone()).without_cache_writes([7; 32].into());
        for (amount, is_restarted) in [(5, true), (6, true), (7, false)] {
            let (mut server, deadline) = (start_server(), cluster.get_deadline());
            let stored = server.store_input(&job, build_values(amount), true, deadline);
            stored.await.unwrap();
            sleep_seconds(1).await;
            let blobs = cluster.lock_world().nodes[1].blobs.clone();
            if is_restarted {
                server = start_server();
            }
            let receipt = server.submit_input(&job, build_values(amount), true, deadline);
            let header = BlobName::Content(receipt.await.unwrap().record.bundle.header.digest);
            assert_eq!(blobs.contains_key(&header), is_restarted);
        }
        cluster.submit_inputs(&job, 1..4, 1).await;
        assert_eq!(cluster.wait_for_total(&job).await, 10);
        cluster.stop_parties(0..4);
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_starts_again_if_the_parties_have_received_corrupted_bytes() {
    let cluster = Cluster::start_default().await;
    let job = cluster.create_job(&build_parameters("daily")).await;
    let job = job.unwrap();
    cluster.stop_parties([0]);
    // Each party gets the first transfer as a forwarder with faulty memory would leave it.
    let corrupt_range = |mut packet| {
        if let Packet::Request(_, _, request) = &mut packet
            && let RequestBody::Transfer(range) = &mut request.body
            && range.id.attempt == 0
            && let Some((_, prefix)) = range.data.split_last()
        {
            range.data = [prefix, &[0x5a]].concat().into();
        }
        vec![packet]
    };
    let submission = cluster.submit_input(&job, 0, 100);
    (cluster.run_with_edits(corrupt_range, submission).await).unwrap();
    cluster.submit_inputs(&job, 1..4, 1).await;
    assert_eq!(cluster.wait_for_total(&job).await, 103);
}
