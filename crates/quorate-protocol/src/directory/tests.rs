//! Job IDs, and snapshots of the formats that are stored in registers or signed.

use bytes::Bytes;
use ed25519_dalek::Signer;
use quorate_api::content_id::ContentId;
use quorate_api::plan::{BundleId, Closing, InputRecord, JobFailure, Plan, SlotValue};
use quorate_api::refusal::Refusal;
use quorate_api::request::{
    InputProposal, Request, RequestBody, Response, ResponseBody, SlotStatus,
};
use quorate_api::specification::{Definition, JobInstance, Recipient, Series, Specification};
use quorate_types::identity::Identity;
use quorate_types::ids::{BankId, MemberId, encode_value};
use quorate_types::signed::{Signable, Signed};
use quorate_types::time::Timestamp;
use rand::SeedableRng;

use super::CarriedInputs;
use super::job_id::{JobRegister, JobRegisters};
use super::retention::Tombstone;
use super::*;
use quorate_types::roster::Roster;

fn build_series() -> Series {
    Series::new(Duration::from_secs(3600), Duration::from_secs(7200))
}

pub(crate) fn build_plan() -> Plan {
    let content = ContentId::from_bytes(b"content");
    let specification = Specification {
        waits_for_deadline: false,
        is_filtered_first: false,
        has_fixed_minimum: false,
        has_signed_slots: false,
        list_columns: None,
        has_coded_inputs: false,
        list_program: None,
        kept_options: Default::default(),
        origin: Default::default(),
        id: "hourly".parse().unwrap(),
        program: content,
        counterparties: Some(content),
        recipients: vec![Recipient {
            member: MemberId(4),
            view: 1,
        }],
        roster_version: 0,
        suppliers: (0..2).map(BankId).collect(),
        deadline: Duration::from_secs(600),
        min_bank_count: 3,
        currency: Some("EUR".to_owned()),
        as_of: Some(Timestamp(5)),
        series: Some(build_series().with_start_at_creation()),
    };
    let definition = Definition {
        specification,
        created_at: Timestamp(7),
    };
    let record = InputRecord {
        approved_recipients: Vec::new(),
        is_upgraded: false,
        missed_occurrence: None,
        file_commitment: None,
        terms: None,
        bundle: BundleId {
            header: content,
            parts: vec![content],
        },
        amounts_tag: Digest([9; 32]),
        skip_flag: Default::default(),
        committed_at: Timestamp(8),
        occurrence: Some(2),
    };
    // The signature and the closing are those of release 0.3.0.
    let (signer, identity) = (MemberId(4), Identity::from_secret_bytes(&[1; 32]));
    let message = Digest::from_value(Definition::CONTEXT, &(signer, &definition));
    let signature = identity.get_signing_key().sign(&message.0);
    Plan {
        excluded_banks: Default::default(),
        job: JobInstance {
            definition: Signed {
                signer,
                value: definition,
                signature,
            },
            occurrence: Some(2),
        },
        closing: Closing::Run {
            key_epoch: 6,
            roster: None,
        },
        inputs: vec![Some(record), None],
    }
}

#[test]
fn job_ids_round_trip_and_invalid_ones_are_refused() {
    for text in ["a", "EOD-2027_01.06:17", "hourly@17", &"x".repeat(64)] {
        let id: JobId = text.parse().unwrap();
        assert_eq!(id.to_string(), text);
        assert_eq!(JobId::from_group(&id.to_group()), Some(id));
    }
    for text in [
        "",
        "@1",
        "a@",
        "a@0",
        "a@1@2",
        "a b",
        "../a",
        "a\n",
        "é",
        &"x".repeat(65),
    ] {
        assert!(text.parse::<JobId>().is_err(), "{text:?}");
        assert!(postcard::from_bytes::<JobId>(&encode_value(&text)).is_err());
    }
}

#[test]
fn register_keys_and_values_keep_their_format() {
    let plan = build_plan();
    for (register, expected) in [
        (JobRegister::Definition, "00000000"),
        (JobRegister::Closing, "01000000"),
        (
            JobRegister::Slot {
                bank: 1499,
                position: 2,
            },
            "0202db0b00",
        ),
        (JobRegister::Restatement { position: 3 }, "03030000"),
        (JobRegister::Amendment { position: 4 }, "04040000"),
        (
            JobRegister::Preparation {
                compiler_version: 1,
                amendment_count: 5,
                attempt: 6,
            },
            "40050601",
        ),
        (JobRegister::FollowUp { position: 5 }, "05050000"),
        (JobRegister::EndTime, "41000000"),
        (JobRegister::Outcome, "80000000"),
        (
            JobRegister::Dealing {
                compiler_version: 2,
                amendment_count: 7,
                index: 8,
            },
            "81070802",
        ),
    ] {
        let key = plan.job.get_id().to_register_key(register);
        assert_eq!(&key.group[..], b"jhourly@2");
        assert_eq!(hex::encode(encode_value(&key.index)), expected);
        assert_eq!(JobRegister::from_index(key.index), Some(register));
    }
    let record = plan.inputs[0].clone().unwrap();
    let slot_values = [
        SlotValue::Fresh(record.clone()),
        SlotValue::Carried(record),
        SlotValue::Closed,
        SlotValue::Confirmed { nonce: 5 },
    ];
    assert_eq!(
        slot_values.map(|value| encode_value(&value)[0]),
        [0, 1, 2, 3]
    );
    assert_eq!(
        encode_value(&Tombstone(Closing::Cancelled { ends_series: true })),
        [1, 1]
    );
    assert_eq!(
        format!(
            "{:?} {:?}",
            plan.job.compute_digest(),
            plan.compute_digest()
        ),
        "61a65204b429fbea a024e3b7e03830d4"
    );
}

#[test]
fn a_new_plan_names_its_roster_and_runs_in_no_other() {
    let parameters = quorate_math::SharingParameters::new(3, 1).unwrap();
    let (roster, _) =
        Roster::generate_local(parameters, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let (roster, mut plan) = (&roster, build_plan());
    assert_eq!(encode_value(&plan.closing), [0, 6]);
    plan.closing = Closing::new_run(roster, 6);
    let encoded = [&[2, 6][..], &roster.get_fingerprint().0].concat();
    assert_eq!(encode_value(&plan.closing), encoded);
    assert_eq!(postcard::from_bytes(&encoded), Ok(plan.closing));
    assert_ne!(plan.compute_digest(), build_plan().compute_digest());
    assert!(!plan.names_other_roster(roster));
    plan.closing = Closing::Run {
        key_epoch: 6,
        roster: Some(Digest([1; 32])),
    };
    let failure = plan.check_runnable(roster).unwrap_err();
    assert_eq!(failure.to_string(), "the plan names another roster");
}

#[test]
fn the_minimum_of_fresh_inputs_counts_the_banks_that_were_added_to_a_series() {
    let parameters = quorate_math::SharingParameters::new(7, 3).unwrap();
    let (roster, _) =
        Roster::generate_local(parameters, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let mut plan = build_plan();
    let fresh = plan.inputs[0].clone();
    let carried = fresh.clone().map(|record| InputRecord {
        occurrence: Some(1),
        ..record
    });
    plan.inputs = [vec![fresh.clone(); 4], vec![carried; 3]].concat();
    let failure = plan.check_runnable(&roster).unwrap_err().to_string();
    assert!(failure.contains("at least 5"), "{failure}");
    plan.inputs[4] = fresh;
    assert_eq!(plan.check_runnable(&roster), Ok(6));
}

#[test]
fn requests_and_responses_keep_their_format() {
    let job: JobId = "a@2".parse().unwrap();
    let requests = [
        RequestBody::Withdraw,
        RequestBody::Transfer(Box::new(quorate_api::transfer::TransferRange {
            id: quorate_api::transfer::TransferId {
                attempt: 0,
                header: Digest([0x11; 32]),
                bank: BankId(2),
                job: job.clone(),
            },
            size_bytes: 9,
            offset: 4,
            purpose: quorate_api::transfer::Purpose::Forward,
            sequence: 3,
            has_successors: false,
            data: Bytes::from_static(b"p"),
        })),
        RequestBody::CommitInput {
            job: job.clone(),
            position: 1,
            proposal: Box::new(InputProposal::Confirmation { nonce: 5 }),
            signature: [0x22; 64].into(),
            reports_holding: true,
        },
        RequestBody::GetResult(job.clone()),
        RequestBody::GetPartyStatus,
    ];
    let responses = [
        ResponseBody::Refused(Refusal::NotRecipient(job)),
        ResponseBody::Slot(SlotStatus::default().into()),
        ResponseBody::Failed(JobFailure::Cancelled),
    ];
    let requests = requests.map(|body| hex::encode(encode_value(&Request { id: 7, body })));
    let responses = responses.map(|body| hex::encode(encode_value(&Response { id: 7, body })));
    assert_eq!(
        [requests.join(" "), responses.join(" ")].join(" "),
        concat!(
            "0700 07061111111111111111111111111111111111111111111111111111111111111111",
            "02036140320001090403000170 070703614032010105",
            "2222222222222222222222222222222222222222222222222222222222222222",
            "2222222222222222222222222222222222222222222222222222222222222222",
            "01 070a03614032 070c ",
            "07000a03614032 07050000000000000000000000000000000000 070b00"
        )
    );
}

#[test]
fn the_due_time_is_the_last_input_within_the_jobs_window_or_else_the_deadline() {
    let mut plan = build_plan();
    let (opening, deadline) = (plan.job.get_opening_time(), plan.job.get_deadline());
    assert_eq!(
        (opening, plan.get_supplier_due_time()),
        (Timestamp(3_600_000_007), deadline)
    );
    let within = opening + Duration::from_secs(1);
    for (committed_at, expected) in [
        (Timestamp(0), opening),
        (within, within),
        (Timestamp(u64::MAX), deadline),
    ] {
        plan.inputs[1] = plan.inputs[0].clone().map(|record| InputRecord {
            committed_at,
            ..record
        });
        assert_eq!(plan.get_supplier_due_time(), expected);
    }
}

#[test]
fn a_party_accepts_a_program_only_with_its_own_recipients_and_suppliers() {
    use quorate_circuit::Program;
    use quorate_circuit::custom::{Input, ProgramBuilder};

    let parameters = quorate_math::SharingParameters::new(3, 1).unwrap();
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (roster, _) = quorate_types::roster::Roster::generate_local(parameters, rng);
    let encode_program = |banks: [&str; 3]| {
        let mut builder = ProgramBuilder::new(banks);
        let array = builder
            .declare_input(Input::new("amount", [], 0..=1).with_bank(banks[1]))
            .unwrap();
        builder.declare_output("first", array, ["bank-01"]).unwrap();
        builder
            .declare_output("second", array, ["risk-desk"])
            .unwrap();
        encode_value(&Program::Custom(builder.build_program().unwrap()))
    };
    let is_accepted = |banks, supplier, member, view| {
        let specification = Specification {
            recipients: vec![Recipient {
                member: MemberId(member),
                view,
            }],
            suppliers: [BankId(supplier)].into_iter().collect(),
            counterparties: None,
            ..build_plan().job.get_specification().clone()
        };
        specification
            .decode_program(&roster, &encode_program(banks))
            .is_ok()
    };
    let banks = ["bank-01", "bank-02", "bank-03"];
    assert!(is_accepted(banks, 1, 0, 0) && is_accepted(banks, 1, 3, 1));
    for (member, view) in [(3, 0), (0, 1), (1, 0), (3, 2)] {
        assert!(!is_accepted(banks, 1, member, view));
    }
    assert!(!is_accepted(banks, 0, 3, 1));
    assert!(!is_accepted(["bank-02", "bank-01", "bank-03"], 1, 3, 1));
}

/// Returns the opening time, deadline and as-of time in minutes, for an hourly series with a
/// deadline of 10 minutes and an as-of time of minute 55.
fn get_schedule_minutes(series: Series, created_minute: u64, occurrence: u32) -> [u64; 3] {
    let mut job = build_plan().job;
    job.occurrence = Some(occurrence);
    let definition = &mut job.definition.value;
    definition.created_at = Timestamp(created_minute * MINUTE_US);
    definition.specification.as_of = Some(Timestamp(55 * MINUTE_US));
    definition.specification.series = Some(series);
    assert_eq!(postcard::from_bytes(&encode_value(&job)).as_ref(), Ok(&job));
    let as_of = job.get_as_of_time().unwrap();
    assert_eq!(job.find_by_as_of_time(as_of).as_ref(), Some(&job));
    assert_eq!(job.find_by_as_of_time(Timestamp(as_of.0 + 1)), None);
    [job.get_opening_time(), job.get_deadline(), as_of].map(|time| time.0 / MINUTE_US)
}

const MINUTE_US: u64 = 60_000_000;

#[test]
fn the_alignment_sets_the_schedule_of_a_series() {
    let start_at = |minute| build_series().with_start_time(Timestamp(minute * MINUTE_US));
    for (series, created_minute, first, second) in [
        (
            build_series().with_start_at_creation(),
            75,
            [75, 85, 55],
            [135, 145, 115],
        ),
        (build_series(), 75, [75, 85, 55], [120, 130, 115]),
        (build_series(), 117, [117, 120, 55], [120, 130, 115]),
        (start_at(65), 0, [65, 75, 55], [125, 135, 115]),
        (start_at(65), 190, [190, 200, 175], [245, 255, 235]),
    ] {
        let schedule = [1, 2].map(|number| get_schedule_minutes(series, created_minute, number));
        assert_eq!(schedule, [first, second], "{series:?}");
    }
}

#[test]
fn a_lagging_party_proposes_no_absence_behind_a_missed_occurrence_whose_source_is_deleted() {
    let (mut outbox, id) = (crate::action::Outbox::default(), fixture::get_job_id());
    let context = &mut fixture::create_context(&mut outbox);
    let resources = &mut fixture::create_resources(context);
    let (closing, directory) = (
        Closing::Run {
            key_epoch: 0,
            roster: None,
        },
        &mut resources.directory,
    );
    let range = amendments::MissedRange::new(2, 2, 0);
    directory.jobs.get_mut(&id).unwrap().missed_range = Some(range);
    let source = id.get_predecessor().unwrap().to_group().into();
    let tombstone = encode_value(&Tombstone(closing)).into();
    fixture::delete_group(&mut directory.registers, source, tombstone);
    let successor = JobInstance {
        occurrence: Some(3),
        ..build_plan().job
    };
    // The slots of occurrence 2, which other parties know, may carry an input.
    assert_eq!(
        CarriedInputs::new(directory).find_carried_value(&successor, 0),
        None
    );
    fixture::decide_plan(context, resources, closing);
    let value = CarriedInputs::new(&resources.directory).find_carried_value(&successor, 0);
    assert_eq!(value, Some(SlotValue::Closed));
}

#[test]
fn a_decision_to_run_ends_no_slot_whose_last_input_is_late() {
    let (mut outbox, id) = (crate::action::Outbox::default(), fixture::get_job_id());
    let context = &mut fixture::create_context(&mut outbox);
    let resources = &mut fixture::create_resources(context);
    for (bank, missed_occurrence) in [(0, Some(1)), (1, None)] {
        let value = SlotValue::Fresh(InputRecord {
            missed_occurrence,
            ..build_plan().inputs[0].clone().unwrap()
        });
        let register = JobRegister::Slot { bank, position: 0 };
        fixture::decide_register(context, resources, register, &value);
    }
    // The timely input that has permitted this may still lose its register, and be proposed for the next.
    let closing = Closing::Run {
        key_epoch: 0,
        roster: None,
    };
    fixture::decide_register(context, resources, JobRegister::Closing, &closing);
    (resources.directory).advance_job(context, &mut resources.content, &id);
    let job = &resources.directory.jobs[&id];
    assert_eq!(
        [0, 1].map(|bank| job.is_end_permitted(JobRegister::Slot { bank, position: 1 })),
        [false, true]
    );
}
