//! The options of a series that only its amendments read.

use quorate_types::ids::MemberId;
use serde::{Deserialize, Serialize};

use super::SpecificationError;
use crate::limits::MAX_RECIPIENT_COUNT;

/// The limit of [`KeptOptions::sheet`] and of [`KeptOptions::column`].
const MAX_TEXT_BYTES: usize = 16 << 10;

/// The options of a series of reports that its program and its list do not show. An amendment applies
/// those that it omits. A series that release 0.2.0 or earlier created has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptOptions {
    /// The number of rows of a set's report that defines none, if it is known.
    pub top_count: Option<usize>,
    /// The recipients of a set's report that defines none, in ascending order, if they are known.
    pub recipients: Option<Vec<MemberId>>,
    /// The sheet that has the list.
    pub sheet: Option<String>,
    /// The list's own headings, if they are known. The text is empty for the standard headings.
    pub column: Option<String>,
}

impl KeptOptions {
    /// Returns whether `requested` has every known default of a set.
    pub(super) fn is_repeated_by(&self, requested: &Self) -> bool {
        (self.top_count.is_none() || self.top_count == requested.top_count)
            && (self.recipients.is_none() || self.recipients == requested.recipients)
    }

    pub(super) fn validate_sizes(&self) -> Result<(), SpecificationError> {
        if self.recipients.as_ref().map(Vec::len) > Some(MAX_RECIPIENT_COUNT) {
            return Err(SpecificationError::Recipients);
        }
        for (name, text) in [("sheet", &self.sheet), ("column", &self.column)] {
            if let Some(text) = text.as_ref().filter(|text| text.len() > MAX_TEXT_BYTES) {
                return Err(SpecificationError::TooLarge {
                    name: format!("option {name}"),
                    size_bytes: text.len() as u64,
                    limit_bytes: MAX_TEXT_BYTES as u64,
                });
            }
        }
        Ok(())
    }
}
