//! The one publisher group to which a mirror sends receipts.
//!
//! Raft orders the leaders of one group. Two groups do not see each other, and an epoch of one would supersede what the
//! other has acknowledged. See `journal/publisher-groups.md`.

mod file;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Context;
use tokio::sync::SetOnce;
use tpir_protocol::replication::{GroupDescription, GroupMember};
use tpir_replication::{RECEIPT_LIFETIME, run_blocking};
use tpir_store::StoreError;
use tpir_table::TableId;

use self::file::{decode_file, encode_file};

/// A [`Membership`] and its file.
pub(crate) struct PublisherGroup {
    path: PathBuf,
    table_id: TableId,
    listed_addresses: Vec<String>,
    started_at: Instant,
    /// Changes only after the file has.
    membership: parking_lot::Mutex<Membership>,
    /// The replicas that each member last listed while it was in the group, by the mirror's address for that member.
    stated_members: parking_lot::Mutex<BTreeMap<String, (GroupDescription, Vec<GroupMember>)>>,
    write_lock: tokio::sync::Mutex<()>,
    /// The message of the first failed write.
    write_error: SetOnce<String>,
}

/// The replicas that the mirror has seen in the group, by the mirror's addresses for them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Membership {
    replica_count: usize,
    members: BTreeMap<String, Member>,
    /// Those of the previous group, whose remaining replicas must not fill a vacancy.
    former_descriptions: Vec<GroupDescription>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Member {
    /// Differs between members whose deployment files have different addresses for the same replicas.
    description: GroupDescription,
    /// Set while the newest reply from this address describes another group.
    new_description: Option<GroupDescription>,
}

impl PublisherGroup {
    /// Reads the file beside the high-water mark. Without a valid one, the first leader to reply determines the group.
    pub fn open(mark_path: &Path, table_id: TableId, listed_addresses: Vec<String>) -> anyhow::Result<Self> {
        let path = mark_path.with_added_extension("publishers");
        let stored: Option<(TableId, Membership)> = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => decode_file(&result.with_context(|| format!("cannot read {}", path.display()))?)
                .inspect_err(|error| tracing::warn!(path = %path.display(), %error, "ignoring a damaged file"))
                .ok(),
        };
        let membership = stored.filter(|(stored_id, _)| *stored_id == table_id).map(|(_, membership)| membership);
        Ok(Self {
            path,
            table_id,
            listed_addresses,
            started_at: Instant::now(),
            membership: membership.unwrap_or_default().into(),
            stated_members: Default::default(),
            write_lock: Default::default(),
            write_error: SetOnce::new(),
        })
    }

    /// Completes once a write of the file has failed. The mirror must then exit, since it drops the replies that it cannot record.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        anyhow::anyhow!("cannot write {}: {}", self.path.display(), self.write_error.wait().await)
    }

    /// Returns whether the publisher at `address`, whose newest reply had `description`, gets receipts.
    pub fn accepts_publisher(&self, address: &str, description: GroupDescription) -> bool {
        let membership = self.membership.lock();
        membership.accepts_publisher(address, description)
            || membership.is_dissolved(|address| self.may_hold_receipts(address))
    }

    /// Durably records that the publisher at `address` has replied with `description`.
    pub async fn record_reply(
        &self,
        address: &str,
        description: GroupDescription,
        members: &[GroupMember],
        is_leader: bool,
    ) -> Result<(), StoreError> {
        let compute_update = || {
            let current = self.membership.lock();
            let mut updated = current.clone();
            let departed_count = self.count_departed_replicas(&current, address, members);
            updated.record_reply(address, description, is_leader, departed_count, |address| {
                self.may_hold_receipts(address)
            });
            (updated != *current).then_some(updated)
        };
        if compute_update().is_some() {
            let _guard = self.write_lock.lock().await;
            if let Some(updated) = compute_update() {
                let (path, bytes) = (self.path.clone(), encode_file(self.table_id, &updated));
                let write_file =
                    move || tpir_files::replace_file(&path, tpir_files::DEFAULT_MODE, |file| file.write_all(&bytes));
                if let Err(error) = run_blocking(write_file).await {
                    let _ = self.write_error.set(error.to_string());
                    return Err(StoreError::Io(error));
                }
                *self.membership.lock() = updated;
            }
        }
        if self.membership.lock().accepts_publisher(address, description) {
            self.stated_members.lock().insert(address.into(), (description, members.into()));
        }
        Ok(())
    }

    /// Returns how many replicas of the group in `membership` are among the joined `members` that the member at `address`
    /// now lists. Both lists have that member's addresses, which the mirror may not reach.
    fn count_departed_replicas(&self, membership: &Membership, address: &str, members: &[GroupMember]) -> usize {
        let stated_members = self.stated_members.lock();
        let (Some((description, former_members)), Some(member)) =
            (stated_members.get(address), membership.members.get(address))
        else {
            return 0;
        };
        let has_departed =
            |former: &&GroupMember| members.iter().any(|new| new.has_joined && new.address == former.address);
        if *description == member.description { former_members.iter().filter(has_departed).count() } else { 0 }
    }

    /// A publisher that is no longer listed counts the receipts of the mirror's previous process until they expire.
    fn may_hold_receipts(&self, address: &str) -> bool {
        // The margin covers clocks that run at different rates.
        self.listed_addresses.iter().any(|listed| listed == address)
            || self.started_at.elapsed() <= RECEIPT_LIFETIME.mul_f64(1.1)
    }
}

impl Member {
    fn has_left(&self) -> bool {
        self.new_description.is_some()
    }
}

impl Membership {
    fn accepts_publisher(&self, address: &str, description: GroupDescription) -> bool {
        let is_vacant = !self.members.contains_key(address) && self.members.len() < self.replica_count;
        self.members.values().any(|member| member.description == description)
            || is_vacant
                && description.replica_count == self.replica_count
                && !self.former_descriptions.contains(&description)
    }

    /// Returns whether the members that remain are no majority, or none of them can count this mirror's receipts.
    fn is_dissolved(&self, may_hold_receipts: impl Fn(&str) -> bool) -> bool {
        2 * self.members.values().filter(|member| member.has_left()).count() >= self.replica_count
            || self.members.iter().all(|(address, member)| member.has_left() || !may_hold_receipts(address))
    }

    fn record_reply(
        &mut self,
        address: &str,
        description: GroupDescription,
        is_leader: bool,
        departed_count: usize,
        may_hold_receipts: impl Fn(&str) -> bool,
    ) {
        let member = Member { description, new_description: None };
        if self.accepts_publisher(address, description) {
            self.members.insert(address.into(), member);
            return;
        }
        self.members.entry(address.into()).and_modify(|former| former.new_description = Some(description));
        // Any other publisher may have been removed by an earlier change.
        if (self.members.contains_key(address) || is_leader)
            && (2 * departed_count >= self.replica_count || self.is_dissolved(may_hold_receipts))
        {
            self.replica_count = description.replica_count;
            self.former_descriptions = self.members.values().map(|former| former.description).collect();
            self.members.retain(|_, former| former.new_description == Some(description));
            self.members.values_mut().for_each(|former| *former = member);
            self.members.insert(address.into(), member);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In these tests, each character of a string is one address.
    fn list_addresses(addresses: &str) -> Vec<String> {
        addresses.chars().map(String::from).collect()
    }

    struct Fixture {
        directory: tempfile::TempDir,
        group: PublisherGroup,
    }

    impl Fixture {
        /// The mirror lists `listed`, and has had replies from every replica of `members`.
        async fn start(listed: &str, members: &str) -> Self {
            let directory = tempfile::tempdir().unwrap();
            let fixture = Self { group: Self::open_group(directory.path(), listed), directory };
            assert!(fixture.poll_replicas(members, members).await);
            fixture
        }

        fn open_group(directory: &Path, listed: &str) -> PublisherGroup {
            PublisherGroup::open(&directory.join("mark"), TableId([1; 16]), list_addresses(listed)).unwrap()
        }

        fn restart_mirror(&mut self, listed: &str) {
            self.group = Self::open_group(self.directory.path(), listed);
        }

        fn expire_receipts(&mut self) {
            self.group.started_at -= 2 * RECEIPT_LIFETIME;
        }

        /// Records a reply from each of `addresses`, of which the first leads. Returns whether all of them get receipts.
        async fn poll_replicas(&self, addresses: &str, members: &str) -> bool {
            self.poll_with_joined_replicas(addresses, members, "").await
        }

        /// Like [`Self::poll_replicas`]. Each reply says that the replicas of `joined` have stated the same group.
        async fn poll_with_joined_replicas(&self, addresses: &str, members: &str, joined: &str) -> bool {
            let (addresses, description) = (list_addresses(addresses), GroupDescription::new(&list_addresses(members)));
            let create_member = |address: String| GroupMember { has_joined: joined.contains(&address), address };
            let members = Vec::from_iter(list_addresses(members).into_iter().map(create_member));
            for (index, address) in addresses.iter().enumerate() {
                self.group.record_reply(address, description, &members, index == 0).await.unwrap();
            }
            addresses.iter().all(|address| self.group.accepts_publisher(address, description))
        }
    }

    #[tokio::test]
    async fn a_group_that_omits_a_majority_waits_until_the_mirror_lists_no_other_member() {
        for (members, stayers) in [("a", "a"), ("ab", "ab"), ("axy", "a"), ("abxyz", "ab"), ("awxyz", "a")] {
            let mut fixture = Fixture::start("abcde", "abcde").await;
            for listed in ["abcde", "abcdewxyz"] {
                assert!(!fixture.poll_replicas(stayers, members).await, "{members}");
                fixture.restart_mirror(listed);
                fixture.expire_receipts();
            }
            for address in list_addresses(members) {
                assert!(!fixture.poll_replicas(&address, members).await, "{address} of {members}");
            }
            assert!(fixture.poll_replicas("cde", "abcde").await);
            fixture.restart_mirror(members);
            assert!(!fixture.poll_replicas(members, members).await, "the former group still has receipts");
            fixture.expire_receipts();
            assert!(fixture.poll_replicas(members, members).await, "{members}");
        }
    }

    #[tokio::test]
    async fn changes_that_keep_half_of_the_replicas_need_no_restart() {
        let fixture = Fixture::start("abcde", "abcde").await;
        for members in ["abc", "ab", "a", "abc", "abd", "abcde"] {
            assert!(fixture.poll_replicas(members, members).await, "{members}");
        }
    }

    #[tokio::test]
    async fn a_mirror_may_list_replicas_before_they_join() {
        let mut fixture = Fixture::start("a", "a").await;
        fixture.restart_mirror("abc");
        assert!(fixture.poll_replicas("a", "a").await);
        assert!(fixture.poll_replicas("abc", "abc").await);
    }

    #[tokio::test]
    async fn removed_replicas_never_get_receipts_again() {
        let mut fixture = Fixture::start("abcde", "abcde").await;
        fixture.restart_mirror("a");
        fixture.expire_receipts();
        assert!(fixture.poll_replicas("a", "a").await);
        fixture.restart_mirror("abcde");
        fixture.expire_receipts();
        assert!(!fixture.poll_replicas("b", "abcde").await);
        assert!(fixture.poll_replicas("a", "a").await);
    }

    #[tokio::test]
    async fn every_majority_has_a_replica_with_receipts_while_one_replica_moves() {
        let fixture = Fixture::start("abcde", "abcde").await;
        assert!(!fixture.poll_replicas("ab", "abcdx").await);
        assert!(fixture.poll_replicas("cd", "abcde").await);
        assert!(fixture.poll_replicas("cab", "abcdx").await);
        assert!(!fixture.poll_replicas("d", "abcde").await);
        assert!(fixture.poll_replicas("dabc", "abcdx").await);
    }

    #[tokio::test]
    async fn replicas_that_the_mirror_cannot_reach_count_once_a_member_has_seen_them_leave() {
        let fixture = Fixture::start("abcde", "abcde").await;
        assert!(fixture.poll_replicas("bcde", "vbcde").await && fixture.poll_replicas("cde", "vwcde").await);
        // The replicas v, w and c could still be a majority of the former group.
        for (members, joined) in [("vwxde", "xde"), ("xyzde", "xyzde")] {
            assert!(!fixture.poll_with_joined_replicas("de", members, joined).await, "{members}");
        }
        assert!(fixture.poll_with_joined_replicas("de", "vwxde", "vde").await);
        assert!(!fixture.poll_with_joined_replicas("c", "vwcde", "vwcde").await);
        assert!(fixture.poll_with_joined_replicas("e", "vwxye", "vwxye").await);
    }

    #[tokio::test]
    async fn other_addresses_for_the_same_replicas_cost_no_receipts() {
        let fixture = Fixture::start("abc", "").await;
        for (address, members) in [("a", "auv"), ("b", "wbx"), ("c", "yzc")].repeat(2) {
            assert!(fixture.poll_replicas(address, members).await);
        }
    }
}
