//! The choice of the device, and the report of which one is in use.

use std::sync::Arc;

use anyhow::{Context, Result};
use tpir_device::{Device, DeviceName};

use crate::local::LoadedTable;

/// The outcome of the `device` setting.
pub(crate) struct DeviceSelection {
    pub device: Option<Arc<dyn Device>>,
}

impl DeviceSelection {
    pub fn open(name: DeviceName) -> Result<Self> {
        Ok(Self { device: name.open().with_context(|| format!("cannot use scan.device {:?}", name.to_string()))? })
    }

    pub fn log_selection(&self) {
        match &self.device {
            Some(device) => tracing::info!(device = device.name(), model = device.description(), "device selected"),
            None => tracing::info!(device = "cpu", "device selected"),
        }
    }
}

impl LoadedTable {
    /// Returns the device that scans the records of the newest layout.
    pub fn get_device_name(&self) -> String {
        self.layouts.back().and_then(|layout| layout.matrices.records.get_device_name()).unwrap_or("cpu").into()
    }
}
