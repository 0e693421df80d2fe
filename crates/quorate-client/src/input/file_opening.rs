//! The commitment by which a bank, and nobody else, can show which file it has submitted.

use quorate_files::FileSource;
use quorate_types::identity::Identity;
use quorate_types::ids::{Digest, JobDigest};
use serde::{Deserialize, Serialize};

/// What opens [`quorate_api::plan::InputRecord::file_commitment`]. It opens that of no other input.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, derive_more::Debug)]
#[debug("FileOpening(<redacted>)")]
#[serde(deny_unknown_fields)]
pub struct FileOpening {
    /// The file.
    pub file: FileSource,
    /// A pseudorandom value, without which the commitment says nothing about the file.
    #[serde(with = "hex")]
    pub key: [u8; 32],
}

impl FileOpening {
    /// Returns the opening for the input to `job` with `amounts_tag`, which differs for each upload.
    pub(crate) fn new(
        identity: &Identity,
        job: JobDigest,
        amounts_tag: Digest,
        file: FileSource,
    ) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("quorate v1 file commitment key");
        hasher
            .update(identity.to_secret_bytes().as_ref())
            .update(&job.0.0)
            .update(&amounts_tag.0);
        let key = hasher.finalize().into();
        Self { file, key }
    }

    pub(crate) fn compute_commitment(&self) -> Digest {
        let FileSource { blake3, options } = &self.file;
        Digest::from_value("quorate v1 file commitment", &(self.key, blake3, options))
    }
}

#[cfg(test)]
mod tests {
    use quorate_files::InputOptions;
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    #[test]
    fn a_commitment_depends_on_the_secret_the_input_the_file_and_its_options() {
        let commit = |[secret, job, tag, content, round]: [u8; 5]| {
            let identity = Identity::generate_keys(&mut ChaCha20Rng::from_seed([secret; 32]));
            let options = InputOptions {
                round: round > 0,
                ..InputOptions::default()
            };
            let file = FileSource::new(&[content], &options);
            FileOpening::new(
                &identity,
                JobDigest(Digest([job; 32])),
                Digest([tag; 32]),
                file,
            )
            .compute_commitment()
        };
        assert_eq!(commit([0; 5]), commit([0; 5]));
        for changed in 0..5 {
            let arguments = std::array::from_fn(|index| u8::from(index == changed));
            assert_ne!(commit(arguments), commit([0; 5]), "{changed}");
        }
    }
}
