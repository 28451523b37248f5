//! The threads that drive a device. Each runs one task from start to end, so the host's work for one pass overlaps with
//! the device's work for another.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio_util::sync::CancellationToken;
use tpir_device::{Device, DeviceError};
use tpir_kernel::Scratch;
use tpir_protocol::feed::Shard;

use super::Failure;
use super::health::{DeviceTooSmall, FaultPolicy, Health, check_capacity};
use super::queue::{CommandQueue, Task};
use super::scan::DeviceScan;
use crate::command::{Command, Statistics};
use crate::job::Job;
use crate::query_cost::{MEMORY_BOUND_BATCH_COST, limit_cost_sample};
use crate::settings::EngineSettings;
use crate::version::MatrixVersion;

/// Two threads overlap the host with the device, and eight copy answers as fast as an H200 computes them.
const THREAD_COUNT_RANGE: (u32, u32) = (2, 8);
/// The watchdog counts this many sleeps instead of reading a clock, so a pause of the process is one tick.
const TIMEOUT_TICK_COUNT: u32 = 20;
/// The weight of the previous estimate of the query cost against one pass.
const COST_SMOOTHING: u64 = 7;

struct MatrixState {
    scan: Arc<DeviceScan>,
    queue: CommandQueue,
    statistics: Arc<Statistics>,
    error: Arc<OnceLock<DeviceError>>,
    failure_token: CancellationToken,
}

struct RunningTask {
    matrix_key: u64,
    jobs: Option<Arc<[Arc<Job>]>>,
    tick_count: u32,
}

#[derive(Default)]
struct PoolState {
    matrices: BTreeMap<u64, MatrixState>,
    created_matrix_count: u64,
    /// The matrices take turns, starting after this one.
    last_matrix_key: u64,
    /// By thread index.
    running_tasks: BTreeMap<u32, RunningTask>,
    health: Health,
    is_closed: bool,
}

impl PoolState {
    fn find_ready_matrix(&self) -> Option<u64> {
        let matrices =
            self.matrices.range(self.last_matrix_key + 1..).chain(self.matrices.range(..=self.last_matrix_key));
        matrices.into_iter().find(|(_, matrix)| matrix.queue.has_ready_task()).map(|(&key, _)| key)
    }

    /// Frees a matrix and withholds its answers. If there is a `failure`, its owner is told.
    fn remove_matrix(&mut self, key: u64, failure: Option<&Failure>) {
        let Some(matrix) = self.matrices.remove(&key) else { return };
        if let Some(Failure::Device(error)) = failure {
            matrix.error.get_or_init(|| error.clone());
        }
        let tasks = self.running_tasks.values().filter(|task| task.matrix_key == key);
        tasks.filter_map(|task| task.jobs.as_deref()).flatten().for_each(|job| job.withhold_answer());
        if failure.is_some() {
            matrix.failure_token.cancel();
        }
        // Freeing waits for the device, and the caller may be an I/O thread. A failed spawn frees it here.
        let _ = std::thread::Builder::new().name("scan-free".into()).spawn(move || drop(matrix.scan));
    }

    /// A driver error fails every matrix, and any other failure only the one with `key`.
    fn handle_failure(&mut self, key: u64, failure: &Failure) {
        let is_driver_error = matches!(failure, Failure::Device(DeviceError::Driver(_)));
        if !is_driver_error && !self.matrices.contains_key(&key) {
            return;
        }
        match failure {
            Failure::Check => tracing::error!("known-answer check failed on the device; withholding the batch"),
            Failure::Device(error) => tracing::error!(%error, "the device failed; withholding the batch"),
        }
        self.health.record_failure(failure);
        for key in if is_driver_error { self.matrices.keys().copied().collect() } else { vec![key] } {
            self.remove_matrix(key, Some(failure));
        }
    }
}

pub(crate) struct DevicePool {
    device: Arc<dyn Device>,
    policy: FaultPolicy,
    state: Mutex<PoolState>,
    task_ready: Condvar,
    closed: Condvar,
}

impl DevicePool {
    pub fn start(device: Arc<dyn Device>, thread_count: u32, policy: FaultPolicy) -> std::io::Result<Arc<Self>> {
        let (state, task_ready, closed) = Default::default();
        let pool = Arc::new(Self { device, policy, state, task_ready, closed });
        for index in 0..thread_count.clamp(THREAD_COUNT_RANGE.0, THREAD_COUNT_RANGE.1) {
            let pool = pool.clone();
            std::thread::Builder::new().name("scan-device".into()).spawn(move || pool.run_thread(index))?;
        }
        let watched_pool = pool.clone();
        std::thread::Builder::new().name("scan-watchdog".into()).spawn(move || watched_pool.run_watchdog())?;
        Ok(pool)
    }

    /// Removes every matrix, and makes the threads return.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        Vec::from_iter(state.matrices.keys().copied()).into_iter().for_each(|key| state.remove_matrix(key, None));
        self.task_ready.notify_all();
        self.closed.notify_all();
    }

    /// Succeeds for a faulty device, which receives no matrix.
    pub fn check_capacity(&self, shard: Shard, matrices: &[MatrixVersion]) -> Result<(), DeviceTooSmall> {
        self.get_free_bytes()
            .map_or(Ok(()), |free_bytes| check_capacity(self.device.name(), free_bytes, shard, matrices))
    }

    /// Logs the reason if it returns false.
    pub fn accepts_matrix(&self, shard: Shard, matrix: MatrixVersion) -> bool {
        let device = self.device.name();
        let reason = match self.get_free_bytes().map(|free_bytes| check_capacity(device, free_bytes, shard, &[matrix]))
        {
            Some(Ok(())) => return true,
            Some(Err(error)) => error.to_string(),
            None => format!("device {device} is faulty"),
        };
        tracing::error!(reason, "falling back to the CPU");
        false
    }

    pub fn add_matrix(
        self: &Arc<Self>,
        settings: EngineSettings,
        statistics: Arc<Statistics>,
        failure_token: CancellationToken,
    ) -> DeviceQueueHandle {
        let scan = Arc::new(DeviceScan::new(settings, self.device.clone(), statistics.clone()));
        let (mut state, error) = (self.state.lock(), Arc::<OnceLock<_>>::default());
        state.created_matrix_count += 1;
        let (key, queue) = (state.created_matrix_count, CommandQueue::default());
        state.matrices.insert(key, MatrixState { scan, queue, statistics, error: error.clone(), failure_token });
        DeviceQueueHandle { pool: self.clone(), key, error }
    }

    /// Returns `None` if the device is faulty.
    fn get_free_bytes(&self) -> Option<u64> {
        if self.state.lock().health.is_faulty(self.policy) {
            return None;
        }
        self.device.get_free_bytes().map_err(|error| self.state.lock().handle_failure(0, &error.into())).ok()
    }

    fn run_thread(&self, thread_index: u32) {
        let mut scratch = Scratch::default();
        let mut state = self.state.lock();
        while !state.is_closed {
            match state.find_ready_matrix() {
                Some(key) => self.run_task(&mut state, thread_index, key, &mut scratch),
                None => self.task_ready.wait(&mut state),
            }
        }
    }

    fn run_task(&self, state: &mut MutexGuard<PoolState>, thread_index: u32, key: u64, scratch: &mut Scratch) {
        let matrix = state.matrices.get_mut(&key).expect("the key is of a ready matrix");
        let (task, scan) = (matrix.queue.start_task(), matrix.scan.clone());
        let jobs = if let Task::Pass(jobs) = &task { Some(jobs.clone()) } else { None };
        let batch_cost = jobs.as_ref().map(|jobs| jobs.iter().map(|job| job.layout.product.cost()).sum::<usize>());
        state.running_tasks.insert(thread_index, RunningTask { matrix_key: key, jobs, tick_count: 0 });
        state.last_matrix_key = key;
        self.notify_if_ready(state);
        let started_at = Instant::now();
        let result = MutexGuard::unlocked(state, move || match task {
            Task::Pass(jobs) => scan.answer_queries(&jobs, scratch, || self.release_device(key)),
            Task::Change(commands, oldest_version) => {
                scan.apply_changes(&commands, oldest_version, || self.release_device(key))
            }
        });
        if let Err(failure) = result {
            state.handle_failure(key, &failure);
        } else if let (Some(matrix), Some(batch_cost)) = (state.matrices.get(&key), batch_cost) {
            let passes = state.running_tasks.values().filter(|task| task.matrix_key == key && task.jobs.is_some());
            let concurrent_cost = batch_cost.max(MEMORY_BOUND_BATCH_COST) * passes.count();
            record_query_cost(&matrix.statistics, started_at.elapsed() / concurrent_cost as u32);
        }
        state.running_tasks.remove(&thread_index);
    }

    fn release_device(&self, key: u64) {
        let mut state = self.state.lock();
        if let Some(matrix) = state.matrices.get_mut(&key) {
            matrix.queue.release_device();
        }
        self.notify_if_ready(&state);
    }

    fn notify_if_ready(&self, state: &PoolState) {
        if state.find_ready_matrix().is_some() {
            self.task_ready.notify_one();
        }
    }

    fn run_watchdog(&self) {
        let mut state = self.state.lock();
        while !state.is_closed {
            self.closed.wait_for(&mut state, self.policy.task_timeout / TIMEOUT_TICK_COUNT);
            state.running_tasks.values_mut().for_each(|task| task.tick_count = task.tick_count.saturating_add(1));
            if state.running_tasks.values().any(|task| task.tick_count == TIMEOUT_TICK_COUNT) {
                let error = DeviceError::Driver(format!("no response for {:?}", self.policy.task_timeout));
                state.handle_failure(0, &error.into());
            }
        }
    }
}

fn record_query_cost(statistics: &Statistics, sample: Duration) {
    let previous_ns = statistics.query_cost_ns.load(Relaxed);
    let sample_ns = limit_cost_sample(Duration::from_nanos(previous_ns), sample).as_nanos() as u64;
    let cost_ns = match previous_ns {
        0 => sample_ns,
        _ => (COST_SMOOTHING * previous_ns + sample_ns).div_ceil(COST_SMOOTHING + 1),
    };
    statistics.query_cost_ns.store(cost_ns, Relaxed);
}

/// A matrix in a [`DevicePool`]. Dropping it frees the matrix.
pub(crate) struct DeviceQueueHandle {
    pool: Arc<DevicePool>,
    /// Keys start at 1 and are never reused.
    key: u64,
    error: Arc<OnceLock<DeviceError>>,
}

impl DeviceQueueHandle {
    pub fn get_device_name(&self) -> &str {
        self.pool.device.name()
    }

    pub fn get_error(&self) -> Option<&DeviceError> {
        self.error.get()
    }

    /// A failed matrix drops `command`.
    pub fn push_command(&self, command: Command) {
        if let Some(MatrixState { queue, .. }) = self.pool.state.lock().matrices.get_mut(&self.key) {
            let was_ready = queue.has_ready_task();
            queue.push_command(command);
            if !was_ready && queue.has_ready_task() {
                self.pool.task_ready.notify_one();
            }
        }
    }
}

impl Drop for DeviceQueueHandle {
    fn drop(&mut self) {
        self.pool.state.lock().remove_matrix(self.key, None);
    }
}
