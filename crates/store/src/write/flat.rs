//! The flat size of leaves that a write drops without reading them.
//!
//! The bound on the store's size follows from its flat size, which is kept as a running sum. An
//! error in one direction would add up over the years, so what is dropped is measured, not guessed.

use twox_hash::XxHash3_64;

use crate::Result;
use crate::error::unless_damaged;
use crate::files::Log;
use crate::pages::{Entry, IndexedPage, Page, RawPage};

/// Of more pages than this only a sample is read, so that wiping a giant tree stays quick. The
/// error is then usually under a percent of that tree, and zero on average however it is laid out.
const SAMPLED_PAGES: u64 = 256;

/// The size of the keys and values in these pages of storage.
pub(super) fn flat_bytes_of_pages(log: &Log, pages: &[IndexedPage]) -> Result<u64> {
    let sample = sample(log, pages);
    RawPage::prefetch(log, sample.iter().map(|(page, _)| page.stored));
    let mut bytes = 0;
    for (indexed, stands_for_bytes) in sample {
        // Damage to a page that is being dropped is no reason to fail the write.
        let page = unless_damaged(RawPage::read(log, indexed).and_then(|raw| Ok(raw.decode()?)))?;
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
fn sample<'a>(log: &Log, pages: &'a [IndexedPage]) -> Vec<(&'a IndexedPage, u64)> {
    if pages.len() as u64 <= SAMPLED_PAGES {
        return Vec::from_iter(pages.iter().map(|page| (page, page.stored.bytes())));
    }
    // A page's size says much about how much of it is leaves. In this order each stretch has pages of one kind.
    let mut pages = Vec::from_iter(pages);
    pages.sort_by_key(|page| page.stored.bytes());
    let mut ends = Vec::with_capacity(pages.len());
    let mut all_bytes = 0;
    for page in &pages {
        all_bytes += page.stored.bytes();
        ends.push(all_bytes);
    }
    let mut sample = Vec::new();
    for stretch in 0..SAMPLED_PAGES {
        let start = all_bytes * stretch / SAMPLED_PAGES;
        let bytes = all_bytes * (stretch + 1) / SAMPLED_PAGES - start;
        let lot = XxHash3_64::oneshot_with_seed(log.salt() ^ stretch, pages[0].node.as_slice());
        let at = start + lot % bytes;
        sample.push((pages[ends.partition_point(|end| *end <= at)], bytes));
    }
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
