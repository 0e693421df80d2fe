//! The source of every secret and of every value that must not repeat.

use rand::rngs::OsRng;
use rand::{CryptoRng, Rng, RngCore, SeedableRng, TryRngCore};
use rand_chacha::ChaCha20Rng;

/// A random generator that may be kept for the life of a process.
///
/// A generator with state in user space repeats its output when the process is forked, or restored
/// from a snapshot that includes its memory.
pub enum Entropy {
    /// Every draw is a system call. Use [`Self::create_generator`] for bulk data.
    System,
    /// A reproducible stream, for simulations and tests.
    Seeded(Box<ChaCha20Rng>),
}

impl Entropy {
    /// Returns an independent source of the same kind, for another component.
    pub fn fork_source(&mut self) -> Self {
        match self {
            Self::System => Self::System,
            Self::Seeded(random) => random.random::<[u8; 32]>().into(),
        }
    }

    /// Like [`Self::fork_source`], without changing what this source yields. Call it once per source.
    pub fn derive_source(&self) -> Self {
        match self {
            Self::System => Self::System,
            Self::Seeded(random) => {
                let mut random = random.clone();
                random.set_stream(random.get_stream() + 1);
                Self::Seeded(random)
            }
        }
    }

    /// Returns a fast generator for one operation whose inputs are already fixed. Do not keep it.
    pub fn create_generator(&mut self) -> ChaCha20Rng {
        ChaCha20Rng::from_rng(self)
    }
}

impl From<[u8; 32]> for Entropy {
    fn from(seed: [u8; 32]) -> Self {
        Self::Seeded(Box::new(ChaCha20Rng::from_seed(seed)))
    }
}

impl RngCore for Entropy {
    fn next_u32(&mut self) -> u32 {
        match self {
            Self::System => OsRng.unwrap_err().next_u32(),
            Self::Seeded(random) => random.next_u32(),
        }
    }

    fn next_u64(&mut self) -> u64 {
        match self {
            Self::System => OsRng.unwrap_err().next_u64(),
            Self::Seeded(random) => random.next_u64(),
        }
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) {
        match self {
            Self::System => OsRng.unwrap_err().fill_bytes(bytes),
            Self::Seeded(random) => random.fill_bytes(bytes),
        }
    }
}

impl CryptoRng for Entropy {}
