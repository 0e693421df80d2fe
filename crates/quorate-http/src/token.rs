//! The owner's token and its file.

use std::path::Path;

use quorate_transport::membership::{ConfigError, create_private_file, read_private_file};
use rand::CryptoRng;
use zeroize::Zeroizing;

const MIN_TOKEN_LENGTH: usize = 32;

/// The hash of the token. `blake3::Hash` compares in constant time.
pub(crate) struct Token(blake3::Hash);

impl Token {
    /// Reads the token at `path`, after creating the file with a random token if it is absent.
    pub(crate) fn load_file(path: &Path, rng: &mut impl CryptoRng) -> Result<Self, ConfigError> {
        if !path.exists() {
            let mut secret = Zeroizing::new([0; 32]);
            rng.fill_bytes(secret.as_mut());
            create_private_file(path, &[&Zeroizing::new(hex::encode(&secret)), "\n"])?;
        }
        let text = read_private_file(path)?;
        let token = text.trim().as_bytes();
        if token.len() < MIN_TOKEN_LENGTH || !token.iter().all(u8::is_ascii_graphic) {
            let cause = format!(
                "expected a token of at least {MIN_TOKEN_LENGTH} ASCII characters without spaces"
            );
            return Err(ConfigError::new(path, cause));
        }
        Ok(Self(blake3::hash(token)))
    }

    /// Returns the secret of the upload seeds. Like the token, it outlasts a restart and is independent
    /// of the identity.
    pub(crate) fn derive_seed_secret(&self) -> Zeroizing<[u8; 32]> {
        blake3::derive_key("quorate v1 upload seed secret", self.0.as_bytes()).into()
    }

    /// Returns whether `authorization` is the header value `Bearer <token>`.
    pub(crate) fn matches_header(&self, authorization: &str) -> bool {
        hash_bearer_token(authorization) == Some(self.0)
    }
}

/// Returns the hash of the token in the header value `Bearer <token>`.
pub(crate) fn hash_bearer_token(authorization: &str) -> Option<blake3::Hash> {
    let (scheme, token) = authorization.split_once(' ')?;
    (scheme.eq_ignore_ascii_case("bearer")).then(|| blake3::hash(token.trim().as_bytes()))
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_created_token_is_private_and_stable() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("api.token");
        Token::load_file(&path, &mut rand::rng()).unwrap();
        let text = fs::read_to_string(&path).unwrap();
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let token = Token::load_file(&path, &mut rand::rng()).unwrap();
        assert!(token.matches_header(&format!("bearer {}", text.trim())));
        for header in ["", "Bearer ", &text, &format!("Basic {text}")] {
            assert!(!token.matches_header(header));
        }
    }

    #[test]
    fn a_short_or_readable_token_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("api.token");
        for (length, mode, cause) in [(31, 0o600, "at least 32"), (32, 0o640, "chmod 600")] {
            fs::write(&path, "x".repeat(length)).unwrap();
            fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
            let error = Token::load_file(&path, &mut rand::rng()).err().unwrap();
            assert!(error.cause.contains(cause), "{error}");
        }
    }
}
