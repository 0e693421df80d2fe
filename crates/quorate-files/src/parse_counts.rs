//! Counts the texts that are parsed as a unit or a time, which takes microseconds each.

use std::cell::Cell;

use crate::{Exposures, InputOptions, TableSource};

thread_local! {
    static PARSE_COUNT: Cell<usize> = const { Cell::new(0) };
}

pub(crate) fn count_parse() {
    PARSE_COUNT.set(PARSE_COUNT.get() + 1);
}

#[test]
fn the_number_of_parsed_units_and_times_does_not_grow_with_the_rows() {
    let options: InputOptions = serde_json::from_str(r#"{"column": "scale=unit"}"#).unwrap();
    for cells in [["EUR thousands;", "EUR m;"], [";2027-01-06", ";06.01.2027"]] {
        let counts = [100, 200].map(|row_count| {
            let rows = (1..=row_count).map(|id| format!("C{id};{id};{}\n", cells[id % 2]));
            let text =
                "counterparty_id;exposure;unit;as_of\n".to_owned() + &String::from_iter(rows);
            PARSE_COUNT.set(0);
            Exposures::parse_table("bank", TableSource::Bytes(text.as_bytes()), &options).unwrap();
            PARSE_COUNT.get()
        });
        assert!(counts[0] > 0);
        assert_eq!(counts[0], counts[1], "{cells:?}");
    }
}
