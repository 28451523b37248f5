//! Starts and stops the scan threads.

use std::sync::Arc;

use tpir_device::Device;
use tpir_pir::OperatorId;

use crate::device::{DevicePool, DeviceTooSmall, FaultPolicy};
use crate::matrix::ScanMatrix;
use crate::pool::Pool;
use crate::settings::EngineSettings;
use crate::version::MatrixVersion;
use crate::writer::MatrixLoader;

/// Dropping the engine stops its threads. Its matrices then answer nothing.
pub struct Engine {
    settings: EngineSettings,
    pool: Arc<Pool>,
    device_pool: Option<Arc<DevicePool>>,
}

impl Engine {
    pub fn start(settings: EngineSettings) -> std::io::Result<Self> {
        let pool = Arc::new(Pool::new(settings.core_count.ceil() as usize));
        let engine = Self { settings, pool, device_pool: None };
        for _ in 0..settings.thread_count {
            let pool = engine.pool.clone();
            // At a lower priority these threads would wait for busy cores beside idle ones. See `journal/one-host-peak.md`.
            std::thread::Builder::new().name("scan".into()).spawn(move || pool.run_thread())?;
        }
        Ok(engine)
    }

    /// Like [`Self::start`]. A matrix goes to `device` if it fits there and the device is not faulty.
    pub fn start_with_device(settings: EngineSettings, device: Option<Arc<dyn Device>>) -> std::io::Result<Self> {
        Self::start_with_policy(settings, device, FaultPolicy::default())
    }

    pub(crate) fn start_with_policy(
        settings: EngineSettings,
        device: Option<Arc<dyn Device>>,
        policy: FaultPolicy,
    ) -> std::io::Result<Self> {
        let mut engine = Self::start(settings)?;
        engine.device_pool =
            device.map(|device| DevicePool::start(device, settings.thread_count, policy)).transpose()?;
        Ok(engine)
    }

    /// Fails if the engine has a working device, and `matrices` would not all fit there.
    pub fn check_device_capacity(&self, matrices: &[MatrixVersion]) -> Result<(), DeviceTooSmall> {
        self.device_pool.as_ref().map_or(Ok(()), |pool| pool.check_capacity(self.settings.shard, matrices))
    }

    /// Adds a matrix, which the returned loader fills with `operator`'s rows at `version`.
    pub fn create_matrix(&self, operator: OperatorId, version: MatrixVersion) -> MatrixLoader {
        let matrix = match self.device_pool.as_ref().filter(|pool| pool.accepts_matrix(self.settings.shard, version)) {
            Some(pool) => ScanMatrix::create_on_device(self.settings, pool),
            None => ScanMatrix::create_on_cpu(self.settings, self.pool.clone()),
        };
        MatrixLoader::new(matrix, operator, version)
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.pool.close();
        self.device_pool.iter().for_each(|pool| pool.close());
    }
}
