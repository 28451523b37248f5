//! The stored form of a [`Membership`]. Its types are independent of the wire format.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tpir_protocol::replication::GroupDescription;
use tpir_protocol::{DecodeError, StorageFormat};
use tpir_table::{Hash, TableId};

use super::{Member, Membership};

const FILE_FORMAT: StorageFormat = StorageFormat(2);

/// The number of replicas and the hash of their addresses.
type StoredDescription = (usize, Hash);

#[derive(Serialize, Deserialize)]
struct StoredMembership {
    table_id: TableId,
    replica_count: usize,
    /// Ignored. If it is false, `replica_count` may be too high, which only delays the change to another group.
    is_count_stated: bool,
    /// Each member's description, and its new one if it has left.
    members: BTreeMap<String, (StoredDescription, Option<StoredDescription>)>,
    former_descriptions: Vec<StoredDescription>,
}

pub(super) fn encode_file(table_id: TableId, membership: &Membership) -> Vec<u8> {
    let convert = |GroupDescription { replica_count, addresses_hash }| (replica_count, addresses_hash);
    let convert_member = |(address, member): (&String, &Member)| {
        (address.clone(), (convert(member.description), member.new_description.map(convert)))
    };
    FILE_FORMAT.encode(&StoredMembership {
        table_id,
        replica_count: membership.replica_count,
        is_count_stated: true,
        members: membership.members.iter().map(convert_member).collect(),
        former_descriptions: membership.former_descriptions.iter().copied().map(convert).collect(),
    })
}

pub(super) fn decode_file(bytes: &[u8]) -> Result<(TableId, Membership), DecodeError> {
    let StoredMembership { table_id, replica_count, members, former_descriptions, .. } = FILE_FORMAT.decode(bytes)?;
    let convert = |(replica_count, addresses_hash)| GroupDescription { replica_count, addresses_hash };
    let members = members.into_iter().map(|(address, (description, new_description))| {
        (address, Member { description: convert(description), new_description: new_description.map(convert) })
    });
    let former_descriptions = former_descriptions.into_iter().map(convert).collect();
    Ok((table_id, Membership { replica_count, members: members.collect(), former_descriptions }))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A mirror of release 0.3.1 wrote this in a local cluster.
    const RELEASED_FILE_HEX: &str = "\
        02102b000b0df45eead6b58fdad22c1f38ab0301030e3132372e302e302e313a3737303003367868cbf5dcb5c6e8a1c6\
        ba6da5944b0679ef514965ced515f859aa852994c5000e3132372e302e302e313a3737303203367868cbf5dcb5c6e8a1\
        c6ba6da5944b0679ef514965ced515f859aa852994c5000e3132372e302e302e313a3737303403367868cbf5dcb5c6e8\
        a1c6ba6da5944b0679ef514965ced515f859aa852994c50000";

    #[test]
    fn the_file_of_release_0_3_1_opens_and_describes_its_publishers_as_they_do_now() {
        let bytes = hex::decode(RELEASED_FILE_HEX).unwrap();
        let (table_id, membership) = decode_file(&bytes).unwrap();
        let addresses = [7700, 7702, 7704].map(|port| format!("127.0.0.1:{port}"));
        let member = Member { description: GroupDescription::new(&addresses), new_description: None };
        let members = addresses.map(|address| (address, member)).into();
        assert_eq!(table_id.to_string(), "2b000b0df45eead6b58fdad22c1f38ab");
        assert_eq!(membership, Membership { replica_count: 3, members, former_descriptions: Vec::new() });
        assert_eq!(encode_file(table_id, &membership), bytes);
    }

    #[test]
    fn a_member_that_has_left_and_a_former_group_are_stored() {
        let [former, current, new] = ["a", "b", "c"].map(|address| GroupDescription::new(&[address.into()]));
        let members = [("b".into(), Member { description: current, new_description: Some(new) })].into();
        let stored = (TableId([1; 16]), Membership { replica_count: 1, members, former_descriptions: vec![former] });
        assert_eq!(decode_file(&encode_file(stored.0, &stored.1)), Ok(stored));
    }
}
