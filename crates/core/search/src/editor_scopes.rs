//! The key prefixes of restricted credentials, and the limit that keeps their records from displacing all others.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::list::Entry;

/// Smaller entries count as this size, so that the limit bounds their number too.
const MIN_ENTRY_BYTES: usize = 128;
/// How far a scope's entries may be ahead of all others. It leaves the first five hits unchanged.
const MAX_LEAD_BYTES: usize = 5 * MIN_ENTRY_BYTES;

/// A scope is the set of key prefixes of one credential. It outlives the credential, as its records do.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct EditorScopes {
    /// Each prefix with the id of its scope, sorted. The ids are consecutive from 0.
    prefixes: Vec<(String, usize)>,
}

#[cfg(not(target_family = "wasm"))]
impl EditorScopes {
    /// Returns whether the scope is known. An unrestricted credential has no `prefixes`, and needs no scope.
    pub fn has_scope(&self, prefixes: &[String]) -> bool {
        let Some(first) = prefixes.first() else { return true };
        let expected = std::collections::BTreeSet::from_iter(prefixes);
        self.find_scope_ids(first.as_bytes()).into_iter().any(|id| self.list_prefixes(id).eq(expected.iter().copied()))
    }

    /// Returns `false` if the scope is new and does not fit.
    pub(crate) fn add_scope(&mut self, prefixes: &[String], fits_page: impl Fn(&Self) -> bool) -> bool {
        /// Every reader downloads the prefixes.
        const MAX_TOTAL_BYTES: usize = 32 << 10;
        if self.has_scope(prefixes) {
            return true;
        }
        let (mut extended, scope_id) = (self.clone(), self.count_scopes());
        extended.prefixes.extend(prefixes.iter().map(|prefix| (prefix.clone(), scope_id)));
        extended.prefixes.sort();
        extended.prefixes.dedup();
        let total_bytes: usize = extended.prefixes.iter().map(|(prefix, _)| prefix.len() + 3).sum();
        let fits = total_bytes <= MAX_TOTAL_BYTES && fits_page(&extended);
        if fits {
            *self = extended;
        }
        fits
    }

    pub fn list_scopes(&self) -> Vec<Vec<String>> {
        (0..self.count_scopes()).map(|scope_id| self.list_prefixes(scope_id).cloned().collect()).collect()
    }

    fn count_scopes(&self) -> usize {
        self.prefixes.iter().map(|&(_, scope_id)| scope_id + 1).max().unwrap_or(0)
    }

    fn list_prefixes(&self, scope_id: usize) -> impl Iterator<Item = &String> {
        self.prefixes.iter().filter(move |&&(_, other_id)| other_id == scope_id).map(|(prefix, _)| prefix)
    }
}

impl EditorScopes {
    /// Returns each prefix of `key` with the id of its scope.
    fn find_prefixes(&self, key: &[u8]) -> Vec<&(String, usize)> {
        let (mut found, mut remainder) = (Vec::new(), &self.prefixes[..]);
        for start in (1..=key.len()).map(|length| &key[..length]) {
            remainder = &remainder[remainder.partition_point(|(prefix, _)| prefix.as_bytes() < start)..];
            if !remainder.first().is_some_and(|(prefix, _)| prefix.as_bytes().starts_with(start)) {
                break;
            }
            found.extend(remainder.iter().take_while(|(prefix, _)| prefix.as_bytes() == start));
        }
        found
    }

    /// Returns the scopes that contain `key`.
    pub(crate) fn find_scope_ids(&self, key: &[u8]) -> Vec<usize> {
        self.find_prefixes(key).into_iter().map(|&(_, scope_id)| scope_id).collect()
    }

    /// Moves entries of `items`, which are sorted best first, towards the end, so that no scope has much more than half
    /// of any start of the list while other entries remain.
    pub(crate) fn limit_shares<'a, T>(&self, items: &mut Vec<T>, get_entry: impl Fn(&T) -> Entry<'a>) {
        self.limit_weighted_shares(items, get_entry, |Entry { title, key, keywords, .. }| {
            (title.len() + key.len() + keywords.len()).max(MIN_ENTRY_BYTES)
        });
    }

    /// Like [`Self::limit_shares`], but a share is a number of entries, whatever their sizes.
    pub(crate) fn limit_hit_shares<'a, T>(&self, items: &mut Vec<T>, get_entry: impl Fn(&T) -> Entry<'a>) {
        self.limit_weighted_shares(items, get_entry, |_| MIN_ENTRY_BYTES);
    }

    fn limit_weighted_shares<'a, T>(
        &self,
        items: &mut Vec<T>,
        get_entry: impl Fn(&T) -> Entry<'a>,
        measure_entry: fn(Entry) -> usize,
    ) {
        // Each prefix is also a group by itself, since scopes can overlap in one prefix.
        let mut groups = BTreeMap::<(&str, usize), Vec<usize>>::new();
        for (index, item) in items.iter().enumerate() {
            for (prefix, scope_id) in self.find_prefixes(get_entry(item).key) {
                groups.entry((prefix, 0)).or_default().push(index);
                groups.entry(("", *scope_id)).or_default().push(index);
            }
        }
        if groups.is_empty() {
            return;
        }
        let sizes = Vec::from_iter(items.iter().map(&get_entry).map(measure_entry));
        let mut groups = Vec::from_iter(groups.into_values());
        groups.iter_mut().for_each(Vec::dedup);
        groups.retain(|members| members.iter().map(|&index| sizes[index]).sum::<usize>() > MAX_LEAD_BYTES);
        let mut order = Vec::from_iter(0..items.len());
        // A nested group is limited first, so that it cannot use up the share of the group around it.
        while let Some(smallest_index) = (0..groups.len()).min_by_key(|&index| groups[index].len()) {
            order = delay_members(&order, &groups.remove(smallest_index), &sizes);
        }
        let mut unordered = Vec::from_iter(items.drain(..).map(Some));
        items.extend(order.into_iter().filter_map(|index| unordered[index].take()));
    }
}

/// Returns `order` with each of the sorted `members` delayed until their lead is below [`MAX_LEAD_BYTES`].
fn delay_members(order: &[usize], members: &[usize], sizes: &[usize]) -> Vec<usize> {
    let (mut new_order, mut delayed) = (Vec::new(), VecDeque::new());
    let (mut member_bytes, mut other_bytes) = (0, 0);
    for &index in order {
        if members.binary_search(&index).is_ok() {
            delayed.push_back(index);
        } else {
            new_order.push(index);
            other_bytes += sizes[index];
        }
        while member_bytes < other_bytes + MAX_LEAD_BYTES
            && let Some(index) = delayed.pop_front()
        {
            new_order.push(index);
            member_bytes += sizes[index];
        }
    }
    new_order.extend(delayed);
    new_order
}
