//! Creates a report with a given algorithm, which the command line cannot. See `fixtures/README.md`.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use quorate_circuit::Program;
use quorate_circuit::report::{ReportParameters, TopKAlgorithm};
use quorate_client::{JobParameters, NetworkClient};
use quorate_files::CounterpartyList;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, config_path, list_path, top_count, id] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected CLIENT_CONFIG LIST TOP_COUNT ALGORITHM".into());
    };
    let list = CounterpartyList::read_file(Path::new(list_path))?;
    let mut report = ReportParameters::new(list.len(), top_count.parse()?);
    match id.as_str() {
        "radix-select" => report.algorithm = TopKAlgorithm::RadixSelect,
        "filter-first" => report.algorithm = TopKAlgorithm::FilterFirst,
        "shuffle" => report.shuffle_stage_count = Some(3),
        _ => return Err(format!("unknown algorithm {id}").into()),
    }
    let mut parameters = JobParameters::new(id.parse()?, Program::Report(report));
    parameters.counterparties = Some(Arc::new(list));
    let client = NetworkClient::connect_from_file(Path::new(config_path))?;
    let deadline = client.compute_deadline(Duration::from_secs(60));
    client.create_job(&parameters, deadline).await?;
    Ok(())
}
