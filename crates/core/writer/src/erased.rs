//! What a new epoch takes from ports, and what it gives back.
//!
//! To a host that misses a restore, an erased port is like a deleted one. So it gets the same [releases](crate::releases).
//! If the store cannot say what was erased, every host is [waited for](crate::View::has_forgotten_ports) instead.

use meshgate_model::{
    DecodeError, Epoch, HostRef, Id, MAX_PREVIOUS_BINDINGS, Object, Snapshot, TenantId,
    Transaction, Version,
};
use meshgate_neutron::{
    Tenant,
    state::{
        Key, Network, Port,
        lbaas::{Balancer, Member},
    },
};

use crate::{
    Settings, StoreCache, View,
    global::GlobalKey,
    releases::{self, Held, Release, ReleaseKey, Releases},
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
        let mut lost = releases::lost(port, new.and_then(|it| it.get(id)).filter(has_stayed));
        lost.retain(|&it| releases::has_right_to(old, (id, port), it));
        let hosts =
            Vec::from_iter(releases::users(old, port, &lost).flat_map(|it| it.object.own_hosts()));
        releases::given_up(old, &port.object, lost, hosts.into_iter(), at)
    });
    let balancers = |tenant: &Tenant| {
        let ports = tenant.all::<Balancer>().filter_map(|(_, it)| tenant.get(it.object.port));
        Releases::from_iter(ports.flat_map(|it| releases::of_balancer(tenant, it, at)))
    };
    let kept = new.map(balancers).unwrap_or_default();
    ports.chain(balancers(old).into_iter().filter(|(key, it)| kept.get(key) != Some(it))).collect()
}

/// Marks every bridged network of an epoch that is about to begin. The API servers lift that once no host
/// can have a forgotten port.
pub fn doubt_segments(begun: &mut Snapshot) {
    for (.., object) in objects(begun) {
        if let Object::Network(network) = object {
            network.is_in_doubt = network.segment.is_some();
        }
    }
}

/// A restore takes no agent back to another release, so the `live` store's record of those stays.
pub fn keep_upgrade(live: &Snapshot, backup: &mut Snapshot) {
    let name = GlobalKey::Upgrade.to_string();
    if let Some(record) = live.globals.iter().find(|it| it.0 == name) {
        backup.globals.retain(|it| it.0 != name);
        backup.globals.insert(backup.globals.partition_point(|it| it.0 < name), record.clone());
    }
}

fn objects(snapshot: &mut Snapshot) -> impl Iterator<Item = (TenantId, Id, &mut Object)> {
    snapshot.tenants.iter_mut().flat_map(|whole| {
        let tenant = whole.tenant;
        let records = whole.records.iter_mut();
        records.filter_map(move |(id, it)| Some((tenant, *id, it.as_mut()?.object.as_mut()?)))
    })
}

/// The hosts that the `live` port has had since, latest first.
pub(crate) fn hosts_lacked(
    port: &meshgate_model::Port,
    live: &meshgate_model::Port,
) -> Vec<HostRef> {
    let previous = live.detail.iter().flat_map(|it| &it.previous);
    let bindings = live.prepared.iter().chain(&live.binding).chain(previous);
    let mut new = Vec::<HostRef>::new();
    for host in bindings.map(|it| it.host).chain(live.erased_hosts()) {
        if port.own_hosts().chain(new.iter().map(|it| it.id)).all(|it| it != host.id) {
            new.push(host);
        }
    }
    new.truncate(MAX_PREVIOUS_BINDINGS);
    new
}

/// Those hosts then keep its tenant, and its next host asks them.
pub(crate) fn note_hosts(port: &mut meshgate_model::Port, mut new: Vec<HostRef>) {
    if !new.is_empty() {
        new.extend(port.erased_hosts());
        new.truncate(MAX_PREVIOUS_BINDINGS);
        port.detail.get_or_insert_default().erased_hosts = new;
    }
}

impl View {
    /// Notes in a `backup` what has happened here since: which bridged networks, addresses and members it would bring
    /// back, and where its ports have been. The API servers lift a network's or a port's mark once that is safe.
    pub fn annotate(&self, backup: &mut Snapshot) {
        self.withhold_ports(backup);
        for (tenant, id, object) in objects(backup) {
            let tenant = self.tenant(tenant);
            match object {
                Object::Member(old) => {
                    let port = old.port.and_then(|id| tenant?.get::<Port>(id));
                    let is_bound = port.is_some_and(|it| it.object.binding.is_some());
                    let live = tenant.and_then(|it| it.get::<Member>(id)).map(|it| &it.object);
                    let serving = live.filter(|it| it.up && it.port == old.port && is_bound);
                    let now = Version::new(Epoch(self.revision.epoch().0 + 1), 0);
                    old.serves_since = serving.map_or(now, |it| it.serves_since);
                }
                Object::Network(old) => {
                    let live = tenant.and_then(|it| it.get::<Network>(id));
                    old.is_withheld = old.segment.is_some()
                        && live.is_none_or(|it| {
                            it.object.segment != old.segment || it.object.is_withheld
                        });
                }
                Object::Port(old) if let Some(live) = tenant.and_then(|it| it.get::<Port>(id)) => {
                    note_hosts(old, hosts_lacked(old, &live.object));
                }
                _ => {}
            }
        }
    }

    /// The networks of a tenant whose marks are wrong, as they should be.
    pub(crate) fn wrongly_marked(&self, tenant: &Tenant) -> Vec<(Id, Network)> {
        let awaits_host = self.restore_awaits.is_some();
        let mended = |(id, network): (Id, &Network)| {
            let object = &network.object;
            let is_contested =
                releases::of(&self.releases, Held::Segment, None).any(|(key, it)| {
                    it.segment == object.segment
                        && key.network != tenant.object_ref(id)
                        // One that a restore has brought back may have other projects' ports.
                        && (key.project != tenant.id() || object.is_withheld)
                        && self.hosts_without(key, it).next().is_some()
                });
            let is_withheld = is_contested || object.is_withheld && awaits_host;
            let is_in_doubt = object.is_in_doubt && awaits_host;
            ((is_withheld, is_in_doubt) != (object.is_withheld, object.is_in_doubt)).then(|| {
                let object = meshgate_model::Network { is_withheld, is_in_doubt, ..object.clone() };
                (id, Network { object, ..network.clone() })
            })
        };
        tenant.find(Key::CloudWide).filter_map(mended).collect()
    }

    pub(crate) fn with_wrong_marks(&self) -> impl Iterator<Item = TenantId> {
        let tenants = self.external_tenants.iter().filter_map(|&id| self.tenant(id));
        tenants.filter(|it| !self.wrongly_marked(it).is_empty()).map(Tenant::id)
    }

    /// The networks that carry nothing until some host has heard of a restore.
    pub fn withheld_networks(&self) -> impl Iterator<Item = uuid::Uuid> {
        self.external_tenants.iter().filter_map(|&id| self.tenant(id)).flat_map(|tenant| {
            let all = tenant.find::<Network>(Key::CloudWide);
            all.filter(|it| it.1.object.is_withheld).map(|it| tenant.uuid(it.0))
        })
    }

    /// What the store alone says, with no relay heard.
    pub fn of(snapshot: &Snapshot) -> Result<Self, DecodeError> {
        let mut cache = StoreCache::new(&Settings::default());
        cache.reset(snapshot, std::time::Duration::ZERO)?;
        Ok(cache.view().clone())
    }
}
