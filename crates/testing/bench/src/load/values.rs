//! The values that generated edits write. They compress as the table's own do.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt};
use tpir_editor::ApiClient;

use super::keys::KeySpace;

const MAX_SAMPLE_COUNT: usize = 512;
pub(super) const MAX_CONCURRENT_READS: usize = 32;
/// Bounds the sampled text at 8 MiB.
const MAX_SAMPLE_BYTES: usize = 16 << 10;

pub(super) struct ValueSource {
    /// The sampled values that are UTF-8, concatenated.
    text: String,
    /// The fraction of the sampled values that are in `text`.
    text_share: f64,
}

impl ValueSource {
    /// Reads evenly spaced records from the publisher.
    pub async fn fetch_samples(api: &ApiClient, keys: &KeySpace) -> Result<Self> {
        let records = keys.records.iter().step_by(keys.records.len().div_ceil(MAX_SAMPLE_COUNT).max(1));
        let reads: Vec<_> = records.map(|record| api.read_record(&record.key)).collect();
        let mut replies = stream::iter(reads).buffered(MAX_CONCURRENT_READS);
        let (mut text, mut text_count, mut sample_count) = (String::new(), 0, 0);
        while let Some(reply) = replies.try_next().await? {
            let Some(record) = reply.record.filter(|record| !record.value.is_empty()) else { continue };
            sample_count += 1;
            if let Ok(value) = str::from_utf8(&record.value) {
                text += &value[..value.floor_char_boundary(MAX_SAMPLE_BYTES)];
                text_count += 1;
            }
        }
        Ok(Self { text, text_share: f64::from(text_count) / f64::from(sample_count.max(1)) })
    }

    /// Returns `byte_count` random bytes, or about as much sampled text from a random offset. Text starts with a nonce,
    /// so that the checker can tell any two edits apart.
    pub fn generate_value(&self, byte_count: usize, rng: &mut SmallRng) -> Vec<u8> {
        if !rng.random_bool(self.text_share) {
            let mut value = vec![0; byte_count];
            rng.fill_bytes(&mut value);
            return value;
        }
        let mut value = format!("{:08x} ", rng.random::<u32>());
        let offset = self.text.floor_char_boundary(rng.random_range(..self.text.len()));
        for character in self.text[offset..].chars().chain(self.text.chars().cycle()) {
            if value.len() + character.len_utf8() > byte_count {
                break;
            }
            value.push(character);
        }
        value.into_bytes()
    }
}
