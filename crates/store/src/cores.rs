//! Sharing the writer's work out among the cores.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::Options;

/// About the memory that a thread takes for its share. All together have as much as one write may take.
const THREAD_BYTES: usize = 2 << 20;

/// With at least this many pages the work is spread over the cores. Fewer take about as long as waking them.
pub(crate) const PARALLEL_PAGES: usize = 256;

/// A block gets a core for each so many pages, which take about 25 ms. On eight cores, a block of 2,000
/// changes takes twice the processor time that it does on one. Blocks that are merged get more.
pub(crate) const BLOCK_PAGES_A_CORE: usize = 1500;

/// Maps `items` on this thread and on the pool's.
///
/// When verifying keeps every core busy, a thread that is woken waits milliseconds for its turn. So
/// all are woken at once, and this one starts without them. In a parallel iterator each wakes the next.
pub(crate) fn map_on_all_cores<T: Sync, R: Send + Sync>(
    options: &Options,
    items: &[T],
    map: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    map_on_cores(usize::MAX, options, items, map)
}

/// The same, on at most so many `cores`.
pub(crate) fn map_on_cores<T: Sync, R: Send + Sync>(
    cores: usize,
    options: &Options,
    items: &[T],
    map: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let threads = cores.min(items.len()).min(options.write_bytes / THREAD_BYTES);
    if threads <= 1 {
        return items.iter().map(map).collect();
    }
    let results = Vec::from_iter(items.iter().map(|_| OnceLock::new()));
    let next = AtomicUsize::new(0);
    let take_turns = || loop {
        let index = next.fetch_add(1, Ordering::Relaxed);
        let Some(item) = items.get(index) else { return };
        results[index].get_or_init(|| map(item));
    };
    rayon::in_place_scope(|scope| {
        for _ in 1..rayon::current_num_threads().min(threads) {
            scope.spawn(|_| take_turns());
        }
        take_turns();
    });
    results.into_iter().map(|result| result.into_inner().expect("each item was taken")).collect()
}

/// Does `work` on this thread, and `other` on the pool meanwhile if it `is_large`.
pub(crate) fn beside<R, S: Send>(
    is_large: bool,
    other: impl FnOnce() -> S + Send,
    work: impl FnOnce() -> R,
) -> (S, R) {
    if !is_large || rayon::current_num_threads() == 1 {
        return (other(), work());
    }
    let mut done = None;
    let result = rayon::in_place_scope(|scope| {
        scope.spawn(|_| done = Some(other()));
        work()
    });
    (done.expect("the scope has waited for it"), result)
}
