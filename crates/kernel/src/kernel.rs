//! Run-time selection of the instruction set.

use std::{fmt, str::FromStr};

/// An implementation of the scan that this CPU supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kernel(());

impl Kernel {
    /// Returns the fastest supported kernel.
    pub fn detect() -> Self {
        Self(())
    }

    /// Returns all supported kernels, fastest first.
    pub fn supported() -> Vec<Self> {
        vec![Self(())]
    }

    /// Returns the name that [`FromStr`] accepts.
    pub fn name(self) -> &'static str {
        "portable"
    }
}

impl fmt::Display for Kernel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl FromStr for Kernel {
    type Err = ParseKernelError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::supported().into_iter().find(|kernel| kernel.name() == name).ok_or_else(|| ParseKernelError(name.into()))
    }
}

/// The name is not that of a kernel that this CPU supports.
#[derive(Debug, thiserror::Error)]
#[error("kernel {0:?} is unknown or not supported by this CPU")]
pub struct ParseKernelError(String);
