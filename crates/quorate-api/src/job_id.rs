//! The name of a job.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use quorate_types::ids::Digest;
use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::MAX_JOB_NAME_BYTES;

/// [`JobId::compute_name_rank`] is below this.
pub const NAME_RANK_COUNT: u64 = 1 << 20;
/// Names that differ only in their last number have consecutive ranks, for up to this many numbers.
const NUMBER_COUNT: u64 = 1 << 10;

/// Identifies a job or a series (`report`), or one occurrence of a series (`report@17`). The suffix `/3` names
/// the report with that index in a set.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(into = "String")]
pub struct JobId {
    name: Arc<str>,
    occurrence: Option<u32>,
    report: Option<u8>,
}

/// A string is not a job ID.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "job ID {0:?} is invalid: expected 1 to {MAX_JOB_NAME_BYTES} characters of A-Z, a-z, 0-9, \
     '-', '_', '.' and ':', optionally followed by '@' and an occurrence number from 1"
)]
pub struct JobIdError(String);

impl JobId {
    /// Returns the one-based number of the occurrence, if the ID names one.
    pub fn get_occurrence(&self) -> Option<u32> {
        self.occurrence
    }

    /// Returns the ID with the same name and another `occurrence`, without a report.
    pub fn with_occurrence(&self, occurrence: Option<u32>) -> Self {
        Self {
            name: self.name.clone(),
            occurrence,
            report: None,
        }
    }

    /// Returns the index of the report in its set, if the ID names one.
    pub fn get_report(&self) -> Option<u8> {
        self.report
    }

    /// Returns the ID of the report with index `report` in the same set, or that of the set.
    pub fn with_report(&self, report: Option<u8>) -> Self {
        Self {
            report,
            ..self.clone()
        }
    }

    /// Returns the position of the name among jobs with about the same deadline. A client knows it before it has read the job.
    pub fn compute_name_rank(&self) -> u64 {
        let is_digit = |character: char| character.is_ascii_digit();
        let end = self.name.rfind(is_digit).map_or(0, |index| index + 1);
        let prefix = self.name[..end].trim_end_matches(is_digit);
        let number: u64 = self.name[prefix.len()..end].parse().unwrap_or(0);
        let text = Digest::from_value("quorate name rank", &(prefix, &self.name[end..]));
        text.to_prefix() % (NAME_RANK_COUNT / NUMBER_COUNT) * NUMBER_COUNT + number % NUMBER_COUNT
    }

    /// Returns the previous occurrence of the series.
    pub fn get_predecessor(&self) -> Option<Self> {
        let occurrence = self.occurrence.filter(|&occurrence| occurrence > 1)?;
        Some(self.with_occurrence(Some(occurrence - 1)))
    }

    /// Returns the next occurrence of the series.
    pub fn get_successor(&self) -> Option<Self> {
        Some(self.with_occurrence(Some(self.occurrence?.checked_add(1)?)))
    }
}

impl FromStr for JobId {
    type Err = JobIdError;

    fn from_str(text: &str) -> Result<Self, JobIdError> {
        let build_error = || JobIdError(text.chars().take(2 * MAX_JOB_NAME_BYTES).collect());
        let (name, occurrence) = match text.split_once('@') {
            Some((name, number)) => (name, Some(number.parse().map_err(|_| build_error())?)),
            None => (text, None),
        };
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte);
        let is_valid = (1..=MAX_JOB_NAME_BYTES).contains(&name.len())
            && name.bytes().all(is_allowed)
            && occurrence != Some(0);
        let name = name.into();
        (is_valid.then_some(Self {
            name,
            occurrence,
            report: None,
        }))
        .ok_or_else(build_error)
    }
}

impl fmt::Display for JobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.occurrence {
            Some(occurrence) => write!(formatter, "{}@{occurrence}", self.name),
            None => formatter.write_str(&self.name),
        }?;
        self.report
            .map_or(Ok(()), |index| write!(formatter, "/{index}"))
    }
}

/// Unlike [`FromStr`], which parses what users write, it accepts the index of a report.
impl TryFrom<String> for JobId {
    type Error = JobIdError;
    fn try_from(text: String) -> Result<Self, JobIdError> {
        match text
            .split_once('/')
            .and_then(|(id, index)| Some((id, index.parse().ok()?)))
        {
            Some((id, index)) => Ok(id.parse::<Self>()?.with_report(Some(index))),
            None => text.parse(),
        }
    }
}

/// A text format, such as JSON or a URL, comes from a user, so it has no index of a report.
impl<'de> Deserialize<'de> for JobId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let is_user_text = deserializer.is_human_readable();
        let text = String::deserialize(deserializer)?;
        let id = if is_user_text {
            text.parse()
        } else {
            text.try_into()
        };
        id.map_err(serde::de::Error::custom)
    }
}

impl From<JobId> for String {
    fn from(id: JobId) -> Self {
        id.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_differ_in_their_last_number_have_its_order() {
        let compute_rank = |id: &str| id.parse::<JobId>().unwrap().compute_name_rank();
        for ids in [["q1-job-2", "q1-job-10@7"], ["09-eur", "10-eur"]] {
            assert!(compute_rank(ids[0]) < compute_rank(ids[1]), "{ids:?}");
        }
        assert_eq!(compute_rank("hourly"), compute_rank("hourly@3"));
        assert_ne!(compute_rank("hourly"), compute_rank("daily"));
    }
}
