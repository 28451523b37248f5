//! The two results of a lookup.

use std::fmt;
use std::time::Duration;

use tpir_pir::OperatorId;
use tpir_table::{MAX_KEY_BYTES, Record};

/// What to tell a user whose configuration is outdated.
pub const OUTDATED_CONFIG_MESSAGE: &str = "the client configuration is outdated: the table's operators or keys have \
    changed; get the current client.toml from the table's owner, or update the application";

/// A verified record, or its verified absence, as of one version. Only a lookup constructs one.
#[derive(Clone, PartialEq, Eq)]
pub struct Outcome {
    pub(crate) version: u64,
    pub(crate) record: Option<Record>,
    pub(crate) attempt_count: u32,
}

impl Outcome {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Returns `None` if the version has no record with the requested key.
    pub fn record(&self) -> Option<&Record> {
        self.record.as_ref()
    }

    pub fn into_record(self) -> Option<Record> {
        self.record
    }

    /// The number of times that the lookup shared its query anew, among five operators or all seven. Resends do not count.
    pub fn attempt_count(&self) -> u32 {
        self.attempt_count
    }
}

/// Omits the record, which holds the requested key.
impl fmt::Debug for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Outcome");
        fields.field("version", &self.version).field("attempt_count", &self.attempt_count).finish_non_exhaustive()
    }
}

/// A lookup that ended without a verified result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reason}")]
pub struct Refusal {
    pub reason: RefusalReason,
    /// See [`Outcome::attempt_count`].
    pub attempt_count: u32,
    /// How long to wait before another lookup, if the operators are busy or unreachable. It is random, so that refused
    /// readers do not all return at once.
    pub retry_after: Option<Duration>,
    /// Present if only the decoding of the result was late. Pass it to [`crate::Client::wait_for_record`] or
    /// [`crate::Client::wait_for_search`] instead of repeating the operation, which would show operators the miss.
    #[cfg(feature = "native")]
    pub late_result: Option<crate::LateResult>,
}

impl Refusal {
    /// Returns a refusal without a `retry_after`.
    pub fn new(reason: RefusalReason, attempt_count: u32) -> Self {
        Self {
            reason,
            attempt_count,
            retry_after: None,
            #[cfg(feature = "native")]
            late_result: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum RefusalReason {
    #[error("the key must be 1 to {MAX_KEY_BYTES} bytes of UTF-8")]
    InvalidKey,
    #[error("the operators are overloaded")]
    Overloaded,
    /// The lookup was refused before any query, by the queue of [`crate::ClientOptions::max_concurrent_lookups`].
    #[cfg(feature = "native")]
    #[error("this client has more waiting lookups than it can serve within their timeout")]
    ClientOverloaded,
    /// Lists the operators that failed in the last round.
    #[error("fewer than five operators are available: operators {} are unreachable or not serving", join_ids(.0))]
    Unavailable(Vec<OperatorId>),
    /// Only with `direct_fallback = false`. Describes the latest failure of a relay.
    #[error("no relay works and `direct_fallback` is false; the last one failed because {0}")]
    RelaysFailed(&'static str),
    #[error("no five answers decode to a row that the publisher signed")]
    Unverifiable,
    #[error("no five operators serve a common version at or above {min_version}")]
    NoCommonVersion { min_version: u64 },
    #[error("five correct answers did not arrive before the timeout")]
    TimedOut,
    /// Work that depends on the key or term missed its deadline. The traffic was the same as for a success.
    #[error("this device did not finish decoding before the deadline that hides the key")]
    DecodingTimedOut,
    /// Only a lookup with a [`crate::sans_io::VersionPin`] ends this way.
    #[error("the pinned version is no longer served")]
    VersionExpired,
    #[error("cannot persist the version floor: {0}")]
    FloorStorage(String),
    /// The operators or keys have changed in a way that this client cannot follow. Holds the immediate cause.
    #[error("{OUTDATED_CONFIG_MESSAGE} ({0})")]
    OutdatedConfig(Box<RefusalReason>),
}

impl RefusalReason {
    /// Returns a stable identifier for scripts and metrics.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::InvalidKey => "invalid_key",
            Self::Overloaded => "overloaded",
            #[cfg(feature = "native")]
            Self::ClientOverloaded => "overloaded",
            Self::Unavailable(_) | Self::RelaysFailed(_) => "unavailable",
            Self::Unverifiable => "unverifiable",
            Self::NoCommonVersion { .. } => "no_common_version",
            Self::TimedOut => "timed_out",
            Self::DecodingTimedOut => "decoding_timed_out",
            Self::VersionExpired => "version_expired",
            Self::FloorStorage(_) => "floor_storage",
            Self::OutdatedConfig(_) => "outdated_config",
        }
    }
}

fn join_ids(operators: &[OperatorId]) -> String {
    operators.iter().map(OperatorId::to_string).collect::<Vec<_>>().join(", ")
}
