//! A change that drops the unapproved input for which the retirement of the previous epoch waits.

use quorate_api::statement::Signatures;
use quorate_sim::Simulation;
use quorate_sim::history::FaultKind;
use quorate_sim::party_changes::PartyChange;
use quorate_types::ids::{BankId, BankSet, MemberId, PartyId, PartySet, encode_value};

use crate::common::{TestResult, select_parties};
use crate::input_resharing::{build_open_job, wait_for_inputs};
use crate::party_changes::{
    SECOND, TIMEOUT, finish_run, rekey_parties, start_parties, wait_for_retirement,
};

const SILENT_BANK: BankId = BankId(3);
/// The first byte of the record of a decided register.
const ENTRY_RECORD: u8 = 3;

/// Returns the change that gives [`SILENT_BANK`] a new key, with which it does not approve.
fn rekey_silent_bank() -> PartyChange {
    PartyChange {
        silent_banks: BankSet::from_iter([SILENT_BANK]),
        ..rekey_parties([3])
    }
}

fn wait_for_version(simulation: &mut Simulation, version: u32) -> TestResult {
    simulation.run_until("the change is signed", TIMEOUT, |simulation| {
        simulation.get_latest_roster().get_version() == version
    })
}

/// Returns the lists of at least 3 signatures in the registers of the handover that party 0 stores for the second epoch.
fn list_stored_signatures(simulation: &Simulation) -> Vec<Signatures> {
    let is_handover_key = |key: &[u8]| key.windows(2).any(|window| window == b"\x01h");
    let records = simulation.iter_records(PartyId(0), 1);
    (records.filter(|(key, _)| is_handover_key(key)))
        .flat_map(|(_, value)| (0..value.len()).map(|start| &value[start..]))
        .filter_map(|suffix| postcard::from_bytes::<Signatures>(suffix).ok())
        .filter(|signatures| signatures.0.len() >= 3)
        .collect()
}

#[test]
fn an_altered_party_gets_no_input_erased_after_a_withdrawal() -> TestResult {
    for step in 2..20 {
        let simulation = &mut start_parties(4, 1)?;
        simulation.start_job(build_open_job("open", 4, 50 * SECOND));
        wait_for_inputs(simulation, 3)?;
        simulation.start_party_changes(&[rekey_silent_bank()]);
        wait_for_version(simulation, 1)?;
        simulation.run_for(10 * SECOND);
        let change = PartyChange {
            removed: select_parties([2]),
            silent_banks: BankSet::from_iter([SILENT_BANK]),
            drops_unapproved_inputs: true,
            ..PartyChange::default()
        };
        simulation.start_withdrawn_change(&change, step * SECOND / 4);
        simulation.run_for(15 * SECOND);
        let certificates = list_stored_signatures(simulation);
        if certificates.is_empty() || simulation.get_latest_roster().get_version() > 1 {
            continue;
        }
        // The old parties have signed, and the change is withdrawn. Party 0 publishes the signatures as their retirement.
        for certificate in certificates {
            let (known_version, empty_list) = (1u32, Vec::<u8>::new());
            let update = (known_version, &empty_list, Some(certificate), &empty_list);
            simulation.send_chain_answer(MemberId(0), &encode_value(&(update, &empty_list)));
        }
        simulation.run_for(10 * SECOND);
        assert_eq!(simulation.list_unerased_machines(), select_parties(0..4));
        simulation.start_approval(SILENT_BANK);
        wait_for_retirement(simulation, 1, PartySet::default())?;
        return finish_run(simulation, 1);
    }
    panic!("no withdrawal has followed the signatures of the old parties");
}

/// The job names an input that the first change has dropped, and whose bank has approved since.
#[test]
fn a_restart_that_forgets_a_denial_freezes_no_roster() -> TestResult {
    let simulation = &mut start_parties(7, 2)?;
    simulation.start_job(build_open_job("earlier", 7, 10 * TIMEOUT));
    wait_for_inputs(simulation, 6)?;
    simulation.start_party_changes(&[PartyChange {
        silent_banks: BankSet::from_iter([BankId(2)]),
        drops_unapproved_inputs: true,
        ..rekey_parties([0])
    }]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    let removed = select_parties(4..7);
    simulation.start_party_changes(&[PartyChange {
        removed,
        threshold: Some(1),
        ..rekey_silent_bank()
    }]);
    wait_for_version(simulation, 2)?;
    simulation.run_for(20 * SECOND);
    assert_eq!(simulation.list_unerased_machines(), select_parties(0..7));

    simulation.start_party_changes(&[PartyChange {
        silent_banks: BankSet::from_iter([SILENT_BANK]),
        drops_unapproved_inputs: true,
        ..rekey_parties([1])
    }]);
    let decision_key = encode_value(&("m3", [0u8; 4]));
    simulation.run_until("the change is decided", TIMEOUT, |simulation| {
        (simulation.iter_records(PartyId(0), 2))
            .any(|(key, value)| key.ends_with(&decision_key) && value[0] == ENTRY_RECORD)
    })?;
    let outage = simulation.start_fault(FaultKind::Kill, removed);
    let restart = simulation.start_fault(FaultKind::Kill, select_parties(0..4));
    simulation.end_fault(restart);
    assert_eq!(simulation.get_latest_roster().get_version(), 2);
    wait_for_retirement(simulation, 3, removed)?;
    simulation.end_fault(outage);
    wait_for_retirement(simulation, 3, PartySet::default())
}
