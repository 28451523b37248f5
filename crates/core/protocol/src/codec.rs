//! Binary encoding: one format version byte, then the value in postcard encoding.
//!
//! Messages share one version. Each kind of stored data has its own [`StorageFormat`], so a change of the wire format
//! leaves files readable.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// First byte of every binary message.
pub const WIRE_FORMAT_VERSION: u8 = 2;

/// One version of the encoding of one kind of stored data. The field is the first byte of each value.
///
/// To change a stored type, add a version, and keep a decoder for each earlier one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StorageFormat(pub u8);

/// Why a byte string is not a valid message or stored value.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("message is empty")]
    Empty,
    #[error("wire format version {0} is not supported; this release supports version {WIRE_FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("storage format version {0} is not supported; run the release that wrote the data, or a later one")]
    UnsupportedStorageVersion(u8),
    #[error("message is malformed or truncated: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("message has {0} trailing bytes")]
    TrailingBytes(usize),
}

impl StorageFormat {
    /// Returns whether `bytes` start with this version.
    pub fn is_format_of(self, bytes: &[u8]) -> bool {
        bytes.first() == Some(&self.0)
    }

    pub fn encode<T: Serialize + ?Sized>(self, value: &T) -> Vec<u8> {
        encode_with_version(self.0, value)
    }

    /// Decodes exactly one value of this version.
    pub fn decode<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<T, DecodeError> {
        decode_with_version(self.0, bytes, DecodeError::UnsupportedStorageVersion)
    }
}

/// Encodes `message` into a buffer of exactly the required capacity.
pub fn encode<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    encode_with_version(WIRE_FORMAT_VERSION, message)
}

/// Decodes exactly one message. Byte slices in the result borrow from `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    decode_with_version(WIRE_FORMAT_VERSION, bytes, DecodeError::UnsupportedVersion)
}

/// Deserialises a sequence of at most `MAX_COUNT` elements. An element can take far more memory than bytes of a message,
/// so the limit on a message's size does not bound the memory that decoding it takes.
pub(crate) fn deserialize_bounded<'de, D: Deserializer<'de>, T: Deserialize<'de>, const MAX_COUNT: usize>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct BoundedVisitor<T>(usize, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for BoundedVisitor<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            write!(formatter, "at most {} elements", self.0)
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
            let mut elements = Vec::new();
            while let Some(element) = sequence.next_element()? {
                if elements.len() == self.0 {
                    return Err(A::Error::invalid_length(self.0 + 1, &self));
                }
                elements.push(element);
            }
            Ok(elements)
        }
    }

    deserializer.deserialize_seq(BoundedVisitor(MAX_COUNT, PhantomData))
}

fn encode_with_version<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    const REASON: &str = "values contain only sequences of known length";
    let byte_count: usize =
        postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).expect(REASON);
    let mut bytes = Vec::with_capacity(1 + byte_count);
    bytes.push(version);
    postcard::to_io(value, bytes).expect(REASON)
}

fn decode_with_version<'a, T: Deserialize<'a>>(
    expected_version: u8,
    bytes: &'a [u8],
    create_version_error: fn(u8) -> DecodeError,
) -> Result<T, DecodeError> {
    match bytes.split_first() {
        None => Err(DecodeError::Empty),
        Some((&version, _)) if version != expected_version => Err(create_version_error(version)),
        Some((_, body)) => match postcard::take_from_bytes(body)? {
            (value, []) => Ok(value),
            (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decode_accepts_exactly_one_whole_message() {
        let bytes = encode(&(300u32, "text"));
        assert_eq!(decode(&bytes), Ok((300u32, "text")));
        let decode_pair = |bytes: &[u8]| decode::<(u32, String)>(bytes).unwrap_err();
        assert_eq!(decode_pair(&[]), DecodeError::Empty);
        assert_eq!(decode_pair(&[&[9], &bytes[1..]].concat()), DecodeError::UnsupportedVersion(9));
        assert_eq!(decode_pair(&[&bytes[..], &[0, 0]].concat()), DecodeError::TrailingBytes(2));
        for length in 1..bytes.len() {
            assert!(matches!(decode_pair(&bytes[..length]), DecodeError::Malformed(_)));
        }
    }

    #[test]
    fn storage_format_accepts_only_its_own_version() {
        let bytes = StorageFormat(9).encode(&300u32);
        assert_eq!((&bytes[..], StorageFormat(9).decode(&bytes)), (&[9, 0xAC, 2][..], Ok(300u32)));
        assert_eq!(StorageFormat(8).decode::<u32>(&bytes), Err(DecodeError::UnsupportedStorageVersion(9)));
    }
}
