//! Clients and parties keep reaching a healthy cluster while its addresses and keys change.

use std::fs;

use quorate::cluster::allocate_addresses;

use crate::command::wait_until;
use crate::consortium::{BANKS, Consortium, DESK};
use crate::harness::{RISK_DESK, TestCluster};
use crate::http_server::TestServer;
use crate::key_rotation::{complete_change, propose_change};

/// Gives the configuration at `path` an `identity_command` that runs `print-key.sh`.
fn use_key_script(path: &std::path::Path, script: &str) {
    let text = fs::read_to_string(path).unwrap().replace(
        "identity_file = \"identity.key\"",
        "identity_command = \"sh print-key.sh\"",
    );
    fs::write(path, text).unwrap();
    fs::write(path.with_file_name("print-key.sh"), script).unwrap();
}

#[test]
fn an_outage_of_the_secrets_store_lets_the_service_restart_the_party() {
    let consortium = Consortium::create_members();
    let run_party = || consortium.run_quorate("party run --config alder/party.toml");
    use_key_script(&consortium.get_path("alder/party.toml"), "exit 1");
    run_party().expect_error(1, "sh failed");
    consortium.edit_file("alder/party.toml", "\"sh ", "\"./absent-program ");
    run_party().expect_error(2, "cannot run");
}

#[test]
#[ignore = "second tier"]
fn a_server_needs_the_secrets_store_only_for_a_new_key() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let directory = cluster.get_directory().join(RISK_DESK);
    let config_path = directory.join("client.toml");
    let file_config = fs::read(&config_path).unwrap();
    use_key_script(&config_path, "cat identity.key");
    let server = TestServer::start_server(&cluster, RISK_DESK);
    fs::write(&config_path, file_config).unwrap();
    let set_script = |text| fs::write(directory.join("print-key.sh"), text).unwrap();

    set_script("exit 1");
    (cluster.run_quorate("cluster change cluster --remove-party bank-04")).expect_success();
    server.call_api("GET /v1/jobs", "").expect_success();

    // The server misses two rotations.
    for _ in 0..2 {
        cluster.run_as(RISK_DESK, "key rotate").expect_success();
    }
    wait_until("the server needs the new key", || {
        server.call_api("GET /v1/jobs", "").status == 503
    });
    (server.call_api("GET /v1/jobs", "")).expect_error(503, "unavailable", "sh failed");

    set_script("while [ -d \"$PWD\" ] && [ ! -e is-up ]; do sleep 0.1; done; cat identity.key");
    (server.call_api("GET /v1/jobs?timeout=1s", "")).expect_error(504, "timeout", "");
    fs::write(directory.join("is-up"), "").unwrap();
    server.call_api("GET /v1/jobs", "").expect_success();
}

#[test]
#[ignore = "second tier"]
fn two_parties_at_one_address_are_refused_in_a_proposal_and_bypassed_by_a_client() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    let [alder_address, birch_address] = [0, 1].map(|index| consortium.addresses[index]);
    let arguments = format!("key generate elm --address {alder_address} --directory elm");
    consortium.run_quorate(&arguments).expect_success();
    let command = "roster propose --add elm/elm.member.toml";
    (consortium.run_as(DESK, command)).expect_error(2, "the address of the party of alder");
    // The new party takes over the address.
    (consortium.run_as(DESK, &format!("{command} --remove-party alder"))).expect_success();

    for address in [birch_address, consortium.addresses[2]] {
        let name = "a-desk/roster.toml";
        consortium.edit_file(name, &address.to_string(), &alder_address.to_string());
    }
    consortium.run_as(DESK, "roster withdraw").expect_success();
}

#[test]
#[ignore = "second tier"]
fn a_replaced_party_has_the_address_of_its_member_file() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    consortium.kill_party("cedar");
    let address = allocate_addresses(1).unwrap()[0];
    let propose_key = |name: &str| {
        let arguments = format!("key generate {name} --address {address} --directory new-{name}");
        consortium.run_quorate(&arguments).expect_success();
        format!("roster propose --rekey new-{name}/{name}.member.toml")
    };
    (consortium.run_as("alder", &propose_key(DESK))).expect_error(2, "runs no party");
    let command = propose_key("cedar");
    let fingerprint = propose_change(&consortium, DESK, &command);
    complete_change(&consortium, &fingerprint, &["alder", "birch", "deodar"]);
    assert_eq!(propose_change(&consortium, DESK, &command), fingerprint);
    let roster = consortium.run_as(DESK, "roster export").expect_success();
    let roster: toml::Table = roster.stdout.parse().unwrap();
    assert_eq!(roster["addresses"]["cedar"], address.to_string().into());
}

#[test]
#[ignore = "second tier"]
fn the_new_party_of_an_existing_bank_adds_the_change_to_the_roster_file() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    let removal = propose_change(&consortium, DESK, "roster propose --remove-party cedar");
    complete_change(&consortium, &removal, &BANKS);
    consortium.wait_for_exit("cedar");
    (consortium.run_as("cedar", "roster status")).expect_success();
    let old_roster = consortium.read_file("cedar/roster.toml");

    consortium.start_party("cedar");
    let command = "roster propose --add cedar/cedar.member.toml";
    let addition = propose_change(&consortium, DESK, command);
    complete_change(&consortium, &addition, &["alder", "birch", "deodar"]);
    wait_until("the party has stored the change", || {
        consortium.read_file("cedar/roster.toml") != old_roster
    });
}
