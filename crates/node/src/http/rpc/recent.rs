//! Work that many subscribers need at about the same time, done once.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::error::Error;

/// Subscribers that keep up are within a few messages of each other. One that does not works for itself.
const KEPT: usize = 8;

type Entry<V> = Arc<OnceCell<Arc<V>>>;

/// The last few results, by key. A failure is not kept.
pub(super) struct Recent<K, V>(Mutex<VecDeque<(K, Entry<V>)>>);

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: PartialEq, V> Recent<K, V> {
    pub(super) async fn get(
        &self,
        key: K,
        make: impl Future<Output = Result<V, Error>>,
    ) -> Result<Arc<V>, Error> {
        self.entry(key).get_or_try_init(|| async { make.await.map(Arc::new) }).await.cloned()
    }

    fn entry(&self, key: K) -> Entry<V> {
        let mut entries = self.0.lock();
        if let Some((_, entry)) = entries.iter().find(|(other, _)| *other == key) {
            return entry.clone();
        }
        entries.truncate(KEPT - 1);
        entries.push_front((key, Entry::default()));
        entries[0].1.clone()
    }
}
