//! Programs with inputs by ID, through the command line and the HTTP API.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use quorate_circuit::custom::{Input, ListColumn, ProgramBuilder};
use serde_json::{Value, json};

use crate::command::{run_concurrently, wait_until};
use crate::harness::{RISK_DESK, TestCluster, to_party};
use crate::http_server::TestServer;
use crate::programs::get_digest;

const LATE_BANK: usize = 4;

/// Outputs the weighted net total of each counterparty and sector, the two largest, and the capital.
fn build_program() -> Result<String, quorate_circuit::ProgramError> {
    let mut builder = ProgramBuilder::new((1..=4).map(|bank| to_party(bank).to_string()));
    builder.declare_list(1000)?;
    let exposures = builder.declare_list_input(Input::new("exposure", [], -99_999..=99_999))?;
    let capital = builder.declare_input(Input::new("capital", [], 1..=99_999))?;
    let collateral = builder.declare_list_input(Input::new("collateral", [2], 0..=999))?;
    let weights = builder.read_list_column(ListColumn {
        name: "weight".to_owned(),
        minimum: 0,
        maximum: 9,
        decimal_place_count: 0,
    })?;
    let exposures = builder.sum_axes(exposures, &[0])?;
    let collateral = builder.sum_axes(collateral, &[0, 2])?;
    let totals = builder.subtract_arrays(exposures, collateral)?;
    let totals = builder.multiply_arrays(totals, weights)?;
    for (name, array) in [
        ("total", totals),
        ("sector_total", builder.sum_groups(totals, "sector", 5)?),
        ("largest", builder.find_top_k(totals, 2)?.1),
        ("capital", builder.sum_axes(capital, &[0])?),
    ] {
        builder.declare_output(name, array, [RISK_DESK])?;
    }
    Ok(builder.build_program()?.to_json())
}

/// Returns the sector and the weight of counterparty `row` in the list with this `version`.
fn get_list_cells(version: usize, row: usize) -> (String, i64) {
    (
        format!("S{}", row % (3 + version)),
        (1 + (row + version) % 4) as i64,
    )
}

fn build_list(version: usize, rows: &[usize]) -> String {
    let format_row = |&row: &usize| {
        let (sector, weight) = get_list_cells(version, row);
        format!("C{row},{sector},{weight}\n")
    };
    "LEI,sector,weight\n".to_owned() + &String::from_iter(rows.iter().map(format_row))
}

/// Returns the exposure and the two kinds of collateral.
fn get_amounts(bank: usize, row: usize) -> [i64; 3] {
    [(bank * 7919 + row * row * 31) % 5003, bank + row, row % 7].map(|amount| amount as i64)
}

/// The rows are in an order of the bank's own, and the last has the capital.
fn build_input(bank: usize, rows: &[usize]) -> String {
    let mut rows = rows.to_vec();
    rows.rotate_left(bank * 11);
    let mut text = "collateral_1;counterparty_id;EAD;collateral_0;capital".to_owned();
    for row in rows {
        let [exposure, first, second] = get_amounts(bank, row);
        text += &format!("\n{second};c{row};{exposure};{first};");
    }
    format!("{text}{}\n", bank * 100)
}

/// Returns the ID and the value of each element of the output `name`.
fn read_output(result: &Value, name: &str) -> Vec<(String, i64)> {
    let outputs = result["outputs"].as_array().unwrap();
    let output = outputs
        .iter()
        .find(|output| output["name"] == name)
        .unwrap();
    let [ids, values] = [&result["ids"][name]["ids"], &output["values"]]
        .map(|texts| serde_json::from_value::<Vec<String>>(texts.clone()).unwrap());
    assert_eq!(ids.len(), values.len());
    (ids.into_iter()
        .zip(values.iter().map(|value| value.parse().unwrap())))
    .collect()
}

#[test]
#[ignore = "second tier"]
fn the_input_of_a_late_bank_follows_its_ids_across_an_amendment() {
    let cluster = TestCluster::start_cluster("--parties 4");
    let program = build_program().unwrap();
    cluster.write_file("program.json", &program);
    let digest = get_digest(&cluster, "program.json");
    let old_rows = Vec::from_iter(0..150);
    // The amendment reverses the list, removes C0, adds two rows, and changes sectors and weights.
    let new_rows = Vec::from_iter((1..152).rev());
    cluster.write_file("old.csv", &build_list(0, &old_rows));
    cluster.write_file("new.csv", &build_list(1, &new_rows));
    for bank in 1..=4 {
        let rows = if bank == LATE_BANK {
            &old_rows
        } else {
            &new_rows
        };
        cluster.write_file(&format!("{bank}.csv"), &build_input(bank, rows));
    }
    let config_path = cluster.get_client_config_path(to_party(1));
    let config = std::fs::read_to_string(&config_path).unwrap();
    let config = config.replace("programs = []", &format!("programs = [\"{digest}\"]"));
    std::fs::write(&config_path, &config).unwrap();
    let [desk, first_bank] =
        [RISK_DESK, "bank-01"].map(|member| TestServer::start_server(&cluster, member));

    let mut body: Value = serde_json::from_str(&program).unwrap();
    let request = "PUT /v1/jobs/hourly/program?every=4s&column=counterparty_id=LEI";
    (desk.call_api(request, &body.to_string())).expect_error(422, "invalid_input", "inputs by ID");
    body["counterparties"] = json!(build_list(0, &old_rows));
    let created = desk.call_api(request, &body.to_string()).parse_json();
    assert_eq!(created["job"]["program_digest"], digest);
    let create = "job create hourly --program program.json --counterparties old.csv --every 4s";
    (cluster.run_as(RISK_DESK, &format!("{create} --column counterparty_id=LEI"))).expect_success();

    let check = "input check hourly 4.csv --column exposure=EAD";
    (cluster.run_as("bank-04", check)).expect_error(1, &format!("{digest}, is not in `programs`"));
    (cluster.run_as("bank-01", &format!("{check} --expect-total collateral_1=5")))
        .expect_error(2, "4.csv, column collateral_1");
    std::fs::write(
        config_path,
        config.replace("allow_groups = true", "allow_groups = false"),
    )
    .unwrap();
    (cluster.run_as("bank-01", check))
        .expect_error(1, "column sector of the list, and `allow_groups`");
    std::fs::write(cluster.get_client_config_path(to_party(1)), &config).unwrap();

    // An attempt fails if its occurrence closes meanwhile, or still has the old list.
    let submit_input = |bank: usize, id: &str| match bank {
        1 => {
            let request = format!("PUT /v1/jobs/{id}/arrays?column=exposure=EAD");
            first_bank
                .call_api(&request, &build_input(1, &new_rows))
                .status
                == 200
        }
        _ => {
            let options = format!("--column exposure=EAD --approve {digest}");
            let arguments = format!("input submit {id} {bank}.csv {options}");
            cluster.run_as(to_party(bank), &arguments).exit_status == Some(0)
        }
    };
    wait_until("the late bank's only input", || {
        submit_input(LATE_BANK, "hourly")
    });
    cluster.write_file("long.csv", &build_list(1, &Vec::from_iter(0..1001)));
    (cluster.run_as(RISK_DESK, "job amend hourly --counterparties long.csv"))
        .expect_error(2, "1001 counterparties, expected 1 to 1000");
    (cluster.run_as(RISK_DESK, "job amend hourly --counterparties new.csv")).expect_success();
    let mut id = String::new();
    wait_until("an amended occurrence with the other inputs", || {
        let status = desk.call_api("GET /v1/jobs/hourly", "").parse_json();
        id = status["id"].as_str().unwrap().to_owned();
        let saved_count = AtomicUsize::new(0);
        run_concurrently(1..LATE_BANK, |bank| {
            saved_count.fetch_add(submit_input(bank, &id).into(), Ordering::Relaxed);
        });
        saved_count.into_inner() == LATE_BANK - 1
    });
    let result = cluster.run_as(RISK_DESK, &format!("job result {id} --wait --format json"));
    let result = result.parse_json();

    let (mut totals, mut sector_totals) = (Vec::new(), BTreeMap::new());
    for &row in &new_rows {
        let amounts = (1..=4)
            .filter(|&bank| bank != LATE_BANK || old_rows.contains(&row))
            .map(|bank| get_amounts(bank, row));
        let (sector, weight) = get_list_cells(1, row);
        let total = weight
            * amounts
                .map(|[exposure, first, second]| exposure - first - second)
                .sum::<i64>();
        totals.push((format!("C{row}"), total));
        *sector_totals.entry(sector).or_insert(0) += total;
    }
    assert_eq!(read_output(&result, "total"), totals);
    assert_eq!(
        BTreeMap::from_iter(read_output(&result, "sector_total")),
        sector_totals
    );
    let mut order = Vec::from_iter(0..totals.len());
    order.sort_by_key(|&index| -totals[index].1);
    let largest = [order[0], order[1]].map(|index| (totals[index].0.clone(), index as i64));
    assert_eq!(read_output(&result, "largest"), largest);
    assert_eq!(result["outputs"][3]["values"], json!(["1000"]));
    assert_eq!(result["stale_banks"], json!(["bank-04"]));
    assert_eq!(result["stale_inputs"][0]["bank"], "bank-04");
    assert!(result["stale_inputs"][0]["age_seconds"].as_u64() > Some(0));
    assert_eq!(result["missing_ids"], json!({"bank-04": ["C151", "C150"]}));

    let table = desk.call_api(&format!("GET /v1/jobs/{id}/outputs?format=csv"), "");
    let expected = format!(
        "output,index,value,id,absent_banks,stale_banks,missing_banks\ntotal,0,{},C151,,bank-04,bank-04\n",
        totals[0].1
    );
    assert!(table.body.starts_with(&expected), "{}", table.body);
    (cluster.run_as(RISK_DESK, &format!("job restate {id} fix --bank bank-02")))
        .expect_error(1, "restate");
    for route in ["result", "results"] {
        (desk.call_api(&format!("GET /v1/jobs/{id}/{route}"), "")).expect_error(
            409,
            "conflict",
            "runs a user's program",
        );
    }
    let reviewed = cluster.run_as("bank-02", &format!("job show {id} --program"));
    assert_eq!(reviewed.expect_success().stdout, program);
}
