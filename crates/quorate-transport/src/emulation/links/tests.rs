use super::*;

fn select_links(member: u16, peer: Option<u16>, is_one_way: bool) -> LinkSelection {
    LinkSelection {
        member: MemberId(member),
        peer: peer.map(MemberId),
        is_one_way,
    }
}

#[test]
fn file_matches_the_snapshot() {
    let mut links = Links::new(1, 2, 20.0..=20.0, Some(1000.0), 1);
    links
        .apply_change(select_links(0, None, true), LinkChange::Cut)
        .unwrap();
    let expected = concat!(
        r#"{"version":1,"members":[{"latencies_ms":[0.0,20.0],"bandwidth_mbit":1000.0,"#,
        r#""send_override_mbit":null,"receive_override_mbit":null},{"latencies_ms":[20.0,0.0],"#,
        r#""bandwidth_mbit":null,"send_override_mbit":null,"receive_override_mbit":null}],"#,
        r#""overrides":[{"from":0,"to":65536,"is_cut":true,"latency_ms":null,"bandwidth_mbit":null},"#,
        r#"{"from":0,"to":1,"is_cut":true,"latency_ms":null,"bandwidth_mbit":null}],"#,
        r#""distribution":{"min_ms":20.0,"max_ms":20.0,"seed":1}}"#,
    );
    assert_eq!(serde_json::to_string(&links).unwrap(), expected);
}

#[test]
fn latencies_are_symmetric_seeded_and_in_range() {
    let links = Links::new(11, 12, 20.0..=150.0, None, 7);
    assert_eq!(links, Links::new(11, 12, 20.0..=150.0, None, 7));
    assert_ne!(links, Links::new(11, 12, 20.0..=150.0, None, 8));
    for from in 0..12 {
        for to in 0..from {
            assert_eq!(
                links.get_conditions(from, to),
                links.get_conditions(to, from)
            );
            assert!((20..=150).contains(&links.get_conditions(from, to).latency.as_millis()));
        }
    }
}

#[test]
fn changes_apply_to_the_selection_and_heal_reverts_them() {
    let original = Links::new(3, 4, 20.0..=150.0, Some(1000.0), 7);
    let mut links = original.clone();
    for (selection, change) in [
        (select_links(0, Some(1), true), LinkChange::Cut),
        (
            select_links(0, Some(2), false),
            LinkChange::BandwidthMbit(5.0),
        ),
        (
            select_links(0, None, false),
            LinkChange::BandwidthMbit(10.0),
        ),
        (select_links(0, None, true), LinkChange::LatencyMs(500.0)),
    ] {
        links.apply_change(selection, change).unwrap();
    }
    assert!(links.get_conditions(0, 1).is_cut && !links.get_conditions(1, 0).is_cut);
    assert_eq!(
        links.get_conditions(2, 0).bandwidths_mbit,
        [1000.0, 5.0, 10.0].map(Some)
    );
    assert_eq!(
        links.get_conditions(0, 3).bandwidths_mbit,
        [Some(10.0), None, None]
    );
    assert_eq!(links.get_conditions(0, 3).latency.as_millis(), 500);
    assert_eq!(
        links.get_conditions(3, 0).latency,
        original.get_conditions(3, 0).latency
    );
    links
        .apply_change(select_links(0, None, false), LinkChange::Heal)
        .unwrap();
    assert_eq!(links, original);
}

#[test]
fn unlisted_members_have_the_same_conditions_as_listed_ones() {
    let mut networks =
        [4, 9].map(|listed_count| Links::new(3, listed_count, 20.0..=150.0, Some(1000.0), 7));
    let original = networks[0].clone();
    for (selection, change) in [
        (select_links(0, None, true), LinkChange::Cut),
        (select_links(0, None, false), LinkChange::LatencyMs(500.0)),
        (select_links(0, Some(6), false), LinkChange::Heal),
        (select_links(0, None, false), LinkChange::Heal),
        (
            select_links(1, Some(7), false),
            LinkChange::BandwidthMbit(5.0),
        ),
        (select_links(1, None, false), LinkChange::Cut),
        (select_links(1, None, false), LinkChange::Heal),
    ] {
        for links in &mut networks {
            links.apply_change(selection, change).unwrap();
        }
        for (from, to) in (0..81).map(|index| (index / 9, index % 9)) {
            let [actual, expected] = networks
                .each_ref()
                .map(|links| links.get_conditions(from, to));
            assert_eq!(actual, expected, "{from} to {to} after {change:?}");
        }
    }
    assert_eq!(networks[0], original);
}

#[test]
fn invalid_changes_leave_the_file_unchanged() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("links.json");
    let links = Links::new(3, 4, 20.0..=150.0, None, 7);
    links.write_file(&path).unwrap();
    for (selection, change) in [
        (select_links(1, Some(1), false), LinkChange::Cut),
        (
            select_links(1, None, false),
            LinkChange::LatencyMs(f64::NAN),
        ),
        (select_links(1, None, false), LinkChange::BandwidthMbit(0.0)),
    ] {
        assert!(Links::change_file(&path, selection, change).is_err());
    }
    assert_eq!(Links::read_file(&path).unwrap(), links);
}
