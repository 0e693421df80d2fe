//! The currencies that the cell formats of a workbook's amounts display, as `[$JPY] #,##0` does.

use crate::error::{FileErrorKind, LineError, truncate_cell};

/// The codes that count as a currency within other text, where `NET` or `MIO` is none.
const CURRENCY_CODES: &[&str] = &[
    "AED", "ARS", "AUD", "BGN", "BRL", "CAD", "CHF", "CLP", "CNH", "CNY", "COP", "CZK", "DKK",
    "EGP", "EUR", "GBP", "HKD", "HUF", "IDR", "ILS", "INR", "ISK", "JPY", "KRW", "KWD", "MXN",
    "MYR", "NGN", "NOK", "NZD", "PHP", "PLN", "QAR", "RON", "RUB", "SAR", "SEK", "SGD", "THB",
    "TRY", "TWD", "UAH", "USD", "VND", "ZAR",
];

/// Each symbol with the currencies that have it. `$` also stands for any code that ends in `D`.
const SYMBOLS: &[(&str, &[&str])] = &[
    ("€", &["EUR"]),
    (
        "£",
        &["GBP", "EGP", "FKP", "GIP", "LBP", "SHP", "SSP", "SYP"],
    ),
    ("¥", &["JPY", "CNY", "CNH"]),
    ("￥", &["JPY", "CNY", "CNH"]),
    ("₹", &["INR"]),
    ("₩", &["KRW"]),
    ("₽", &["RUB"]),
    ("₺", &["TRY"]),
    ("₪", &["ILS"]),
    ("zł", &["PLN"]),
    ("Kč", &["CZK"]),
    ("Ft", &["HUF"]),
    ("Euro", &["EUR"]),
    ("円", &["JPY"]),
    ("元", &["CNY", "CNH", "TWD"]),
    ("RMB", &["CNY", "CNH"]),
    ("Fr", &["CHF", "XAF", "XOF", "XPF"]),
    ("fr", &["CHF", "XAF", "XOF", "XPF"]),
    ("SFr", &["CHF"]),
    ("sFr", &["CHF"]),
    ("R", &["ZAR"]),
    ("Rp", &["IDR"]),
    ("RM", &["MYR"]),
    ("lei", &["RON", "MDL"]),
    ("฿", &["THB"]),
    ("₫", &["VND"]),
    ("₴", &["UAH"]),
    ("₱", &["PHP"]),
    ("₦", &["NGN"]),
    ("US$", &["USD"]),
    ("A$", &["AUD"]),
    ("AU$", &["AUD"]),
    ("C$", &["CAD", "NIO"]),
    ("CA$", &["CAD"]),
    ("HK$", &["HKD"]),
    ("NT$", &["TWD"]),
    ("NZ$", &["NZD"]),
    ("R$", &["BRL"]),
    ("S$", &["SGD"]),
    ("kr", &["DKK", "ISK", "NOK", "SEK"]),
    (
        "$",
        &[
            "ARS", "BRL", "CLP", "COP", "CUP", "CVE", "DOP", "MOP", "MXN", "NIO", "TOP", "UYU",
            "WST",
        ],
    ),
];

/// The currencies whose symbols are all in [`SYMBOLS`]. Any other may have a symbol that is not.
const FULLY_LISTED_CODES: &[&str] = &["CHF", "EUR", "GBP", "JPY", "USD"];

/// Returns the code or the symbol of the currency that the number format `code` displays.
pub(crate) fn find_format_currency(code: &str) -> Option<String> {
    let (mut characters, mut text) = (code.chars(), String::new());
    // The text of a tag such as `[$lei-418]` is a currency, whether it is known here or not.
    let mut tag_symbol = None;
    while let Some(character) = characters.next() {
        match character {
            ';' => break,
            '"' => text.extend(characters.by_ref().take_while(|&next| next != '"')),
            '\\' => text.extend(characters.next()),
            // `_€` is a space as wide as that symbol.
            '_' | '*' => _ = characters.next(),
            '[' => {
                let tag = String::from_iter(characters.by_ref().take_while(|&next| next != ']'));
                let symbol = (tag.strip_prefix('$').and_then(|tag| tag.split('-').next()))
                    .unwrap_or_default();
                if is_code(symbol) {
                    return Some(symbol.to_owned());
                }
                text += symbol;
                if !symbol.trim().is_empty() {
                    tag_symbol = Some(truncate_cell(symbol.trim()));
                }
            }
            _ => text.push(character),
        }
    }
    let mut words = text.split(|character: char| !character.is_alphabetic());
    // A dollar sign belongs to the letters before it, as in `HK$`.
    let symbols = Vec::from_iter(
        (text.split(|character: char| !character.is_alphabetic() && character != '$'))
            .flat_map(|word| word.split_inclusive('$')),
    );
    let has_symbol = |symbol: &&str| match symbol.starts_with(char::is_alphabetic) || *symbol == "$"
    {
        true => symbols.contains(symbol),
        false => text.contains(symbol),
    };
    let code = words.find(|word| CURRENCY_CODES.contains(word));
    code.or_else(|| SYMBOLS.iter().map(|&(symbol, _)| symbol).find(has_symbol))
        .map(str::to_owned)
        .or(tag_symbol)
        .or_else(|| text.contains('$').then(|| "$".to_owned()))
}

/// The first line of each code or symbol that a nonzero amount displays, in the order of the lines.
#[derive(Clone, Debug, Default)]
pub(crate) struct FormatCurrencies(Vec<(usize, String)>);

impl FormatCurrencies {
    pub(crate) fn add_label(&mut self, line: usize, label: &str) {
        // More labels than there are symbols, and two codes, contradict each other already.
        if self.0.len() < SYMBOLS.len() + 2 && self.0.iter().all(|(_, other)| other != label) {
            self.0.push((line, label.to_owned()));
        }
    }

    /// Drops the symbols, which a spreadsheet may have taken from its locale.
    pub(crate) fn retain_codes(&mut self) {
        self.0.retain(|(_, label)| is_code(label));
    }

    /// Refuses labels that cannot stand for one currency.
    pub(crate) fn check_uniformity(&self) -> Result<(), LineError> {
        for (index, (line, label)) in self.0.iter().enumerate() {
            let is_compatible = |other: &str| {
                (CURRENCY_CODES
                    .iter()
                    .copied()
                    .chain([other, label].into_iter().filter(|code| is_code(code))))
                .any(|code| matches_label(code, label) && matches_label(code, other))
            };
            if let Some((first_line, other)) =
                (self.0[..index].iter()).find(|(_, other)| !is_compatible(other))
            {
                return Err(build_error(
                    *line,
                    label,
                    format!("{other:?} as on line {first_line}"),
                ));
            }
        }
        Ok(())
    }

    /// Refuses a label that cannot stand for `currency`.
    pub(crate) fn check_currency(&self, currency: &str) -> Result<(), LineError> {
        let code = currency.to_ascii_uppercase();
        (self
            .0
            .iter()
            .find(|(_, label)| !matches_label(&code, label)))
        .map_or(Ok(()), |(line, label)| {
            Err(build_error(*line, label, code.clone()))
        })
    }
}

fn is_code(text: &str) -> bool {
    text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_uppercase())
}

/// Returns the code of a major currency that `word` spells in any letter case.
pub(crate) fn find_currency_code(word: &str) -> Option<&'static str> {
    (CURRENCY_CODES.iter().copied()).find(|code| code.eq_ignore_ascii_case(word))
}

/// Returns whether the code or symbol `label` can stand for the currency `code`.
pub(crate) fn matches_label(code: &str, label: &str) -> bool {
    match SYMBOLS.iter().find(|(symbol, _)| *symbol == label) {
        Some((_, codes)) => codes.contains(&code) || label == "$" && code.ends_with('D'),
        None if is_code(label) => code == label,
        None => !FULLY_LISTED_CODES.contains(&code),
    }
}

fn build_error(line: usize, label: &str, expected: String) -> LineError {
    let label = label.to_owned();
    FileErrorKind::FormatCurrency { label, expected }.attach_line(line)
}
