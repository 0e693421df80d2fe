//! The monitoring endpoints of a process whose party has not started, or changes.

use std::net::SocketAddr;

use quorate::cluster::allocate_addresses;

use crate::command::wait_until;
use crate::consortium::{BANKS, Consortium};
use crate::harness::{TestCluster, to_party};
use crate::key_rotation::{complete_change, propose_change};

/// Returns the status code and the body.
fn fetch_page(address: SocketAddr, path: &str) -> Option<(u16, String)> {
    let config = ureq::Agent::config_builder()
        .http_status_as_error(false)
        .proxy(None);
    let request = (config.build().new_agent()).get(format!("http://{address}/{path}"));
    let mut response = request.call().ok()?;
    let body = response.body_mut().read_to_string().ok()?;
    Some((response.status().as_u16(), body))
}

/// Starts the party `name` with `metrics_address`, and waits until `/healthz` succeeds.
fn start_monitored_party(consortium: &mut Consortium, name: &str, metrics_address: SocketAddr) {
    let path = format!("{name}/party.toml");
    let config = consortium.read_file(&path);
    consortium.write_file(
        &path,
        format!("metrics_address = \"{metrics_address}\"\n{config}"),
    );
    consortium.start_party(name);
    wait_until("/healthz answers 200", || {
        fetch_page(metrics_address, "healthz").is_some_and(|(status, _)| status == 200)
    });
}

#[test]
fn a_party_that_waits_to_join_serves_metrics_that_raise_no_alert() {
    let consortium = &mut Consortium::create_members();
    let addresses = allocate_addresses(2).unwrap();
    let command = format!(
        "key generate elm --address {} --directory elm",
        addresses[0]
    );
    consortium.run_quorate(&command).expect_success();
    consortium.write_file("elm/roster.toml", consortium.read_file("roster.toml"));
    let options = format!("--join --listen-address {}", addresses[0]);
    (consortium.create_config("elm", &consortium.fingerprint, &options)).expect_success();
    start_monitored_party(consortium, "elm", addresses[1]);

    let (status, body) = fetch_page(addresses[1], "metrics").unwrap();
    assert_eq!(status, 200, "{body}");
    let samples = Vec::from_iter(body.lines().filter(|line| !line.starts_with('#')));
    assert_eq!(samples, ["quorate_is_waiting_to_join 1.0"]);
    assert_eq!(fetch_page(addresses[1], "readyz").unwrap().0, 503);
}

#[test]
fn a_first_start_without_peers_raises_an_alert() {
    let consortium = &mut Consortium::create_members();
    let address = allocate_addresses(1).unwrap()[0];
    start_monitored_party(consortium, BANKS[0], address);
    let (status, body) = fetch_page(address, "metrics").unwrap();
    assert_eq!(status, 503, "{body}");
}

#[test]
#[ignore = "second tier"]
fn a_party_that_starts_with_its_replaced_key_raises_an_alert() {
    let consortium = &mut Consortium::create_members();
    consortium.start_parties();
    let old_key = consortium.read_file("cedar/identity.key");
    let fingerprint = propose_change(consortium, "cedar", "key rotate");
    complete_change(consortium, &fingerprint, &BANKS);
    wait_until("the party has erased its replaced key", || {
        consortium.read_file("cedar/identity.key") != old_key
    });
    consortium.kill_party("cedar");
    std::fs::remove_dir_all(consortium.get_path("cedar/data")).unwrap();
    consortium.write_file("cedar/identity.key", old_key);

    let address = allocate_addresses(1).unwrap()[0];
    start_monitored_party(consortium, "cedar", address);
    wait_until("/metrics answers 503 with the cause", || {
        fetch_page(address, "metrics").is_some_and(|(status, body)| {
            status == 503 && body.contains("replaced the identity key")
        })
    });
}

#[test]
#[ignore = "second tier"]
fn no_counter_decreases_during_a_change_of_the_parties() {
    let cluster = TestCluster::start_cluster("--parties 5 --threshold 2");
    let job = cluster.create_generated_job("report", 10, "");
    job.submit_all_inputs().verify_complete_result();
    wait_until("the party has finished the job", || {
        cluster.get_metric(1, "finished_jobs_total") > 0.0
    });
    let mut previous = cluster.fetch_metrics(to_party(1)).unwrap();
    (cluster.run_quorate("cluster change cluster --remove-party bank-05 --threshold 1"))
        .expect_success();
    wait_until("the old parties have retired", || {
        let metrics = cluster.fetch_metrics(to_party(1)).unwrap();
        for (name, value) in previous.iter().filter(|(name, _)| name.ends_with("_total")) {
            assert!(metrics[name] >= *value, "{name} has decreased from {value}");
        }
        previous = metrics;
        previous["quorate_party_count"] == 4.0 && previous["quorate_is_changing_parties"] == 0.0
    });
}
