//! Zero-initialized, cache-line-aligned memory, on huge pages when it is large.

use std::ops::{Deref, DerefMut, Range};

use bytemuck::{Pod, Zeroable};
use memmap2::MmapMut;

pub(crate) const CACHE_LINE_BYTES: usize = 64;
const HUGE_PAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; CACHE_LINE_BYTES]);

enum Allocation {
    Heap(Vec<CacheLine>),
    /// Longer than the buffer, so that it can grow in place. The excess is never touched and so is not resident.
    Mapping(MmapMut),
}

pub(crate) struct Buffer {
    allocation: Allocation,
    byte_count: usize,
}

impl Buffer {
    pub(crate) fn new(byte_count: usize) -> Self {
        let allocation = if byte_count < HUGE_PAGE_BYTES {
            Allocation::Heap(vec![CacheLine::zeroed(); byte_count.div_ceil(CACHE_LINE_BYTES)])
        } else {
            let capacity = (2 * byte_count).next_multiple_of(HUGE_PAGE_BYTES);
            let mapping =
                MmapMut::map_anon(capacity).unwrap_or_else(|error| panic!("cannot map {capacity} bytes: {error}"));
            populate_pages(&mapping, 0..byte_count);
            Allocation::Mapping(mapping)
        };
        Self { allocation, byte_count }
    }

    /// Extends the buffer with zeros to at least `byte_count` bytes.
    pub(crate) fn grow(&mut self, byte_count: usize) {
        match &self.allocation {
            _ if byte_count <= self.byte_count => {}
            Allocation::Mapping(mapping) if byte_count <= mapping.len() => {
                populate_pages(mapping, self.byte_count..byte_count);
                self.byte_count = byte_count;
            }
            _ => {
                let previous = std::mem::replace(self, Self::new(byte_count));
                self[..previous.len()].copy_from_slice(&previous);
            }
        }
    }

    /// Returns the first `element_count` elements, growing the buffer if necessary.
    pub(crate) fn reserve_slice<T: Pod>(&mut self, element_count: usize) -> &mut [T] {
        let byte_count = element_count * size_of::<T>();
        self.grow(byte_count.max(1));
        bytemuck::cast_slice_mut(&mut self[..byte_count])
    }
}

/// Makes `range` resident, on huge pages where possible. Otherwise a first read would map the shared zero page, and the
/// following write would need a TLB shootdown. Errors are ignored: without either feature, access is only slower.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn populate_pages(mapping: &MmapMut, range: Range<usize>) {
    #[cfg(target_os = "linux")]
    for advice in [memmap2::Advice::HugePage, memmap2::Advice::PopulateWrite] {
        let _ = mapping.advise_range(advice, range.start, range.len());
    }
}

impl Default for Buffer {
    fn default() -> Self {
        Self::new(0)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.allocation {
            Allocation::Heap(lines) => &bytemuck::cast_slice(lines)[..self.byte_count],
            Allocation::Mapping(mapping) => &mapping[..self.byte_count],
        }
    }
}

impl DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.allocation {
            Allocation::Heap(lines) => &mut bytemuck::cast_slice_mut(lines)[..self.byte_count],
            Allocation::Mapping(mapping) => &mut mapping[..self.byte_count],
        }
    }
}
