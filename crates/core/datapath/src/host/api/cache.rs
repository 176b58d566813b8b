//! How a worker lends the host its cache.

use crate::{Host, host::repeat::VerdictCache};

impl Host {
    /// An empty cache for this host, which grows to that many entries of 16 bytes. A flow takes one each way.
    pub fn new_cache(&mut self, max_entries: usize) -> Box<VerdictCache> {
        let seed = self.executor.config.settings.seed;
        self.executor.config.tenants.keep_changes(seed);
        Box::new(VerdictCache::new(max_entries, self.executor.flows.memory(), seed))
    }

    /// The one that it uses. Any of [its own](Self::new_cache) may be put there at any time, however long it was away.
    #[inline]
    pub fn cache(&mut self) -> &mut Option<Box<VerdictCache>> {
        &mut self.executor.cache
    }
}
