//! A column that states the sign of each amount.
//!
//! Whether a credit raises or lowers an exposure depends on the ledger, so the option `negative` says it.

use super::other_columns::{ColumnValue, OtherColumn};
use super::subjects::Subject;
use crate::error::{FileErrorKind, LineError, truncate_cell};
use crate::group_ids::is_placeholder;
use crate::table::AmountFormats;
use crate::table::cell::{
    contains_word, iter_words, normalize_heading, restore_accented_words, trim_decimal_zeros,
};

const PLUS_SIGNS: &str = "+ (+) +1 1 plus pos positive";
const MINUS_SIGNS: &str = "- (-) − – -1 minus neg negative";
const LONG_POSITIONS: &str = "l long";
const CLOSED_POSITIONS: &str = "0 zero flat closed";

/// The values of a flag that is not set, and of one that is.
const FLAGS: [&str; 2] = ["n no f false 0", "y yes t true x 1"];

/// A sign only under [`SIGN_HEADINGS`], since it also stands for `performing`.
const PLUS_INITIAL: &str = "p";

/// The positive and the negative values of each notation.
const NOTATIONS: [[&str; 2]; 5] = [
    [PLUS_SIGNS, MINUS_SIGNS],
    [
        "d dr db dbit debit débit",
        "c cr crdt credit crédit k kredit",
    ],
    ["s soll", "h haben"],
    [LONG_POSITIONS, "s short"],
    [PLUS_INITIAL, "n m"],
];

/// Headings that name a sign, without their separators.
const SIGN_HEADINGS: &str = "sign signum signe signo segno vorzeichen vz sens dc cd drcr crdr dbcr \
    debitcredit creditdebit cdtdbt debcred ls longshort plusminus debitorcredit drcrk dk";

/// The same for the notation in which `S` is positive.
const GERMAN_HEADINGS: &str = "sh shkz shkzg sollhaben";

/// Words of the headings under which single letters and digits can be signs.
const INDICATOR_HEADINGS: &str = "side direction position indicator ind flag posting entry balance kennzeichen multiplier factor";

/// Those of them under which letters and digits are signs also beside another value.
const SIDE_HEADINGS: &str = "side direction posting multiplier";

/// Further words that may precede or follow the name of a sign.
const AFFIXES: &str = "amount amt exposure code mark kz";

/// Words of the headings under which `D` beside `C` is a sign, unless another word names their subject.
const TYPE_HEADINGS: &str = "type typ nature txn transaction amount amt";

/// Headings, without their separators, under which any two values are signs.
const EXPLICIT_HEADINGS: &str = "sign amountsign amtsign exposuresign vorzeichen segno drcr debitcredit \
    creditdebit sollhaben afbij negative isnegative";

/// Those of them under which a set flag is a minus sign.
const FLAG_HEADINGS: &str = "negative isnegative";

/// Words of the headings under which `+`, `C` or `short` is no sign.
const OTHER_HEADINGS: &str = "rating grade notch modifier outlook trend watch term tenor maturity duration horizon card product";

/// Words of the headings under which `short` and `long` are terms, unless another word names a side.
const PERIOD_HEADINGS: &str = "period fixing fixation laufzeit";

/// Products that nobody holds short, so that `short` is a term under a heading like `loan_type`.
const TERM_PRODUCTS: &str = "loan loans deposit deposits mortgage facility lease funding";
const CLASS_HEADINGS: &str = "type class category kind";

/// Refuses a `column` that states signs which the amounts of `subject` do not have. The columns of a
/// list describe its counterparties, so with `is_list` the values show signs only under no heading or one like `side`.
pub(super) fn check_sign_column(
    column: &OtherColumn,
    subject: &Subject<'_>,
    is_list: bool,
) -> Result<(), LineError> {
    let heading = normalize_heading(&column.heading);
    let has_word = |words| iter_words(&heading).any(|word| contains_word(words, word));
    if has_word(OTHER_HEADINGS) {
        return Ok(());
    }
    let whole_name = String::from_iter(iter_words(&heading));
    // `loan_dc` is the `dc` of the loans, and `loan_cd` their code.
    let rest = (subject.remove_from(&column.heading)).map(|rest| rest.concat());
    let is_own_name = |rest: &String| rest != "cd" && is_sign_name(rest);
    let name = (rest.filter(is_own_name)).unwrap_or(whole_name);
    let has_name = |names| contains_name(names, &name);
    let is_german = has_name(GERMAN_HEADINGS);
    let has_sign_heading = is_german || has_name(SIGN_HEADINGS) || heading == "+/-";
    let has_indicator_heading = has_word(INDICATOR_HEADINGS);
    let has_type_heading =
        !name.is_empty() && iter_words(&heading).all(|word| contains_word(TYPE_HEADINGS, word));
    let has_term_heading = !has_indicator_heading
        && (has_word(PERIOD_HEADINGS) || has_word(TERM_PRODUCTS) && has_word(CLASS_HEADINGS));
    let has_product_heading = has_word("position") && has_word(CLASS_HEADINGS);
    let values = column.values.iter();
    let has_both_signs =
        |value: &ColumnValue| value.has_positive_amount && value.has_negative_amount;
    let has_negative_amount = values.clone().any(|value| value.has_negative_amount);
    let build_error = |text: &str, line| {
        // The suggested options would be refused for the encoding.
        if text.contains(char::REPLACEMENT_CHARACTER) {
            return FileErrorKind::InvalidEncoding("the column of signs").attach_line(line);
        }
        let (heading, text) = (column.heading.clone(), truncate_cell(text));
        FileErrorKind::SignColumn { heading, text }.attach_line(line)
    };
    let negative_value = NOTATIONS.iter().find_map(|[positive, negative]| {
        let is_negative = |value: &&ColumnValue| {
            is_spelling(negative, &value.text) && !(is_german && is_spelling("s", &value.text))
        };
        let is_positive = |value: &ColumnValue| is_spelling(positive, &value.text);
        let value = values.clone().find(is_negative)?;
        let is_sign = |value: &ColumnValue| is_positive(value) || is_negative(&value);
        let is_ledger_word = is_spelling(NOTATIONS[1][1], &value.text);
        // In a row without an amount, `medium` still shows that a column of any name has terms.
        let is_other = |value: &ColumnValue| {
            let is_closed = (has_indicator_heading || has_type_heading || is_ledger_word)
                && values.clone().any(is_positive)
                || is_placeholder(&value.text)
                || is_spelling(CLOSED_POSITIONS, &value.text);
            value.is_significant() || !is_closed
        };
        let other_count = (values.clone())
            .filter(|value| !is_sign(value) && is_other(value))
            .count()
            + column.further_row_count;
        let is_ambiguous = is_spelling("c k h s -1 neg negative", &value.text);
        // `long` and `short` beside `medium` are terms, and `C` and `D` beside `A` and `B` are grades.
        let tolerates_others = match is_ambiguous {
            true => has_word(SIDE_HEADINGS) && other_count == 1,
            false => has_indicator_heading || is_ledger_word,
        };
        let has_majority = column.has_majority(is_sign);
        let has_only_signs =
            other_count == 0 || tolerates_others && has_majority && values.clone().any(is_positive);
        let is_stated = match values.clone().any(is_positive) {
            _ if *positive == PLUS_INITIAL => false,
            _ if *positive == LONG_POSITIONS && has_term_heading => false,
            // The value of a trade has its own sign, whether the trade is long or short.
            _ if *positive == LONG_POSITIONS && values.clone().all(has_both_signs) => false,
            true => {
                has_indicator_heading
                    || !is_ambiguous
                    || has_type_heading && is_spelling("c", &value.text)
            }
            // Without any debit, the `position_type` `Credit` is a product.
            false if has_product_heading && is_spelling("credit crédit kredit", &value.text) => {
                false
            }
            // A lone dash is also a placeholder.
            false => has_indicator_heading && !is_ambiguous && value.text.chars().count() > 1,
        };
        let is_named = has_sign_heading && (column.further_row_count == 0 || has_majority);
        (is_named
            || has_only_signs
                && is_stated
                && (!is_list || heading.is_empty() || has_word(SIDE_HEADINGS)))
        .then_some((value, negative))
    });
    let Some((value, negative)) = negative_value else {
        let flagged_value = (values.clone())
            .find(|value| is_spelling(FLAGS[1], &value.text) && value.has_positive_amount)
            .filter(|_| contains_word(FLAG_HEADINGS, &name));
        let is_applied = has_negative_amount && !values.clone().any(has_both_signs);
        let is_explicit = contains_word(EXPLICIT_HEADINGS, &name) && column.further_row_count == 0;
        let significant_values = Vec::from_iter(values.filter(|value| value.is_significant()));
        let value = match (&column.values[..], &significant_values[..]) {
            ([_, value], _) => Some(value),
            (_, [_, value] | [_, value, _]) => Some(*value),
            // The empty cells are the other value.
            (_, [value]) if value.row_count < column.table_row_count => {
                Some(*value).filter(|value| {
                    !is_spelling(FLAGS[0], &value.text)
                        && !(NOTATIONS.iter())
                            .any(|[positive, _]| is_spelling(positive, &value.text))
                })
            }
            _ => None,
        };
        return match (value.filter(|_| is_explicit && !is_applied), flagged_value) {
            (Some(value), _) if column.values.len() > 1 || flagged_value.is_none() => {
                Err(build_error("VALUE", value.first_line))
            }
            (_, Some(value)) => Err(build_error(&value.text, value.first_line)),
            _ => Ok(()),
        };
    };
    // Signed amounts may follow either convention.
    let is_applied = [true, false].into_iter().any(|is_usual| {
        values.clone().all(
            |value| match is_spelling(negative, &value.text) == is_usual {
                true => !value.has_positive_amount,
                false => !value.has_negative_amount,
            },
        ) && (is_usual || has_negative_amount)
    });
    if is_applied {
        return Ok(());
    }
    Err(build_error(&value.text, value.first_line))
}

/// Returns whether `name`, a heading without its separators, is one of `names` with any affixes.
fn contains_name(names: &str, name: &str) -> bool {
    let is_affix = |text: &str| {
        text.is_empty() || contains_word(INDICATOR_HEADINGS, text) || contains_word(AFFIXES, text)
    };
    // `cd` after another word abbreviates `code`.
    names.split(' ').any(|part| {
        name.split_once(part).is_some_and(|(prefix, suffix)| {
            is_affix(prefix) && is_affix(suffix) && (part != "cd" || prefix.is_empty())
        })
    })
}

/// Returns whether `name`, a heading without its separators, names a sign.
pub(super) fn is_sign_name(name: &str) -> bool {
    contains_name(SIGN_HEADINGS, name)
        || contains_name(GERMAN_HEADINGS, name)
        || contains_word(EXPLICIT_HEADINGS, name)
}

/// Refuses a cell format that displays a positive amount as a negative one.
pub(super) fn refuse_format_sign(formats: &AmountFormats) -> Result<(), LineError> {
    (formats.negation.clone()).map_or(Ok(()), |(line, code)| {
        Err(FileErrorKind::FormatSign(code).attach_line(line))
    })
}

/// Returns whether the `text` after the digits of a number format marks a debit or a long position.
pub(crate) fn is_positive_label(text: &str) -> bool {
    is_spelling("d s", text.trim()) || has_sign_word(text, 0)
}

/// Returns whether the `text` after the digits of a number format marks a credit or a short position.
pub(crate) fn is_negative_label(text: &str) -> bool {
    is_spelling("c h", text.trim()) || has_sign_word(text, 1)
}

/// `side` is the index in each of [`NOTATIONS`].
fn has_sign_word(text: &str, side: usize) -> bool {
    (iter_words(text).filter(|word| word.chars().count() > 1))
        .any(|word| (NOTATIONS.iter()).any(|notation| is_spelling(notation[side], word)))
}

fn is_spelling(spellings: &str, text: &str) -> bool {
    contains_word(spellings, normalize_sign(text).trim_end_matches('.'))
}

/// Returns `text` in lower case, with `1` for `1.0` and `1,00`.
fn normalize_sign(text: &str) -> String {
    let text = restore_accented_words(text.to_lowercase());
    if !text.ends_with('0') {
        return text;
    }
    trim_decimal_zeros(&text.replace(',', ".")).to_owned()
}

/// Returns whether two values are spellings of one sign, as `C` and `CR` are.
fn is_same_sign(first: &str, second: &str) -> bool {
    (NOTATIONS.iter().flatten().chain(&FLAGS))
        .any(|spellings| is_spelling(spellings, first) && is_spelling(spellings, second))
}

/// Returns whether `value` is a word for a negative sign in another notation than `negative_text`, as `short` is beside `C`.
fn is_other_negative_word(negative_text: &str, value: &str) -> bool {
    let list_notations = |text| {
        (NOTATIONS.iter()).filter(move |sides| sides.iter().any(|side| is_spelling(side, text)))
    };
    value
        .chars()
        .filter(|character| character.is_alphabetic())
        .count()
        > 1
        && NOTATIONS
            .iter()
            .any(|[_, negative]| is_spelling(negative, value))
        && list_notations(negative_text).next().is_some()
        && list_notations(negative_text).all(|sides| !is_spelling(sides[1], value))
}

/// Reads the column that the option `column` assigns to `sign`.
pub(super) struct SignReader {
    /// The normalized option `negative`. Without it, the column has plus and minus signs.
    negative_text: Option<String>,
    /// The first other value. A third one may be another spelling of either.
    positive_text: Option<String>,
}

impl SignReader {
    pub(super) fn new(negative_text: Option<&str>) -> Self {
        Self {
            negative_text: negative_text.map(|text| normalize_sign(text.trim())),
            positive_text: None,
        }
    }

    /// Returns whether the cell `text` negates its amount. An empty cell does not.
    #[inline]
    pub(super) fn is_negative(&mut self, text: &str) -> Result<bool, FileErrorKind> {
        if text.is_empty() {
            return Ok(false);
        }
        let value = normalize_sign(text);
        match &self.negative_text {
            Some(negative_text) if *negative_text == value => Ok(true),
            Some(_) if self.positive_text.as_ref() == Some(&value) => Ok(false),
            Some(negative_text)
                if self.positive_text.is_none()
                    && !is_same_sign(negative_text, &value)
                    && !is_other_negative_word(negative_text, &value) =>
            {
                self.positive_text = Some(value);
                Ok(false)
            }
            None if contains_word(MINUS_SIGNS, &value) => Ok(true),
            None if contains_word(PLUS_SIGNS, &value) => Ok(false),
            _ => Err(FileErrorKind::UnknownSign(truncate_cell(text))),
        }
    }
}
