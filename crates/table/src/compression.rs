//! The encoding of directories and blobs for download: the content's length, then the content.

use crate::serialize;

#[derive(Clone, Copy)]
pub(crate) enum Effort {
    EntropyOnly,
    Full,
}

pub(crate) fn pack_bytes(content: &[u8], _: Effort) -> Vec<u8> {
    serialize(serde_bytes::Bytes::new(content))
}

pub(crate) fn unpack_bytes(packed: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    postcard::from_bytes::<&[u8]>(packed).ok().filter(|content| content.len() <= max_bytes).map(<[u8]>::to_vec)
}
