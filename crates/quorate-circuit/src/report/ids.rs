//! The comparison of counterparty IDs, on which clients and parties must agree.

use std::borrow::Cow;

use unicode_normalization::UnicodeNormalization;

/// Returns the form in which the IDs of stored lists are compared. The rows of their groups depend on it, so it
/// cannot change.
#[inline]
pub fn fold_id_case(id: &str) -> Cow<'_, str> {
    let id = trim_id(id);
    // Bytes from 'a' up include the lower-case letters and everything outside ASCII.
    if id.bytes().fold(0, u8::max) >= b'a' {
        Cow::Owned(id.to_uppercase())
    } else {
        Cow::Borrowed(id)
    }
}

/// Returns the form in which IDs and categories are compared across files and lists: upper case, in Unicode NFC.
#[inline]
pub fn normalize_id(id: &str) -> Cow<'_, str> {
    match fold_id_case(id) {
        id if id.is_ascii() => id,
        id => Cow::Owned(id.nfc().collect()),
    }
}

/// Returns `id` without surrounding white space.
#[inline]
pub fn trim_id(id: &str) -> &str {
    match id.as_bytes() {
        [b'!'..=b'~', .., b'!'..=b'~'] => id,
        _ => id.trim(),
    }
}
