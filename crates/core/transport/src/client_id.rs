//! Tells a server's clients apart, so that one client's delays, losses and reports count as one client's.

use std::hash::{BuildHasher, Hash, RandomState};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::LazyLock;

/// Equal for the connections of one client. It is a hash with a key that lasts as long as the process, and has no
/// `Debug`, so that nothing derived from an address can reach a log.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct ClientId {
    hash: u64,
    is_public: bool,
}

impl ClientId {
    /// One public IPv4 address or IPv6 /64 is one client. Any other address may be that of a proxy in front of the
    /// server, so each of its connections is a client of its own.
    pub fn identify_connection(address: IpAddr) -> Self {
        match address.to_canonical() {
            IpAddr::V4(address)
                if !(address.is_loopback()
                    || address.is_private()
                    || address.is_link_local()
                    || is_shared_address(address)) =>
            {
                Self { is_public: true, ..Self::from_name(address) }
            }
            IpAddr::V6(address)
                if !(address.is_loopback() || address.is_unique_local() || address.is_unicast_link_local()) =>
            {
                Self { is_public: true, ..Self::from_name(address.to_bits() >> 64) }
            }
            _ => Self::create_unique(),
        }
    }

    /// Returns an id that equals no other.
    pub fn create_unique() -> Self {
        Self { hash: rand::random(), is_public: false }
    }

    /// Returns equal ids for equal names.
    pub fn from_name(name: impl Hash) -> Self {
        static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self { hash: KEY.hash_one(name), is_public: false }
    }

    /// Returns whether the id stands for a public address. Limits for each client apply only to those.
    pub fn is_public(self) -> bool {
        self.is_public
    }
}

/// Returns whether `address` is in 100.64.0.0/10 (RFC 6598). `Ipv4Addr::is_shared` is unstable.
fn is_shared_address(address: Ipv4Addr) -> bool {
    matches!(address.octets(), [100, 64..=127, ..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_are_one_client_only_if_they_share_a_public_address() {
        for (first, second, expected) in [
            ("192.0.2.1", "::ffff:192.0.2.1", true),
            ("192.0.2.1", "192.0.2.2", false),
            ("2001:db8::1", "2001:db8::2", true),
            ("2001:db8::1", "2001:db8:0:1::1", false),
            ("127.0.0.1", "127.0.0.1", false),
            ("10.0.0.1", "10.0.0.1", false),
            ("100.127.0.1", "100.127.0.1", false),
            ("100.128.0.1", "100.128.0.1", true),
            ("fd00::1", "fd00::1", false),
        ] {
            let [first_id, second_id] =
                [first, second].map(|text| ClientId::identify_connection(text.parse().unwrap()));
            assert_eq!(first_id == second_id, expected, "{first} and {second}");
            assert!(first != second || first_id.is_public() == expected, "{first}");
        }
    }
}
