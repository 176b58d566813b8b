//! Finds every `--store-prefix` that is in use.
//!
//! etcd counts all keys of a range, whatever the limit of the read, and commits nothing meanwhile. So once a
//! prefix's epochs have been met, later reads end before them. See journal/write-tail.md.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::Unavailable;
use crate::etcd::kv::{Range, Ranged};

const PAGE_KEYS: u64 = 16;
/// As the start of a range it is the lowest key, and as its end it means none.
const UNBOUNDED: Bytes = Bytes::from_static(&[0]);

#[derive(Default)]
pub(crate) struct Prefixes {
    /// Where the epochs of each prefix begin and end.
    epochs: BTreeMap<Bytes, Bytes>,
}

impl Prefixes {
    /// Whether [`list`](Self::list) has made its one costly read.
    pub fn has_met_epochs(&self) -> bool {
        !self.epochs.is_empty()
    }

    pub async fn list<F: Future<Output = Result<Ranged, Unavailable>>>(
        &mut self,
        read: impl Fn(Range) -> F,
    ) -> Result<Vec<String>, Unavailable> {
        let (mut prefixes, mut from) = (Vec::new(), UNBOUNDED);
        'pages: loop {
            let next_epochs = self.epochs.range(from.clone()..).next();
            let (end, beyond) =
                next_epochs.map(|(start, end)| (start.clone(), end.clone())).unzip();
            let end = end.unwrap_or(UNBOUNDED);
            let page =
                read(Range { key: from.clone(), end, limit: PAGE_KEYS, revision: 0 }).await?;
            for entry in &page.found {
                if let Some(prefix) = before_epoch(&entry.key) {
                    from = [prefix, b"/e0"].concat().into();
                    self.epochs.insert([prefix, b"/e/"].concat().into(), from.clone());
                    continue 'pages;
                }
                let prefix = entry.key.strip_suffix(b"/tip");
                prefixes.extend(prefix.map(|it| String::from_utf8_lossy(it).into_owned()));
                from = [&entry.key[..], &[0]].concat().into();
            }
            if !page.more {
                let Some(beyond) = beyond else { return Ok(prefixes) };
                from = beyond;
            }
        }
    }
}

/// The prefix of a key of the form `PREFIX/e/EPOCH/...`.
fn before_epoch(key: &[u8]) -> Option<&[u8]> {
    let is_epoch = |part: &[u8]| matches!(part, [b'/', b'e', b'/', digits @ .., b'/'] if digits.iter().all(u8::is_ascii_hexdigit));
    key.windows("/e/000000/".len()).position(is_epoch).map(|at| &key[..at])
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use meshgate_model::{Outcome, Transaction};
    use tokio::time::Instant;

    use super::*;
    use crate::{Store, StoreArgs, testing::Etcd};

    #[tokio::test]
    async fn a_repeated_search_finds_new_prefixes_and_covers_no_key_of_a_known_epoch() {
        let etcd = Etcd::start().await.unwrap();
        let fill = async |prefix: &str, keys| {
            let args = StoreArgs { store_prefix: prefix.into(), ..etcd.args() };
            let store = Store::connect(&args).await.unwrap();
            let globals = (0..keys).map(|n| (format!("key-{n}"), Some(vec![1]))).collect();
            let write = Transaction { globals, ..Transaction::default() };
            while !matches!(store.commit(&write).await, Outcome::Saved(_)) {}
            store
        };
        let (store, covered) = (&fill("/meshgate", 1000).await, &Cell::new(0));
        let read = |range: Range| async move {
            let (router, deadline) =
                (&store.client.router, Instant::now() + Duration::from_secs(60));
            let all = router.retry(Range { limit: 0, ..range.clone() }, deadline).await?;
            covered.set(covered.get() + all.found.len());
            router.retry(range, deadline).await
        };
        let mut prefixes = Prefixes::default();
        assert_eq!(prefixes.list(read).await.unwrap(), ["/meshgate"]);
        assert!(covered.take() > 1000);

        let mut expected = Vec::from_iter((0..10).map(|n| format!("/a{n}")));
        expected.extend(["/meshgate/inner", "/meshgate", "/z"].map(String::from));
        for prefix in &expected {
            fill(prefix, 0).await;
        }
        assert_eq!(prefixes.list(read).await.unwrap(), expected);
        assert!(covered.get() < 40, "etcd went through {} keys", covered.get());
    }
}
