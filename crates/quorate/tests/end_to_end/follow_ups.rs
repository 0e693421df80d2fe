//! Jobs on saved inputs, through the command line and the HTTP API.

use std::sync::atomic::{AtomicUsize, Ordering};

use crate::command::run_concurrently;
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;

const LIST: &str =
    "counterparty_id,parent,sector\nA,P,energy\nB,Q,energy\nC,P,retail\nD,Q,retail\n";
const FOLLOW_UP: &str = "--inputs-from source --reports energy.toml";

fn verify_rows(cluster: &TestCluster, id: &str, expected: &str) {
    let result = cluster.run_as(RISK_DESK, &format!("job result {id} --wait --format csv"));
    let actual = result.expect_success().stdout;
    assert_eq!(
        actual,
        format!("rank,counterparty_id,total_exposure\n{expected}")
    );
}

#[test]
fn a_budget_survives_a_total_restart_and_limits_concurrent_requests() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.write_file("list.csv", LIST);
    cluster.write_file(
        "input.csv",
        "counterparty_id,exposure\nA,1\nB,2\nC,3\nD,4\n",
    );
    cluster.write_file(
        "parents.toml",
        "[[report]]\nname = 'parents'\ngroup_by = 'parent'\n",
    );
    cluster.write_file(
        "energy.toml",
        "[[report]]\nname = 'energy'\nwhere = { sector = 'energy' }\n",
    );
    let path = cluster.get_client_config_path(to_party(2));
    let config = std::fs::read_to_string(&path).unwrap();
    std::fs::write(
        path,
        config.replace("follow_up_count = 8", "follow_up_count = 4"),
    )
    .unwrap();
    let create = "job create source --counterparties list.csv --reports parents.toml";
    cluster.run_as(RISK_DESK, create).expect_success();
    (cluster.run_as(RISK_DESK, &format!("job create energy {FOLLOW_UP}")))
        .expect_error(1, "has not finished");
    run_concurrently(1..=4, |bank| {
        (cluster.run_as(to_party(bank), "input submit source input.csv")).expect_success();
    });
    verify_rows(&cluster, "source", "1,Q,24.00\n2,P,16.00\n");
    (cluster.run_as(RISK_DESK, &format!("job create energy {FOLLOW_UP}"))).expect_success();
    verify_rows(&cluster, "energy", "1,B,8.00\n2,A,4.00\n");
    (cluster.run_as(RISK_DESK, "job result energy --certificate certificate")).expect_success();
    let roster = cluster.get_directory().join("roster.toml");
    let audit = format!("audit verify certificate --roster {}", roster.display());
    let verdict = cluster.run_quorate(&audit).expect_success().stdout;
    assert!(
        verdict.contains("job energy on the inputs of source"),
        "{verdict}"
    );

    cluster.kill_banks(1..=4);
    cluster.start_banks(1..=3);
    let desk = TestServer::start_server(&cluster, RISK_DESK);
    let request =
        "PUT /v1/jobs/top/follow-up?inputs_from=source&reports=[[report]]%0Aname='top'&top=1";
    assert_eq!(
        desk.call_api(request, "").parse_json()["job"]["inputs_from"],
        "source"
    );
    verify_rows(&cluster, "top", "1,D,16.00\n");
    assert_eq!(
        desk.call_api("GET /v1/jobs/source/budget", "").parse_json()["remaining_count"],
        2
    );
    let created_count = AtomicUsize::new(0);
    run_concurrently(0..5, |index| {
        let outcome = cluster.run_as(RISK_DESK, &format!("job create other-{index} {FOLLOW_UP}"));
        if outcome.stderr.contains("uses the inputs of 4 banks") {
            created_count.fetch_add(1, Ordering::Relaxed);
        } else {
            outcome.expect_error(1, "`max_follow_up_count` of bank-02");
        }
    });
    assert_eq!(created_count.into_inner(), 2);
    (desk.call_api(&request.replace("jobs/top", "jobs/more"), "")).expect_error(
        409,
        "conflict",
        "budget is spent",
    );
    desk.call_api(request, "").expect_success();
    let listed = desk
        .call_api("GET /v1/follow-ups?series=source", "")
        .parse_json();
    assert_eq!(listed.as_array().unwrap().len(), 4);
    let listed = cluster
        .run_as("bank-01", "job follow-ups source")
        .expect_success()
        .stdout;
    assert!(listed.contains("where sector = \"energy\""), "{listed}");
}
