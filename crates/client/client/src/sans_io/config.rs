//! Validation of a list of operators.

use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::browser_url::{BrowserUrlError, validate_browser_urls};
use tpir_protocol::deployment::OperatorDescriptor;

use super::endpoints::{EndpointPolicy, EndpointPool};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidConfig {
    #[error("the configuration must list operators 1 to {OPERATOR_COUNT} in order")]
    OperatorSet,
    /// A browser tolerates that for two operators, and with relays for all.
    #[error("operator {operator} has an empty `{field}` list")]
    NoEndpoint { operator: OperatorId, field: &'static str },
    #[error(transparent)]
    InvalidBrowserUrl(#[from] BrowserUrlError),
    #[error("`root_chain` does not match `table_id` and `publisher_key`: {0}")]
    RootChain(String),
    #[error("`direct_fallback = false` needs `relay_urls`, and a client that supports relays")]
    NoPath,
}

/// Returns each operator's pool, in order of id.
pub(super) fn create_endpoint_pools(
    operators: &[OperatorDescriptor],
    policy: EndpointPolicy,
) -> Result<Vec<EndpointPool>, InvalidConfig> {
    if !operators.iter().map(|descriptor| descriptor.id).eq(OperatorId::all()) {
        return Err(InvalidConfig::OperatorSet);
    }
    if policy == EndpointPolicy::Browser {
        validate_browser_urls(operators)?;
    }
    let create_pool = |descriptor: &OperatorDescriptor| match policy {
        EndpointPolicy::Browser => Ok(EndpointPool::new(&descriptor.browser_urls, policy)),
        _ if descriptor.endpoints.is_empty() => {
            Err(InvalidConfig::NoEndpoint { operator: descriptor.id, field: "endpoints" })
        }
        EndpointPolicy::Sticky | EndpointPolicy::Spread => Ok(EndpointPool::new(&descriptor.endpoints, policy)),
    };
    operators.iter().map(create_pool).collect()
}
