//! A stated unit is applied by an option or refused, and text that resembles one is ignored.

use super::*;

const TABLE: &str = "counterparty_id;exposure\nA;1250\nB;75\n";
const AMOUNTS: &str = "[A 1250.00, B 75.00]";

const STATEMENTS: [(&str, &str); 4] = [
    (
        "1000",
        "Amounts in EUR thousands|EUR '000|€’000|kEUR|TEUR|T€|in Tsd.|en milliers d'euros|$000s|(000)|USD000|EUR k|\
         in 1.000 EUR|x 1,000|in EUR 1,000|Stand 06.01.2027 TEUR|Q4 2026 (000)|EUR thousand|Unit: 1000|en miles de euros|\
         Amounts in thousand Swiss francs|Figures In Thousand Unless Stated|Werte in T EUR|x € 1.000|divided by 1000|Scaling: 1000|\
         in 10^3 EUR|Scale: 1e3|in Tausenden|EUR thsd|R$ mil|tkr|w tys. PLN|単位：千円",
    ),
    (
        "1000000",
        "EUR m|Mio.|in Mio. EUR|$MM|EURm|MEUR|£m|(m)|in millions|USD mn|Q4 2026 EUR million|'000,000|EUR mil.|AED m|em milhões",
    ),
    (
        "1000000000",
        "bn|EUR bn|Mrd. €|$B|in billions|en mil millones",
    ),
    ("0.01", "in cents|in Cent|in pence"),
];

/// The currencies in [`STATEMENTS`] that contradict a job in EUR.
const OTHER_CURRENCIES: [&str; 6] = ["$", "£", "USD", "AED", "PLN", "francs"];

#[test]
fn a_stated_unit_is_refused_wherever_it_is_and_the_option_settles_it() {
    for (factor, texts) in STATEMENTS {
        let expected = read_amounts(TABLE, json!({"scale": factor}));
        for text in texts.split('|') {
            let heading = format!("EAD {text}");
            let files = [
                (format!("Report\n{text}\n{TABLE}"), "exposure"),
                (format!("{TABLE}\n* {text}"), "exposure"),
                (format!("{TABLE}Note: {text};\n"), "exposure"),
                (TABLE.replace("exposure", &heading), &heading),
            ];
            for (file, heading) in files {
                let column = format!("exposure={heading}");
                for bytes in [
                    build_workbook(&[&file.replace(';', "|")]),
                    file.clone().into_bytes(),
                ] {
                    let refusal = read_amounts(&bytes, json!({"column": column}));
                    assert!(
                        refusal.contains(&format!("pass --scale {factor} ")),
                        "{file}: {refusal}"
                    );
                    let has_other_currency =
                        OTHER_CURRENCIES.iter().any(|name| text.contains(name));
                    let dismissal = if has_other_currency { ",currency=" } else { "" };
                    let options =
                        json!({"column": format!("{column}{dismissal}"), "scale": factor});
                    assert_eq!(read_amounts(&bytes, options), expected, "{file}");
                }
            }
        }
    }
}

#[test]
fn a_unit_is_found_in_the_margins_of_a_workbook() {
    let (table, refusal) = (TABLE.replace(';', "|"), "pass --scale 1000 ");
    let mut workbook = Workbook::new();
    add_sheet(&mut workbook, &table)
        .set_name("Exposures TEUR")
        .unwrap();
    assert!(read_amounts(workbook.save_to_buffer().unwrap(), json!({})).contains(refusal));
    let cases = [
        ("All amounts in thousands", refusal),
        ("Scale|1000", refusal),
        ("desk|limit (EUR m)", AMOUNTS),
    ];
    assert_cases(&cases, |cover| {
        read_amounts(build_workbook(&[cover, &table]), json!({}))
    });
    assert_sheet_cases(&[
        ("exposure\nA|1||in EUR thousands", refusal),
        ("exposure||Amounts in kEUR\nA|1", refusal),
        ("exposure\n|EUR '000\nA|1", refusal),
        ("exposure|currency\nA|1|TEUR", refusal),
    ]);
}

#[test]
fn a_scale_is_exact_and_precedes_the_control_total() {
    let text = "in EUR m\ncounterparty_id,exposure\nA,1.23456789\nB,-0.250\n";
    let cases = [
        (
            r#"{"scale": "1000000", "expect_total": "984567.89"}"#,
            "[A 1234567.89, B -250000.00]",
        ),
        (
            r#"{"round": true, "expect_total": "0.98"}"#,
            "states a unit",
        ),
        (r#"{"scale": "1", "round": true}"#, "[A 1.23, B -0.25]"),
        (r#"{"scale": "250"}"#, "invalid option --scale"),
    ];
    assert_cases(&cases, |options| {
        read_amounts(text, options.parse().unwrap())
    });
    let text = "counterparty_id,exposure\nA,10000\n";
    assert!(read_amounts(text, json!({"scale": "1000000000"})).contains("out of range"));
}

#[test]
fn a_column_of_units_is_refused_until_an_option_applies_or_dismisses_it() {
    for (heading, first, second) in [
        ("unit", "thousands", "millions"),
        ("Scale", "1000", "1000000"),
        ("multiplier", "1000.0", "1 000 000"),
        ("amount_unit", "K", "M"),
        ("unit_mult", "3", "6"),
        ("UnitOfMeasure", "K", "M"),
        ("UoM", "K", "M"),
        ("amt_unit", "1e3", "1e6"),
        ("reported_in", "K", "M"),
        ("unit_code", "thousands", "millions"),
        ("basis", "TEUR", "EUR m"),
    ] {
        let text = format!("counterparty_id,exposure,{heading}\nA,1250,{first}\nB,75,{second}\n");
        for options in [json!({}), json!({"scale": "1000"})] {
            let refusal = read_amounts(&text, options);
            assert!(
                refusal.contains(&format!("pass --column scale={heading} ")),
                "{text}: {refusal}"
            );
        }
        let options = json!({"column": format!("scale={heading}")});
        assert_eq!(
            read_amounts(&text, options),
            "[A 1250000.00, B 75000000.00]"
        );
        assert_eq!(read_amounts(&text, json!({"column": "scale="})), AMOUNTS);
    }
}

#[test]
fn a_column_of_units_may_have_a_multiple_of_a_unit() {
    let build_text = |heading: &str, cell: &str| {
        format!("counterparty_id,exposure,{heading}\nA,1250,{cell}\nB,75,{cell}\n")
    };
    for (cell, expected) in [
        ("EUR 100k", "[A 125000000.00, B 7500000.00]"),
        ("100K", "[A 125000000.00, B 7500000.00]"),
        ("10 thousand", "[A 12500000.00, B 750000.00]"),
        ("ten thousand EUR", "[A 12500000.00, B 750000.00]"),
        ("€1m", "[A 1250000000.00, B 75000000.00]"),
    ] {
        for heading in ["unit", "scale", "amount_unit"] {
            let text = build_text(heading, cell);
            let refusal = read_amounts(&text, json!({}));
            let remedy = format!("pass --column scale={heading} ");
            assert!(refusal.contains(&remedy), "{text}: {refusal}");
            let options = json!({"column": format!("scale={heading}")});
            assert_eq!(read_amounts(&text, options), expected, "{text}");
        }
    }
    for (heading, cell) in [
        ("denomination", "EUR 100k"),
        ("denomination", "USD 1m"),
        ("tenor", "1M"),
        ("threshold", "EUR 100k"),
        ("unit", "250k"),
        ("unit", "1A"),
        ("unit", "10 B"),
    ] {
        let text = build_text(heading, cell);
        assert_eq!(read_amounts(&text, json!({})), AMOUNTS, "{text}");
    }
}

#[test]
fn text_that_resembles_a_unit_is_ignored() {
    let titles = "Bank of Thousand Oaks|Branch in Thousand Oaks|Exposures above EUR 5 million|Limits over €10m|\
        Threshold: 500 TEUR|Loans above EUR 1,000|40,000 counterparties|Amounts in EUR|M&T Bank|Portfolio B|\
        Run 2027-01-06 17:00:00.000|Minneapolis, MN|Form 10-K|Top 1000|Business unit 1000|Branch 000|Rows,1000|\
        Page 1|Unit,Treasury|BN Bank ASA|T-Mobile US|Rates in per cent|Run by 1000|Batch 51e3";
    for title in titles.split('|') {
        let text = format!("{title}\n{}", TABLE.replace(';', ","));
        assert_eq!(read_amounts(text, json!({})), AMOUNTS, "{title}");
    }
    for (heading, first, second) in [
        ("business_unit", "1000", "MM"),
        ("unit", "MM", "FX"),
        ("unit", "1000", "2000"),
        ("unit", "10", "100"),
        ("unit", "3", "6"),
        ("unit", "K1", "M2"),
        ("unit_code", "1000", "1000"),
        ("units", "100", "1000"),
        ("denomination", "1000", "100000"),
        ("LimitUnit", "millions", "thousands"),
        ("unit", "EUR", "EUR"),
        ("scale", "large", "small"),
        ("multiplier", "1", "1"),
        ("name", "Thousand Oaks", "Mio"),
        ("limit (EUR m)", "5", ""),
        ("limit (EUR m)", "", ""),
        ("limit_unit", "millions", "thousands"),
        ("branch", "000", "000"),
    ] {
        let text = format!("counterparty_id,{heading},exposure\nA,{first},1250\nB,{second},75\n");
        assert_eq!(read_amounts(&text, json!({})), AMOUNTS, "{text}");
    }
}

#[test]
fn an_id_that_resembles_a_unit_is_no_note() {
    let cases = [
        ("CP000,-", "unknown counterparty_id \"CP000\""),
        ("CP000,", "exposure is empty"),
        ("MIO,-", "unknown counterparty_id \"MIO\""),
        ("Acme Mio,EUR 5", "is malformed"),
    ];
    for options in [json!({}), json!({"scale": "1000"})] {
        assert_cases(&cases, |row| {
            read_amounts(
                format!("Report RPT000\ncounterparty_id,exposure\n{row}\n"),
                options.clone(),
            )
        });
    }
}

#[test]
fn a_unit_in_the_heading_exposure_names_both_options() {
    assert_csv_cases(&[
        (
            "Exposure (EUR m)\nA,1\n",
            "pass --column 'exposure=Exposure (EUR m)' --scale 1000000",
        ),
        (
            "exposure_keur\nA,1\n",
            "pass --column exposure=exposure_keur --scale 1000",
        ),
        ("exposure_keur,exposure\nA,1,1000\n", "[A 1000.00]"),
    ]);
}

#[test]
fn a_column_of_scales_has_either_factors_or_exponents() {
    let refusal = "both a factor and an exponent";
    let cases = [
        ("1\nB,1,3", refusal),
        ("0\nB,1,1", refusal),
        ("3\nB,1,100", refusal),
        ("0\nB,1,3", "[A 1.00, B 1000.00]"),
        ("1\nB,1,1000", "[A 1.00, B 1000.00]"),
        ("1000\nB,0,0", "[A 1000.00]"),
    ];
    assert_cases(&cases, |rows| {
        let text = format!("counterparty_id,exposure,UNIT_MULT\nA,1,{rows}\n");
        read_amounts(text, json!({"column": "scale=UNIT_MULT"}))
    });
    assert_cases(&[("3", "is not a unit"), ("0", "is not a unit")], |cell| {
        let text = format!("counterparty_id,exposure,multiplier\nA,1,{cell}\n");
        read_amounts(text, json!({"column": "scale=multiplier"}))
    });
    let cases = [
        ("exposure_multiplier", "is not a unit"),
        ("ScaleFactor", "is not a unit"),
        ("Unit multiplier", "[A 1000.00]"),
    ];
    assert_cases(&cases, |heading| {
        let text = format!("counterparty_id,exposure,{heading}\nA,1,3\n");
        read_amounts(text, json!({"column": format!("scale={heading}")}))
    });
}

#[test]
fn a_column_of_text_does_not_narrow_a_title_about_all_amounts() {
    let refusal = "in EUR thousands";
    let cases = [
        ("Counterparty exposures in EUR thousands", refusal),
        ("Desk: Rates; all amounts in EUR thousands", refusal),
    ];
    assert_cases(&cases, |title| {
        let text = format!(
            "{title}\ncounterparty_id,exposure,unit,counterparty,desk\nA,1,EUR m,Ash,Rates\nB,7,,Birch,Rates\n"
        );
        read_amounts(text, json!({"column": "scale=unit"}))
    });
}
