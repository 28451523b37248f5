//! The reader's choice of a kind and a language. Both are stated by key prefixes, and neither changes a lookup.

/// The keys that start with one of `prefixes`, or all keys if it is empty, without those of `excluded_prefixes`.
#[derive(Clone, Default)]
pub struct KeySelection {
    pub prefixes: Vec<String>,
    pub excluded_prefixes: Vec<String>,
}

/// The default lists and prefers every record. A pinned record is first whatever the filter, since it may be for a crisis.
#[derive(Clone, Default)]
pub struct SearchFilter {
    /// Other records are not listed.
    pub only: KeySelection,
    /// Other records follow those of these that match the term about as well.
    pub prefer: KeySelection,
}

impl KeySelection {
    pub(crate) fn contains_key(&self, key: &[u8]) -> bool {
        let has_prefix = |prefixes: &[String]| prefixes.iter().any(|prefix| key.starts_with(prefix.as_bytes()));
        (self.prefixes.is_empty() || has_prefix(&self.prefixes)) && !has_prefix(&self.excluded_prefixes)
    }
}
