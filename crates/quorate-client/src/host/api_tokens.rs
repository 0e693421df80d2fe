//! The named tokens of an organization's HTTP API. Their file holds only hashes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::SystemTime;

use quorate_transport::membership::{
    ConfigError, create_private_file_for, read_private_file, read_toml_file, update_file,
};
use quorate_types::entropy::Entropy;
use rand::RngCore;
use serde::de::value::{Error as ValueError, StrDeserializer};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::config_files::ClientConfig;

/// The name under which the token of the server's own token file is logged.
pub const OWNER_TOKEN_NAME: &str = "owner";
use crate::ProposalGuard;

const FILE_NAME: &str = "api-tokens.toml";
const FILE_VERSION: u32 = 1;
const MAX_NAME_LENGTH: usize = 64;
const MAX_TOKEN_COUNT: usize = 1000;

/// What a token permits. Every role reads the status of the cluster and of its jobs.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    derive_more::Display,
    utoipa::ToSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum TokenRole {
    /// Also reads results.
    #[display("viewer")]
    Viewer,
    /// Also checks and submits inputs.
    #[display("submitter")]
    Submitter,
    /// Has every operation.
    #[display("administrator")]
    Administrator,
}

impl FromStr for TokenRole {
    type Err = ValueError;

    fn from_str(text: &str) -> Result<Self, ValueError> {
        Self::deserialize(StrDeserializer::new(text))
    }
}

/// A token without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct TokenSummary {
    /// Identifies its holder in the log.
    pub name: String,
    /// What it permits.
    pub role: TokenRole,
    /// When it was created, in RFC 3339.
    pub created_at: String,
}

/// Why the tokens cannot be read or changed.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    /// The file cannot be used.
    #[error(transparent)]
    File(#[from] ConfigError),
    /// The guard of [`TokenStore::with_guard`] has refused the change.
    #[error("{0}")]
    Unauthorized(String),
    /// The name is malformed.
    #[error(
        "token name {0:?} must be 1 to {MAX_NAME_LENGTH} of the characters A-Z, a-z, 0-9 and \"-_.@\""
    )]
    InvalidName(String),
    /// The name is in use.
    #[error("a token named {0:?} exists; choose another name, or revoke that token first")]
    DuplicateName(String),
    /// No token has the name.
    #[error("no token is named {0:?}")]
    UnknownName(String),
    /// The name is [`OWNER_TOKEN_NAME`].
    #[error(
        "{OWNER_TOKEN_NAME:?} names the server's token file; to replace that token, delete the file and restart the server"
    )]
    ReservedName,
    /// The limit is reached.
    #[error("the organization has {MAX_TOKEN_COUNT} tokens, which is the limit; revoke one first")]
    TooManyTokens,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenRecord {
    role: TokenRole,
    created_at: String,
    /// The BLAKE3 hash of the secret, in hexadecimal.
    hash: String,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct TokenFile {
    version: u32,
    tokens: BTreeMap<String, TokenRecord>,
}

/// The file of tokens beside a `client.toml`. Every call reads it, so a change applies to running servers at once.
#[derive(Clone)]
pub struct TokenStore {
    path: PathBuf,
    config_path: PathBuf,
    guard: Option<ProposalGuard>,
}

impl std::fmt::Debug for TokenStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("TokenStore")
            .field(&self.path)
            .finish()
    }
}

impl TokenStore {
    /// Returns the store of the `client.toml` at `config_path`.
    pub fn open_beside(config_path: &Path) -> Result<Self, ConfigError> {
        read_toml_file::<ClientConfig>(config_path)?;
        let path = config_path.with_file_name(FILE_NAME);
        let config_path = config_path.to_owned();
        Ok(Self {
            path,
            config_path,
            guard: None,
        })
    }

    /// Returns a store that calls `guard` before each change, while no other process can make one.
    pub fn with_guard(self, guard: ProposalGuard) -> Self {
        Self {
            guard: Some(guard),
            ..self
        }
    }

    /// Adds a token, and returns its secret, which cannot be read again.
    pub fn create_token(
        &self,
        name: &str,
        role: TokenRole,
    ) -> Result<Zeroizing<String>, TokenError> {
        check_name(name)?;
        let mut bytes = Zeroizing::new([0; 32]);
        Entropy::System.fill_bytes(bytes.as_mut());
        let secret = Zeroizing::new(hex::encode(&bytes));
        let record = TokenRecord {
            role,
            created_at: humantime::format_rfc3339_seconds(SystemTime::now()).to_string(),
            hash: blake3::hash(secret.as_bytes()).to_string(),
        };
        self.update_tokens(|tokens| match tokens.insert(name.to_owned(), record) {
            Some(_) => Err(TokenError::DuplicateName(name.to_owned())),
            None if tokens.len() > MAX_TOKEN_COUNT => Err(TokenError::TooManyTokens),
            None => Ok(()),
        })?;
        Ok(secret)
    }

    /// Deletes the token `name`.
    pub fn revoke_token(&self, name: &str) -> Result<(), TokenError> {
        check_name(name)?;
        self.update_tokens(|tokens| {
            (tokens.remove(name).map(drop)).ok_or_else(|| TokenError::UnknownName(name.to_owned()))
        })
    }

    /// Returns all tokens, ordered by name.
    pub fn list_tokens(&self) -> Result<Vec<TokenSummary>, ConfigError> {
        self.select_tokens(|_| true)
    }

    /// Returns the token whose secret has `hash`.
    pub fn find_token(&self, hash: blake3::Hash) -> Result<Option<TokenSummary>, ConfigError> {
        let has_hash = |record: &TokenRecord| {
            blake3::Hash::from_hex(&record.hash).is_ok_and(|own| own == hash)
        };
        Ok(self.select_tokens(has_hash)?.pop())
    }

    fn select_tokens(
        &self,
        is_selected: impl Fn(&TokenRecord) -> bool,
    ) -> Result<Vec<TokenSummary>, ConfigError> {
        if !self.path.exists() {
            return Ok(Vec::new());
        }
        let tokens = self.parse_file(&read_private_file(&self.path)?)?.tokens;
        let selected = tokens.into_iter().filter(|(_, record)| is_selected(record));
        Ok(Vec::from_iter(selected.map(|(name, record)| {
            TokenSummary {
                name,
                role: record.role,
                created_at: record.created_at,
            }
        })))
    }

    fn parse_file(&self, text: &str) -> Result<TokenFile, ConfigError> {
        let file: TokenFile =
            toml::from_str(text).map_err(|error| ConfigError::new(&self.path, error.message()))?;
        if file.version > FILE_VERSION {
            let cause = format!("version {} is of a later release", file.version);
            return Err(ConfigError::new(&self.path, cause));
        }
        Ok(file)
    }

    /// Stores the result of `update`, unless it fails.
    fn update_tokens(
        &self,
        update: impl FnOnce(&mut BTreeMap<String, TokenRecord>) -> Result<(), TokenError>,
    ) -> Result<(), TokenError> {
        if let Err(error) = create_private_file_for(&self.path, &self.config_path)
            && !self.path.exists()
        {
            return Err(error.into());
        }
        let mut outcome = Ok(());
        update_file(&self.path, |text| {
            let mut file = self.parse_file(text)?;
            file.version = FILE_VERSION;
            outcome = (self.guard.as_ref().map_or(Ok(()), |guard| guard()))
                .map_err(TokenError::Unauthorized)
                .and_then(|()| update(&mut file.tokens));
            let text = outcome.is_ok().then(|| toml::to_string(&file));
            (text.transpose()).map_err(|error| ConfigError::new(&self.path, error))
        })?;
        outcome
    }
}

fn check_name(name: &str) -> Result<(), TokenError> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte);
    if name == OWNER_TOKEN_NAME {
        return Err(TokenError::ReservedName);
    }
    if !(1..=MAX_NAME_LENGTH).contains(&name.len()) || !name.bytes().all(is_allowed) {
        return Err(TokenError::InvalidName(name.to_owned()));
    }
    Ok(())
}
