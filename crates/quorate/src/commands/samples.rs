//! `quorate samples`.

use std::fs;
use std::path::PathBuf;

use anyhow::anyhow;

use super::exit_status::UsageError;
use super::output::print_progress;

macro_rules! include_samples {
    ($($name:literal),*) => {
        [$((concat!($name, ".csv"), include_str!(concat!("../../../../samples/", $name, ".csv")))),*]
    };
}

const SAMPLES: &[(&str, &str)] = &include_samples!(
    "list", "bank-01", "bank-02", "bank-03", "bank-04", "bank-05", "bank-06", "bank-07", "bank-08",
    "bank-09", "bank-10", "bank-11"
);

/// The arguments of `samples`.
#[derive(clap::Args)]
pub struct SamplesCommand {
    /// Where the files are written
    #[arg(value_name = "DIR", default_value = "samples")]
    output_directory: PathBuf,
}

impl SamplesCommand {
    /// Writes the files, unless one of them exists with other content.
    pub fn run_command(self) -> anyhow::Result<()> {
        let directory = &self.output_directory;
        let mut files = (SAMPLES.iter()).map(|(name, text)| (directory.join(name), text));
        if let Some((path, _)) = (files.clone())
            .find(|(path, text)| fs::read(path).is_ok_and(|content| content != text.as_bytes()))
        {
            let cause = format!(
                "{} exists with other content; choose another directory",
                path.display()
            );
            return Err(UsageError::new(cause).into());
        }
        fs::create_dir_all(directory)
            .and_then(|()| files.try_for_each(|(path, text)| fs::write(path, text)))
            .map_err(|error| anyhow!("{}: {error}", directory.display()))?;
        print_progress(format_args!(
            "Wrote {} files to {}",
            SAMPLES.len(),
            directory.display()
        ));
        Ok(())
    }
}
