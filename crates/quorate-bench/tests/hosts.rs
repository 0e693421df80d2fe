//! The scenario `hosts`, with a process for each host. It needs the `quorate` executable of a workspace build.

use std::process::{Command, Stdio};

use quorate::cluster::allocate_addresses;

#[test]
#[ignore = "second tier"]
fn hosts_that_share_only_a_seed_finish_two_rounds_without_one_party() -> anyhow::Result<()> {
    let addresses = Vec::from_iter(allocate_addresses(6)?.iter().map(ToString::to_string));
    let start_host = |index| {
        Command::new(env!("CARGO_BIN_EXE_quorate-bench"))
            .args("hosts --parties 4 --banks 7 --down 1 --jobs 2 --rounds 2".split(' '))
            .args(["--counterparties=300", "--lead-time=15s", "--json"])
            .args([
                format!("--hosts={}", addresses.join(",")),
                format!("--host-index={index}"),
            ])
            .stdout(Stdio::piped())
            .spawn()
    };
    let hosts = (0..addresses.len())
        .map(start_host)
        .collect::<Result<Vec<_>, _>>()?;
    let mut job_counts = Vec::new();
    for host in hosts {
        let output = host.wait_with_output()?;
        let summary: serde_json::Value = serde_json::from_slice(&output.stdout)?;
        assert!(output.status.success(), "{summary}");
        job_counts.extend(summary["job_count"].as_u64());
    }
    assert_eq!(job_counts, [0, 0, 0, 0, 4, 0]);
    Ok(())
}
