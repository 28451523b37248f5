//! The continuation of an operation whose last key-dependent work missed its deadline.

use std::any::Any;
use std::fmt;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::client::ClientState;
use super::decoder::PendingOutput;
use crate::{Client, Refusal, RefusalReason, SearchError};

/// A record or a ranking that was still being decoded at its deadline. Clones share it, and only one can take it.
#[derive(Clone)]
pub struct LateResult(Arc<Mutex<Option<Continuation>>>);

struct Continuation {
    /// A [`PendingOutput`] of the operation's result type.
    output: Box<dyn Any + Send>,
    /// Weak, so that no connection closes later because of a refusal.
    state: Weak<ClientState>,
    version: u64,
    trust_revision: u32,
    /// The monotonic clock stops while a device sleeps, and the wall clock can step back.
    refused_at: (Instant, SystemTime),
}

impl LateResult {
    /// The time after its refusal for which a late result can be taken.
    pub const LIFETIME: Duration = Duration::from_secs(30);
}

impl PartialEq for LateResult {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for LateResult {}

impl fmt::Debug for LateResult {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("LateResult").finish_non_exhaustive()
    }
}

impl Client {
    /// Waits for the record of a lookup that was refused with `late_result`, and makes no request. `T` is that lookup's
    /// result type, which is [`crate::Outcome`] for [`Self::get`]. The time of the return depends on the key, so let no
    /// request or close wait for it.
    ///
    /// It fails with [`RefusalReason::DecodingTimedOut`] on a second call, for another client or `T`, after
    /// [`LateResult::LIFETIME`], or if this client has since returned a later version or learned a root document.
    pub async fn wait_for_record<T: 'static>(&self, late_result: &LateResult) -> Result<T, Refusal> {
        self.take_late_output::<Result<T, Refusal>>(late_result).await?
    }

    /// Like [`Self::wait_for_record`], for a search. `T` is [`crate::SearchResults`] for [`Self::search`].
    pub async fn wait_for_search<T: 'static>(&self, late_result: &LateResult) -> Result<T, SearchError> {
        self.take_late_output::<Result<T, SearchError>>(late_result).await?
    }

    /// Returns the refusal of an operation whose `output` for `version` is late.
    pub(super) fn create_late_refusal<T: Send + 'static>(
        &self,
        output: PendingOutput<T>,
        version: u64,
        attempt_count: u32,
    ) -> Refusal {
        let state = self.get_state();
        let continuation = Continuation {
            output: Box::new(output),
            state: Arc::downgrade(&state),
            version,
            trust_revision: state.reader.session.get_trust_revision(),
            refused_at: (Instant::now(), SystemTime::now()),
        };
        let late_result = Some(LateResult(Arc::new(Mutex::new(Some(continuation)))));
        Refusal { late_result, ..Refusal::new(RefusalReason::DecodingTimedOut, attempt_count) }
    }

    async fn take_late_output<T: 'static>(&self, late_result: &LateResult) -> Result<T, Refusal> {
        let (state, create_refusal) = (self.get_state(), || Refusal::new(RefusalReason::DecodingTimedOut, 0));
        let is_own = |continuation: &mut Continuation| continuation.state.as_ptr() == Arc::as_ptr(&state);
        let Continuation { output, version, trust_revision, refused_at, .. } =
            late_result.0.lock().take_if(is_own).ok_or_else(create_refusal)?;
        let output = *output.downcast::<PendingOutput<T>>().map_err(|_| create_refusal())?;
        let expires_at = refused_at.0 + LateResult::LIFETIME;
        let wait_and_recheck = async {
            let output = output.wait_for_output().await.ok_or_else(create_refusal)?;
            self.import_root_records().await?;
            // This also reads the floor that other processes have stored.
            self.persist_floor(version)
                .await
                .map_err(|message| Refusal::new(RefusalReason::FloorStorage(message), 0))?;
            Ok(output)
        };
        let output = timeout_at(expires_at, wait_and_recheck).await.unwrap_or_else(|_| Err(create_refusal()))?;
        let age = refused_at.0.elapsed().max(refused_at.1.elapsed().unwrap_or_default());
        let is_current = age < LateResult::LIFETIME
            && state.reader.floor.get() <= version
            && state.reader.session.get_trust_revision() == trust_revision;
        is_current.then_some(output).ok_or_else(create_refusal)
    }
}
