//! `quorate roster`.

use std::path::PathBuf;

use quorate_math::SharingParameters;
use quorate_transport::membership::{
    MemberFile, ROSTER_FILE_NAME, RosterFile, create_toml_file, read_toml_file,
};
use quorate_types::ids::MemberId;
use quorate_types::roster::{Roles, Roster};

use super::exit_status::UsageError;
use super::output::print_result;
use super::roster_change::{ChangeCommand, format_role};
use super::table::format_table;

/// A command of the `roster` group.
#[derive(clap::Subcommand)]
pub enum RosterCommand {
    /// Assemble the roster from the member files of all organizations, in any order
    Create {
        /// The files that `key generate` wrote
        #[arg(value_name = "MEMBER_FILE", required = true)]
        member_files: Vec<PathBuf>,
        /// The largest number of colluding parties that learn nothing [default: the smallest allowed]
        #[arg(long, value_name = "T")]
        threshold: Option<usize>,
        /// The new file
        #[arg(long, value_name = "FILE", default_value = ROSTER_FILE_NAME)]
        output: PathBuf,
    },
    /// Show the members and the fingerprint that all organizations compare
    Show {
        /// The roster
        #[arg(default_value = ROSTER_FILE_NAME)]
        file: PathBuf,
    },
    #[command(flatten)]
    Change(ChangeCommand),
}

impl RosterCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        let roster_file = match self {
            Self::Create {
                member_files,
                threshold,
                output,
            } => {
                let roster_file = assemble_roster(&member_files, threshold)?;
                create_toml_file(&output, &roster_file)?;
                roster_file
            }
            Self::Show { file } => read_toml_file(&file)?,
            Self::Change(command) => return command.run_command(),
        };
        Ok(print_result(&format_roster(&roster_file))?)
    }
}

/// Sorts the members, so that everyone who has the same files gets the same fingerprint.
fn assemble_roster(paths: &[PathBuf], threshold: Option<usize>) -> anyhow::Result<RosterFile> {
    let mut files = MemberFile::read_files(paths)?;
    let is_bank = |file: &MemberFile| file.is_bank || file.address.is_some();
    files.sort_by_cached_key(|file| {
        (
            file.address.is_none(),
            !is_bank(file),
            file.member.name.clone(),
        )
    });
    let party_count = files.partition_point(|file| file.address.is_some());
    let bank_count = files.partition_point(is_bank);
    if bank_count == files.len() {
        let cause = "every member is a bank, so none could create a job; add the member file of a \
                     risk desk (`key generate risk-desk --no-party`)";
        return Err(UsageError::new(cause).into());
    }
    let parameters = match threshold {
        Some(threshold) => SharingParameters::new(party_count, threshold),
        None => SharingParameters::with_default_threshold(party_count),
    };
    let ids = (0..=u16::MAX).map(MemberId);
    let roles = Roles {
        banks: ids.clone().take(bank_count).collect(),
        parties: ids.clone().take(party_count).collect(),
    };
    let members = ids.zip(files.iter().map(|file| file.member.clone()));
    let roster = Roster::with_roles(
        parameters.map_err(UsageError::new)?,
        members.collect(),
        roles,
    )
    .map_err(UsageError::new)?;
    let addresses = files
        .into_iter()
        .filter_map(|file| Some((file.member.name, file.address?)));
    Ok(RosterFile {
        roster,
        addresses: addresses.collect(),
    })
}

fn format_roster(RosterFile { roster, addresses }: &RosterFile) -> String {
    let parameters = roster.get_parameters();
    let rows = roster.iter_members().map(|(id, member)| {
        let role = format_role(
            roster.get_bank(id).is_some(),
            roster.get_party(id).is_some(),
        );
        [
            member.name.clone(),
            role.to_owned(),
            (addresses.get(&member.name))
                .map_or("-".to_owned(), |address| address.escape_debug().to_string()),
            member.keys.compute_fingerprint().to_string(),
        ]
    });
    format!(
        "{}\n{} banks, {} parties, threshold {}, quorum {}\nroster fingerprint: {}",
        format_table(["name", "role", "address", "key fingerprint"], rows),
        roster.get_banks().len(),
        parameters.party_count,
        parameters.threshold,
        parameters.get_quorum_size(),
        roster.get_fingerprint()
    )
}
