//! The default policy requires all banks, however a client learns that one was added.

use crate::consortium::{BANKS, Consortium, DESK};
use crate::members::change_roster;

#[test]
#[ignore = "second tier"]
fn a_replaced_roster_file_does_not_weaken_the_default_policy() {
    let mut consortium = Consortium::create_members();
    consortium.start_parties();
    consortium.write_file("list.csv", "counterparty_id,name\nA,Ash\n");
    consortium.write_file("input.csv", "counterparty_id,exposure\nA,1\n");
    let bank = BANKS[3];
    let config_path = &format!("{bank}/client.toml");
    let config = consortium.read_file(config_path);
    (consortium.run_quorate("key generate elm --bank --directory elm")).expect_success();
    let fingerprint = change_roster(&consortium, "--add elm/elm.member.toml");
    let roster = consortium.run_as(DESK, "roster export").expect_success();
    consortium.write_file(&format!("{bank}/roster.toml"), roster.stdout);
    let creation = "job create partial --min-banks 4 --counterparties list.csv";
    consortium.run_as(DESK, creation).expect_success();

    // Release 0.4.0 wrote the number of banks as the default.
    let earlier_config = config.replace("version = 2", "min_bank_count = 4");
    assert_ne!(earlier_config, config);
    for config in [config, earlier_config] {
        consortium.write_file(config_path, config);
        for arguments in ["roster status", &format!("roster approve {fingerprint}")] {
            consortium.run_as(bank, arguments).expect_success();
            (consortium.run_as(bank, "input submit partial input.csv"))
                .expect_error(1, "`min_bank_count` is 5");
        }
    }
    consortium.edit_file(config_path, "[policy]", "[policy]\nmin_bank_count = 4");
    (consortium.run_as(bank, "input submit partial input.csv")).expect_success();
}
