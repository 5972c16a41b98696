//! What the writer puts in the [header log](crate::header_log): the headers of the blocks that it saves, and of its
//! base. The engine adds the headers that a heal passes over.

use std::collections::BTreeMap;

use larkspur_chain::{Header, TrustedHeader, ancestors};

use super::Store;
use crate::SavedBlock;
use crate::header_log::Logged;

/// An opening writes this many headers at a time.
const REFILLED_TOGETHER: usize = 1000;

impl Store {
    /// Adds the headers of `blocks`, and that of the base. A root source's headers have no signatures, and stay out.
    pub(super) fn log_headers(&self, blocks: &[SavedBlock]) {
        let base = self.base();
        let signed =
            blocks.iter().map(|saved| &saved.signed).chain(base.iter().map(TrustedHeader::signed));
        let headers = signed.filter(|it| !it.signatures.is_empty()).map(|it| it.header);
        let checked = &self.writer.meta().checked;
        let logged = |header: Header| Logged { header, is_checked: checked.ends_at(&header) };
        self.writer.shared().headers.put_logged(headers.map(logged));
    }

    /// Notes in the header log the newest blocks that the last commit has as checked. A crash may have cost it those
    /// notes, and a folder of an earlier format has none.
    pub(super) fn log_checked_blocks(&self) {
        let log = &self.writer.shared().headers;
        let mut logged = log.cursor();
        for (last, count) in self.writer.meta().checked.runs() {
            let count = count.min(REFILLED_TOGETHER as u64) as usize;
            let run = ancestors(last, count, |block| logged.get(block.number));
            log.put_logged(run.into_iter().map(|header| Logged { header, is_checked: true }));
        }
    }

    /// Adds the headers that the block log and the held roots have, and the header log lacks. A crash may have
    /// cost it those, and a folder of an earlier format has none.
    pub(super) fn refill_header_log(&self) {
        let Some(base) = self.base().filter(TrustedHeader::is_signed) else { return };
        let shared = self.writer.shared();
        let held = self.reader.held().into_iter().chain([base.clone()]);
        let held = BTreeMap::from_iter(held.map(|header| (header.number, header)));
        let mut known = shared.blocks.hashes_up_to(base.number);
        known.extend(held.values().map(|header| (header.number, header.hash())));

        let mut logged = shared.headers.cursor();
        let mut missing: Vec<Header> = Vec::new();
        // The next ancestor of the base. Only such a header displaces one that the log has.
        let mut own = Some(base.block_ref());
        for number in known.keys().rev().copied() {
            while let Some(above) = own.filter(|own| own.number > number) {
                let header = logged.get(above.number).filter(|it| it.block_ref() == above);
                own = header.and_then(|header| header.parent_ref());
            }
            let own_hash = own.filter(|own| own.number == number).map(|own| own.hash);
            let mut header = logged.get(number);
            let is_displaced =
                |it: Header| own_hash == Some(known[&number]) && Some(it.hash()) != own_hash;
            if header.is_none_or(is_displaced) {
                let signed = match held.get(&number) {
                    Some(held) => Some(held.signed().clone()),
                    None => self
                        .saved_blocks(number..=number)
                        .ok()
                        .and_then(|mut it| Some(it.pop()?.signed)),
                };
                header = signed.filter(|it| !it.signatures.is_empty()).map(|it| it.header);
                missing.extend(header);
            }
            own = header.filter(|it| Some(it.hash()) == own_hash).and_then(|it| it.parent_ref());
            if missing.len() == REFILLED_TOGETHER {
                shared.headers.put(&std::mem::take(&mut missing));
            }
        }
        shared.headers.put(&missing);
    }
}
