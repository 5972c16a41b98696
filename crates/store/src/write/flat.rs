//! The flat size of leaves that a write drops without reading them.
//!
//! The bound on the store's size follows from its flat size, which is kept as a running sum. An
//! error in one direction would add up over the years, so what is dropped is measured, not guessed.

use crate::Result;
use crate::error::unless_damaged;
use crate::files::Log;
use crate::pages::{Entry, IndexedPage, Page, RawPage};

/// Of more pages than this only a sample is read, so that wiping a giant tree stays quick. The
/// error is then under a percent of that tree, and as often up as down.
const SAMPLED_PAGES: usize = 256;

/// The size of the keys and values in these pages of storage.
pub(super) fn flat_bytes_of_pages(log: &Log, pages: &[IndexedPage]) -> Result<u64> {
    let sample = pages.iter().step_by(pages.len().div_ceil(SAMPLED_PAGES).max(1));
    RawPage::prefetch(log, sample.clone().map(|page| page.stored));
    let mut sample_flat = 0;
    let mut sample_stored = 0;
    for indexed @ IndexedPage { stored, .. } in sample {
        // Damage to a page that is being dropped is no reason to fail the write.
        let page = unless_damaged(RawPage::read(log, indexed).and_then(|raw| Ok(raw.decode()?)))?;
        sample_flat += page.map_or(stored.bytes(), |page| flat_bytes(&page));
        sample_stored += stored.bytes();
    }
    let all_stored: u64 = pages.iter().map(|page| page.stored.bytes()).sum();
    Ok((u128::from(sample_flat) * u128::from(all_stored) / u128::from(sample_stored.max(1))) as u64)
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
