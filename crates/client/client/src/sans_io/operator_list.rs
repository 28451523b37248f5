//! Which root-signed changes of operators a client follows by itself.
//!
//! A root key that could swap four operators could read lookups. So a client replaces at most one of its configured
//! operators, ever, and adds nobody until enough of the others have confirmed that they hold the same document.
//! A removal cannot leak, so it applies at once.

use std::sync::Arc;
use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OperatorId, OperatorSet};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::encode;
use tpir_table::{Hash, RootDocument};

use super::config::create_endpoint_pools;
use super::endpoints::{EndpointPolicy, EndpointPool};

/// Operators that have not confirmed are asked again after this long. The interval doubles each time.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_secs(64);

pub(super) struct OperatorList {
    policy: EndpointPolicy,
    configured: Arc<[OperatorDescriptor]>,
    configured_serial: u64,
    /// As the configuration's root document lists them. The file itself may give other addresses, such as a proxy's.
    configured_hashes: Vec<Hash>,
    current: Arc<[OperatorDescriptor]>,
    adoption: Option<Adoption>,
    /// Present while the newest root document lists other operators than the current ones.
    proposal: Option<Proposal>,
}

/// A confirmed list.
#[derive(Clone)]
pub(super) struct Adoption {
    pub(super) serial: u64,
    /// The one operator that this or an earlier list has replaced. Restoring it does not permit another.
    pub(super) replaced: Option<OperatorId>,
    pub(super) signed_operators: Vec<OperatorDescriptor>,
}

#[derive(Default)]
struct Proposal {
    /// The operators that the document has removed. Without `has_descriptors`, all whose hashes differ.
    excluded: OperatorSet,
    /// Whether any operator has sent the descriptors that the document's hashes stand for.
    has_descriptors: bool,
    confirmers: OperatorSet,
    is_rejected: bool,
    next_request_at: Duration,
    request_interval: Duration,
}

/// The operators whose descriptors have changed, with their new endpoints.
pub(super) type Changes = Vec<(OperatorId, EndpointPool)>;

impl OperatorList {
    pub(super) fn new(operators: &[OperatorDescriptor], root: &RootDocument, policy: EndpointPolicy) -> Self {
        let configured = Arc::<[_]>::from(operators);
        let configured_hashes = if root.serial == 0 { hash_operators(operators) } else { root.operator_hashes.clone() };
        let (current, configured_serial) = (configured.clone(), root.serial);
        Self { policy, configured, configured_serial, configured_hashes, current, adoption: None, proposal: None }
    }

    pub(super) fn get_operators(&self) -> &Arc<[OperatorDescriptor]> {
        &self.current
    }

    /// The serial of the root document from which the current operators come.
    pub(super) fn get_serial(&self) -> u64 {
        self.adoption.as_ref().map_or(self.configured_serial, |adoption| adoption.serial)
    }

    pub(super) fn get_adoption(&self) -> Option<&Adoption> {
        self.adoption.as_ref()
    }

    /// Identifies the configuration against which a replacement counts.
    pub(super) fn compute_config_hash(&self) -> Hash {
        blake3::hash(&encode(&(self.configured_serial, &self.configured_hashes))).into()
    }

    pub(super) fn has_proposal(&self) -> bool {
        self.proposal.is_some()
    }

    pub(super) fn has_rejected_proposal(&self) -> bool {
        self.proposal.as_ref().is_some_and(|proposal| proposal.is_rejected)
    }

    /// Compares the current operators with those of `root`, the newest document, which nobody has confirmed yet.
    pub(super) fn reset_proposal(&mut self, root: &RootDocument) {
        let adopted_hashes = self.adoption.as_ref().map(|adoption| hash_operators(&adoption.signed_operators));
        let current_hashes = adopted_hashes.as_ref().unwrap_or(&self.configured_hashes);
        let excluded =
            OperatorSet::ALL.filter(|id| root.operator_hashes.get(id.index()) != current_hashes.get(id.index()));
        self.proposal = (root.serial > self.get_serial() && !excluded.is_empty())
            .then(|| Proposal { excluded, ..Proposal::default() });
    }

    /// Returns the current operators that the newest root document has removed or may have removed.
    pub(super) fn list_excluded(&self) -> OperatorSet {
        self.proposal.as_ref().map(|proposal| proposal.excluded).unwrap_or_default()
    }

    /// Returns whether the excluded operators may include some of which only a name or an address has changed.
    pub(super) fn lacks_descriptors(&self) -> bool {
        self.proposal.as_ref().is_some_and(|proposal| !proposal.has_descriptors)
    }

    /// Returns the operators to ask for their root document now.
    pub(super) fn take_due_operators(&mut self, now: Duration) -> OperatorSet {
        let is_due = |proposal: &&mut Proposal| !proposal.is_rejected && now >= proposal.next_request_at;
        let Some(proposal) = self.proposal.as_mut().filter(is_due) else { return OperatorSet::default() };
        proposal.request_interval = (2 * proposal.request_interval).clamp(MIN_REQUEST_INTERVAL, MAX_REQUEST_INTERVAL);
        proposal.next_request_at = now + proposal.request_interval;
        OperatorSet::ALL - proposal.confirmers
    }

    /// Records that `confirmer` holds `root`, the newest document. Returns the changes if that completes the quorum.
    pub(super) fn record_confirmation(
        &mut self,
        confirmer: OperatorId,
        root: &RootDocument,
        signed_operators: Vec<OperatorDescriptor>,
    ) -> Option<Changes> {
        if self.proposal.is_none() || hash_operators(&signed_operators) != root.operator_hashes {
            return None;
        }
        let is_removed = |id: OperatorId| {
            let signed = signed_operators.get(id.index());
            signed.is_none_or(|signed| is_removal(&self.current[id.index()], signed, self.policy))
        };
        let removed = self.list_excluded().filter(is_removed);
        let mut adoption = Adoption { serial: root.serial, replaced: None, signed_operators };
        let replaced = self.resolve_operators(&adoption).map(|(_, replaced)| replaced);
        let proposal = self.proposal.as_mut()?;
        (proposal.excluded, proposal.has_descriptors) = (removed, true);
        proposal.is_rejected = replaced.is_none();
        proposal.confirmers |= OperatorSet::from_iter([confirmer]);
        adoption.replaced = replaced?;
        // Two liars may withhold theirs. At least four remain, so three colluders cannot confirm by themselves.
        let voters = OperatorSet::ALL - adoption.replaced.into_iter().collect();
        if (voters - proposal.confirmers).len() > MAX_FAULT_COUNT {
            return None;
        }
        self.proposal = None;
        self.apply_adoption(adoption)
    }

    /// Returns `None`, and changes nothing, unless `adoption` is newer than the current list and within the limit.
    pub(super) fn apply_adoption(&mut self, adoption: Adoption) -> Option<Changes> {
        let (operators, replaced) =
            self.resolve_operators(&adoption).filter(|_| adoption.serial > self.get_serial())?;
        let pools = OperatorId::all().zip(create_endpoint_pools(&operators, self.policy).ok()?);
        let changes = pools.filter(|(id, _)| operators[id.index()] != self.current[id.index()]).collect();
        (self.current, self.adoption) = (operators.into(), Some(Adoption { replaced, ..adoption }));
        Some(changes)
    }

    /// Returns the operators to use under `adoption`, and the one replaced so far. Returns `None` if the list is
    /// invalid, or if it would replace a second one.
    fn resolve_operators(&self, adoption: &Adoption) -> Option<(Vec<OperatorDescriptor>, Option<OperatorId>)> {
        let select_descriptor = |(index, signed): (usize, &OperatorDescriptor)| {
            let is_unchanged = self.configured_hashes.get(index) == Some(&signed.compute_hash());
            self.configured.get(index).filter(|_| is_unchanged).unwrap_or(signed).clone()
        };
        let operators = Vec::from_iter(adoption.signed_operators.iter().enumerate().map(select_descriptor));
        create_endpoint_pools(&operators, self.policy).ok()?;
        let replaced = OperatorSet::ALL
            .filter(|id| is_replacement(&self.configured[id.index()], &operators[id.index()], self.policy))
            | self.adoption.iter().chain([adoption]).filter_map(|adoption| adoption.replaced).collect();
        (replaced.len() <= 1).then(|| (operators, replaced.iter().next()))
    }
}

/// Returns whether a client with `policy` would send shares to a server under `new` that may have been a stranger under `old`.
/// The CA authenticates every address, and a browser URL authenticates itself.
fn is_replacement(old: &OperatorDescriptor, new: &OperatorDescriptor, policy: EndpointPolicy) -> bool {
    let OperatorDescriptor { ca_certificate_pem, browser_urls, id: _, name: _, mirror_address: _, endpoints: _ } = new;
    let adds_url = browser_urls.iter().any(|url| !old.browser_urls.contains(url));
    *ca_certificate_pem != old.ca_certificate_pem || policy == EndpointPolicy::Browser && adds_url
}

/// Returns whether a server that a client with `policy` accepts under `old` may be a stranger under `new`.
fn is_removal(old: &OperatorDescriptor, new: &OperatorDescriptor, policy: EndpointPolicy) -> bool {
    let keeps_urls = old.browser_urls.iter().all(|url| new.browser_urls.contains(url));
    old.ca_certificate_pem != new.ca_certificate_pem || policy == EndpointPolicy::Browser && !keeps_urls
}

fn hash_operators(operators: &[OperatorDescriptor]) -> Vec<Hash> {
    operators.iter().map(OperatorDescriptor::compute_hash).collect()
}
