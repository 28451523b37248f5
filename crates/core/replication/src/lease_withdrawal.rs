//! The rule by which a mirror ends its scan servers' leases once a head that it has reported proves stale. No I/O.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LeaseWithdrawal {
    has_reported_head: bool,
    /// Leases for lower versions are withdrawn.
    min_version: u64,
}

impl LeaseWithdrawal {
    pub fn record_reported_head(&mut self) {
        self.has_reported_head = true;
    }

    /// `acknowledged_version` is [`crate::HeadClaims::get_acknowledged_version`].
    pub fn record_acknowledgment(&mut self, acknowledged_version: u64, stored_version: u64) {
        if self.has_reported_head && stored_version < acknowledged_version {
            self.min_version = acknowledged_version;
        }
    }

    /// After the retirement of a key, whose acknowledgments may have been forged.
    pub fn clear_acknowledgments(&mut self) {
        self.min_version = 0;
    }

    /// Returns whether a scan server that polls at `scan_version` must drop its lease. Every poll repeats the order,
    /// since a reply may be lost. Call it after reading the deltas, or they could take the server past the order.
    pub fn revokes_lease(self, scan_version: u64) -> bool {
        scan_version < self.min_version
    }

    /// Returns false if `head_version`, which was read earlier, has proved stale since.
    pub fn allows_head(self, head_version: u64) -> bool {
        head_version >= self.min_version
    }
}
