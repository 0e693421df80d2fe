//! The instruction sets that kernels exist for.

/// An instruction set, ordered from slowest to fastest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SimdLevel {
    /// Plain Rust and the `aes` crate.
    Portable,
    /// AVX2 and AES-NI.
    Avx2,
    /// AVX2 and 256-bit VAES.
    Avx2Vaes,
    /// AVX-512 (F and BW), GFNI and 512-bit VAES.
    Avx512,
}

impl SimdLevel {
    pub(super) const ALL: [Self; 4] = [Self::Portable, Self::Avx2, Self::Avx2Vaes, Self::Avx512];

    /// Returns the value of `QUORATE_SIMD` that selects this level.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Portable => "portable",
            Self::Avx2 => "avx2",
            Self::Avx2Vaes => "avx2-vaes",
            Self::Avx512 => "avx512",
        }
    }

    /// Returns the highest supported level that does not exceed the level named `cap`.
    pub(super) fn select_supported(cap: Option<&str>) -> Self {
        let cap = Self::ALL
            .into_iter()
            .find(|level| cap.is_some_and(|name| name.eq_ignore_ascii_case(level.get_name())));
        let allowed = Self::ALL
            .into_iter()
            .filter(|&level| cap.is_none_or(|cap| level <= cap));
        allowed
            .filter(|level| level.is_supported())
            .max()
            .unwrap_or(Self::Portable)
    }

    #[cfg(target_arch = "x86_64")]
    pub(super) fn is_supported(self) -> bool {
        use std::arch::is_x86_feature_detected as is_detected;
        match self {
            Self::Portable => true,
            Self::Avx2 => is_detected!("avx2") && is_detected!("aes"),
            Self::Avx2Vaes => Self::Avx2.is_supported() && is_detected!("vaes"),
            Self::Avx512 => {
                Self::Avx2Vaes.is_supported()
                    && is_detected!("avx512f")
                    // The target feature `avx512f` enables these two.
                    && is_detected!("fma")
                    && is_detected!("f16c")
                    && is_detected!("avx512bw")
                    && is_detected!("gfni")
            }
        }
    }

    #[cfg(not(target_arch = "x86_64"))]
    pub(super) fn is_supported(self) -> bool {
        self == Self::Portable
    }
}
