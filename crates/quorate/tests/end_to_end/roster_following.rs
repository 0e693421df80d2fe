//! Clients and parties keep reaching a healthy cluster while its addresses and keys change.

use std::fs;

use quorate::cluster::allocate_addresses;
use quorate_client::ClientConfig;
use quorate_transport::membership::{
    RosterFile, create_private_file, read_identity_file, read_toml_file,
};
use quorate_types::roster::RosterChange;

use crate::command::wait_until;
use crate::consortium::{BANKS, Consortium, DESK};
use crate::harness::{RISK_DESK, TestCluster};
use crate::http_server::TestServer;
use crate::key_rotation::{complete_change, make_irreplaceable, propose_change};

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
fn the_new_party_of_an_existing_bank_waits_for_the_change_and_adds_it_to_the_roster_file() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    let removal = propose_change(&consortium, DESK, "roster propose --remove-party cedar");
    complete_change(&consortium, &removal, &BANKS);
    consortium.wait_for_exit("cedar");
    (consortium.run_as("cedar", "roster status")).expect_success();
    let old_roster = consortium.read_file("cedar/roster.toml");

    // The empty disk has no proof that the epoch of its earlier party has retired.
    fs::remove_dir_all(consortium.get_path("cedar/data")).unwrap();
    fs::remove_file(consortium.get_path("cedar/party.state.chain")).unwrap();
    consortium.write_file("cedar/party.log", "");
    consortium.start_party("cedar");
    wait_until("the party knows the retirement", || {
        (consortium.read_file("cedar/party.log")).contains("has retired")
    });
    // A removed party exits after 3 s.
    std::thread::sleep(std::time::Duration::from_secs(5));
    let command = "roster propose --add cedar/cedar.member.toml";
    let addition = propose_change(&consortium, DESK, command);
    complete_change(&consortium, &addition, &["alder", "birch", "deodar"]);
    wait_until("the party has stored the change", || {
        consortium.read_file("cedar/roster.toml") != old_roster
    });
}

#[test]
#[ignore = "second tier"]
fn a_new_configuration_accepts_only_the_version_of_its_fingerprint() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    (consortium.run_quorate("key generate auditor --no-party --directory auditor"))
        .expect_success();
    let command = "roster propose --add auditor/auditor.member.toml --remove-party cedar";
    let fingerprint = propose_change(&consortium, DESK, command);
    complete_change(&consortium, &fingerprint, &BANKS[1..]);
    consortium.run_as("alder", "roster status").expect_success();
    for (confirmed, is_accepted) in [(&consortium.fingerprint, false), (&fingerprint, true)] {
        for name in ["alder/client.toml", "alder/party.toml"] {
            fs::remove_file(consortium.get_path(name)).unwrap();
        }
        (consortium.create_config("alder", confirmed, "")).expect_success();
        let config: ClientConfig =
            read_toml_file(&consortium.get_path("alder/client.toml")).unwrap();
        assert_eq!(
            config.policy.recipients.contains(&"auditor".to_owned()),
            is_accepted
        );
        assert_eq!(
            config.consent.approved_rosters.contains(&fingerprint),
            is_accepted
        );
    }
}

#[test]
#[ignore = "second tier"]
fn parties_that_have_missed_a_rotation_do_not_end_a_command() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    consortium.write_file("list.csv", "counterparty_id,name\nA,Ash\n");
    consortium.kill_party("birch");
    consortium.run_as(DESK, "key rotate").expect_success();
    for bank in ["alder", "cedar", "deodar"] {
        consortium.kill_party(bank);
    }
    fs::remove_dir_all(consortium.get_path("state")).unwrap();
    for bank in ["birch", "deodar"] {
        consortium.start_party(bank);
        wait_until("the party answers", || {
            let outcome = consortium
                .run_quorate("cluster status --json --timeout 2s --config alder/client.toml");
            let status =
                serde_json::from_str::<serde_json::Value>(&outcome.stdout).unwrap_or_default();
            (status["parties"].as_array().into_iter().flatten())
                .any(|party| party["name"] == bank && party["is_responsive"] == true)
        });
    }
    let outcome = consortium.run_quorate(
        "job create job --counterparties list.csv --timeout 5s --config a-desk/client.toml",
    );
    assert_eq!(outcome.exit_status, Some(3), "{outcome:?}");
}

#[test]
#[ignore = "second tier"]
fn a_change_is_incomplete_while_a_party_cannot_erase_its_replaced_key() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let key_path = cluster.get_directory().join("bank-01/identity.key");
    let old_key = fs::read(&key_path).unwrap();
    let output = cluster
        .run_as("bank-01", "key rotate")
        .expect_success()
        .stdout;
    let fingerprint = output.split_whitespace().last().unwrap();
    let _file = make_irreplaceable(&key_path);
    for bank in ["bank-02", "bank-03", "bank-04"] {
        (cluster.run_as(bank, &format!("roster approve {fingerprint}"))).expect_success();
    }
    wait_until("the party reports the replaced key", || {
        let log = fs::read_to_string(key_path.with_file_name("party.log"));
        log.unwrap().contains("identity.key")
    });
    assert_eq!(cluster.get_metric(1, "is_changing_parties"), 1.0);

    let copy_path = key_path.with_file_name("copy");
    create_private_file(&copy_path, &[str::from_utf8(&old_key).unwrap()]).unwrap();
    fs::rename(copy_path, &key_path).unwrap();
    wait_until("the change is complete", || {
        cluster.get_metric(1, "is_changing_parties") == 0.0
    });
    assert_ne!(fs::read(&key_path).unwrap(), old_key);
}

#[test]
#[ignore = "second tier"]
fn a_client_does_not_follow_a_change_before_its_seal() {
    let mut consortium = Consortium::create_members();
    (consortium.run_quorate("key generate cedar --bank --directory next")).expect_success();
    let read_identity = |name: &str| {
        read_identity_file(&consortium.get_path(&format!("{name}/identity.key"))).unwrap()
    };
    // The old parties have signed a change, and only its new party at the address of cedar runs.
    let roster_path = consortium.get_path("cedar/roster.toml");
    let RosterFile { roster, .. } = read_toml_file(&roster_path).unwrap();
    let successor = roster.apply_change(RosterChange {
        replaced_keys: [("cedar".to_owned(), read_identity("next").get_public_keys())].into(),
        ..RosterChange::default()
    });
    let successor = successor.unwrap();
    let signatures = (roster.get_parties().iter().zip(BANKS)).map(|(party, bank)| {
        roster.sign_successor(&read_identity(bank), party, successor.get_fingerprint())
    });
    let signatures = signatures.collect();
    RosterFile::store_chain(
        &roster_path,
        &successor.with_signatures(signatures).unwrap(),
    )
    .unwrap();
    consortium.write_file(
        "cedar/identity.key",
        consortium.read_file("next/identity.key"),
    );
    consortium.start_party("cedar");
    wait_until("the party listens", || {
        std::net::TcpStream::connect(consortium.addresses[2]).is_ok()
    });

    let old_roster = consortium.read_file("a-desk/roster.toml");
    let outcome = consortium.run_quorate("job list --timeout 3s --config a-desk/client.toml");
    assert_eq!(outcome.exit_status, Some(3), "{outcome:?}");
    assert_eq!(consortium.read_file("a-desk/roster.toml"), old_roster);
}

#[test]
#[ignore = "second tier"]
fn a_repeated_approval_updates_a_restored_policy_and_keeps_a_deleted_recipient_out() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    (consortium.run_quorate("key generate auditor --no-party --directory auditor"))
        .expect_success();
    let (name, backup) = (
        "alder/client.toml",
        consortium.read_file("alder/client.toml"),
    );
    let command = "roster propose --add auditor/auditor.member.toml";
    let fingerprint = propose_change(&consortium, DESK, command);
    complete_change(&consortium, &fingerprint, &BANKS);
    let list_recipients_after_approval = || {
        complete_change(&consortium, &fingerprint, &["alder"]);
        let config: ClientConfig = read_toml_file(&consortium.get_path(name)).unwrap();
        config.policy.recipients
    };
    consortium.write_file(name, backup);
    assert_eq!(list_recipients_after_approval(), [DESK, "auditor"]);
    consortium.edit_file(name, ", \"auditor\"", "");
    assert_eq!(list_recipients_after_approval(), [DESK]);
}

#[test]
#[ignore = "second tier"]
fn a_member_file_from_before_a_rotation_gives_its_bank_a_party() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    let removal = propose_change(&consortium, DESK, "roster propose --remove-party cedar");
    complete_change(&consortium, &removal, &BANKS);
    consortium.run_as("cedar", "key rotate").expect_success();
    let command = "roster propose --json --add cedar/cedar.member.toml";
    let changes = consortium.run_as(DESK, command).parse_json()["changes"].take();
    let expected = format!("add a party of cedar at {}", consortium.addresses[2]);
    assert_eq!(changes, serde_json::json!([expected]));
}
