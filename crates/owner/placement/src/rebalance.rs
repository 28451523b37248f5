//! Changes a layout, then moves separators until no row overflows.

use std::collections::{BTreeSet, VecDeque};

use tpir_table::{OPEN_SEPARATOR, PROBE_COUNT};

use crate::layout::Layout;
use crate::row::Item;

/// Saturation is sampled once per this many lowered separators.
const SATURATION_CHECK_INTERVAL: usize = 1024;

/// With [`Compaction::Deferred`], only a row with a lower separator takes items back. That bounds the sinking of separators
/// if no relayout follows.
const MIN_DEFERRED_SEPARATOR: u8 = OPEN_SEPARATOR / 2;

/// Whether a row that has lost bytes takes back the items that it rejected.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compaction {
    #[default]
    Immediate,
    /// For edits that a relayout follows. Each returned item would rewrite another row (journal/large-release.md).
    Deferred,
}

/// Why a layout cannot hold its items.
#[derive(Clone, Copy)]
pub(crate) enum Overflow {
    /// The table as a whole lacks space.
    Saturated,
    /// Every probe of one item was rejected, typically because it is nearly as wide as a row.
    ProbesExhausted(Item),
}

/// A working copy of a layout. It is discarded after an error.
#[derive(Clone)]
pub(crate) struct Rebalancer {
    pub layout: Layout,
    /// The rows that lost an item, with repeats.
    pub source_rows: Vec<u32>,
    /// The rows that gained an item, with repeats.
    pub target_rows: Vec<u32>,
    pub compaction: Compaction,
    overflowing_rows: VecDeque<u32>,
    max_saturation: f64,
}

impl Rebalancer {
    /// Long eviction chains end with [`Overflow::Saturated`] once the saturation exceeds `max_saturation`.
    pub fn new(layout: Layout, max_saturation: f64) -> Self {
        Self {
            layout,
            source_rows: Vec::new(),
            target_rows: Vec::new(),
            compaction: Compaction::Immediate,
            overflowing_rows: VecDeque::new(),
            max_saturation,
        }
    }

    pub fn add_item(&mut self, item: Item) -> Result<(), Overflow> {
        let Some(row_index) = self.layout.add_item(item) else {
            return self.check_saturation().and(Err(Overflow::ProbesExhausted(item)));
        };
        self.target_rows.push(row_index);
        if self.layout.get_row(row_index).is_overflowing(self.layout.row_bytes()) {
            self.overflowing_rows.push_back(row_index);
        }
        Ok(())
    }

    /// Returns `None` if the layout lacks `item`.
    pub fn remove_item(&mut self, item: Item) -> Option<()> {
        self.source_rows.push(self.layout.remove_item(item)?);
        Some(())
    }

    /// Marks the row of `item` as changed, for an update that keeps the record's size and so moves nothing.
    pub fn rewrite_item(&mut self, item: Item) -> Option<()> {
        self.layout.remove_item(item)?;
        self.target_rows.push(self.layout.add_item(item)?);
        Some(())
    }

    /// Raises the row count, and moves the items that now probe an added row.
    pub fn add_rows(&mut self, new_row_count: u32) -> Result<(), Overflow> {
        let items = BTreeSet::from_iter(self.layout.list_remapped_items(new_row_count));
        self.relocate_items(items, |layout| layout.set_row_count(new_row_count))
    }

    /// Lowers separators until no row overflows.
    pub fn lower_separators(&mut self) -> Result<(), Overflow> {
        let mut lowered_count = 0_usize;
        while let Some(row_index) = self.overflowing_rows.pop_front() {
            if self.layout.get_row(row_index).is_overflowing(self.layout.row_bytes()) {
                self.fit_separator(row_index)?;
                lowered_count += 1;
                if lowered_count.is_multiple_of(SATURATION_CHECK_INTERVAL) {
                    self.check_saturation()?;
                }
            }
        }
        Ok(())
    }

    /// Lets rows that lost an item take back the items they rejected, so that separators do not sink under churn.
    ///
    /// Each returned item frees space in another row, so the chain stops after about `max_move_count` moves.
    pub fn raise_separators(&mut self, max_move_count: usize) -> Result<(), Overflow> {
        let max_source_count = self.source_rows.len() + max_move_count;
        let mut next_index = 0;
        while next_index < self.source_rows.len() && self.source_rows.len() < max_source_count {
            let row_index = self.source_rows[next_index];
            if self.compaction == Compaction::Immediate
                || self.layout.get_row(row_index).separator < MIN_DEFERRED_SEPARATOR
            {
                self.fit_separator(row_index)?;
            }
            next_index += 1;
        }
        Ok(())
    }

    /// Fits the separator of every row that `item` probes. Widening alone leaves separators as they are.
    pub fn fit_probed_rows(&mut self, item: Item) -> Result<(), Overflow> {
        let row_count = self.layout.row_count();
        (0..PROBE_COUNT)
            .try_for_each(|index| self.fit_separator(item.key_hash.compute_probe(index, row_count).row_index))
    }

    pub fn check_saturation(&self) -> Result<(), Overflow> {
        if self.layout.estimate_saturation() > self.max_saturation { Err(Overflow::Saturated) } else { Ok(()) }
    }

    /// Gives the row the largest separator whose items fit.
    fn fit_separator(&mut self, row_index: u32) -> Result<(), Overflow> {
        let row = self.layout.get_row(row_index);
        let separator = row.compute_max_separator(self.layout.row_bytes());
        if separator == row.separator {
            return Ok(());
        }
        let items = row.list_affected_items(separator).collect();
        self.relocate_items(items, |layout| layout.set_separator(row_index, separator))
    }

    fn relocate_items(
        &mut self,
        items: BTreeSet<Item>,
        change_directory: impl FnOnce(&mut Layout),
    ) -> Result<(), Overflow> {
        for &item in &items {
            self.remove_item(item).expect("the item was listed from the layout");
        }
        change_directory(&mut self.layout);
        items.into_iter().try_for_each(|item| self.add_item(item))
    }
}
