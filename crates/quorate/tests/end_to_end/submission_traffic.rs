//! What the parties see of a submission does not depend on the bank's file.

use std::io::ErrorKind;
use std::net::TcpListener;

use quorate_transport::membership::{RosterFile, read_toml_file};

use crate::consortium::{BANKS, Consortium};

#[test]
#[ignore = "second tier"]
fn no_party_is_contacted_before_the_file_is_parsed() {
    let consortium = Consortium::create_members();
    let roster_path = consortium.get_path(&format!("{}/roster.toml", BANKS[0]));
    let roster: RosterFile = read_toml_file(&roster_path).unwrap();
    let listeners = Vec::from_iter((roster.addresses.values()).map(TcpListener::bind));
    let rows = String::from_iter((0..500_000).map(|index| format!("C{index},1\n")));
    let text = format!("counterparty_id,exposure\n{rows}last,invalid\n");
    consortium.write_file("input.csv", text);
    (consortium.run_as(BANKS[0], "input submit daily input.csv")).expect_error(2, "invalid");
    for listener in listeners.into_iter().map(Result::unwrap) {
        listener.set_nonblocking(true).unwrap();
        let outcome = listener.accept().map(drop).map_err(|error| error.kind());
        assert_eq!(outcome, Err(ErrorKind::WouldBlock));
    }
}
