//! What a new epoch takes from ports.
//!
//! To a host that misses a restore, an erased port is like a deleted one. So it gets the same [releases](crate::releases).
//! If the store cannot say what was erased, every host is [waited for](crate::View::has_forgotten_ports) instead.

use meshgate_model::{DecodeError, Snapshot, Transaction, Version};
use meshgate_neutron::{
    Tenant,
    state::{Port, lbaas::Balancer},
};

use crate::{
    Settings, StoreCache, View,
    global::GlobalKey,
    releases::{self, Release, ReleaseKey, Releases},
};

/// With their checksums, within the default limits of an etcd that Meshgate does not run.
const BATCH_KEYS: usize = 60;

/// The writes, in order, for an epoch that began as `new`. `old` must be all that the last one ever saved.
/// Each may be repeated.
pub fn account_for_epoch(old: &Snapshot, new: &Snapshot) -> Result<Vec<Transaction>, DecodeError> {
    let (old, new) = (View::of(old)?, View::of(new)?);
    if old.has_forgotten_ports() || new.hosts().next().is_none() {
        return Ok(Vec::new());
    }
    let epoch = new.revision.epoch();
    let end = Version(Version::new(epoch, 0).0 - 1);
    let pending = old.releases.iter().filter(|(key, it)| new.releases.get(*key) != Some(it));
    let erased = old.tenants().flat_map(|it| erased(it, new.tenant(it.id()), end));
    let mut all = Releases::new();
    for (key, release) in pending.map(|(key, it)| (*key, it.clone())).chain(erased) {
        let merged = all.entry(ReleaseKey { erased_by: epoch, ..key }).or_default();
        let mut hosts = [&merged.hosts[..], &release.hosts].concat();
        hosts.sort_unstable();
        hosts.dedup();
        let (at, is_public) = (merged.at.max(release.at), merged.is_public || release.is_public);
        *merged = Release { at, hosts, is_public, ..release };
    }
    let writes = all.iter().map(|(&key, it)| GlobalKey::Release(key).holding(Some(it)));
    let writes = Vec::from_iter(writes.chain([GlobalKey::AccountedEpoch.holding(Some(&epoch))]));
    let batch = |it: &[_]| Transaction {
        basis: new.revision,
        globals: it.to_vec(),
        ..Transaction::default()
    };
    Ok(writes.chunks(BATCH_KEYS).map(batch).collect())
}

fn erased(old: &Tenant, new: Option<&Tenant>, at: Version) -> Vec<(ReleaseKey, Release)> {
    let ports = old.all::<Port>().flat_map(|(id, port)| {
        // If it has moved, its later deletion will not name the right hosts.
        let has_stayed = |it: &&Port| {
            it.placed_at == port.placed_at && it.object.own_hosts().eq(port.object.own_hosts())
        };
        let lost = releases::lost(port, new.and_then(|it| it.get(id)).filter(has_stayed));
        releases::given_up(old, &port.object, lost, port.object.own_hosts(), at)
    });
    let balancers = |tenant: &Tenant| {
        let ports = tenant.all::<Balancer>().filter_map(|(_, it)| tenant.get(it.object.port));
        Releases::from_iter(ports.flat_map(|it| releases::of_balancer(tenant, it, at)))
    };
    let kept = new.map(balancers).unwrap_or_default();
    ports.chain(balancers(old).into_iter().filter(|(key, it)| kept.get(key) != Some(it))).collect()
}

impl View {
    /// What the store alone says, with no relay heard.
    pub fn of(snapshot: &Snapshot) -> Result<Self, DecodeError> {
        let mut cache = StoreCache::new(&Settings::default());
        cache.reset(snapshot, std::time::Duration::ZERO)?;
        Ok(cache.view().clone())
    }
}
