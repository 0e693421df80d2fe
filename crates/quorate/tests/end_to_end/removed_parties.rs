//! A party that is down during several changes of the parties, of which the last removes it.

use crate::command::wait_until;
use crate::consortium::{BANKS, Consortium, DESK};
use crate::disaster_recovery::run_script;
use crate::restored_epochs::{apply_change, approve_proposal, start_with_report, wait_for_erasure};

/// Rotates the key of `bank` and applies `removal`, while the last party is down.
fn miss_changes(bank: &str, removal: &str) -> Consortium {
    let mut consortium = start_with_report();
    consortium.kill_party("deodar");
    approve_proposal(&consortium, (bank, "key rotate"), &BANKS[..3]);
    wait_for_erasure(&consortium, &BANKS[..3]);
    apply_change(&consortium, removal, &BANKS[..3]);
    wait_until("the second stores are erased", || {
        let has_store = |bank: &&str| consortium.get_path(bank).join("data/epochs/1").exists();
        !BANKS[..3].iter().any(has_store)
    });
    consortium
}

fn assert_erasure_and_exit(consortium: &mut Consortium) {
    consortium.start_party("deodar");
    consortium.wait_for_exit("deodar");
    let script = "test -z \"$(find data -name records.log -o -path '*/results/*')\"";
    run_script(consortium, "state", script);
}

#[test]
#[ignore = "second tier"]
fn a_removed_party_with_the_latest_roster_erases_the_store_from_before_a_missed_change() {
    let consortium = &mut miss_changes("alder", "--remove-party deodar");
    let roster = consortium.run_as(DESK, "roster export").expect_success();
    consortium.write_file("deodar/roster.toml", roster.stdout);
    assert_erasure_and_exit(consortium);
}

#[test]
#[ignore = "second tier"]
fn a_removed_party_that_has_missed_its_key_rotation_learns_the_last_retirement() {
    assert_erasure_and_exit(&mut miss_changes("deodar", "--remove deodar"));
}
