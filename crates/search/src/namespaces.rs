//! Fair shares for key namespaces, so that the records under one prefix cannot displace all others.

use std::collections::BTreeMap;

use crate::list::Entry;

/// A namespace is the start of a key up to one of these.
const NAMESPACE_SEPARATORS: [u8; 2] = *b"/:";
/// The deepest level of nested namespaces that gets shares.
const MAX_NAMESPACE_DEPTH: usize = 3;

/// The size of the entries that a namespace places before the others get their turn.
const SHARE_BYTES: usize = 1024;
/// Limits a share to eight entries.
const MIN_ENTRY_BYTES: usize = 128;

/// Returns `key` up to its `depth`th separator, or up to its last if it has fewer.
fn get_namespace(key: &[u8], depth: usize) -> &[u8] {
    let separators = key.iter().enumerate().filter(|(_, byte)| NAMESPACE_SEPARATORS.contains(byte));
    &key[..separators.take(depth).last().map_or(0, |(index, _)| index + 1)]
}

/// Returns whether the keys that start with `prefix` have a share of their own.
pub fn is_namespace(prefix: &str) -> bool {
    get_namespace(prefix.as_bytes(), MAX_NAMESPACE_DEPTH) == prefix.as_bytes()
}

/// Reorders `items`, which are sorted best first, so that namespaces take turns. Items of one namespace keep their
/// order, so keys without a separator are unaffected.
pub(crate) fn interleave_namespaces<'a, T>(items: &mut Vec<T>, get_entry: impl Fn(&T) -> Entry<'a>) {
    for depth in (1..=MAX_NAMESPACE_DEPTH).rev() {
        let mut namespaces = items.iter().map(|item| get_namespace(get_entry(item).key, depth));
        let first_namespace = namespaces.next();
        if namespaces.all(|namespace| Some(namespace) == first_namespace) {
            return;
        }
        let mut placed_bytes = BTreeMap::<&[u8], usize>::new();
        let assign_turn = |item: T| {
            let Entry { title, key, keywords, .. } = get_entry(&item);
            let byte_count = placed_bytes.entry(get_namespace(key, depth)).or_default();
            let turn = *byte_count / SHARE_BYTES;
            *byte_count += (title.len() + key.len() + keywords.len()).max(MIN_ENTRY_BYTES);
            (turn, item)
        };
        let mut turns = Vec::from_iter(items.drain(..).map(assign_turn));
        turns.sort_by_key(|&(turn, _)| turn);
        items.extend(turns.into_iter().map(|(_, item)| item));
    }
}
