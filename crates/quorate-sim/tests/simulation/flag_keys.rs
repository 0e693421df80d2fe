//! One party's dealing for the key of the skip flags is corrupted.

use std::time::Duration;

use quorate_math::SharingParameters;
use quorate_protocol::message::{DirectoryMessage, Message};
use quorate_sim::{ClusterConfig, Simulation};
use quorate_types::ids::{PartyId, PartySet, encode_value};

use crate::common::TestResult;
use crate::party_changes::{TIMEOUT, finish_run, rekey_parties, start_job, wait_for_retirement};

/// An encoded dealing has its variant, its commitment, its ephemeral key, and the count of its masked shares.
const COMMITMENT_OFFSET: usize = 1;
const SHARE_COUNT_OFFSET: usize = COMMITMENT_OFFSET + 64;

/// Runs a job before and after a change of the parties. `corrupt_dealing` changes the encoded dealings of party 1,
/// which party 0 needs for its proposal.
fn run_jobs(has_wrong_flag_key: bool, corrupt_dealing: fn(&mut Vec<u8>)) -> TestResult {
    let config = ClusterConfig {
        has_wrong_flag_key,
        ..ClusterConfig::new(SharingParameters::new(3, 1).expect("the size is allowed"))
    };
    let simulation = &mut Simulation::new(config, 1);
    simulation.set_message_filter(move |sender, message| {
        if let (PartyId(1), Message::Directory(DirectoryMessage::FlagKey(body))) = (sender, message)
            && let mut encoded = encode_value(body)
            && encoded.len() > SHARE_COUNT_OFFSET
        {
            corrupt_dealing(&mut encoded);
            *body = postcard::from_bytes(&encoded).expect("the dealing decodes");
        }
    });
    simulation.run_until("the cluster starts", TIMEOUT, Simulation::is_repaired)?;
    start_job(simulation, "before", Duration::ZERO);
    simulation.run_until("the first job ends", TIMEOUT, |simulation| {
        simulation.count_results() > 0
    })?;
    simulation.start_party_changes(&[rekey_parties([2])]);
    wait_for_retirement(simulation, 1, PartySet::default())?;
    start_job(simulation, "after", Duration::ZERO);
    finish_run(simulation, 2)
}

#[test]
fn a_commitment_that_is_no_point_is_left_out_of_the_key() -> TestResult {
    // No point of the curve has the ordinate 2.
    run_jobs(false, |dealing| {
        dealing[COMMITMENT_OFFSET..][..32].fill(0);
        dealing[COMMITMENT_OFFSET] = 2;
    })
}

#[test]
fn a_key_that_contradicts_its_shares_blocks_no_retirement() -> TestResult {
    // This bit is the sign of the point.
    run_jobs(true, |dealing| dealing[COMMITMENT_OFFSET + 31] ^= 0x80)
}

#[test]
fn a_key_without_shares_blocks_no_submission() -> TestResult {
    run_jobs(true, |dealing| dealing[SHARE_COUNT_OFFSET] = 0)
}
