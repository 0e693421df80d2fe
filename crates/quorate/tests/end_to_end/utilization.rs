//! Limit breaches that are ranked by their percentage of the limit.

use quorate::dataset::Dataset;
use quorate_files::format_amount;

use crate::command::run_concurrently;
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;

const BANK_COUNT: usize = 4;
/// Long enough for a filter.
const ROW_COUNT: usize = 6000;
const TOP_COUNT: usize = 40;
const REPORTS: &str =
    "report = [{ name = 'used', above = 'limit', rank_by = 'utilization', top = 40 }]";

/// Returns the list with a limit of 1,000 to 1,000,000,000, and the expected rows of the CSV.
fn build_list(dataset: &Dataset) -> (String, Vec<String>) {
    let (mut list, mut breaches) = ("counterparty_id,name,limit\n".to_owned(), Vec::new());
    for (index, line) in dataset.format_counterparties().lines().skip(1).enumerate() {
        let limit = 10i128.pow(5 + index as u32 % 6) * (1 + index as i128 % 7);
        let total: i128 = (dataset.amounts.iter())
            .map(|amounts| i128::from(amounts[index]))
            .sum();
        list += &format!("{line},{}\n", format_amount(limit));
        let id = line.split(',').next().unwrap().to_owned();
        breaches.extend((total > limit).then_some((id, total, limit)));
    }
    breaches.sort_by(|left, right| (right.1 * left.2).cmp(&(left.1 * right.2)));
    breaches.truncate(TOP_COUNT);
    assert!(!breaches.is_sorted_by_key(|(_, total, limit)| limit - total));
    let format_row = |(rank, (id, total, limit))| {
        format!(
            "{rank},{id},{},{}",
            format_amount(total),
            format_amount(limit)
        )
    };
    (list, (1..).zip(breaches).map(format_row).collect())
}

#[test]
#[ignore = "second tier"]
fn breaches_are_ranked_by_utilization_in_both_randomness_modes() {
    let dataset = Dataset::generate_exposures(BANK_COUNT, ROW_COUNT, 2);
    let (list, expected) = build_list(&dataset);
    assert_eq!(expected.len(), TOP_COUNT);
    run_concurrently(["", "--dealt"], |options| {
        let cluster = TestCluster::start_cluster(&format!("--parties {BANK_COUNT} {options}"));
        dataset
            .write_files(cluster.get_working_directory())
            .unwrap();
        cluster.write_file("reports.toml", REPORTS);
        let arguments =
            "job create set --counterparties list.csv --reports reports.toml --every 300days";
        cluster.write_file("list.csv", "counterparty_id,limit\nA,0\nB,-1\n");
        (cluster.run_as(RISK_DESK, arguments)).expect_error(2, "\"limit\" is negative");
        cluster.write_file("list.csv", &list);
        cluster.run_as(RISK_DESK, arguments).expect_success();
        run_concurrently(1..=BANK_COUNT, |bank| {
            let arguments = format!("input submit set@1 bank-{bank:02}.csv");
            cluster.run_as(to_party(bank), &arguments).expect_success();
        });
        let outcome = cluster.run_as(RISK_DESK, "job result set@1 --wait --format csv");
        assert_eq!(
            Vec::from_iter(outcome.expect_success().stdout.lines().skip(1)),
            expected
        );

        let server = TestServer::start_server(&cluster, RISK_DESK);
        let amended = server
            .call_api("POST /v1/jobs/set/amend", &format!("{list}NEW,,5\n"))
            .parse_json();
        assert_eq!(amended["report"]["counterparty_count"], ROW_COUNT + 1);
        assert_eq!(amended["report"]["reports"][0]["rank_by"], "utilization");
    });
}
