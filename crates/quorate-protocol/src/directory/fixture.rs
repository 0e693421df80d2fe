//! The components of party 0 of 3, with one job whose registers a test decides.

use std::sync::Arc;

use bytes::Bytes;
use quorate_agreement::register::testing::Cluster;
use quorate_agreement::register::{RegisterKey, Registers, RemovalKind};
use quorate_api::coded_input::CodedParty;
use quorate_api::job_id::JobId;
use quorate_api::pairwise_keys::PairwiseKeys;
use quorate_api::plan::{Closing, SlotValue};
use quorate_circuit::Program;
use quorate_circuit::report::ReportParameters;
use quorate_component::storage::StoredState;
use quorate_engine::decided_plan::Certainty;
use quorate_engine::engine::{Engine, EngineConfig};
use quorate_engine::preparation::{MaskedBundles, Preparations};
use quorate_math::SharingParameters;
use quorate_transfer::content::Content;
use quorate_types::identity::Identity;
use quorate_types::ids::{PartyId, encode_value};
use quorate_types::roster::{Member, Roster};
use rand::SeedableRng;
use serde::Serialize;

use super::tests::build_plan;
use super::{DecodedProgram, Directory, Job, JobRegister, JobRegisters, KeyEpochs, ProgramLoader};
use crate::action::Outbox;
use crate::context::Context;
use crate::inputs::{InputSums, MaskedInputs, Reductions};
use crate::migration::register_index::migrate_index;
use crate::results::Results;
use crate::runs::{Outcomes, Resources};

pub(crate) fn get_job_id() -> JobId {
    build_plan().job.get_id()
}

/// Returns a context at the opening time of the job.
pub(crate) fn create_context(outbox: &mut Outbox) -> Context<'_> {
    Context::with_responsive_peers(build_plan().job.get_opening_time(), PartyId(0), 3, outbox)
}

pub(crate) fn generate_roster() -> (Roster, Vec<Identity>) {
    let parameters = SharingParameters::new(3, 1).unwrap();
    let (roster, identities) =
        Roster::generate_local(parameters, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let mut members = roster.list_members();
    let (name, keys) = (
        "recipient".to_owned(),
        Identity::from_secret_bytes(&[2; 32]).get_public_keys(),
    );
    members.push(Member { name, keys });
    (Roster::new(parameters, members).unwrap(), identities)
}

pub(crate) fn create_resources(context: &mut Context) -> Resources {
    let roster = Arc::new(generate_roster().0);
    let identity = Arc::new(Identity::from_secret_bytes(&[1; 32]));
    let stored = StoredState::default();
    let mut content = Content::new(context.now, &stored);
    let mut registers = Registers::new(
        context,
        (roster.clone(), identity.clone()),
        super::REMOVAL_RULES,
        &stored,
        migrate_index,
        [0; 32].into(),
    );
    let predecessor = get_job_id().get_predecessor().unwrap().to_group();
    let tombstone = encode_value(&Closing::Run {
        key_epoch: 0,
        roster: None,
    });
    delete_group(&mut registers, predecessor.into(), tombstone.into());
    let mut directory = Directory::new(
        context.now,
        super::Members::new(context.party, roster.clone().into(), identity.clone()),
        registers,
        KeyEpochs::new(None, None),
        &MaskedBundles,
        quorate_circuit::COMPILER_VERSION,
    );
    let mut job = Job::new(&directory.roster, build_plan().job, 3);
    job.keep_definition(context.now, &mut content);
    directory.programs.load_program(context, &mut content, &job);
    directory.jobs.insert(get_job_id(), job);
    directory.index_open_job(&get_job_id());
    let keys = Arc::new(PairwiseKeys::new(&roster, &identity, context.party));
    let random = &mut quorate_types::entropy::Entropy::from([0; 32]);
    let party = Arc::new(CodedParty::new(keys.clone(), random));
    Resources {
        directory,
        reductions: Reductions::new(party.clone(), &stored, random),
        content,
        outcomes: Outcomes::new(context.party, identity.clone()),
        inputs: Box::new(MaskedInputs::new(
            roster.clone().into(),
            identity.clone(),
            party,
        )),
        sums: InputSums::new(EngineConfig::default().memory_budget_bytes),
        preparations: Preparations::new(
            &MaskedBundles,
            context.party,
            roster.clone(),
            identity.clone(),
            [0; 32].into(),
        ),
        results: Results::new(keys, roster.get_epoch(), &stored),
        engine: Engine::new(
            EngineConfig::default(),
            &quorate_engine::engine::PRSS_PROPERTIES,
            roster.clone(),
            (
                PairwiseKeys::new(&roster, &identity, quorate_types::ids::PartyId(0)).into(),
                identity,
            ),
            &stored,
        ),
    }
}

pub(crate) fn delete_group(registers: &mut Registers, group: Bytes, tombstone: Bytes) {
    registers.apply_signed_removal(&[], RemovalKind::Expiry, (group, tombstone));
}

pub(crate) fn decide_register(
    context: &Context,
    resources: &mut Resources,
    register: JobRegister,
    value: &impl Serialize,
) {
    let (key, value) = (get_job_id().to_register_key(register), encode_value(value));
    (resources.directory).record_value(
        context,
        &mut resources.content,
        &key,
        &value,
        Certainty::Decided,
    );
}

/// Decides a plan without inputs.
pub(crate) fn decide_plan(context: &mut Context, resources: &mut Resources, closing: Closing) {
    decide_register(context, resources, JobRegister::Closing, &closing);
    for bank in 0..3 {
        let register = JobRegister::Slot { bank, position: 0 };
        decide_register(context, resources, register, &SlotValue::Closed);
    }
    assert!((resources.directory).advance_job(context, &mut resources.content, &get_job_id()));
}

/// Gives the job the program of a report.
pub(crate) fn install_report_program(directory: &mut Directory) {
    let program = Arc::new(Program::Report(ReportParameters::new(16, 2)));
    let decoded = (program.clone(), Arc::new(move || program.clone()) as _);
    let jobs = vec![(get_job_id(), directory.jobs[&get_job_id()].digest)];
    ProgramLoader::new(directory).install_program(DecodedProgram(jobs, Ok(decoded)), usize::MAX);
}

pub(crate) fn reject_program(directory: &mut Directory) {
    let jobs = vec![(get_job_id(), directory.jobs[&get_job_id()].digest)];
    ProgramLoader::new(directory)
        .install_program(DecodedProgram(jobs, Err("invalid".to_owned())), usize::MAX);
}

/// Replaces the registers by those of a synced party that has these `decisions`.
pub(crate) fn decide_with_peers(directory: &mut Directory, decisions: &[(RegisterKey, Vec<u8>)]) {
    let mut cluster = Cluster::start_cluster(3, 1);
    cluster.call_parties(0..3, |registers| {
        for (key, value) in decisions.iter().cloned() {
            registers.propose_value(key, value.into()).unwrap();
        }
    });
    cluster.run_for(1000);
    directory.registers = cluster.nodes[0].registers.take().unwrap();
}
