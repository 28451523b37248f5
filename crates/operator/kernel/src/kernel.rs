//! Run-time selection of the algorithm and the instruction set.

use std::{fmt, str::FromStr, sync::LazyLock};

#[cfg(target_arch = "aarch64")]
use crate::instruction_set::aarch64::Neon;
use crate::{algorithm::Algorithm, four_russians::FourRussians, instruction_set::Portable, transpose::BitTile};
#[cfg(target_arch = "x86_64")]
use crate::{
    gfni::Gfni,
    instruction_set::x86::{Avx2, Avx2Gfni, Avx512, Avx512Gfni},
};

type NamedAlgorithm = (&'static str, Box<dyn Algorithm>);

/// Fastest first.
static SUPPORTED_ALGORITHMS: LazyLock<Vec<NamedAlgorithm>> = LazyLock::new(|| {
    fn attach_name(name: &'static str, algorithm: Option<impl Algorithm + 'static>) -> Option<NamedAlgorithm> {
        debug_assert!(Kernel::NAMES.contains(&name));
        Some((name, Box::new(algorithm?)))
    }
    let algorithms = [
        #[cfg(target_arch = "x86_64")]
        attach_name("avx512-gfni", Avx512Gfni::detect().map(Gfni)),
        #[cfg(target_arch = "x86_64")]
        attach_name("avx2-gfni", Avx2Gfni::detect().map(Gfni)),
        #[cfg(target_arch = "x86_64")]
        attach_name("avx512", Avx512::detect().map(FourRussians)),
        #[cfg(target_arch = "x86_64")]
        attach_name("avx2", Avx2::detect().map(FourRussians)),
        #[cfg(target_arch = "aarch64")]
        attach_name("neon", Neon::detect().map(FourRussians)),
        attach_name("portable", Some(FourRussians(Portable))),
    ];
    algorithms.into_iter().flatten().collect()
});

/// An implementation of the scan that this CPU supports.
#[derive(Clone, Copy)]
pub struct Kernel {
    name: &'static str,
    pub(crate) algorithm: &'static dyn Algorithm,
}

impl Kernel {
    /// The names of the kernels of every architecture.
    pub const NAMES: [&str; 6] = ["avx512-gfni", "avx2-gfni", "avx512", "avx2", "neon", "portable"];

    /// Returns the fastest supported kernel.
    pub fn detect() -> Self {
        Self::supported()[0]
    }

    /// Returns all supported kernels, fastest first.
    pub fn supported() -> Vec<Self> {
        SUPPORTED_ALGORITHMS.iter().map(|(name, algorithm)| Self { name, algorithm: algorithm.as_ref() }).collect()
    }

    /// Returns the name that [`FromStr`] accepts, which is one of [`Self::NAMES`].
    pub fn name(self) -> &'static str {
        self.name
    }

    /// Transposes each of the eight matrices of `tile`.
    pub fn transpose_tile(self, tile: &mut BitTile) {
        self.algorithm.transpose_tile(tile);
    }
}

impl PartialEq for Kernel {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Kernel {}

impl fmt::Display for Kernel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name)
    }
}

impl fmt::Debug for Kernel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Kernel {
    type Err = ParseKernelError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::supported().into_iter().find(|kernel| kernel.name == name).ok_or_else(|| ParseKernelError(name.into()))
    }
}

/// The name is not that of a kernel that this CPU supports.
#[derive(Debug, thiserror::Error)]
#[error("kernel {:?} is unknown or not supported by this CPU, expected one of {:?}", .0, Kernel::supported())]
pub struct ParseKernelError(String);

#[cfg(all(test, target_arch = "aarch64"))]
mod tests {
    use super::Kernel;

    #[test]
    fn aarch64_selects_neon() {
        assert_eq!(Kernel::detect().name(), "neon");
    }
}
