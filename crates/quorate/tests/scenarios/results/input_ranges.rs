//! Inputs of a user's program that are outside their declared ranges.

use quorate_api::input_upload::InputFormat;
use quorate_api::plan::{InputRecord, SlotValue};
use quorate_api::refusal::Refusal;
use quorate_api::request::{InputProposal, RequestBody, Response, ResponseBody};

use quorate_circuit::Program;
use quorate_circuit::custom::{Input, ProgramBuilder};
use quorate_client::{ClientError, Job, JobParameters, JobStatus};
use quorate_component::storage::BlobName;
use quorate_math::SharingParameters;
use quorate_protocol::directory::InputRefusal;
use quorate_sim::altered_client::alter_client;
use quorate_types::ids::{BankId, Digest, PartyId, encode_value};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

use crate::cluster::{Cluster, JOB_DEADLINE, get_refusal, sleep_seconds};
use crate::world::Packet;

/// Creates a job whose banks each supply `array_count` arrays. Its output is the square of the first one's total.
async fn start_job(parameters: SharingParameters, array_count: usize) -> (Cluster, Job) {
    let cluster = Cluster::start_with_parameters(parameters, Default::default()).await;
    let mut builder = ProgramBuilder::new(cluster.desk.get_bank_names());
    let arrays = Vec::from_iter((0..array_count).map(|index| {
        let input = Input::new(&format!("x{index}"), [3], -100..=100).with_default(0);
        builder.declare_input(input).unwrap()
    }));
    let totals = builder.sum_axes(arrays[0], &[0]).unwrap();
    let squares = builder.multiply_arrays(totals, totals).unwrap();
    (builder.declare_output("squares", squares, ["risk-desk"])).unwrap();
    let program = Program::Custom(builder.build_program().unwrap());
    let parameters = JobParameters {
        deadline: JOB_DEADLINE,
        min_bank_count: Some(0),
        ..JobParameters::new("squares".parse().unwrap(), program)
    };
    let job = cluster.create_job(&parameters).await.unwrap();
    let digest = job.instance.get_specification().program.digest;
    (cluster, job.with_approval(digest))
}

fn list_modes() -> [SharingParameters; 2] {
    let prss = SharingParameters::new(4, 1).unwrap();
    [prss, prss.with_dealt_randomness().unwrap()]
}

async fn get_status(cluster: &Cluster, job: &Job) -> JobStatus {
    let (id, deadline) = (job.get_id(), cluster.get_deadline());
    cluster.desk.get_status(&id, deadline).await.unwrap()
}

async fn wait_for_output(cluster: &Cluster, job: &Job) -> Vec<i64> {
    let result = cluster.wait_for_result(job).await.unwrap();
    result.to_outputs().unwrap().remove(0).values
}

/// Submits an element of bank-01 whose total with 3 has the square 2^62, which is 2 in the field.
async fn submit_invalid_input(cluster: &Cluster, job: &Job) -> Result<(), ClientError> {
    let (client, values) = (
        alter_client(cluster.banks[0].clone(), None),
        vec![(1 << 31) - 3, 0, 0],
    );
    let submission = client.submit_input(job, values, true, cluster.get_deadline());
    submission.await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn an_input_outside_its_declared_range_gives_no_wrong_output() {
    for parameters in list_modes() {
        let (cluster, job) = start_job(parameters, 1).await;
        cluster.submit_inputs(&job, 1..4, 1).await;
        sleep_seconds(1).await;
        // Only the job's record is added.
        let blob_counts = Vec::from_iter(cluster.count_blobs().iter().map(|count| count + 1));
        let outcome = submit_invalid_input(&cluster, &job).await;
        assert_eq!(wait_for_output(&cluster, &job).await, [9, 9, 0]);
        assert_eq!(get_refusal(outcome), Refusal::UnprovenRange(job.get_id()));
        assert_eq!(cluster.count_blobs(), blob_counts);
        let status = get_status(&cluster, &job).await;
        assert_eq!(
            [status.refused_banks, status.absent_banks],
            [["bank-01"]; 2]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_replacement_keeps_the_saved_input() {
    for parameters in list_modes() {
        let (cluster, job) = start_job(parameters, 1).await;
        cluster.submit_input(&job, 0, 100).await.unwrap();
        let outcome = submit_invalid_input(&cluster, &job).await;
        assert_eq!(get_refusal(outcome), Refusal::UnprovenRange(job.get_id()));
        cluster.submit_inputs(&job, 1..4, 100).await;
        assert_eq!(wait_for_output(&cluster, &job).await, [160_000, 160_000, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_most_arrays_are_saved_without_their_proof() {
    for parameters in list_modes() {
        let (cluster, job) = start_job(parameters, 256).await;
        let blob_count = cluster.count_blobs()[0];
        let submission =
            cluster.banks[0].submit_input(&job, vec![5; 3 * 256], false, cluster.get_deadline());
        submission.await.unwrap();
        assert_eq!(cluster.count_blobs()[0], blob_count + 1 + 256);
    }
}

#[tokio::test(start_paused = true)]
async fn a_status_names_a_bank_only_after_more_than_t_parties_have_refused_it() {
    let (cluster, job) = start_job(SharingParameters::new(7, 2).unwrap(), 1).await;
    let refusal = InputRefusal {
        job: job.get_id(),
        bank: BankId(4),
    };
    for (sender, expected) in [(0, vec![]), (1, vec![]), (1, vec![]), (2, vec!["bank-05"])] {
        for receiver in (0..7).filter(|&receiver| receiver != sender) {
            let packet =
                Packet::Message(PartyId(sender), PartyId(receiver), refusal.clone().into());
            cluster.lock_world().packets.push_back(packet);
        }
        sleep_seconds(1).await;
        // The quorum of the status has only one of the senders.
        (0..2).for_each(|party| cluster.lock_world().nodes[party].ignores_clients = true);
        assert_eq!(get_status(&cluster, &job).await.refused_banks, expected);
    }
}

/// With three parties, one refusal leaves no quorum.
#[tokio::test(start_paused = true)]
async fn a_client_does_not_believe_t_parties_that_refuse_its_proof() {
    let (cluster, job) = start_job(SharingParameters::new(3, 1).unwrap(), 1).await;
    let repaired_at = cluster.desk.compute_deadline(JOB_DEADLINE / 10);
    let refuse_upload = |packet| match packet {
        Packet::Response(
            party @ PartyId(0),
            Response {
                id,
                body: ResponseBody::Transfer(_),
            },
        ) if cluster.lock_world().now < repaired_at => {
            let body = ResponseBody::Refused(Refusal::UnprovenRange(job.get_id()));
            vec![Packet::Response(party, Response { id, body })]
        }
        packet => vec![packet],
    };
    let submission = cluster.submit_input(&job, 0, 1);
    (cluster.run_with_edits(refuse_upload, submission).await).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_proof_may_take_longer_than_the_progress_timeout() {
    let (cluster, job) = start_job(list_modes()[0], 1).await;
    let (world, timeout) = (cluster.build_environment(0).world, JOB_DEADLINE / 5);
    let client = cluster.banks[0].clone().with_progress_timeout(timeout);
    let client = client.with_upload_builder(move |format, identity, _, random| {
        let mut world = world.lock().unwrap();
        world.now = world.now + 2 * timeout;
        format.build_upload(identity, &[[0; 24]], random)
    });
    let deadline = client.compute_deadline(timeout);
    (client.submit_input(&job, vec![0; 3], false, deadline).await).unwrap();
}

/// Turns the records that clients propose into those of release 0.3.0.
fn downgrade_record(cluster: &Cluster, mut packet: Packet) -> Vec<Packet> {
    if let Packet::Request(client, _, request) = &mut packet
        && let RequestBody::CommitInput { proposal, .. } = &mut request.body
        && let InputProposal::Input(record) = &mut **proposal
    {
        record.skip_flag = Default::default();
        cluster.sign_commit(client.member.0.into(), &mut request.body);
    }
    vec![packet]
}

#[tokio::test(start_paused = true)]
#[ignore = "second tier"]
async fn inputs_of_an_earlier_release_are_tested_in_further_layers() {
    for (parameters, length) in list_modes()
        .into_iter()
        .flat_map(|mode| [(mode, 3), (mode, 200)])
    {
        let cluster = Cluster::start_with_parameters(parameters, Default::default()).await;
        let mut builder = ProgramBuilder::new(cluster.desk.get_bank_names());
        let values = builder
            .declare_input(Input::new("x", [length], 0..=200))
            .unwrap();
        let totals = builder.sum_axes(values, &[0]).unwrap();
        let (largest, _) = builder.find_top_k(totals, 1).unwrap();
        (builder.declare_output("largest", largest, ["risk-desk"])).unwrap();
        let program = builder.build_program().unwrap();
        assert_eq!(program.to_filtered().is_some(), length == 200);
        let mut layer_counts = Vec::new();
        for (name, edit_packet) in [
            ("new", (|_, packet| vec![packet]) as fn(_, _) -> _),
            ("old", downgrade_record),
        ] {
            let parameters =
                JobParameters::new(name.parse().unwrap(), Program::Custom(program.clone()));
            let job = cluster.create_job(&parameters).await.unwrap();
            let job = job.with_approval(quorate_client::compute_program_digest(&program));
            for bank in &cluster.banks {
                let values = Vec::from_iter(1..=length as i64);
                let submission = bank.submit_input(&job, values, false, cluster.get_deadline());
                let edit_packet = |packet| edit_packet(&cluster, packet);
                (cluster.run_with_edits(edit_packet, submission).await).unwrap();
            }
            assert_eq!(wait_for_output(&cluster, &job).await, [4 * length as i64]);
            layer_counts.push(get_status(&cluster, &job).await.layer);
        }
        assert!(layer_counts[0] < layer_counts[1], "{layer_counts:?}");
    }
}

/// Leaves the `elements` of bank-01 as release 0.3.0 could: stored without a range proof, and endorsed by t+1 parties.
async fn save_unproven_input(cluster: &Cluster, job: &Job, elements: [u64; 3]) {
    let (roster, digest) = (&cluster.roster, job.instance.compute_digest());
    let format = InputFormat {
        roster,
        bank: cluster.banks[0].get_member(),
        binding: digest.0,
        layout: &job.program.get_input_layout(0),
        ranges: &[],
    };
    let (part, random) = (
        elements.map(u64::to_le_bytes).concat(),
        &mut ChaCha20Rng::seed_from_u64(1),
    );
    let upload = (format.build_upload(&cluster.identities[0], &[part], random)).unwrap();
    for party in roster.get_parties().iter() {
        let index = party.to_index();
        cluster.stop_parties([index]);
        let blobs = (upload.data.get_parts(party).unwrap().iter()).chain([&upload.data.header]);
        let blobs = blobs.map(|blob| (BlobName::Content(Digest::from_bytes(blob)), blob.clone()));
        cluster.lock_world().nodes[index].blobs.extend(blobs);
        cluster.start_parties([index]);
    }
    sleep_seconds(1).await;
    let record = InputRecord {
        approved_recipients: Vec::new(),
        is_upgraded: false,
        missed_occurrence: None,
        file_commitment: None,
        bundle: upload.bundle,
        amounts_tag: Digest::default(),
        committed_at: cluster.lock_world().now,
        occurrence: None,
        terms: None,
        skip_flag: Default::default(),
    };
    let key = encode_value(&(
        b"r\x01\x02\x00",
        format!("j{}", job.get_id()),
        [2u8, 0, 0, 0],
    ));
    let vote = encode_value(&(
        [2u8, 0, 0, 1],
        encode_value(&SlotValue::Fresh(record)),
        [0u8, 1],
    ));
    for party in 0..=roster.get_parameters().threshold {
        cluster.stop_parties([party]);
        (cluster.lock_world().nodes[party].stored.records).insert(key.clone(), vote.clone().into());
        cluster.start_parties([party]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_invalid_input_of_an_earlier_release_fails_the_job_and_names_its_bank() {
    for parameters in list_modes() {
        let (cluster, job) = start_job(parameters, 1).await;
        save_unproven_input(&cluster, &job, [(1 << 31) - 3, 0, 0]).await;
        cluster.submit_inputs(&job, 1..4, 1).await;
        let outcome = cluster.wait_for_result(&job).await.unwrap().to_outputs();
        assert!(
            matches!(&outcome, Err(ClientError::JobFailed(_, failure)) if failure.to_string().contains("bank-01")),
            "{outcome:?}"
        );
    }
}
