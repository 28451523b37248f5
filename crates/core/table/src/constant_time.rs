//! Operations on hashes and bytes whose running time depends only on lengths.

use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

use crate::Hash;

pub(crate) fn hash_pair(domain: &[u8; 32], left: &Hash, right: &Hash) -> Hash {
    blake3::keyed_hash(domain, [*left, *right].as_flattened()).into()
}

pub(crate) fn select_hash(if_false: &Hash, if_true: &Hash, condition: Choice) -> Hash {
    std::array::from_fn(|index| u8::conditional_select(&if_false[index], &if_true[index], condition))
}

pub(crate) fn is_zero(bytes: &[u8]) -> Choice {
    bytes.iter().fold(0, |union, byte| union | byte).ct_eq(&0)
}
