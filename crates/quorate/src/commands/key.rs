//! `quorate key`.

use std::path::PathBuf;

use quorate_client::{ChangeSummary, NetworkClient};
use quorate_transport::membership::{
    ConfigError, IDENTITY_FILE_NAME, MemberFile, create_identity_file, create_toml_file,
    get_next_identity_path, parse_address, read_identity_file,
};
use quorate_types::entropy::Entropy;
use quorate_types::identity::Identity;
use quorate_types::roster::Member;

use super::connection::{ConnectionOptions, run_future};
use super::exit_status::UsageError;
use super::output::{print_progress, print_result};
use super::roster_change::{format_change, print_next_step};

/// A command of the `key` group.
#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Generate this organization's secret identity.key and its public NAME.member.toml
    Generate {
        /// The organization's name: a-z, 0-9 and '-'
        name: String,
        #[command(flatten)]
        role: RoleOptions,
        /// Where the files are written
        #[arg(long, value_name = "DIR", default_value = ".")]
        directory: PathBuf,
    },
    /// Replace this organization's key; a party's new key then waits for approvals
    Rotate {
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

/// Whether the organization is a bank, and whether it runs a party.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct RoleOptions {
    /// For a bank that runs a party: where the other organizations reach it
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    address: Option<String>,
    /// For a bank that submits inputs and runs no party
    #[arg(long = "bank")]
    is_bank: bool,
    /// For an organization that runs no party and has no input, such as the risk desk
    #[arg(long)]
    no_party: bool,
}

impl KeyCommand {
    /// Runs the command. An existing key is kept, so that a lost member file can be written again.
    pub fn run_command(self) -> anyhow::Result<()> {
        let (name, role, directory) = match self {
            Self::Generate {
                name,
                role,
                directory,
            } => (name, role, directory),
            Self::Rotate { connection } => return rotate_key(&connection),
        };
        let identity_path = directory.join(IDENTITY_FILE_NAME);
        let is_new = !identity_path.exists();
        let next_path = get_next_identity_path(&identity_path);
        if is_new && next_path.exists() {
            let cause = "this key of an earlier rotation would replace the new one; move it away, or rename it to identity.key";
            return Err(ConfigError::new(&next_path, cause).into());
        }
        let identity = if is_new {
            Identity::generate_keys(&mut Entropy::System)
        } else {
            read_identity_file(&identity_path)?
        };
        let member = Member {
            name,
            keys: identity.get_public_keys(),
        };
        member.validate_fields().map_err(UsageError::new)?;
        quorate_node::storage::create_directory(&directory)
            .map_err(|error| ConfigError::new(&directory, error))?;
        if is_new {
            create_identity_file(&identity_path, &identity)?;
        }
        let member_path = directory.join(format!("{}.member.toml", member.name));
        let fingerprint = member.keys.compute_fingerprint();
        let member_file = MemberFile {
            address: role.address,
            is_bank: role.is_bank,
            member,
        };
        create_toml_file(&member_path, &member_file)?;
        print_progress(format_args!(
            "{} {}: keep it secret, and back it up\nWrote {}: send it to the other organizations",
            if is_new { "Wrote" } else { "Kept" },
            identity_path.display(),
            member_path.display()
        ));
        Ok(print_result(&format!("key fingerprint: {fingerprint}"))?)
    }
}

fn rotate_key(options: &ConnectionOptions) -> anyhow::Result<()> {
    let roster = run_future(NetworkClient::rotate_key(&options.config, options.timeout))??;
    let summary = ChangeSummary::new(&roster);
    print_result(&format_change(&summary))?;
    let is_pending = roster.get_certified_ancestor() != roster;
    print_next_step(&summary, summary.version - u32::from(is_pending));
    Ok(())
}
