//! `quorate token`.

use std::path::PathBuf;

use quorate_client::{TokenRole, TokenStore};

use super::output::{print_progress, print_result};
use super::table::format_table;

/// A command of the `token` group.
#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Create a token and print it; it cannot be shown again
    Create {
        /// Identifies its holder in the server's log
        name: String,
        /// viewer, submitter or administrator
        #[arg(long)]
        role: TokenRole,
        #[command(flatten)]
        store: StoreOptions,
    },
    /// List the names and roles of the tokens
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        store: StoreOptions,
    },
    /// Revoke a token, also at running servers
    Revoke {
        /// The token's name
        name: String,
        #[command(flatten)]
        store: StoreOptions,
    },
}

/// Selects the organization.
#[derive(clap::Args)]
pub struct StoreOptions {
    /// The organization's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl TokenCommand {
    /// Runs the command.
    pub fn run_command(self) -> anyhow::Result<()> {
        let (Self::Create { store, .. } | Self::List { store, .. } | Self::Revoke { store, .. }) =
            &self;
        let store = TokenStore::open_beside(&store.config)?;
        match self {
            Self::Create { name, role, .. } => print_result(&store.create_token(&name, role)?)?,
            Self::List { json: true, .. } => {
                print_result(&serde_json::to_string_pretty(&store.list_tokens()?)?)?
            }
            Self::List { .. } => {
                let rows = (store.list_tokens()?.into_iter())
                    .map(|token| [token.name, token.role.to_string(), token.created_at]);
                print_result(&format_table(["name", "role", "created_at"], rows))?
            }
            Self::Revoke { name, .. } => {
                store.revoke_token(&name)?;
                print_progress(format_args!("Revoked {name}"))
            }
        }
        Ok(())
    }
}
