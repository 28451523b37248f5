//! The table's initial records, and the choice of keys to look up.

use std::collections::VecDeque;

use parking_lot::RwLock;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Zipf};

use super::listing::{ListedRecord, Listing};

const ABSENT_KEY_SHARE: f64 = 0.05;
/// Without this share, few lookups on a large table would test an edit.
const EDITED_KEY_SHARE: f64 = 0.1;
const RECENT_KEY_COUNT: usize = 64;
/// A prime above any record count. It spreads the most popular keys over the rows.
const RANK_STRIDE: u128 = (1 << 61) - 1;

pub(super) struct KeySpace {
    pub initial_version: u64,
    pub records: Vec<ListedRecord>,
    /// `None` if the table is empty.
    ranks: Option<Zipf<f64>>,
    recently_edited: RwLock<VecDeque<String>>,
}

impl KeySpace {
    pub fn new(Listing { version, records, .. }: Listing, zipf_exponent: f64) -> Self {
        let ranks = Zipf::new(records.len() as f64, zipf_exponent).ok();
        Self { initial_version: version, records, ranks, recently_edited: RwLock::default() }
    }

    pub fn sample_lookup_key(&self, rng: &mut SmallRng) -> String {
        let draw: f64 = rng.random();
        if draw < EDITED_KEY_SHARE {
            let keys = self.recently_edited.read();
            if !keys.is_empty() {
                return keys[rng.random_range(..keys.len())].clone();
            }
        }
        match self.sample_popular_record(rng) {
            Some(record) if draw < 1.0 - ABSENT_KEY_SHARE => record.key.clone(),
            _ => format!("absent-{}", rng.random::<u16>()),
        }
    }

    pub fn sample_popular_record(&self, rng: &mut SmallRng) -> Option<&ListedRecord> {
        let rank = self.ranks?.sample(rng) as u128;
        Some(&self.records[(rank * RANK_STRIDE % self.records.len() as u128) as usize])
    }

    pub fn add_edited_key(&self, key: String) {
        let mut keys = self.recently_edited.write();
        keys.truncate(RECENT_KEY_COUNT - 1);
        keys.push_front(key);
    }
}
