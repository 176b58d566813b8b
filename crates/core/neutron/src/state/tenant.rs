//! One tenant at one version.

use std::{ops::RangeInclusive, sync::Arc};

use imbl::{OrdMap, ordmap::DiffItem};
use meshgate_model::{
    Change, DecodeError, Head, Id, KEY_OVERHEAD_BYTES, ObjectRef, Record, STORE_FORMAT, TenantId,
    encode_stored,
};
use meshgate_schema::Message;
use uuid::Uuid;

use super::{
    Key, Kind, Resource, Stored, Subnet,
    entries::Index,
    implied,
    index::{self, Keys},
    nat_space::NatSpace,
    numbers::{ip_version, number_of},
    runs::Runs,
};
use crate::steps;

/// Copying and encoding so much of a resource is one step.
const BYTES_PER_STEP: usize = 32;

/// One tenant at one version.
///
/// Its maps are persistent: a clone is cheap and is unaffected by later edits. So a reader needs
/// no lock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tenant {
    id: TenantId,
    pub(crate) head: Head,
    resources: OrdMap<Id, Arc<Entry>>,
    index: Index,
    used_addresses: Runs,
    pub(crate) nat_space: NatSpace,
    counts: [u32; Kind::COUNT],
    /// How many of its ports are bound to a host.
    pub(crate) bound_ports: u32,
    hosts: usize,
    stored_bytes: usize,
    /// What each other project has in it, by that project's own tenant.
    pub(crate) guests: OrdMap<TenantId, Totals>,
    /// Their sum.
    all_guests: Totals,
    /// The resources that have kept Neutron's ids.
    imported: OrdMap<Uuid, Id>,
}

/// How much a tenant holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Totals {
    pub counts: [u32; Kind::COUNT],
    pub stored_bytes: usize,
    /// The part of those that copies take.
    pub copied_bytes: usize,
}

impl Totals {
    pub const NONE: Self = Self { counts: [0; Kind::COUNT], stored_bytes: 0, copied_bytes: 0 };

    /// Adds an entry, or with a `sign` of -1 takes it away.
    fn add(&mut self, entry: &Entry, sign: i32) {
        let count = &mut self.counts[entry.resource.kind() as usize];
        *count = count.saturating_add_signed(sign);
        let bytes = sign as isize * entry.stored_bytes as isize;
        self.stored_bytes = self.stored_bytes.saturating_add_signed(bytes);
        if entry.resource.guest().is_none() {
            self.copied_bytes = self.copied_bytes.saturating_add_signed(bytes);
        }
    }
}

/// A resource with its size.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    resource: Resource,
    pub stored_bytes: usize,
}

impl Entry {
    pub fn resource(&self) -> &Resource {
        &self.resource
    }

    pub fn new(resource: Resource) -> Arc<Self> {
        let record_bytes = encode_stored(&resource.to_record()).len();
        Self::of_size(resource, record_bytes)
    }

    /// The same as [`new`](Self::new) gives, without making the record again.
    fn from_record(record: &Record, scratch: &mut Vec<u8>) -> Result<Arc<Self>, DecodeError> {
        let mut bytes = |record: &Record| {
            scratch.clear();
            record.encode_to(scratch);
            scratch.len()
        };
        // A draft's record has no version yet.
        let undated =
            bytes(record) - bytes(&Record { written: record.written, ..Record::default() });
        Ok(Self::of_size(Resource::from_record(record)?, size_of_val(&STORE_FORMAT) + undated))
    }

    fn of_size(resource: Resource, record_bytes: usize) -> Arc<Self> {
        let stored_bytes = KEY_OVERHEAD_BYTES + record_bytes;
        steps::take(stored_bytes / BYTES_PER_STEP);
        Arc::new(Self { resource, stored_bytes })
    }
}

impl Tenant {
    /// A tenant that was never written.
    pub fn new(id: TenantId) -> Self {
        Self {
            id,
            head: Head::default(),
            resources: OrdMap::new(),
            index: Index::default(),
            used_addresses: Runs::default(),
            nat_space: NatSpace::default(),
            counts: [0; Kind::COUNT],
            bound_ports: 0,
            hosts: 0,
            stored_bytes: 0,
            guests: OrdMap::new(),
            all_guests: Totals::NONE,
            imported: OrdMap::new(),
        }
    }

    /// From a change that holds all of it.
    pub fn whole(change: &Change) -> Result<Self, DecodeError> {
        let mut tenant = Self::new(change.tenant);
        tenant.apply(change).map(|()| tenant)
    }

    /// Applies a stored change. After an error the tenant is as it was.
    pub fn apply(&mut self, change: &Change) -> Result<(), DecodeError> {
        let mut scratch = Vec::new();
        let mut entry = |record| Entry::from_record(record, &mut scratch);
        let records = change.records.iter();
        let decoded =
            records.map(|(id, record)| Ok((*id, record.as_ref().map(&mut entry).transpose()?)));
        for (id, entry) in decoded.collect::<Result<Vec<_>, DecodeError>>()? {
            self.replace(id, entry);
        }
        self.head = change.head.clone();
        Ok(())
    }

    /// Its id.
    pub fn id(&self) -> TenantId {
        self.id
    }

    /// Its counters and project.
    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The cloud-wide name of one of its ids.
    pub fn object_ref(&self, id: Id) -> ObjectRef {
        ObjectRef { tenant: self.id, id }
    }

    /// The UUID of one of its ids.
    #[allow(clippy::disallowed_methods, reason = "this is the one place")]
    pub fn uuid(&self, id: Id) -> Uuid {
        self.imported_as(id).unwrap_or_else(|| self.object_ref(id).uuid())
    }

    /// The id that a resource has kept from Neutron.
    pub fn imported_as(&self, id: Id) -> Option<Uuid> {
        let entry = (!self.imported.is_empty()).then(|| self.resources.get(&id))??;
        entry.resource.common()?.imported
    }

    /// The resource that has kept this id.
    pub fn imported_id(&self, uuid: Uuid) -> Option<Id> {
        self.imported.get(&uuid).copied()
    }

    pub(crate) fn imported_ids(&self) -> impl Iterator<Item = Id> {
        self.imported.values().copied()
    }

    /// Whatever it holds under `id`.
    pub fn resource(&self, id: Id) -> Option<&Resource> {
        steps::take(1);
        self.resources.get(&id).map(|entry| &entry.resource)
    }

    /// All that it holds, in order of id.
    pub(crate) fn resources(&self) -> impl Iterator<Item = (Id, &Resource)> {
        self.resources.iter().map(|(id, entry)| (*id, &entry.resource))
    }

    /// The room that all of its resources take in the store.
    pub fn stored_bytes(&self) -> usize {
        self.stored_bytes
    }

    /// What it costs the store to write `id` as it is now, or to delete it if there is none.
    pub fn bytes_to_write(&self, id: Id) -> usize {
        self.resources.get(&id).map_or(KEY_OVERHEAD_BYTES, |entry| entry.stored_bytes)
    }

    /// Counts the work of copying `id` and going through its lists, which a refused write does too.
    pub(crate) fn count_copy(&self, id: Id) {
        steps::take(self.bytes_to_write(id) / BYTES_PER_STEP);
    }

    /// How many hosts have a port of it, and so are sent its changes.
    pub fn hosts(&self) -> usize {
        self.hosts
    }

    /// What it holds under `id`, if that is a `T`.
    pub fn get<T: Stored>(&self, id: Id) -> Option<&T> {
        self.resource(id).and_then(T::of)
    }

    /// The ids under which `earlier` holds something else. What the two share is skipped unread.
    pub fn differences<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = Id> + 'a {
        earlier.resources.diff(&self.resources).map(|difference| {
            let (DiffItem::Add(id, _)
            | DiffItem::Update { new: (id, _), .. }
            | DiffItem::Remove(id, _)) = difference;
            *id
        })
    }

    /// What its own project holds in it.
    pub(crate) fn totals(&self) -> Totals {
        Totals {
            counts: std::array::from_fn(|kind| self.counts[kind] - self.all_guests.counts[kind]),
            stored_bytes: self.stored_bytes - self.all_guests.stored_bytes,
            copied_bytes: 0,
        }
    }

    /// Whether it holds `id` only because another resource [implies](implied) it.
    pub(crate) fn is_implied(&self, id: Id) -> bool {
        self.resources.get(&id).is_some_and(|entry| entry.stored_bytes == 0)
    }

    /// How many it holds of a kind.
    pub fn count(&self, kind: Kind) -> u32 {
        self.counts[kind as usize]
    }

    /// The ids that `key` finds, oldest first.
    pub fn ids(&self, key: Key) -> impl DoubleEndedIterator<Item = Id> + '_ {
        steps::take(2);
        self.index.ids(key).inspect(|_| steps::take(1))
    }

    /// The index entries in a range of keys that hold an address or a host, in order.
    pub fn scan(
        &self,
        keys: RangeInclusive<Key>,
    ) -> impl DoubleEndedIterator<Item = (Key, Id)> + '_ {
        steps::take(2);
        self.index.scan(keys).inspect(|_| steps::take(1))
    }

    /// In the fleet: each zone that has an agent of this role. It takes one lookup for each.
    pub fn zones(&self, role: meshgate_model::HostRole) -> Vec<String> {
        let from = |digest| {
            self.scan(Key::Zone(role as u8, digest)..=Key::Zone(role as u8, u64::MAX)).next()
        };
        let firsts = std::iter::successors(from(0), |(key, _)| match key {
            Key::Zone(_, digest) => from(digest.checked_add(1)?),
            _ => None,
        });
        let zone = |(_, id)| match self.get(id)? {
            meshgate_model::Object::Host(host) => Some(host.zone.clone()),
            _ => None,
        };
        firsts.filter_map(zone).collect()
    }

    /// The `T`s that `key` finds, oldest first.
    pub fn find<'a, T: Stored + 'a>(
        &'a self,
        key: Key,
    ) -> impl DoubleEndedIterator<Item = (Id, &'a T)> {
        self.ids(key).filter_map(|id| Some((id, self.get(id)?)))
    }

    /// Every `T`, oldest first.
    pub fn all<'a, T: Stored + 'a>(&'a self) -> impl DoubleEndedIterator<Item = (Id, &'a T)> {
        self.find(Key::Kind(T::KIND))
    }

    /// The `T`s that name `id`, oldest first.
    pub fn naming<'a, T: Stored + 'a>(&'a self, id: Id) -> impl Iterator<Item = (Id, &'a T)> {
        self.find(Key::Names(id, T::KIND))
    }

    /// Whether every tenant may see a part of this one, or must know of it.
    pub fn concerns_all(&self) -> bool {
        self.has_external_networks() || self.ids(Key::CloudWide).next().is_some()
    }

    /// Whether it has a network of public addresses.
    pub fn has_external_networks(&self) -> bool {
        self.ids(Key::External).next().is_some()
    }

    /// The lowest address number, from `from` up, that no port has on `subnet`.
    pub(crate) fn first_free(&self, subnet: Id, from: u128) -> Option<u128> {
        steps::take(1);
        self.used_addresses.first_free(subnet, from)
    }

    /// Replaces what is held under `id`, and what that implies.
    pub(crate) fn replace(&mut self, id: Id, new: Option<Arc<Entry>>) -> Option<Arc<Entry>> {
        let implies = |entry: &Option<Arc<Entry>>| implied::by(id, &entry.as_ref()?.resource);
        let implied = implies(&new);
        new.iter().for_each(|entry| self.count_guest(entry, 1));
        let old = self.replace_one(id, new);
        old.iter().for_each(|entry| self.count_guest(entry, -1));
        if implied != implies(&old) {
            let entry = implied.map(|resource| Arc::new(Entry { resource, stored_bytes: 0 }));
            self.replace_one(implied::counterpart(id), entry);
        }
        old
    }

    fn count_guest(&mut self, entry: &Entry, sign: i32) {
        let Some(guest) = entry.resource.charged_to() else { return };
        self.all_guests.add(entry, sign);
        let totals = self.guests.entry(guest).or_insert(Totals::NONE);
        totals.add(entry, sign);
        if *totals == Totals::NONE {
            self.guests.remove(&guest);
        }
    }

    /// Touches only the index entries that differ.
    fn replace_one(&mut self, id: Id, new: Option<Arc<Entry>>) -> Option<Arc<Entry>> {
        let object = self.object_ref(id);
        let keys_of = |entry: &Arc<Entry>| index::keys(object, &entry.resource);
        let kept_id = |entry: &Option<Arc<Entry>>| entry.as_ref()?.resource.common()?.imported;
        let imported = kept_id(&new);
        let new_keys = new.as_ref().map_or_else(Keys::new, keys_of);
        let old = match new {
            Some(new) => {
                self.stored_bytes += new.stored_bytes;
                self.resources.insert(id, new)
            }
            None => self.resources.remove(&id),
        };
        self.stored_bytes -= old.as_ref().map_or(0, |old| old.stored_bytes);
        if imported != kept_id(&old) {
            // A stored change may list an id's new holder before its old one.
            let freed = kept_id(&old).filter(|&it| self.imported_id(it) == Some(id));
            freed.and_then(|uuid| self.imported.remove(&uuid));
            self.imported.extend(imported.map(|uuid| (uuid, id)));
        }
        let old_keys = old.as_ref().map_or_else(Keys::new, keys_of);
        steps::take(old_keys.len() + new_keys.len() + old_keys.len() * new_keys.len() / 16);
        for &key in old_keys.iter().filter(|key| !new_keys.contains(key)) {
            self.unlist(key, id);
        }
        for &key in new_keys.iter().filter(|key| !old_keys.contains(key)) {
            self.list(key, id);
        }
        if let Some(Resource::Subnet(subnet)) = old.as_deref().map(Entry::resource) {
            self.index.remove((
                Key::WithRoom(subnet.object.network, ip_version(subnet.object.cidr.addr())),
                id,
            ));
        }
        self.note_room(id);
        old
    }

    /// Brings [`Key::WithRoom`] up to date, if `id` is a subnet.
    fn note_room(&mut self, id: Id) {
        let Some(subnet) = self.get::<Subnet>(id) else { return };
        let has_room = !subnet.object.is_automatic()
            && subnet.pools.iter().any(|pool| {
                self.first_free(id, number_of(pool.start))
                    .is_some_and(|free| free <= number_of(pool.end))
            });
        let entry =
            (Key::WithRoom(subnet.object.network, ip_version(subnet.object.cidr.addr())), id);
        match (has_room, self.index.contains(entry)) {
            (true, false) => self.index.insert(entry),
            (false, true) => _ = self.index.remove(entry),
            _ => {}
        }
    }

    fn list(&mut self, key: Key, id: Id) {
        if let Key::NatPorts(address, first, last) = key {
            return self.nat_space.count(address, first..=last, 1);
        }
        let is_new_host = matches!(key, Key::Host(_)) && self.ids(key).next().is_none();
        self.hosts += usize::from(is_new_host);
        self.index.insert((key, id));
        match key {
            Key::Kind(kind) => self.counts[kind as usize] += 1,
            Key::HostName(_) => self.bound_ports += 1,
            Key::NatAddress(router, address) => self.nat_space.add_further(router, id, address),
            Key::Address(subnet, address) => {
                self.used_addresses.insert(subnet, number_of(address));
                self.note_room(subnet);
            }
            _ => {}
        }
    }

    fn unlist(&mut self, key: Key, id: Id) {
        if let Key::NatPorts(address, first, last) = key {
            return self.nat_space.count(address, first..=last, -1);
        }
        let was_listed = self.index.remove((key, id));
        match key {
            Key::Host(_) if was_listed && self.ids(key).next().is_none() => self.hosts -= 1,
            Key::Kind(kind) => self.counts[kind as usize] -= 1,
            Key::HostName(_) => self.bound_ports -= 1,
            Key::NatAddress(router, address) => self.nat_space.remove_further(router, id, address),
            // A stored change may list an address's new owner before its old one.
            Key::Address(subnet, address) if self.ids(key).next().is_none() => {
                self.used_addresses.remove(subnet, number_of(address));
                self.note_room(subnet);
            }
            _ => {}
        }
    }
}
