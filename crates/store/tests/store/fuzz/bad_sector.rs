//! One bad sector in a store that nothing else has harmed. No loss is excused, and no repair.

use larkspur_simfs::{SectorHarm, SimFs};
use rand::seq::IndexedRandom;

use super::life::Life;
use crate::crashes::is_log;
use crate::parity::sectors_in;

impl Life {
    /// Harms copies of the closed store, with dice of their own. So the life goes on as it would without this.
    pub(super) fn assert_outlasts_a_bad_sector(&mut self) {
        self.may_lack_parity |= self.is_harmed;
        if self.may_lack_parity {
            return;
        }
        let options = &self.features.options;
        let mut rng = self.rng.clone();
        // Older files may have sectors of any even size, if the pages have had other sizes.
        let is_resized = self.features.resize.is_some();
        let sector_bytes = options.parity_sector_bytes();
        let mut sectors = sectors_in(&self.disk, SimFs::STORE, sector_bytes);
        sectors.retain(|(path, _)| is_log(path) || SimFs::other_copy(path).is_some());
        let last = sectors.iter().rfind(|(path, _)| is_log(path));
        for (path, at) in sectors.choose(&mut rng).into_iter().chain(last) {
            let disk = self.disk.copy();
            let harm = *SectorHarm::ALL.choose(&mut rng).unwrap();
            let end = if is_resized { at.end.min(at.start + 2) } else { at.end };
            disk.harm_sector(path, at.start..end, harm);
            let opened = disk.open_store(options.clone());
            let store = opened
                .and_then(|store| store.reader().scrub(|| true).map(|_| store))
                .unwrap_or_else(|error| panic!("{path:?}, {at:?}, {harm:?}: {error}"));
            assert!(store.base().map(|base| base.number) >= self.declared, "{path:?}, {at:?}");
            assert!(store.tip().map(|tip| tip.number) >= self.confirmed, "{path:?}, {at:?}");
        }
    }
}
