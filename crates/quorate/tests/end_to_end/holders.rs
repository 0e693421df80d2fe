//! `--min-holders`, and the policy that demands it.

use quorate::dataset::{Dataset, RowSelection};
use quorate_files::format_amount;

use crate::command::run_concurrently;
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;

const BANK_COUNT: usize = 4;
/// Long enough for a filter in both randomness modes.
const ROW_COUNT: usize = 6000;
const TOP_COUNT: usize = 50;

fn start_cluster(options: &str) -> (TestCluster, Dataset) {
    let cluster = TestCluster::start_cluster(&format!("--parties {BANK_COUNT} {options}"));
    let dataset = Dataset::generate_exposures(BANK_COUNT, ROW_COUNT, 1);
    dataset
        .write_files(cluster.get_working_directory())
        .unwrap();
    (cluster, dataset)
}

fn create_job(cluster: &TestCluster, id: &str, options: &str) -> crate::command::Outcome {
    let arguments =
        format!("job create {id} --counterparties counterparties.csv --top {TOP_COUNT} {options}");
    cluster.run_as(RISK_DESK, &arguments)
}

fn verify_job(cluster: &TestCluster, dataset: &Dataset, id: &str, min_holder_count: usize) {
    run_concurrently(1..=BANK_COUNT, |bank| {
        let arguments = format!("input submit {id} bank-{bank:02}.csv");
        cluster.run_as(to_party(bank), &arguments).expect_success();
    });
    let selection = RowSelection {
        top_count: TOP_COUNT,
        min_holder_count,
    };
    let banks = Vec::from_iter(0..BANK_COUNT);
    let rows = dataset.compute_top_rows(&banks, selection);
    assert_ne!(rows, dataset.compute_top_rows(&banks, TOP_COUNT));
    let expected = (1..)
        .zip(rows)
        .map(|(rank, (id, total))| format!("{rank},{id},{}", format_amount(total)));
    let outcome = cluster.run_as(RISK_DESK, &format!("job result {id} --wait --format csv"));
    let outcome = outcome.expect_success();
    assert_eq!(
        Vec::from_iter(outcome.stdout.lines().skip(1)),
        Vec::from_iter(expected)
    );
    let note = format!("min holders: {min_holder_count},");
    assert!(outcome.stderr.contains(&note), "{}", outcome.stderr);
}

#[test]
fn a_bank_can_demand_a_minimum_of_holders() {
    let (cluster, dataset) = start_cluster("");
    let path = cluster.get_client_config_path(to_party(1));
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(
        path,
        text.replace("min_holder_count = 0", "min_holder_count = 3"),
    )
    .unwrap();
    for (id, options, count) in [("plain", "", 0), ("low", "--min-holders 2", 2)] {
        create_job(&cluster, id, options).expect_success();
        let cause = format!("its `min_holders` is {count}, and `min_holder_count` is 3");
        (cluster.run_as("bank-01", &format!("input submit {id} bank-01.csv")))
            .expect_error(1, &cause);
    }
    create_job(&cluster, "low", "--min-holders 2").expect_success();
    create_job(&cluster, "low", "--min-holders 3").expect_error(1, "other parameters");
    create_job(&cluster, "bad", "--min-holders 5").expect_error(2, "number of banks, 4");
    cluster.write_file("sectors.csv", "counterparty_id,sector\nA,x\nB,x\n");
    cluster.write_file(
        "reports.toml",
        "report = [{ name = 'sectors', group_by = 'sector' }]",
    );
    let arguments =
        "job create bad --counterparties sectors.csv --reports reports.toml --min-holders 2";
    (cluster.run_as(RISK_DESK, arguments))
        .expect_error(2, "group_by cannot be combined with min_holders");

    let server = TestServer::start_server(&cluster, RISK_DESK);
    let request = format!("PUT /v1/jobs/held?top={TOP_COUNT}&min_holders=3");
    let description = server
        .call_api(&request, &dataset.format_counterparties())
        .parse_json();
    assert_eq!(description["report"]["min_holders"], 3);
    verify_job(&cluster, &dataset, "held", 3);
}

#[test]
#[ignore = "second tier"]
fn a_series_with_dealt_randomness_has_only_rows_with_enough_holders() {
    let (cluster, dataset) = start_cluster("--dealt");
    create_job(&cluster, "held", "--min-holders 2 --every 300days").expect_success();
    verify_job(&cluster, &dataset, "held@1", 2);
}

#[test]
#[ignore = "second tier"]
fn coded_inputs_count_their_holders_in_both_randomness_modes() {
    for options in ["", "--dealt"] {
        let (cluster, dataset) = start_cluster(options);
        create_job(&cluster, "coded", "--min-holders 2 --coded-inputs").expect_success();
        verify_job(&cluster, &dataset, "coded", 2);
    }
}
