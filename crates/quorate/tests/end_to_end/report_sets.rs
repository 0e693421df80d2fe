//! Several reports from one input per bank.

use crate::command::{run_concurrently, wait_until};
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;

const LIST: &str = "counterparty_id,name,sector,parent_id,limit\n\
    A,Alpha,energy,C,4\nB,Beta,retail,,7.5\nC,Gamma,energy,C,2\nD,Delta,retail,B,100\n";
const REPORTS: &str = "[[report]]\nname = 'top'\ntop = 1\nrecipients = ['risk-desk', 'bank-01']\n\
    [[report]]\nname = 'energy'\nwhere = { sector = 'energy' }\n\
    [[report]]\nname = 'parents'\ngroup_by = 'parent_id'\n\
    [[report]]\nname = 'breaches'\nabove = 'limit'\n";
const EXPECTED: [(&str, &str); 4] = [
    ("top", "\n1,D,16.00\n"),
    ("energy", "\n1,C,12.00\n2,A,4.00\n"),
    ("parents", "\n1,B,24.00\n2,C,16.00\n"),
    ("breaches", ",limit\n1,C,12.00,2.00\n2,B,8.00,7.50\n"),
];
const PERMISSIONS: [&str; 3] = ["allow_subsets", "allow_groups", "allow_limits"];
const CREATE: &str = "job create set --counterparties list.csv --reports reports.toml";

fn set_policy(cluster: &TestCluster, bank: usize, permissions: &[&str], max_top_count: usize) {
    let path = cluster.get_client_config_path(to_party(bank));
    let text = std::fs::read_to_string(&path).unwrap();
    let policy = format!(
        "[policy]\nmin_bank_count = 0\nrecipients = ['risk-desk', 'bank-01']\nmax_top_count = {max_top_count}\n{} = true\n",
        permissions.join(" = true\n")
    );
    std::fs::write(
        path,
        text.split("[policy]").next().unwrap().to_owned() + &policy,
    )
    .unwrap();
}

fn create_set(cluster: &TestCluster, options: &str) {
    cluster.write_file("list.csv", LIST);
    cluster.write_file("reports.toml", REPORTS);
    cluster.write_file(
        "input.csv",
        "counterparty_id,exposure\nA,1\nB,2\nC,3\nD,4\n",
    );
    (1..=4).for_each(|bank| set_policy(cluster, bank, &PERMISSIONS, 9));
    cluster
        .run_as(RISK_DESK, &format!("{CREATE} {options}"))
        .expect_success();
}

fn submit_inputs(cluster: &TestCluster, id: &str) {
    run_concurrently(1..=4, |bank| {
        cluster
            .run_as(
                to_party(bank),
                &format!("input submit {id} input.csv --receipt receipt-{bank}"),
            )
            .expect_success();
    });
}

fn verify_reports(cluster: &TestCluster, id: &str) {
    for (name, rows) in EXPECTED {
        let arguments = format!("job result {id} --report {name} --wait --format csv");
        let actual = cluster
            .run_as(RISK_DESK, &arguments)
            .expect_success()
            .stdout;
        assert_eq!(actual, format!("rank,counterparty_id,total_exposure{rows}"));
    }
}

#[test]
#[ignore = "second tier"]
fn reports_of_a_series_survive_a_restart_in_both_randomness_modes() {
    for options in ["--parties 4", "--parties 4 --dealt"] {
        let cluster = TestCluster::start_cluster(options);
        create_set(&cluster, "--every 300days");
        submit_inputs(&cluster, "set@1");
        verify_reports(&cluster, "set@1");
        cluster.kill_banks(1..=4);
        cluster.start_banks(1..=3);
        verify_reports(&cluster, "set@1");
        wait_until("the set is listed once, as finished", || {
            let jobs = cluster.run_as(RISK_DESK, "job list --json").parse_json();
            jobs[0]["state"] == "finished" && jobs[1].is_null()
        });
        cluster
            .run_as(
                RISK_DESK,
                "job result set@1 --report energy --certificate certificate",
            )
            .expect_success();
        let audit = format!(
            "audit verify certificate receipt-1 --roster {}",
            cluster.get_directory().join("roster.toml").display()
        );
        assert!(
            cluster
                .run_quorate(&audit)
                .expect_success()
                .stdout
                .contains("includes this input")
        );
        cluster.start_banks(4..=4);
        verify_large_groups(&cluster);
    }
}

#[test]
fn policies_and_recipients_apply_to_each_report() {
    let cluster = TestCluster::start_cluster("--parties 4");
    create_set(&cluster, "");
    cluster.run_as(RISK_DESK, CREATE).expect_success();
    for missing in PERMISSIONS {
        set_policy(
            &cluster,
            1,
            &Vec::from_iter(PERMISSIONS.into_iter().filter(|key| *key != missing)),
            9,
        );
        cluster
            .run_as("bank-01", "input submit set input.csv")
            .expect_error(1, missing);
    }
    set_policy(&cluster, 1, &PERMISSIONS, 8);
    cluster
        .run_as("bank-01", "input submit set input.csv")
        .expect_error(1, "9 rows together");
    set_policy(&cluster, 1, &PERMISSIONS, 9);
    submit_inputs(&cluster, "set");
    let ranks = cluster.run_as("bank-01", "job result set --report top --wait --format csv");
    assert!(ranks.expect_success().stdout.ends_with("\n1,D,\n"));
    cluster
        .run_as("bank-01", "job result set --report energy")
        .expect_error(1, "recipient");
    for options in ["", "--report other"] {
        cluster
            .run_as(RISK_DESK, &format!("job result set {options}"))
            .expect_error(2, "one of top, energy, parents, breaches");
    }
    cluster.write_file("list.csv", &LIST.replace("7.5", "8"));
    cluster
        .run_as(RISK_DESK, CREATE)
        .expect_error(1, "other parameters");
    verify_large_groups(&cluster);
}

/// Runs a set whose groups have 2,000, 600 and 53 rows. The net amounts of the first two are in range, and
/// their gross amounts are not.
fn verify_large_groups(cluster: &TestCluster) {
    const GROUP_ENDS: [i64; 3] = [2000, 2600, 2653];
    const LIMIT: i64 = 1_000_000;
    let find_group = |row| GROUP_ENDS.partition_point(|&end| end <= row);
    let write_rows = |name: &str, header: &str, get_cells: &dyn Fn(i64) -> String| {
        let rows = (0..GROUP_ENDS[2]).map(|row| format!("X{row},{}\n", get_cells(row)));
        let text = header.to_owned() + &String::from_iter(rows);
        cluster.write_file(name, &text);
        text
    };
    write_rows("list.csv", "counterparty_id,sector,limit\n", &|row| {
        format!("S{},{LIMIT}", find_group(row))
    });
    cluster.write_file(
        "reports.toml",
        "[[report]]\nname = 'sectors'\ngroup_by = 'sector'\n\
        [[report]]\nname = 'breaches'\ntop = 2\ngroup_by = 'sector'\nabove = 'limit'\n",
    );
    cluster
        .run_as(RISK_DESK, &CREATE.replace(" set ", " large "))
        .expect_success();
    let header = "counterparty_id,exposure\n";
    let input = write_rows("input.csv", header, &|row| {
        (9_000_000_000_000 + row).to_string()
    });
    let refusal = "in report \"sectors\" is not below 1436151880758558.72";
    for command in ["check", "submit"] {
        let arguments = format!("input {command} large input.csv");
        cluster
            .run_as("bank-01", &arguments)
            .expect_error(2, refusal);
    }
    let server = TestServer::start_server(cluster, "bank-02");
    for request in [
        "POST /v1/jobs/large/input/check",
        "PUT /v1/jobs/large/input",
    ] {
        (server.call_api(request, &input)).expect_error(422, "invalid_input", refusal);
    }
    let get_amount =
        |bank: usize, row: i64| (row % 2 * 2 - 1) * 9_000_000_000_000 + row * bank as i64;
    run_concurrently(1..=4, |bank| {
        let name = format!("input-{bank}.csv");
        write_rows(&name, header, &|row| get_amount(bank, row).to_string());
        cluster
            .run_as(to_party(bank), &format!("input submit large {name}"))
            .expect_success();
    });
    let mut totals = [(0, 0), (0, 1), (0, 2)];
    for row in 0..GROUP_ENDS[2] {
        totals[find_group(row)].0 += (1..=4).map(|bank| get_amount(bank, row)).sum::<i64>();
    }
    totals.sort_by(|left, right| right.cmp(left));
    for (name, min_total, limit_cell) in [
        ("sectors", i64::MIN, String::new()),
        ("breaches", LIMIT, format!(",{LIMIT}.00")),
    ] {
        let rows = (1..)
            .zip(totals)
            .filter(|(_, (total, _))| *total > min_total);
        let expected =
            rows.map(|(rank, (total, group))| format!("{rank},S{group},{total}.00{limit_cell}"));
        let arguments = format!("job result large --report {name} --wait --format csv");
        let actual = cluster
            .run_as(RISK_DESK, &arguments)
            .expect_success()
            .stdout;
        assert_eq!(
            Vec::from_iter(actual.lines().skip(1)),
            Vec::from_iter(expected)
        );
    }
}

#[test]
fn a_cancelled_set_fails_every_report() {
    let cluster = TestCluster::start_cluster("--parties 4");
    create_set(&cluster, "");
    cluster
        .run_as(RISK_DESK, "job result set --report top")
        .expect_error(3, "has not finished");
    cluster.run_as(RISK_DESK, "job cancel set").expect_success();
    cluster
        .run_as(RISK_DESK, "job result set --report top --wait")
        .expect_error(1, "cancelled");
}

#[test]
#[ignore = "second tier"]
fn an_expired_set_is_deleted() {
    let cluster = TestCluster::start_cluster("--parties 4");
    cluster.kill_banks(1..=4);
    for bank in 1..=4 {
        let path = cluster
            .get_client_config_path(to_party(bank))
            .with_file_name("party.toml");
        let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        config.extend("directory.retention = '2s'".parse::<toml::Table>().unwrap());
        std::fs::write(path, config.to_string()).unwrap();
    }
    cluster.start_banks(1..=4);
    create_set(&cluster, "");
    submit_inputs(&cluster, "set");
    wait_until("the set is deleted", || {
        cluster
            .run_as(RISK_DESK, "job status set")
            .stderr
            .contains("deleted")
    });
}

/// With these lengths, an input has the size of the bit encoding of a report that releases every row.
#[test]
fn a_report_of_all_rows_finishes_with_every_length_of_the_list() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let reports = "[[report]]\nname = 'all'\n[[report]]\nname = 'top'\ntop = 9\n";
    cluster.write_file("reports.toml", reports);
    cluster.write_file("input.csv", "counterparty_id,exposure\nC7,5\n");
    for (row_count, options) in [(102, ""), (100, "--floor")] {
        let rows = String::from_iter((0..row_count).map(|index| format!("C{index}\n")));
        cluster.write_file("list.csv", &format!("counterparty_id\n{rows}"));
        let id = format!("set-{row_count}");
        let files = "--counterparties list.csv --reports reports.toml";
        (cluster.run_as(RISK_DESK, &format!("job create {id} {files} {options}"))).expect_success();
        submit_inputs(&cluster, &id);
        let arguments = format!("job result {id} --report all --wait --format csv");
        let text = (cluster.run_as(RISK_DESK, &arguments).expect_success()).stdout;
        assert_eq!(text.lines().nth(1), Some("1,C7,20.00"));
        assert_eq!(text.lines().count(), 1 + row_count);
    }
}

#[test]
fn a_bank_that_is_no_recipient_reviews_the_cells_that_a_set_uses() {
    let cluster = TestCluster::start_cluster("--parties 4");
    create_set(&cluster, "");
    let outcome = cluster.run_as(to_party(2), "job show set --counterparties");
    let expected = "counterparty_id,name,sector,parent_id,limit,reports\n\
        A,Alpha,energy,C,4.00,top | energy | parents | breaches\n\
        B,Beta,retail,B,7.50,top | parents | breaches\n\
        C,Gamma,energy,C,2.00,top | energy | parents | breaches\n\
        D,Delta,retail,B,100.00,top | parents | breaches\n";
    assert_eq!(outcome.expect_success().stdout, expected);
}
