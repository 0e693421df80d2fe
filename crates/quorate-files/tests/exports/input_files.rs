//! Files as banks export them give the clean result, or an error with the line and the cause.

use quorate_files::{Counterparty, CounterpartyList, Exposures, FileError};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rust_xlsxwriter::{Workbook, XlsxError};

const LIST: &str = "counterparty_id,name\nA1,\"Acme, Inc.\"\nB2,Müller\nC3,\n";
const CLEAN: &str = "counterparty_id,exposure\nA1,1234.5\nC3,-2000\nA1,0.06\n";
const EXPECTED: [i64; 3] = [123_456, 0, -200_000];

fn read_amounts(bytes: impl AsRef<[u8]>) -> Result<Vec<i64>, FileError> {
    let list = CounterpartyList::parse_bytes("list.csv", LIST.as_bytes())?;
    Exposures::parse_bytes("bank.csv", bytes.as_ref())?.compute_net_amounts(&list)
}

fn assert_refusal<T: std::fmt::Debug>(result: Result<T, FileError>, line: usize, cause: &str) {
    let error = result.expect_err(cause);
    assert!(
        error.line == Some(line) && error.to_string().contains(cause),
        "expected {line}, {cause}: {error}"
    );
}

/// Builds a cover sheet and `sheet_count` sheets, with a number and a text amount in each.
fn build_workbook(sheet_count: usize, number: f64) -> Result<Vec<u8>, XlsxError> {
    let mut workbook = Workbook::new();
    workbook.add_worksheet().write(0, 0, "Cover")?;
    for _ in 0..sheet_count {
        let sheet = workbook.add_worksheet();
        sheet
            .write(0, 0, "Exposures")?
            .write_row(2, 1, ["Exposure", "Counterparty ID"])?;
        sheet
            .write(3, 1, number)?
            .write(3, 2, "a1")?
            .write_row(5, 1, ["(2.000,00)", "C3"])?;
    }
    workbook.save_to_buffer()
}

#[test]
fn exported_forms_give_the_clean_result() {
    for text in [
        CLEAN,
        "\u{feff}counterparty_id,exposure\r\nA1,1234.56\r\nC3,-2000",
        "counterparty_id,exposure\rA1,1234.56\rC3,-2000\r",
        "sep=;\nExposures, June\n;\n\nCounterparty ID ; EXPOSURE\nc3;(2.000)\n;\n a1 ; 1.234,56 \n",
        "exposure\tnote\tcounterparty-id\n1 234,56\t\"two\nlines, \"\"quoted\"\"\"\tA1\n2000-\t5\" disk\tC3\n",
        "counterparty_id,exposure\nC3,\"-2,000\",\nA1,\"1,234.56\"\n",
        "counterparty_id,exposure\nA1,20000000001234.56\nA1,-20000000000000\nC3,-2000\n",
    ] {
        assert_eq!(read_amounts(text).unwrap(), EXPECTED, "{text}");
    }
    let utf16 = format!("\u{feff}{}", CLEAN.replace(',', "\t"));
    for encode_unit in [u16::to_le_bytes, u16::to_be_bytes] {
        assert_eq!(
            read_amounts(
                utf16
                    .encode_utf16()
                    .flat_map(encode_unit)
                    .collect::<Vec<_>>()
            )
            .unwrap(),
            EXPECTED
        );
    }
    assert_eq!(
        read_amounts(b"counterparty_id,exposure,name\nA1,1234.56,M\xfcller\nC3,-2000,\n").unwrap(),
        EXPECTED
    );
    assert_eq!(read_amounts("counterparty_id,exposure").unwrap(), [0; 3]);
}

#[test]
fn bad_rows_are_refused_with_their_line_and_cause() {
    for (rows, line, cause) in [
        (
            "A1,1\n\n\nz9,1\nZ8,1\n",
            5,
            "unknown counterparty_id \"z9\"",
        ),
        ("A1,1\r\n\r\nB2,12x\r\n", 4, "\"12x\" is malformed"),
        ("A1,1\rB2,\r", 3, "exposure is empty"),
        (
            "A1,5\nEnd of report\n",
            3,
            "does not contain the header's separator",
        ),
        (",5\n", 2, "counterparty_id is empty"),
        ("A1,1,234.56\n", 2, "more cells than the header"),
        ("A1,5\nB2,\"1,234\"\n", 3, "ambiguous"),
        ("A1,1.234\nB2,5.25\n", 2, "more than 2 decimal places"),
        (
            "A1,5.25\nB2,\"5,25\"\n",
            3,
            "line 2 uses the other decimal mark",
        ),
        ("A1,9999999999999.99\nB2,1\na1,0.01\n", 4, "out of range"),
        ("A1,\"5\nB2,6\n", 2, "closing quote"),
    ] {
        assert_refusal(
            read_amounts(format!("counterparty_id,exposure\n{rows}")),
            line,
            cause,
        );
    }
    for (bytes, line, cause) in [
        (
            &b""[..],
            1,
            "no header row with the columns counterparty_id,exposure",
        ),
        (b"A1,5\n", 1, "no header row"),
        (
            b"counterparty_id,exposure (EUR m)\nA1,5\n",
            1,
            "states a unit",
        ),
        (
            b"title\ncounterparty_id,exposure,Exposure\n",
            2,
            "column exposure twice",
        ),
        (
            b"counterparty_id,exposure,note\nA1,1,234.56,\nB2,5,\n",
            2,
            "more cells",
        ),
        (
            b"counterparty_id,exposure,note\nA1,5,\"open\nB2,5,\n",
            2,
            "closing quote",
        ),
        (
            b"counterparty_id,exposure\nA1,1\xa0234\n",
            2,
            "exposure is not valid UTF-8",
        ),
        (&[b','; 2 << 20], 1, "line length in bytes exceeds"),
    ] {
        assert_refusal(read_amounts(bytes), line, cause);
    }
}

#[test]
fn workbooks_are_read_exactly_or_refused() {
    assert_eq!(
        read_amounts(build_workbook(1, 1234.56f64.next_up()).unwrap()).unwrap(),
        EXPECTED
    );
    let largest = read_amounts(build_workbook(1, 9_999_999_999_999.99).unwrap()).unwrap();
    assert_eq!(largest[0], 999_999_999_999_999);
    assert_refusal(
        read_amounts(build_workbook(1, 1.234).unwrap()),
        4,
        "has more than 2 decimal places",
    );
    assert_refusal(
        read_amounts(build_workbook(0, 1.0).unwrap()),
        1,
        "no header row",
    );
    let error = read_amounts(build_workbook(2, 1.0).unwrap()).unwrap_err();
    assert!(
        error.to_string().contains("both have the header"),
        "{error}"
    );
}

#[test]
fn rows_in_memory_follow_the_rules_of_files() {
    let exposures =
        Exposures::from_rows("request", [("a1", "1,234.56"), ("C3", "-2,000")]).unwrap();
    assert_eq!(
        (exposures.get_row_count(), exposures.get_total()),
        (2, -76_544)
    );
    assert!(!format!("{exposures:?}").contains("123"));
    assert_refusal(
        Exposures::from_rows("request", [("A1", "1"), ("C3", "1e3")]),
        2,
        "request, line 2: exposure",
    );
}

#[test]
fn lists_round_trip_and_are_validated() {
    let list = CounterpartyList::parse_bytes("list.csv", LIST.as_bytes()).unwrap();
    assert_eq!(list.to_csv(), LIST);
    let json = serde_json::to_string(&list).unwrap();
    let decode_list = |json: &str| {
        let rows: Vec<_> = serde_json::from_str(json).unwrap();
        CounterpartyList::from_stored_rows(rows.into_iter(), 0, 0)
    };
    assert_eq!(decode_list(&json), Some(list));
    assert_eq!(decode_list(&json.replace("B2", "a1")), None);
    assert!(CounterpartyList::parse_bytes("list.csv", b"counterparty_id,name\n").is_err());
    assert_refusal(
        CounterpartyList::parse_bytes("list.csv", b"counterparty_id;name\nA;x\n\na;y\n"),
        4,
        "first on line 2",
    );
    let counterparty = Counterparty {
        id: "A".into(),
        name: "=1+1".into(),
        group_id: None,
    };
    assert_eq!(
        CounterpartyList::new(vec![counterparty]).unwrap().to_csv(),
        "counterparty_id,name\nA,'=1+1\n"
    );
}

#[test]
fn groups_join_members_with_their_parent() {
    let text = "counterparty_id,name,Group ID\nA,,G\nB,,\nC,,g\nD,,b\n";
    let groups = CounterpartyList::parse_bytes("list.csv", text.as_bytes())
        .unwrap()
        .get_groups();
    assert_eq!(
        (groups.ids, groups.indices),
        (vec!["G".to_owned(), "B".to_owned()], vec![0, 1, 0, 1])
    );
}

#[test]
fn mutated_files_never_panic() {
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    let alphabet = b"0123456789,.;\"'()-+ \t\r\n\0\xff\xfe\xef\xbb\xbf\xc2\xa0AE";
    let samples = [
        (CLEAN.into(), 5000),
        (LIST.into(), 1000),
        (build_workbook(1, 1.5).unwrap(), 1000),
    ];
    for (sample, iteration_count) in samples {
        for _ in 0..iteration_count {
            let mut bytes: Vec<u8> = sample.clone();
            for _ in 0..generator.random_range(1..5) {
                let index = generator.random_range(0..bytes.len());
                let byte = alphabet[generator.random_range(0..alphabet.len())];
                match generator.random_range(0..3) {
                    0 => bytes[index] = byte,
                    1 => bytes.insert(index, byte),
                    _ => drop(bytes.remove(index)),
                }
            }
            if let Ok(exposures) = Exposures::parse_bytes("bank", &bytes) {
                assert!(exposures.get_row_count() < bytes.len());
            }
            if let Ok(list) = CounterpartyList::parse_bytes("list", &bytes) {
                assert_eq!(list.get_groups().indices.len(), list.len());
            }
        }
    }
}

#[test]
fn each_counterparty_of_a_long_list_gets_its_own_amount() {
    let ids: String = (0..20_001).map(|index| format!("C{index}\n")).collect();
    let list = format!("counterparty_id\n{ids}");
    let list = CounterpartyList::parse_bytes("list.csv", list.as_bytes()).unwrap();
    let has_row = |index: &i64| index % 3 != 0;
    let rows = (0..20_001).rev().filter(has_row);
    let rows = rows.map(|index| (format!("c{index}"), index.to_string()));
    let exposures = Exposures::from_rows("rows", rows).unwrap();
    let expected = (0..20_001).map(|index| if has_row(&index) { 100 * index } else { 0 });
    assert_eq!(
        exposures.compute_net_amounts(&list).unwrap(),
        Vec::from_iter(expected)
    );
}

#[test]
fn distant_rows_of_one_counterparty_are_netted() {
    const ID_COUNT: i64 = 5000;
    let list_rows = String::from_iter((0..=ID_COUNT).map(|index| format!("É{index}\n")));
    let list_text = format!("counterparty_id\n{list_rows}");
    let list = CounterpartyList::parse_bytes("list.csv", list_text.as_bytes()).unwrap();
    let rows = [("é", 1), ("É", 4), ("é", -2)]
        .into_iter()
        .flat_map(|(prefix, factor)| {
            (0..ID_COUNT)
                .map(move |index| (format!("{prefix}{index}"), format!("{}.00", factor * index)))
        });
    let exposures = Exposures::from_rows("rows", rows).unwrap();
    let expected = Vec::from_iter((0..ID_COUNT).map(|index| 300 * index).chain([0]));
    assert_eq!(exposures.compute_net_amounts(&list).unwrap(), expected);
}
