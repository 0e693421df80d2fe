//! What databases, their shells and other programs write.

use super::*;

#[test]
fn the_rule_and_the_row_count_of_a_shell_are_skipped() {
    let amounts = "[A 5.00, B -0.25]";
    assert_cases(
        &[
            (
                "counterparty_id,exposure\n-------,---\nA,5\nB,-.25\n\n(2 rows affected)\n",
                amounts,
            ),
            (
                "counterparty_id | exposure\n-----+-----\nA | 5\nB | -0.25\n(2 Zeilen)\n",
                amounts,
            ),
            (
                "counterparty_id,exposure\n-------,---\nA,5\n\n(2 rows affected)\n",
                "line 5",
            ),
        ],
        |text| read_amounts(text, json!({})),
    );
}

#[test]
fn a_short_mantissa_is_exact_beside_one_with_the_hundredths() {
    let refusal = "may be rounded";
    assert_csv_cases(&[
        (
            "exposure\nA,2.5E7\nB,1.234567891E7\n",
            "[A 25000000.00, B 12345678.91]",
        ),
        ("exposure\nA,2.5E7\nB,1.2345679E12\n", refusal),
        ("exposure\nA,2.5E+07\nB,1.234567891E+07\n", refusal),
    ]);
}

#[test]
fn a_code_or_a_figure_states_no_unit() {
    assert_csv_cases(&[
        ("exposure,province\nA,1,BN\nA,2,MN\nA,4,MI\n", "[A 7.00]"),
        ("exposure,size\nA,1,BN\nA,2,MN\n", "states the unit"),
    ]);
    let cases = [
        ("Tier 1 capital (EUR m),4200", "[A 5.00]"),
        ("Total assets in EUR bn,12.5", "[A 5.00]"),
        ("Exposures in EUR m,2027", "--scale 1000000 "),
        ("EUR m,2027", "--scale 1000000 "),
        ("Report in EUR m,20270106", "--scale 1000000 "),
        ("Acme Bank in EUR m,2027", "--scale 1000000 "),
    ];
    assert_title_cases(json!({}), &cases);
}

#[test]
fn the_time_of_the_job_is_accepted_in_any_common_notation() {
    let times = "2027-01-DAY-17.00.00.000000|2027-01-DAY 17:00:00.000 Z|202701DAY170000|\
        2027-01-DAY 18:00:00.000 Europe/Berlin|DAY-JAN-27 06.00.00.000000 PM EUROPE/BERLIN|\
        WEEK Jan DAY 17:00:00 UTC 2027|WEEK Jan DAY 17:00:00 2027|\"WEEK, DAY Jan 2027 18:00:00 +0100\"|\
        UNIX|UNIX000";
    for (day, weekday, unix_time, expected) in [
        ("06", "Wed", "1799254800", "[A 5.00]"),
        ("05", "Tue", "1799168400", "does not match the job"),
    ] {
        let times = times
            .replace("DAY", day)
            .replace("WEEK", weekday)
            .replace("UNIX", unix_time);
        let cases = Vec::from_iter(times.split('|').map(|time| (time, expected)));
        assert_cases(&cases, |time| {
            read_amounts(
                format!("counterparty_id,exposure,as_of\nA,5,{time}\n"),
                json!({}),
            )
        });
    }
    assert_csv_cases(&[(
        "exposure,as_of\nA,5,today\n",
        "does not have a known notation",
    )]);
}

#[test]
fn a_subtotal_with_a_null_key_is_refused_beside_a_second_key() {
    let refusal = "sum of";
    assert_csv_cases(&[
        (
            "facility_id,facility_name,exposure\nA,F1,x,9\nA,NULL,NULL,9\nB,F2,y,4\nB,NULL,NULL,4\n",
            refusal,
        ),
        (
            "facility_id,account_name,exposure\nA,F1,Acme,100\nA,F2,Acme,250\nA,NULL,Acme,350\nB,F3,Bolt,4\n",
            refusal,
        ),
    ]);
}

#[test]
fn the_apostrophe_of_a_spreadsheet_splits_no_group() {
    let refusal = "with and without a leading apostrophe";
    let cases = [
        ("959800177,\nA,'959800177", refusal),
        ("'959800177,\nA,959800177", refusal),
        ("A,'G1\nB,g1", refusal),
        ("A,'959800177\nB,'959800177", "['959800177]"),
    ];
    assert_cases(&cases, |rows| {
        read_groups(format!("counterparty_id,group_id\n{rows}\n"))
    });
}
