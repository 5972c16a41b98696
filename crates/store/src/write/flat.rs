//! The flat size of leaves that a write drops without reading them.
//!
//! The bound on the store's size follows from its flat size, which is kept as a running sum. An
//! error in one direction would add up over the years, so what is dropped is measured, not guessed.

use std::collections::BTreeMap;

use twox_hash::XxHash3_64;

use crate::Result;
use crate::error::unless_damaged;
use crate::files::Log;
use crate::pages::{Entry, IndexedPage, Page, RawPage};

/// Of more pages than this only a sample is read, so that wiping a giant tree stays quick. The
/// error is then usually under a percent of that tree, and zero on average however it is laid out.
const SAMPLED_PAGES: u64 = 256;

/// The size of the keys and values in some pages of storage, which `pages` shows to a visitor each time it
/// is called. A list of those of a giant tree would be larger than its index.
pub(super) fn flat_bytes_of_pages(
    log: &Log,
    pages: impl Fn(&mut dyn FnMut(IndexedPage)),
) -> Result<u64> {
    let sample = sample(log, pages);
    RawPage::prefetch(log, sample.iter().map(|(page, _)| page.stored));
    let mut bytes = 0;
    for (indexed, stands_for_bytes) in sample {
        // Damage to a page that is being dropped is no reason to fail the write.
        let page = unless_damaged(RawPage::read(log, &indexed).and_then(|raw| Ok(raw.decode()?)))?;
        let stored_bytes = indexed.stored.bytes();
        let page_bytes = page.map_or(stored_bytes, |page| flat_bytes(&page));
        bytes += page_bytes * stands_for_bytes / stored_bytes;
    }
    Ok(bytes)
}

/// The pages to read, each with the size of the records that it stands for.
///
/// All records are divided into equal stretches, and the page at one byte of each is taken. That byte is
/// drawn with the store's salt, so whoever lays out a tree cannot know which pages will count.
fn sample(log: &Log, pages: impl Fn(&mut dyn FnMut(IndexedPage))) -> Vec<(IndexedPage, u64)> {
    let mut first_pages = Vec::new();
    let mut counts = BTreeMap::<u64, u64>::new();
    let mut smallest = None::<IndexedPage>;
    pages(&mut |page| {
        if first_pages.len() as u64 <= SAMPLED_PAGES {
            first_pages.push((page, page.stored.bytes()));
        }
        *counts.entry(page.stored.bytes()).or_default() += 1;
        smallest = smallest.filter(|it| it.stored.bytes() <= page.stored.bytes()).or(Some(page));
    });
    let Some(smallest) = smallest.filter(|_| first_pages.len() as u64 > SAMPLED_PAGES) else {
        return first_pages;
    };

    // A page's size says much about how much of it is leaves. In the order of their sizes, each stretch
    // has pages of one kind. A page is known by its size, and by how many of that size come before it.
    let all_bytes: u64 = counts.iter().map(|(size, count)| size * count).sum();
    let mut drawn = BTreeMap::<(u64, u64), Vec<u64>>::new();
    let mut sizes = counts.iter().peekable();
    let mut passed_bytes = 0;
    for stretch in 0..SAMPLED_PAGES {
        let start = all_bytes * stretch / SAMPLED_PAGES;
        let bytes = all_bytes * (stretch + 1) / SAMPLED_PAGES - start;
        let lot = XxHash3_64::oneshot_with_seed(log.salt() ^ stretch, smallest.node.as_slice());
        let at = start + lot % bytes;
        while let Some((size, count)) =
            sizes.next_if(|(size, count)| passed_bytes + *size * *count <= at)
        {
            passed_bytes += size * count;
        }
        let (&size, _) = *sizes.peek().expect("that byte is in some page");
        drawn.entry((size, (at - passed_bytes) / size)).or_default().push(bytes);
    }

    let mut sample = Vec::new();
    counts.clear();
    pages(&mut |page| {
        let before = counts.entry(page.stored.bytes()).or_default();
        let stretches = drawn.remove(&(page.stored.bytes(), *before)).unwrap_or_default();
        sample.extend(stretches.into_iter().map(|bytes| (page, bytes)));
        *before += 1;
    });
    sample
}

/// The size of the keys and values of an account's inline storage.
pub(super) fn flat_bytes_of_inline(slots: &[u8]) -> Result<u64> {
    if slots.is_empty() {
        return Ok(0);
    }
    Ok(flat_bytes(&Page::of_inline(slots)?))
}

fn flat_bytes(page: &Page) -> u64 {
    page.entries().iter().map(Entry::leaf_bytes).sum::<usize>() as u64
}
