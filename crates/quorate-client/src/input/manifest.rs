//! A manifest: the TOML file that lists a bank's inputs, with one `[[input]]` table for each.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use quorate_api::job_id::JobId;
use quorate_api::limits::MAX_ACTIVE_JOB_COUNT;
use quorate_files::InputOptions;
use quorate_transport::membership::{ConfigError, parse_toml, read_toml_file};
use quorate_types::ids::Digest;
use serde::Deserialize;
use toml::{Table, Value};
use utoipa::IntoParams;

/// A TOML float with more significant digits may differ from its text.
const MAX_FLOAT_DIGIT_COUNT: usize = 15;
/// The options that are text on the command line, but look like numbers or times.
const TEXT_KEYS: [&str; 6] = ["job", "as_of", "sheet", "scale", "negative", "expect_total"];

/// How an input is saved. The names are those of `quorate input submit`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct InputSettings {
    /// The time that the amounts refer to, which selects the occurrence of a series.
    pub as_of: Option<String>,
    /// Whether the input may replace other amounts.
    pub replace: bool,
    /// Whether it is saved for the following occurrences if its own has closed.
    pub carry_if_late: bool,
    /// Whether the bank consents to a restatement.
    pub restate: bool,
    /// Whether the receipt is an input proof.
    pub with_proof: bool,
    /// The digest of a program that the bank accepts beside those of its policy.
    #[serde(skip)]
    pub approve: Option<Digest>,
}

/// One `[[input]]` table.
pub struct ManifestEntry {
    /// The job or series.
    pub job: JobId,
    /// The input file.
    pub file: PathBuf,
    /// How it is read.
    pub options: InputOptions,
    /// How it is saved.
    pub settings: InputSettings,
    /// Where the command line writes the receipt.
    pub receipt: Option<PathBuf>,
    /// Where it writes the proof.
    pub proof: Option<PathBuf>,
}

/// The inputs that one client saves together.
pub struct Manifest {
    /// In the order of the file.
    pub entries: Vec<ManifestEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ManifestFile {
    #[serde(default)]
    input: Vec<Table>,
}

impl Manifest {
    /// Reads the manifest at `path`. Its relative paths start at its directory.
    pub fn read_file(path: &Path) -> Result<Self, ConfigError> {
        Self::from_tables(path, read_toml_file(path)?)
    }

    /// Like [`Self::read_file`], for the content `text`.
    pub fn parse_text(path: &Path, text: &str) -> Result<Self, ConfigError> {
        Self::from_tables(path, parse_toml(path, text)?)
    }

    /// Fails if an entry names a file for its receipt. Only the command line writes those.
    pub fn refuse_receipt_paths(&self, path: &Path) -> Result<(), ConfigError> {
        let has_path = |entry: &ManifestEntry| entry.receipt.is_some() || entry.proof.is_some();
        let Some(index) = self.entries.iter().position(has_path) else {
            return Ok(());
        };
        let cause = "only the command line takes `receipt` and `proof`; the outcome has the receipt, \
                     which `with_proof = true` makes a proof";
        Err(build_entry_error(path, index, cause))
    }

    fn from_tables(path: &Path, file: ManifestFile) -> Result<Self, ConfigError> {
        if !(1..=MAX_ACTIVE_JOB_COUNT).contains(&file.input.len()) {
            let count = file.input.len();
            let cause =
                format!("expected 1 to {MAX_ACTIVE_JOB_COUNT} [[input]] tables, got {count}");
            return Err(ConfigError::new(path, cause));
        }
        let (directory, mut jobs) = (path.parent().unwrap_or(path), BTreeSet::new());
        let entries = file.input.into_iter().enumerate().map(|(index, table)| {
            let entry = parse_entry(directory, table)
                .map_err(|cause| build_entry_error(path, index, &cause))?;
            if !jobs.insert((entry.job.clone(), entry.settings.as_of.clone())) {
                let cause = format!("an earlier input also has the job {}", entry.job);
                return Err(build_entry_error(path, index, &cause));
            }
            Ok(entry)
        });
        Ok(Self {
            entries: entries.collect::<Result<_, _>>()?,
        })
    }
}

fn build_entry_error(path: &Path, index: usize, cause: &str) -> ConfigError {
    let cause = cause.trim_end().replace('\n', " ");
    ConfigError::new(path, format!("input {}: {cause}", index + 1))
}

fn parse_entry(directory: &Path, spelled_table: Table) -> Result<ManifestEntry, String> {
    let mut table = Table::new();
    for (key, value) in spelled_table {
        let key = key.replace('-', "_");
        let value = normalize_value(&key, value)?;
        if table.insert(key.clone(), value).is_some() {
            return Err(format!("`{key}` is given twice"));
        }
    }
    let mut take_text = |key| match table.remove(key) {
        None => Ok(None),
        Some(Value::String(text)) => Ok(Some(text)),
        Some(value) => Err(format!(
            "`{key}` is a {}, expected a string",
            value.type_str()
        )),
    };
    let job = take_text("job")?.ok_or("`job` is missing")?;
    let file = take_text("file")?.ok_or("`file` is missing")?;
    let (receipt, proof, approve) = (
        take_text("receipt")?,
        take_text("proof")?,
        take_text("approve")?,
    );
    let approve = (approve.map(|text| text.parse()).transpose())
        .map_err(|error| format!("`approve`: {error}"))?;
    let option_names = InputOptions::into_params(|| None);
    let (options, settings): (Table, Table) = (table.into_iter())
        .partition(|(key, _)| option_names.iter().any(|option| option.name == *key));
    let settings = settings.try_into().map_err(|error: toml::de::Error| {
        let names = Vec::from_iter(option_names.iter().map(|option| option.name.as_str()));
        match error.message().starts_with("unknown field") {
            true => format!(
                "{}, or an option of the file: {}",
                error.message(),
                names.join(", ")
            ),
            false => error.to_string(),
        }
    })?;
    Ok(ManifestEntry {
        job: job.parse().map_err(|error| format!("`job`: {error}"))?,
        file: directory.join(file),
        options: (options.try_into()).map_err(|error: toml::de::Error| error.to_string())?,
        settings: InputSettings {
            approve,
            ..settings
        },
        receipt: receipt.map(|path| directory.join(path)),
        proof: proof.map(|path| directory.join(path)),
    })
}

/// Spells `value` as the command line does.
fn normalize_value(key: &str, value: Value) -> Result<Value, String> {
    let join_items = |items: Vec<Result<String, String>>| {
        Ok(Value::String(
            items.into_iter().collect::<Result<Vec<_>, _>>()?.join(","),
        ))
    };
    match (key, value) {
        ("column", Value::Array(items)) => join_items(Vec::from_iter(
            items.iter().map(|item| format_text(key, item)),
        )),
        ("column" | "expect_total", Value::Table(items)) => {
            join_items(Vec::from_iter((items.iter()).map(|(name, item)| {
                Ok(format!("{name}={}", format_text(key, item)?))
            })))
        }
        (_, value) if TEXT_KEYS.contains(&key) => format_text(key, &value).map(Value::String),
        (_, value) => Ok(value),
    }
}

fn format_text(key: &str, value: &Value) -> Result<String, String> {
    match value {
        Value::String(text) => Ok(text.clone()),
        Value::Integer(number) => Ok(number.to_string()),
        Value::Datetime(time) => Ok(time.to_string()),
        // `job = 1.10` and `sheet = 2.0` are names, whose text is lost.
        Value::Float(number) if matches!(key, "scale" | "expect_total") => {
            let text = number.to_string();
            let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
            // An amount has two decimal places, which a longer number may have lost.
            match digit_count <= MAX_FLOAT_DIGIT_COUNT && number.abs() < 1e13 {
                true => Ok(text),
                false => Err(format!(
                    "`{key}` has too many digits for a TOML float; put it in quotes"
                )),
            }
        }
        _ => Err(format!(
            "`{key}` is a {}, expected a string",
            value.type_str()
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_input(lines: &str) -> Result<ManifestEntry, String> {
        let text = format!("\u{feff}[[input]]\r\njob = 'daily'\r\nfile = 'a.csv'\r\n{lines}");
        let manifest = Manifest::parse_text(Path::new("hour/inputs.toml"), &text);
        Ok(manifest
            .map_err(|error| error.to_string())?
            .entries
            .remove(0))
    }

    #[test]
    fn options_are_read_as_people_type_them() -> Result<(), String> {
        let entry = parse_input(
            "scale = 1000\nexpect-total = -1250.75\nas_of = 2027-01-10T09:00:00Z\nreplace = true\n\
             column = { exposure = 'EAD' }\nreceipt = 'receipts/'",
        )?;
        assert_eq!(entry.file, Path::new("hour/a.csv"));
        assert_eq!(entry.receipt.as_deref(), Some(Path::new("hour/receipts/")));
        assert_eq!(entry.options.scale.as_deref(), Some("1000"));
        assert_eq!(entry.options.expect_total.as_deref(), Some("-1250.75"));
        assert_eq!(entry.options.column.as_deref(), Some("exposure=EAD"));
        assert_eq!(
            entry.settings.as_of.as_deref(),
            Some("2027-01-10T09:00:00Z")
        );
        assert!(entry.settings.replace);
        let entry = parse_input("column = ['exposure=EAD', 'currency=']")?;
        assert_eq!(
            entry.options.column.as_deref(),
            Some("exposure=EAD,currency=")
        );
        Ok(())
    }

    #[test]
    fn an_error_names_the_input_and_the_cause() {
        for (lines, expected) in [
            ("scael = 1000", "input 1: unknown field `scael`"),
            ("round = 'yes'", "in `round`"),
            ("expect_total = 1234567890123456.78", "put it in quotes"),
            ("[[input]]\njob = 'other'", "input 2: `file` is missing"),
            (
                "[[input]]\njob = 'daily'\nfile = 'b.csv'",
                "input 2: an earlier input",
            ),
            ("[[inputs]]", "line 4: unknown field `inputs`"),
        ] {
            let message = parse_input(lines).err().unwrap_or_default();
            assert!(message.contains(expected), "{message}");
        }
    }
}
