//! What a container platform needs: probes, mounted secrets, a secrets store, lost volumes and alert rules.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use quorate::cluster::allocate_addresses;

use crate::command::wait_until;
use crate::consortium::{BANKS, Consortium, DESK};

const ALERT_RULES: &str = include_str!("../../../../deploy/quorate-alerts.yml");

fn move_key_to_store(consortium: &Consortium, member: &str) {
    let get_path = |name| consortium.get_path(&format!("{member}/{name}"));
    fs::rename(get_path("identity.key"), get_path("secrets store")).unwrap();
    for name in ["client.toml", "party.toml"]
        .into_iter()
        .filter(|name| get_path(name).exists())
    {
        consortium.edit_file(
            &format!("{member}/{name}"),
            "identity_file = \"identity.key\"",
            "identity_command = \"cat 'secrets store'\"",
        );
    }
}

fn fetch_text(url: &str) -> String {
    let agent = ureq::config::Config::builder()
        .proxy(None)
        .build()
        .new_agent();
    agent
        .get(url)
        .call()
        .unwrap()
        .body_mut()
        .read_to_string()
        .unwrap()
}

#[test]
#[ignore = "second tier"]
fn parties_in_containers_report_the_samples_through_a_lost_volume() {
    let mut consortium = Consortium::create_members();
    let [mounted, stored, monitored, restored] = BANKS;
    let key_path = consortium.get_path(&format!("{mounted}/identity.key"));
    fs::set_permissions(key_path, Permissions::from_mode(0o440)).unwrap();
    move_key_to_store(&consortium, stored);
    move_key_to_store(&consortium, DESK);
    let port = allocate_addresses(1).unwrap()[0].port();
    let setting = format!("metrics_address = \"0.0.0.0:{port}\"\nlisten_address");
    consortium.edit_file(
        &format!("{monitored}/party.toml"),
        "listen_address",
        &setting,
    );
    consortium.start_parties();

    consortium.stop_party(restored);
    fs::remove_dir_all(consortium.get_path("state")).unwrap();
    let bootstrap = format!("party bootstrap --timeout 60s --config {restored}/party.toml");
    consortium
        .run_quorate(&bootstrap)
        .expect_error(1, "records an earlier bootstrap");
    fs::remove_file(consortium.get_path(&format!("{restored}/party.bootstrapped"))).unwrap();
    consortium
        .run_quorate(&bootstrap)
        .expect_error(1, "has seen this party run");
    assert!(!consortium.get_path("state").exists());
    consortium.start_party(restored);

    consortium
        .run_as(DESK, "key rotate")
        .expect_error(2, "needs two keys");
    consortium
        .run_quorate("key generate next --no-party --directory next")
        .expect_success();
    let (store_name, next_key) = (
        format!("{DESK}/secrets store"),
        consortium.read_file("next/identity.key"),
    );
    consortium.write_file(&store_name, consortium.read_file(&store_name) + &next_key);
    for _ in 0..2 {
        consortium.run_as(DESK, "key rotate").expect_success();
    }
    consortium.write_file(&store_name, next_key);

    for _ in 0..2 {
        consortium.run_quorate("samples").expect_success();
    }
    assert_eq!(
        fs::read_dir(consortium.get_path("samples"))
            .unwrap()
            .count(),
        12
    );
    consortium
        .run_as(
            DESK,
            "job create hourly --every 1h --top 1 --counterparties samples/list.csv",
        )
        .expect_success();
    let mut totals = std::collections::BTreeMap::<String, i64>::new();
    for (bank, number) in BANKS.into_iter().zip(1..) {
        let path = format!("samples/bank-0{number}.csv");
        for (id, amount) in consortium
            .read_file(&path)
            .lines()
            .skip(1)
            .filter_map(|line| line.split_once(','))
        {
            *totals.entry(id.to_owned()).or_default() +=
                amount.replace('.', "").parse::<i64>().unwrap();
        }
        consortium
            .run_as(bank, &format!("input submit hourly {path}"))
            .expect_success();
    }
    let (id, cents) = totals.iter().max_by_key(|(_, cents)| **cents).unwrap();
    let row = &consortium
        .run_as(DESK, "job result hourly --wait --format json")
        .parse_json()["rows"][0];
    assert_eq!(row["counterparty_id"], **id);
    assert_eq!(
        row["total_exposure"],
        format!("{}.{:02}", cents / 100, cents % 100)
    );
    consortium.write_file("samples/list.csv", "edited");
    consortium
        .run_quorate("samples")
        .expect_error(2, "other content");

    assert_eq!(
        fetch_text(&format!("http://127.0.0.9:{port}/healthz")),
        "ok\n"
    );
    // The result is released before every party has recorded its job's end, which creates the series' metrics.
    let mut metrics = String::new();
    wait_until("the monitored party has an outcome of the series", || {
        metrics = fetch_text(&format!("http://127.0.0.9:{port}/metrics"));
        metrics.contains("series=\"hourly\"")
    });
    let words =
        ALERT_RULES.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    // These have a sample only while a bank is affected.
    let sparse_names = [
        "quorate_faulty_party",
        "quorate_stale_bank",
        "quorate_absent_bank",
        "quorate_carried_input_expiry_timestamp_seconds",
    ];
    for name in words.filter(|word| word.starts_with("quorate_") && !sparse_names.contains(word)) {
        let declaration = format!("# TYPE {} ", name.trim_end_matches("_total"));
        assert!(
            metrics.contains(&declaration),
            "an alert rule reads the unknown metric {name}"
        );
    }
}
