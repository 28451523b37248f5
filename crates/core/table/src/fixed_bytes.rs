//! Serde adapter for byte arrays: hexadecimal in text formats, raw bytes in binary formats.

use serde::{Deserializer, Serializer, de::Error};

pub fn serialize<S: Serializer, const N: usize>(bytes: &[u8; N], serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() { hex::serialize(bytes, serializer) } else { serializer.serialize_bytes(bytes) }
}

pub fn deserialize<'de, D: Deserializer<'de>, const N: usize>(deserializer: D) -> Result<[u8; N], D::Error> {
    if !deserializer.is_human_readable() {
        return serde_bytes::deserialize(deserializer);
    }
    let bytes: Vec<u8> = hex::deserialize(deserializer)?;
    bytes.try_into().map_err(|_| D::Error::custom(format_args!("expected {} hexadecimal digits", 2 * N)))
}
