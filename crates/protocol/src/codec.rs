//! Binary encoding: one format version byte, then the message in postcard encoding.

use serde::{Deserialize, Serialize};

/// First byte of every binary message.
pub const WIRE_FORMAT_VERSION: u8 = 2;

/// Why a byte string is not a valid message.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("message is empty")]
    Empty,
    #[error("wire format version {0} is not supported; this release supports version {WIRE_FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("message is malformed or truncated: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("message has {0} trailing bytes")]
    TrailingBytes(usize),
}

/// Encodes `message` into a buffer of exactly the required capacity.
pub fn encode<T: Serialize + ?Sized>(message: &T) -> Vec<u8> {
    const REASON: &str = "messages contain only sequences of known length";
    let byte_count: usize =
        postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default()).expect(REASON);
    let mut bytes = Vec::with_capacity(1 + byte_count);
    bytes.push(WIRE_FORMAT_VERSION);
    postcard::to_io(message, bytes).expect(REASON)
}

/// Decodes exactly one message. Byte slices in the result borrow from `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match bytes.split_first() {
        None => Err(DecodeError::Empty),
        Some((&WIRE_FORMAT_VERSION, body)) => match postcard::take_from_bytes(body)? {
            (message, []) => Ok(message),
            (_, remainder) => Err(DecodeError::TrailingBytes(remainder.len())),
        },
        Some((&version, _)) => Err(DecodeError::UnsupportedVersion(version)),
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
}
