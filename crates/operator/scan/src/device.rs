//! The choice of the device, and the report of which one is in use.

use std::sync::Arc;

use anyhow::{Context, Result};
use tpir_device::{Device, DeviceError, DeviceName};

use crate::local::LoadedTable;

/// The outcome of the `device` setting.
pub(crate) struct DeviceSelection {
    pub device: Option<Arc<dyn Device>>,
    /// Whether the setting names the device, which must then hold the table.
    pub is_required: bool,
    /// Why `auto` selected the CPU.
    error: Option<DeviceError>,
}

impl DeviceSelection {
    pub fn open(name: DeviceName) -> Result<Self> {
        let is_required = name != DeviceName::Auto;
        match name.open() {
            Err(error) if !is_required => Ok(Self { device: None, is_required, error: Some(error) }),
            result => {
                let device = result.with_context(|| format!("cannot use scan.device {:?}", name.to_string()))?;
                Ok(Self { device, is_required, error: None })
            }
        }
    }

    pub fn log_selection(&self) {
        match (&self.device, &self.error) {
            (Some(device), _) => {
                tracing::info!(device = device.name(), model = device.description(), "device selected")
            }
            (_, None) => tracing::info!(device = "cpu", "device selected"),
            (_, Some(DeviceError::Unavailable(reason))) => tracing::info!(device = "cpu", reason, "device selected"),
            (_, Some(error)) => tracing::warn!(device = "cpu", reason = %error, "device selected"),
        }
    }
}

impl LoadedTable {
    /// Returns the device that scans the records of the newest layout.
    pub fn get_device_name(&self) -> String {
        self.layouts.back().and_then(|layout| layout.matrices.records.get_device_name()).unwrap_or("cpu").into()
    }
}
