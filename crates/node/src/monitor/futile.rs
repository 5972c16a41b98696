//! Whether heal passes follow each other without bringing the node nearer to its end.

use alloy_primitives::B256;
use larkspur_sync::Progress;

use super::Limit;

/// One or two passes can be lost by chance, and the next two are hurried.
const FUTILE_PASSES: u64 = 4;

/// Less than this share of the stored bytes, or of a tree's keys in a pass, is no gain.
const LEAST_GAIN: f64 = 0.01;

/// Where the node stood when it last gained.
#[derive(Debug, Default)]
pub(super) struct LastGain {
    passes: u64,
    stored_bytes: u64,
    /// The furthest that passes have got since the store grew: in the accounts, and in their storage.
    heal_share: f64,
    heal_storage: Option<(B256, f64)>,
}

impl LastGain {
    pub(super) fn observe(&mut self, progress: &Progress, is_synced: bool) {
        let Some(stored_bytes) = progress.stored_bytes else { return };
        let has_grown = stored_bytes as f64 > self.stored_bytes as f64 * (1.0 + LEAST_GAIN);
        let Progress { heal_passes: passes, heal_share, heal_storage, .. } = *progress;
        if is_synced || has_grown {
            *self = Self { passes, stored_bytes, heal_share, heal_storage };
        }
        if heal_share > self.heal_share + LEAST_GAIN {
            *self = Self { passes, stored_bytes, heal_share, ..*self };
        }
        // Storage trees are healed in the order of their accounts.
        if heal_storage > self.heal_storage.map(|(account, share)| (account, share + LEAST_GAIN)) {
            *self = Self { passes, stored_bytes, heal_storage, ..*self };
        }
    }

    /// What to tell the operator, if so many whole passes have gained nothing that the node is stuck.
    pub(super) fn advice(&self, progress: &Progress, limit: Option<Limit>) -> Option<String> {
        if progress.heal_passes <= self.passes + FUTILE_PASSES {
            return None;
        }
        let cure = match limit {
            Some(Limit::Link) => "This node's link is full: it needs a faster one.",
            Some(Limit::Cap) => "Raise --download-rate, which holds it back.",
            Some(Limit::Peers) => "Its peers are slow or far: name a better one with --peer.",
            Some(Limit::Disk) => "It waits for its disk: see what else is using that.",
            Some(Limit::Cpu) => "It waits for the processor: see what else is using that.",
            None => "It needs a faster link, or faster or nearer peers.",
        };
        Some(format!("Pass after pass, healing gets no further than the chain moves. {cure}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The advice after a pass for each of these `shares` of the accounts.
    fn advice_after(shares: &[f64], is_synced: bool) -> Option<String> {
        let mut last_gain = LastGain::default();
        let mut progress = Progress { stored_bytes: Some(1 << 30), ..Progress::default() };
        for share in shares {
            progress.heal_passes += 1;
            progress.heal_share = *share;
            last_gain.observe(&progress, is_synced);
        }
        last_gain.advice(&progress, Some(Limit::Peers))
    }

    #[test]
    fn a_node_is_stuck_only_once_four_whole_passes_have_got_no_further_and_not_made_it_synced() {
        assert!(advice_after(&[0.3; 6], false).is_some_and(|advice| advice.contains("--peer")));
        assert_eq!(advice_after(&[0.3; 5], false), None);
        assert_eq!(advice_after(&[0.3; 6], true), None);
        assert_eq!(advice_after(&[0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7], false), None);
    }

    /// Whether it is stuck after passes that each go through 30% of the accounts, and end at these `places` in
    /// their storage.
    fn is_stuck_after(places: impl Iterator<Item = (u8, f64)>) -> bool {
        let mut last_gain = LastGain::default();
        let mut progress = Progress { stored_bytes: Some(1 << 30), ..Progress::default() };
        for (account, share) in places {
            progress.heal_passes += 1;
            let end = Some((B256::repeat_byte(account), share));
            for (heal_share, heal_storage) in [(0.0, None), (0.3, None), (0.1, end)] {
                progress = Progress { heal_share, heal_storage, ..progress };
                last_gain.observe(&progress, false);
            }
        }
        last_gain.advice(&progress, None).is_some()
    }

    #[test]
    fn a_node_whose_passes_get_further_in_storage_alone_is_not_stuck() {
        assert!(!is_stuck_after((0..9).map(|pass| (1, f64::from(pass) / 10.0))));
        assert!(!is_stuck_after((0..9).map(|pass| (pass, 0.5))));
        assert!(is_stuck_after((0..9).map(|_| (1, 0.5))));
        assert!(is_stuck_after((0..9).map(|pass| (pass % 2, 0.5))));
    }
}
