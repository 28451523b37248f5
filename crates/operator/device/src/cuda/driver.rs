//! Owners of the CUDA driver's resources.

use std::ffi::{CString, c_void};
use std::ptr::NonNull;

use cudarc::driver::result::{self, DriverError};
use cudarc::driver::sys::{self, CUdevice_attribute, CUresult};

use crate::interface::DeviceError;

/// CUDA 12.0, the first version that accepts PTX 8.0.
const MIN_DRIVER_VERSION: i32 = 12_000;

pub(super) type Result<T> = std::result::Result<T, DeviceError>;

impl From<DriverError> for DeviceError {
    fn from(DriverError(code): DriverError) -> Self {
        match code {
            CUresult::CUDA_ERROR_OUT_OF_MEMORY => Self::OutOfMemory,
            _ => Self::Driver(format!("CUDA error {}, {}", code as u32, describe_error(code))),
        }
    }
}

fn describe_error(code: CUresult) -> String {
    DriverError(code).error_string().map_or("unknown".into(), |text| text.to_string_lossy().into())
}

/// Loads and initializes the driver, and returns the number of GPUs.
fn count_cuda_devices() -> Result<u16> {
    // SAFETY: the driver's library has no initializer with preconditions. Every other call panics if it is missing.
    if !unsafe { sys::is_culib_present() } {
        return Err(DeviceError::Unavailable("the NVIDIA driver (libcuda) is not installed".into()));
    }
    let (mut version, describe_failure) = (0, |DriverError(code)| {
        DeviceError::Unavailable(format!("the NVIDIA driver cannot start: {}", describe_error(code)))
    });
    // SAFETY: `version` is valid for the write.
    unsafe { sys::cuDriverGetVersion(&raw mut version) }.result().map_err(describe_failure)?;
    if version < MIN_DRIVER_VERSION {
        let message = format!("the NVIDIA driver has CUDA version {version}, expected at least {MIN_DRIVER_VERSION}");
        return Err(DeviceError::Unavailable(message));
    }
    Ok(result::init().and_then(|()| result::device::get_count()).map_err(describe_failure)? as u16)
}

/// A device's primary context, which is retained until the process exits. Each operation first makes it current.
#[derive(Clone, Copy)]
pub(super) struct Context {
    handle: sys::CUcontext,
    device: sys::CUdevice,
}

// SAFETY: the driver API is thread-safe, and a context may be current on several threads.
unsafe impl Send for Context {}
// SAFETY: as for `Send`.
unsafe impl Sync for Context {}

impl Context {
    pub fn open(ordinal: u16) -> Result<Self> {
        let device_count = count_cuda_devices()?;
        if ordinal >= device_count {
            let message = format!("cuda:{ordinal} does not exist: the NVIDIA driver reports {device_count} GPUs");
            return Err(DeviceError::Unavailable(message));
        }
        let device = result::device::get(ordinal.into())?;
        // SAFETY: `device` comes from the driver.
        Ok(Self { handle: unsafe { result::primary_ctx::retain(device) }?, device })
    }

    pub fn get_model(self) -> Result<String> {
        Ok(result::device::get_name(self.device)?)
    }

    pub fn get_compute_capability(self) -> Result<(i32, i32)> {
        // SAFETY: `device` comes from the driver.
        let get_attribute = |attribute| unsafe { result::device::get_attribute(self.device, attribute) };
        Ok((
            get_attribute(CUdevice_attribute::CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MAJOR)?,
            get_attribute(CUdevice_attribute::CU_DEVICE_ATTRIBUTE_COMPUTE_CAPABILITY_MINOR)?,
        ))
    }

    pub fn get_free_bytes(self) -> Result<u64> {
        self.make_current()?;
        Ok(result::mem_get_info()?.0 as u64)
    }

    fn make_current(self) -> Result<()> {
        // SAFETY: the context is never released.
        Ok(unsafe { result::ctx::set_current(self.handle) }?)
    }
}

/// Uninitialized device memory.
pub(super) struct DeviceBuffer {
    context: Context,
    address: u64,
    byte_count: usize,
}

impl DeviceBuffer {
    pub fn new(context: Context, byte_count: usize) -> Result<Self> {
        context.make_current()?;
        // SAFETY: the host never dereferences the address.
        Ok(Self { context, address: unsafe { result::malloc_sync(byte_count) }?, byte_count })
    }

    pub fn address(&self) -> u64 {
        self.address
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }
}

impl Drop for DeviceBuffer {
    fn drop(&mut self) {
        // SAFETY: the buffer is freed once, and `Stream` requires that no queued operation uses it.
        let _ = self.context.make_current().map(|()| unsafe { result::free_sync(self.address) });
    }
}

/// Page-locked host memory, which the device copies without the CPU.
pub(super) struct HostBuffer {
    context: Context,
    bytes: NonNull<[u8]>,
}

// SAFETY: the buffer owns its bytes, like a `Box`.
unsafe impl Send for HostBuffer {}

impl HostBuffer {
    pub fn new(context: Context, byte_count: usize) -> Result<Self> {
        context.make_current()?;
        // SAFETY: the memory is initialized below. Without flags it is cached, which reading the answers needs.
        let pointer = NonNull::new(unsafe { result::malloc_host(byte_count, 0) }?.cast::<u8>());
        let pointer = pointer.ok_or(DeviceError::OutOfMemory)?;
        // SAFETY: the allocation has `byte_count` bytes.
        unsafe { pointer.write_bytes(0, byte_count) };
        Ok(Self { context, bytes: NonNull::slice_from_raw_parts(pointer, byte_count) })
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn as_slice(&self) -> &[u8] {
        // SAFETY: as for `as_mut_slice`.
        unsafe { self.bytes.as_ref() }
    }

    pub fn as_mut_slice(&mut self) -> &mut [u8] {
        // SAFETY: the bytes are initialized, and `Stream` requires that no queued copy uses them.
        unsafe { self.bytes.as_mut() }
    }
}

impl Drop for HostBuffer {
    fn drop(&mut self) {
        // SAFETY: the buffer is freed once, and `Stream` requires that no queued copy uses it.
        let _ = self.context.make_current().map(|()| unsafe { result::free_host(self.bytes.as_ptr().cast()) });
    }
}

/// Compiled PTX.
pub(super) struct Module {
    context: Context,
    handle: sys::CUmodule,
}

/// A kernel of a [`Module`].
#[derive(Clone, Copy)]
pub(super) struct Function {
    handle: sys::CUfunction,
    thread_count: usize,
    shared_memory_bytes: usize,
}

// SAFETY: modules and functions are immutable after loading, and the driver API is thread-safe.
unsafe impl Send for Module {}
// SAFETY: as for `Send`.
unsafe impl Sync for Module {}
// SAFETY: as for `Module`.
unsafe impl Send for Function {}
// SAFETY: as for `Module`.
unsafe impl Sync for Function {}

impl Module {
    pub fn compile(context: Context, ptx: String) -> Result<Self> {
        context.make_current()?;
        let ptx = CString::new(ptx).expect("PTX has no NUL");
        // SAFETY: the image is NUL-terminated text.
        Ok(Self { context, handle: unsafe { result::module::load_data(ptx.as_ptr().cast()) }? })
    }

    /// Returns the kernel `name`, whose thread blocks have the given resources.
    pub fn get_function(&self, name: &str, thread_count: usize, shared_memory_bytes: usize) -> Result<Function> {
        self.context.make_current()?;
        let attribute = sys::CUfunction_attribute::CU_FUNC_ATTRIBUTE_MAX_DYNAMIC_SHARED_SIZE_BYTES;
        // SAFETY: the module is loaded, and `handle` comes from it.
        unsafe {
            let handle = result::module::get_function(self.handle, CString::new(name).expect("a name has no NUL"))?;
            if shared_memory_bytes > 0 {
                result::function::set_function_attribute(handle, attribute, shared_memory_bytes as i32)?;
            }
            Ok(Function { handle, thread_count, shared_memory_bytes })
        }
    }
}

impl Drop for Module {
    fn drop(&mut self) {
        // SAFETY: the module is unloaded once, and `Stream` requires that no queued launch uses it.
        let _ = self.context.make_current().map(|()| unsafe { result::module::unload(self.handle) });
    }
}

/// A queue of device operations.
///
/// Every unsafe method has this requirement: the buffers and modules that it uses must not be dropped, nor host buffers
/// accessed, until [`Self::synchronize`] has returned.
pub(super) struct Stream {
    context: Context,
    handle: sys::CUstream,
    /// Waiting for it sleeps, whereas waiting for the stream would spin.
    event: sys::CUevent,
}

// SAFETY: the driver API is thread-safe.
unsafe impl Send for Stream {}

impl Stream {
    pub fn new(context: Context) -> Result<Self> {
        context.make_current()?;
        let handle = result::stream::create(result::stream::StreamKind::NonBlocking)?;
        Ok(Self { context, handle, event: result::event::create(sys::CUevent_flags::CU_EVENT_BLOCKING_SYNC)? })
    }

    /// Copies the first `byte_count` bytes.
    pub unsafe fn upload(&self, source: &HostBuffer, target: &DeviceBuffer, byte_count: usize) -> Result<()> {
        assert!(byte_count <= source.byte_count().min(target.byte_count), "byte_count {byte_count} exceeds a buffer");
        self.context.make_current()?;
        let source = source.bytes.as_ptr().cast();
        // SAFETY: both buffers have `byte_count` bytes, and the caller keeps them.
        Ok(unsafe { sys::cuMemcpyHtoDAsync_v2(target.address, source, byte_count, self.handle) }.result()?)
    }

    /// Copies the first `byte_count` bytes.
    pub unsafe fn download(&self, source: &DeviceBuffer, target: &HostBuffer, byte_count: usize) -> Result<()> {
        assert!(byte_count <= source.byte_count.min(target.byte_count()), "byte_count {byte_count} exceeds a buffer");
        self.context.make_current()?;
        let target = target.bytes.as_ptr().cast();
        // SAFETY: both buffers have `byte_count` bytes, and the caller keeps them.
        Ok(unsafe { sys::cuMemcpyDtoHAsync_v2(target, source.address, byte_count, self.handle) }.result()?)
    }

    /// Fills `target` with `prefix`, if any, followed by zeros.
    pub unsafe fn initialize(&self, target: &DeviceBuffer, prefix: Option<&DeviceBuffer>) -> Result<()> {
        self.context.make_current()?;
        // SAFETY: the lengths are within both buffers, and the caller keeps them.
        unsafe {
            result::memset_d8_async(target.address, 0, target.byte_count, self.handle)?;
            if let Some(prefix) = prefix {
                let byte_count = prefix.byte_count.min(target.byte_count);
                result::memcpy_dtod_async(target.address, prefix.address, byte_count, self.handle)?;
            }
        }
        Ok(())
    }

    /// `arguments` must match the kernel's parameters, which all have 64 bits, and keep its accesses within buffers.
    pub unsafe fn launch<const COUNT: usize>(
        &self,
        function: Function,
        grid: [usize; 3],
        mut arguments: [u64; COUNT],
    ) -> Result<()> {
        self.context.make_current()?;
        let mut pointers = arguments.each_mut().map(|argument| std::ptr::from_mut(argument).cast::<c_void>());
        let (grid, block) = (grid.map(|length| length as u32).into(), (function.thread_count as u32, 1, 1));
        let shared_memory_bytes = function.shared_memory_bytes as u32;
        // SAFETY: the driver copies the arguments during the call, and the caller guarantees the rest.
        Ok(unsafe {
            result::launch_kernel(function.handle, grid, block, shared_memory_bytes, self.handle, &mut pointers)
        }?)
    }

    /// Waits until every queued operation has completed or failed.
    pub fn synchronize(&self) -> Result<()> {
        self.context.make_current()?;
        // SAFETY: the stream and the event exist until `self` is dropped.
        unsafe {
            let result = result::event::record(self.event, self.handle);
            let result = result.and_then(|()| result::event::synchronize(self.event));
            // The stream may still be running if only the event has failed.
            Ok(result.inspect_err(|_| _ = result::stream::synchronize(self.handle))?)
        }
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        // SAFETY: each is destroyed once.
        let _ = (self.context.make_current())
            .map(|()| unsafe { (result::event::destroy(self.event), result::stream::destroy(self.handle)) });
    }
}
