//! The wall clock by which announcements expire: the device's, with the application's correction.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tpir_client::sans_io::WallClock;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = Date, js_name = now)]
    fn read_wall_clock_ms() -> f64;
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn read_monotonic_clock_ms() -> f64;
}

#[derive(Default)]
pub(crate) struct Clock(Arc<Mutex<Correction>>);

#[derive(Clone, Copy, Default)]
struct Correction {
    offset_ms: f64,
    /// The wall clock minus the monotonic one when the offset was set. If the device later sets its clock back, the offset
    /// would otherwise do so a second time.
    origin_ms: Option<f64>,
}

impl Clock {
    pub(crate) fn set_offset(&self, offset_ms: f64) -> Result<(), JsError> {
        if !offset_ms.is_finite() {
            return Err(JsError::new("clockOffsetMs must be a finite number"));
        }
        let origin_ms = (offset_ms != 0.0).then(|| read_wall_clock_ms() - read_monotonic_clock_ms());
        *self.0.lock() = Correction { offset_ms, origin_ms };
        Ok(())
    }

    pub(crate) fn create_reader(&self) -> WallClock {
        let correction = self.0.clone();
        Arc::new(move || {
            let Correction { offset_ms, origin_ms } = *correction.lock();
            let min_time_ms = origin_ms.map_or(0.0, |origin_ms| origin_ms + read_monotonic_clock_ms());
            Duration::from_millis((read_wall_clock_ms().max(min_time_ms) + offset_ms) as u64)
        })
    }
}
