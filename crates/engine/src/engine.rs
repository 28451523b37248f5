//! Starts and stops the scan threads.

use std::sync::Arc;

use tpir_pir::OperatorId;

use crate::matrix::ScanMatrix;
use crate::pool::Pool;
use crate::settings::EngineSettings;
use crate::version::MatrixVersion;
use crate::writer::MatrixLoader;

/// The scan uses all the CPU time that it gets, so it must yield to the threads that receive and send its queries.
const SCAN_THREAD_NICENESS: i32 = 10;

/// Dropping the engine stops its threads. Its matrices then answer nothing.
pub struct Engine {
    settings: EngineSettings,
    pool: Arc<Pool>,
}

impl Engine {
    pub fn start(settings: EngineSettings) -> std::io::Result<Self> {
        let engine = Self { settings, pool: Arc::new(Pool::new(settings.core_count.ceil() as usize)) };
        for _ in 0..settings.thread_count {
            let pool = engine.pool.clone();
            std::thread::Builder::new().name("scan".into()).spawn(move || {
                // Elsewhere than on Linux, niceness belongs to the whole process. A failure only costs latency.
                if cfg!(target_os = "linux") {
                    let _ = rustix::process::nice(SCAN_THREAD_NICENESS);
                }
                pool.run_thread();
            })?;
        }
        Ok(engine)
    }

    /// Adds a matrix, which the returned loader fills with `operator`'s rows at `version`.
    pub fn create_matrix(&self, operator: OperatorId, version: MatrixVersion) -> MatrixLoader {
        MatrixLoader::new(ScanMatrix::new(self.settings, self.pool.clone()), operator, version)
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.pool.close();
    }
}
