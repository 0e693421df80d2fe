//! The names of parties in log lines.

use quorate_math::SharingParameters;
use quorate_types::ids::{DisplayNames, PartyId};
use quorate_types::roster::Roster;

#[test]
fn parties_are_displayed_by_their_roster_names() {
    let parameters = SharingParameters::new(3, 1).unwrap();
    let mut members = Roster::generate_local(parameters, &mut rand::rng())
        .0
        .list_members()
        .to_vec();
    members[1].name = "north".into();
    let roster = Roster::new(parameters, members).unwrap();
    roster.build_display_names().run_in_scope(|| {
        let inner_name = DisplayNames::default().run_in_scope(|| PartyId(1).to_string());
        assert_eq!([inner_name, PartyId(1).to_string()], ["bank-02", "north"]);
        assert_eq!(
            format!("{:?}", roster.get_parties()),
            "{bank-01, north, bank-03}"
        );
    });
    assert_eq!(PartyId(1).to_string(), "bank-02");
}
