//! Work that many subscribers need at about the same time, done once.
//!
//! The first to get a turn does it. Others wait only for work that has begun, and so never in another client's queue.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

/// Subscribers that keep up are within a few messages of each other. One that does not works for itself.
const KEPT: usize = 8;

/// Work that has begun. It has failed if it is closed and empty.
type Entry<V> = watch::Receiver<Option<Arc<V>>>;

/// The last few results, by key. A failure is shared by those who have waited for it, and is not kept.
pub(super) struct Recent<K, V>(Mutex<VecDeque<(K, Entry<V>)>>);

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: PartialEq, V> Recent<K, V> {
    pub(super) async fn get<Turn, Work: Future<Output = Option<V>>>(
        &self,
        key: K,
        turn: impl Future<Output = Turn>,
        make: impl FnOnce(Turn) -> Work,
    ) -> Option<Arc<V>> {
        let begun = find(&self.0.lock(), &key);
        if let Some(entry) = begun {
            return result_of(entry).await;
        }
        let turn = turn.await;
        let (sender, ours) = watch::channel(None);
        if let Some(entry) = self.find_or_add(key, ours) {
            drop(turn);
            return result_of(entry).await;
        }
        let value = Arc::new(make(turn).await?);
        sender.send_replace(Some(value.clone()));
        Some(value)
    }

    fn find_or_add(&self, key: K, entry: Entry<V>) -> Option<Entry<V>> {
        let mut entries = self.0.lock();
        let found = find(&entries, &key);
        if found.is_none() {
            entries.retain(|(other, _)| *other != key);
            entries.truncate(KEPT - 1);
            entries.push_front((key, entry));
        }
        found
    }
}

/// The work for `key`, unless it has failed.
fn find<K: PartialEq, V>(entries: &VecDeque<(K, Entry<V>)>, key: &K) -> Option<Entry<V>> {
    let (_, entry) = entries.iter().find(|(other, _)| other == key)?;
    let is_open = entry.has_changed().is_ok();
    (is_open || entry.borrow().is_some()).then(|| entry.clone())
}

async fn result_of<V>(mut entry: Entry<V>) -> Option<Arc<V>> {
    entry.wait_for(Option::is_some).await.ok()?.clone()
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::pin;

    use futures_util::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn a_subscriber_that_waits_for_its_turn_holds_up_no_other() {
        let recent = Recent::default();
        let mut queued = pin!(recent.get(1, pending(), |()| ready(Some("late"))));
        assert!((&mut queued).now_or_never().is_none());
        let other = recent.get(1, ready(()), |()| ready(Some("made")));
        assert_eq!(other.now_or_never(), Some(Some(Arc::new("made"))));
    }

    #[test]
    fn work_that_has_begun_is_shared_and_only_a_success_is_kept() {
        for outcome in [Some("made"), None] {
            let (recent, (finish, finished)) = (Recent::default(), oneshot::channel());
            let mut first = pin!(recent.get(1, ready(()), |()| finished.map(Result::unwrap)));
            let mut second = pin!(recent.get(1, pending(), |()| ready(Some("twice"))));
            assert!((&mut first).now_or_never().is_none());
            assert!((&mut second).now_or_never().is_none());
            finish.send(outcome).unwrap();
            assert_eq!(first.now_or_never(), Some(outcome.map(Arc::new)));
            assert_eq!(second.now_or_never(), Some(outcome.map(Arc::new)));
            let later = recent.get(1, ready(()), |()| ready(Some("again"))).now_or_never();
            assert_eq!(*later.unwrap().unwrap(), outcome.unwrap_or("again"));
        }
    }
}
