//! The stream and the buffers of one operation in progress.

use std::sync::Arc;

use super::Resources;
use super::driver::{Context, DeviceBuffer, HostBuffer, Result, Stream};

const MIN_BUFFER_BYTES: usize = 1 << 20;

/// A host buffer and a device buffer of one size.
pub(super) struct Transfer {
    pub host: HostBuffer,
    pub device: DeviceBuffer,
}

impl Transfer {
    fn new(context: Context, byte_count: usize) -> Result<Self> {
        Ok(Self { host: HostBuffer::new(context, byte_count)?, device: DeviceBuffer::new(context, byte_count)? })
    }
}

pub(super) struct Workspace {
    pub stream: Stream,
    pub input: Transfer,
    /// The shares as operands of the tensor instructions.
    pub forms: DeviceBuffer,
    pub answers: Transfer,
}

/// The sizes that an operation needs of a [`Workspace`]'s buffers.
#[derive(Default)]
pub(super) struct BufferSizes {
    pub input_bytes: usize,
    pub form_bytes: usize,
    pub answer_bytes: usize,
}

/// The exclusive use of a workspace. Dropping it waits for the queued operations, so they never outlive a buffer that
/// was borrowed for at least as long.
pub(super) struct WorkspaceGuard {
    resources: Arc<Resources>,
    workspace: Option<Workspace>,
    is_synchronized: bool,
}

impl WorkspaceGuard {
    pub fn acquire(resources: &Arc<Resources>, sizes: BufferSizes) -> Result<Self> {
        let context = resources.context;
        let [input_bytes, form_bytes, answer_bytes] = [sizes.input_bytes, sizes.form_bytes, sizes.answer_bytes]
            .map(|byte_count| byte_count.next_power_of_two().max(MIN_BUFFER_BYTES));
        let idle_workspace = resources.idle_workspaces.lock().pop();
        let mut workspace = match idle_workspace {
            Some(workspace) => workspace,
            None => Workspace {
                stream: Stream::new(context)?,
                input: Transfer::new(context, input_bytes)?,
                forms: DeviceBuffer::new(context, form_bytes)?,
                answers: Transfer::new(context, answer_bytes)?,
            },
        };
        for (transfer, byte_count) in [(&mut workspace.input, input_bytes), (&mut workspace.answers, answer_bytes)] {
            if transfer.host.byte_count() < byte_count {
                *transfer = Transfer::new(context, byte_count)?;
            }
        }
        if workspace.forms.byte_count() < form_bytes {
            workspace.forms = DeviceBuffer::new(context, form_bytes)?;
        }
        Ok(Self { resources: resources.clone(), workspace: Some(workspace), is_synchronized: true })
    }

    /// Returns the workspace, on which the caller may queue operations.
    pub fn get_workspace(&mut self) -> &mut Workspace {
        self.is_synchronized = false;
        self.workspace.as_mut().expect("only `drop` takes the workspace")
    }

    /// Waits for the queued operations.
    pub fn synchronize(&mut self) -> Result<()> {
        self.get_workspace().stream.synchronize()?;
        self.is_synchronized = true;
        Ok(())
    }

    /// Returns the host's answer buffer.
    pub fn get_answers(&self) -> &[u8] {
        assert!(self.is_synchronized, "a queued copy may still write the answers");
        self.workspace.as_ref().expect("only `drop` takes the workspace").answers.host.as_slice()
    }
}

impl Drop for WorkspaceGuard {
    fn drop(&mut self) {
        if self.is_synchronized || self.synchronize().is_ok() {
            self.resources.idle_workspaces.lock().extend(self.workspace.take());
        }
    }
}
