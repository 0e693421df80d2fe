//! Splits a formula into words, quoted text, bracketed text and single characters.

/// Returns the tokens of `formula`, which concatenate to it.
pub(super) fn iter_tokens(mut formula: &str) -> impl Iterator<Item = &str> + Clone {
    std::iter::from_fn(move || {
        let size_bytes = match formula.chars().next()? {
            quote @ ('"' | '\'') => measure_quoted_text(formula, quote),
            '[' => measure_bracketed_text(formula),
            first if is_word_character(first) => {
                formula.find(|character| !is_word_character(character))
            }
            first => Some(first.len_utf8()),
        };
        let token;
        (token, formula) = formula.split_at(size_bytes.unwrap_or(formula.len()));
        Some(token)
    })
}

/// Returns the name of the sheet that `token` spells before a `!`.
pub(super) fn unquote_sheet_name(token: &str) -> String {
    let name = token
        .strip_prefix('\'')
        .and_then(|rest| rest.strip_suffix('\''));
    name.unwrap_or(token).replace("''", "'")
}

fn is_word_character(character: char) -> bool {
    character.is_alphanumeric() || "$_.\\".contains(character)
}

/// A doubled `quote` stands for itself.
fn measure_quoted_text(text: &str, quote: char) -> Option<usize> {
    let mut end = 0;
    while text[end..].starts_with(quote) {
        end += text[end + 1..].find(quote)? + 2;
    }
    Some(end)
}

/// Brackets nest, and an apostrophe escapes the next character.
fn measure_bracketed_text(text: &str) -> Option<usize> {
    let (mut bytes, mut depth) = (text.bytes().enumerate(), 0usize);
    loop {
        match bytes.next()? {
            (_, b'\'') => _ = bytes.next(),
            (_, b'[') => depth += 1,
            (index, b']') if depth == 1 => return Some(index + 1),
            (_, b']') => depth -= 1,
            _ => {}
        }
    }
}
