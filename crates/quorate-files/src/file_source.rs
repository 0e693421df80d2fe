//! The file that an input was read from.

use std::collections::BTreeMap;
use std::io::Read;

use serde::{Deserialize, Serialize};

use crate::options::InputOptions;

/// The digest of an input file, with the options that decide its amounts. Its holder can test a guess
/// of the file, so it is as secret as the amounts.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, derive_more::Debug)]
#[debug("FileSource(<redacted>)")]
#[serde(deny_unknown_fields)]
pub struct FileSource {
    /// The BLAKE3 hash of the file's bytes, in hexadecimal.
    pub blake3: String,
    /// The options that were given, by name.
    pub options: BTreeMap<String, String>,
}

impl FileSource {
    /// Describes the file with the content `bytes`.
    pub fn new(bytes: &[u8], options: &InputOptions) -> Self {
        // The omitted options can only refuse a file.
        let InputOptions {
            sheet,
            column,
            round,
            scale,
            negative,
            copies,
            skip_unknown,
            expect_rows: _,
            expect_total: _,
            allow_empty: _,
            amount_name: _,
            input_subjects: _,
            is_scalar: _,
        } = options.clone();
        let options = [
            ("sheet", sheet),
            ("column", column),
            ("round", round.then(|| round.to_string())),
            ("scale", scale),
            ("negative", negative),
            ("copies", copies.map(|count| count.to_string())),
            (
                "skip_unknown",
                skip_unknown.then(|| skip_unknown.to_string()),
            ),
        ];
        Self {
            blake3: blake3::hash(bytes).to_string(),
            options: (options.into_iter())
                .filter_map(|(name, value)| Some((name.to_owned(), value?)))
                .collect(),
        }
    }

    /// Returns [`Self::blake3`] of the file that `reader` reads.
    pub fn hash_content(reader: impl Read) -> std::io::Result<String> {
        Ok(blake3::Hasher::new()
            .update_reader(reader)?
            .finalize()
            .to_string())
    }
}
