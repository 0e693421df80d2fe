//! Lists of names in messages for people.

/// A longer list is shown as its length first.
pub const MAX_LISTED_NAME_COUNT: usize = 16;
const SAMPLE_NAME_COUNT: usize = 5;

/// Returns the `names` of banks separated by commas, or the number of many and the first few.
pub fn summarize_banks(names: &[String]) -> String {
    if names.len() <= MAX_LISTED_NAME_COUNT {
        return names.join(", ");
    }
    let (count, sample) = (names.len(), names[..SAMPLE_NAME_COUNT].join(", "));
    format!(
        "{count} banks ({sample} and {} more)",
        count - SAMPLE_NAME_COUNT
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_starts_with_its_count_and_has_a_bounded_length() {
        let names = Vec::from_iter((1..=1500).map(|number| number.to_string()));
        assert_eq!(summarize_banks(&names[..2]), "1, 2");
        assert_eq!(
            summarize_banks(&names),
            "1500 banks (1, 2, 3, 4, 5 and 1495 more)"
        );
    }
}
