//! Parallel work under the store's locks. A shared thread pool could be busy, or be waiting for those locks.

use std::num::NonZero;
use std::panic::resume_unwind;
use std::thread;

/// A smaller share of rows does not repay starting a thread, so the version of a single edit starts none.
const MIN_THREAD_ITEM_COUNT: usize = 128;
const MAX_THREAD_COUNT: usize = 8;

/// Returns the outputs in the order of `items`, or the error of the first item that fails.
pub(crate) fn map_in_parallel<Item: Sync, Output: Send, E: Send>(
    items: &[Item],
    map_item: impl Fn(&Item) -> Result<Output, E> + Sync,
) -> Result<Vec<Output>, E> {
    let map_chunk = |chunk: &[Item]| chunk.iter().map(&map_item).collect::<Result<Vec<_>, E>>();
    let useful_thread_count = (items.len() / MIN_THREAD_ITEM_COUNT).min(MAX_THREAD_COUNT);
    if useful_thread_count < 2 {
        return map_chunk(items);
    }
    let thread_count = thread::available_parallelism().map_or(1, NonZero::get).min(useful_thread_count);
    thread::scope(|scope| {
        let spawn_thread = |chunk| (chunk, thread::Builder::new().spawn_scoped(scope, move || map_chunk(chunk)));
        let mut outputs = Vec::with_capacity(items.len());
        for (chunk, handle) in Vec::from_iter(items.chunks(items.len().div_ceil(thread_count)).map(spawn_thread)) {
            outputs.extend(match handle {
                Ok(handle) => handle.join().unwrap_or_else(|panic| resume_unwind(panic))?,
                // The process has reached its limit on threads.
                Err(_) => map_chunk(chunk)?,
            });
        }
        Ok(outputs)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_and_errors_are_in_the_order_of_the_items() {
        for item_count in [0, 1, 255, 256, 257, 5001] {
            let items = Vec::from_iter(0..item_count);
            assert_eq!(map_in_parallel(&items, |&item| Ok::<_, ()>(item)).as_ref(), Ok(&items));
            let result = map_in_parallel(&items, |&item| if item < item_count / 3 { Ok(()) } else { Err(item) });
            assert_eq!(result.err(), (item_count > 0).then_some(item_count / 3));
        }
    }
}
