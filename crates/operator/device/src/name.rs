//! The value of the `device` setting.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::cuda::open_cuda_device;
use crate::emulator::Emulator;
use crate::interface::{Device, DeviceError};

/// Where to scan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum DeviceName {
    /// `auto`: the CPU. A GPU served about ten times as many lookups, but only one model has been tested, and four refusals
    /// on it are unexplained. Select a GPU here once that load passes; see `journal/bugs/K30-untested-gpu-default.md`.
    #[default]
    Auto,
    /// `cpu`: no device.
    Cpu,
    /// `cuda:N`: the NVIDIA GPU with this ordinal.
    Cuda(u16),
    /// `emulator`: the device back end on the CPU kernel. It is slower than `cpu`, and is only for tests.
    Emulator,
}

impl DeviceName {
    /// Opens the device and, if it is a GPU, tests it against the CPU kernel. Returns `None` for the CPU.
    pub fn open(self) -> Result<Option<Arc<dyn Device>>, DeviceError> {
        match self {
            Self::Auto | Self::Cpu => Ok(None),
            Self::Cuda(ordinal) => open_cuda_device(ordinal, None).map(Some),
            Self::Emulator => Ok(Some(Arc::new(Emulator))),
        }
    }
}

/// The text is not a [`DeviceName`].
#[derive(Debug, thiserror::Error)]
#[error("device {0:?} is unknown, expected \"auto\", \"cpu\" or a GPU such as \"cuda:0\"")]
pub struct ParseDeviceNameError(String);

impl FromStr for DeviceName {
    type Err = ParseDeviceNameError;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "auto" => Ok(Self::Auto),
            "cpu" => Ok(Self::Cpu),
            "emulator" => Ok(Self::Emulator),
            _ => (name.strip_prefix("cuda:").and_then(|ordinal| ordinal.parse().ok()).map(Self::Cuda))
                .ok_or_else(|| ParseDeviceNameError(name.into())),
        }
    }
}

impl fmt::Display for DeviceName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auto => formatter.pad("auto"),
            Self::Cpu => formatter.pad("cpu"),
            Self::Cuda(ordinal) => formatter.pad(&format!("cuda:{ordinal}")),
            Self::Emulator => formatter.pad("emulator"),
        }
    }
}

impl TryFrom<String> for DeviceName {
    type Error = ParseDeviceNameError;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        name.parse()
    }
}

impl From<DeviceName> for String {
    fn from(name: DeviceName) -> Self {
        name.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_round_trip_and_other_text_is_rejected() {
        for name in ["auto", "cpu", "cuda:0", "cuda:12", "emulator"] {
            assert_eq!(name.parse::<DeviceName>().unwrap().to_string(), name);
        }
        for name in ["", "gpu", "cuda", "cuda:", "cuda:-1", "cuda:70000"] {
            assert!(name.parse::<DeviceName>().unwrap_err().to_string().contains("such as \"cuda:0\""));
        }
    }

    #[test]
    fn the_default_looks_for_no_gpu() {
        assert!(matches!(DeviceName::default().open(), Ok(None)));
    }

    #[test]
    fn a_missing_gpu_is_an_error() {
        assert!(matches!(DeviceName::Cuda(999).open(), Err(DeviceError::Unavailable(_))));
    }
}
