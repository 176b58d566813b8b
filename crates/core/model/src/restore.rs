//! What a restore leaves as it is. It takes back the tenants' config, but not the fleet or its keys:
//! agents go on using those, and a thief must not get back what a retirement took.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Change, Epoch, HostId, Id, Keyring, Object, Record, RetiredName, TenantId, Version};

/// The part of these tenants that a restore keeps: the whole fleet, and the others' keyrings.
pub fn kept_part(tenants: &[Change]) -> Vec<Change> {
    let part = |whole: &Change| {
        let is_kept = |(id, _): &&(Id, _)| whole.tenant == TenantId::FLEET || *id == Id::SECRET;
        let records = whole.records.iter().filter(is_kept).cloned().collect();
        Change { tenant: whole.tenant, head: whole.head.clone(), records }
    };
    tenants.iter().map(part).collect()
}

/// The tenants of a `backup` as they begin `epoch`, given the [`kept_part`] of what is `live`. That is
/// empty if the store was wiped. `mark` is random.
pub fn merge(mut backup: Vec<Change>, live: &[Change], epoch: Epoch, mark: u64) -> Vec<Change> {
    let live: BTreeMap<_, _> = live.iter().map(|it| (it.tenant, it)).collect();
    let live_fleet = live.get(&TenantId::FLEET).copied();
    if backup.first().is_none_or(|first| first.tenant != TenantId::FLEET) {
        backup.splice(..0, live_fleet.cloned());
    }
    let is_same_cloud = backup.first().zip(live_fleet).is_none_or(|it| is_same_cloud(it.0, it.1));
    for tenant in &mut backup {
        let in_use = live.get(&tenant.tenant).filter(|_| is_same_cloud);
        let in_use = in_use.and_then(|it| objects(it).find(|(id, _)| *id == Id::SECRET));
        if let Some(keyring) = keyring_mut(tenant) {
            // A store that has gone back may be older than the backup.
            if let Some((_, Object::Keyring(in_use))) = in_use
                && written(in_use) >= written(keyring)
            {
                keyring.clone_from(in_use);
            }
            keyring.set_restored(written(keyring));
        }
    }
    if let Some(fleet) = backup.first_mut().filter(|it| it.tenant == TenantId::FLEET) {
        if let Some(keyring) = keyring_mut(fleet) {
            keyring.mark = mark;
        }
        live_fleet.into_iter().for_each(|live| merge_fleets(fleet, live, is_same_cloud, epoch));
    }
    backup
}

/// Whether the `live` store knows every agent that may be running: it has the fleet of the same cloud, or
/// neither it nor the `backup` has any. Otherwise the operator must list them.
pub fn knows_fleet(backup: &[Change], live: &[Change]) -> bool {
    let fleets = [backup, live].map(|all| all.first().filter(|it| it.tenant == TenantId::FLEET));
    match fleets {
        [Some(then), now] => now.is_some_and(|now| is_same_cloud(then, now)),
        [None, _] => true,
    }
}

/// A store that was founded again has keys and ids that mean nothing to the backup's agents.
fn is_same_cloud(then: &Change, now: &Change) -> bool {
    then.head.escrow.zip(now.head.escrow).is_none_or(|(then, now)| then == now)
}

fn written(keyring: &Keyring) -> Version {
    keyring.receipt.as_ref().map(|it| it.written).unwrap_or_default()
}

/// Either may know of retirements that the other does not, as when an older backup was restored first.
fn merge_fleets(fleet: &mut Change, live: &Change, is_same_cloud: bool, epoch: Epoch) {
    let backup = fleet.clone();
    let sides = [&backup, live].map(|side| (side, retirements(side)));
    let mut latest = sides[0].1.clone();
    for (name, &(id, retired)) in &sides[1].1 {
        if latest.get(name).is_none_or(|(_, other)| other.times < retired.times) {
            latest.insert(name, (id, retired));
        }
    }
    let is_registry = |it: &Object| matches!(it, Object::Host(_) | Object::RetiredName(_));
    let mut records: BTreeMap<_, _> = std::mem::take(&mut fleet.records).into_iter().collect();
    records.retain(|_, it| !it.as_ref().and_then(|it| it.object.as_ref()).is_some_and(is_registry));
    let record = |object| Some(Record { object: Some(object), ..Record::default() });

    // The backup's come first, because its ports name them.
    let (mut names, mut enrolled, mut shut_out) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for (side, known) in sides.iter().take(if is_same_cloud { 2 } else { 1 }) {
        for (id, object) in objects(side) {
            let Object::Host(host) = object else { continue };
            if times(known, &host.name) < times(&latest, &host.name) {
                shut_out.push(HostId::from(id));
            } else if !records.contains_key(&id) && names.insert(&host.name) {
                records.insert(id, record(object.clone()));
                enrolled.insert(HostId::from(id));
            }
        }
    }
    fleet.head.last_id = fleet.head.last_id.max(live.head.last_id);
    fleet.head.escrow = fleet.head.escrow.or(live.head.escrow);
    fleet.head.renewed_escrow =
        live.head.renewed_escrow.filter(|_| is_same_cloud).or(fleet.head.renewed_escrow);
    for (id, retired) in latest.into_values() {
        let id = if records.contains_key(&id) { fleet.head.take_id(epoch) } else { id };
        records.insert(id, record(Object::RetiredName(retired.clone())));
    }
    fleet.records = records.into_iter().collect();
    let Some(keyring) = keyring_mut(fleet) else { return };
    for key in &mut keyring.keys {
        let all: BTreeSet<_> = key.retired.iter().chain(&shut_out).copied().collect();
        key.retired = all.difference(&enrolled).copied().collect();
    }
    keyring.forgotten = without(&keyring.forgotten, &enrolled);
}

/// Splits runs of ids around the `enrolled`, each of which adds one run at most.
fn without(runs: &[(HostId, HostId)], enrolled: &BTreeSet<HostId>) -> Vec<(HostId, HostId)> {
    let mut rest = Vec::new();
    for &(HostId(mut first), last) in runs {
        for id in enrolled.range(HostId(first)..).take_while(|&&id| id <= last) {
            rest.extend((first < id.0).then(|| (HostId(first), HostId(id.0 - 1))));
            first = id.0.saturating_add(1);
        }
        rest.extend((first <= last.0).then_some((HostId(first), last)));
    }
    rest
}

type Retirements<'a> = BTreeMap<&'a str, (Id, &'a RetiredName)>;

fn retirements(fleet: &Change) -> Retirements<'_> {
    let retired = objects(fleet).filter_map(|(id, object)| match object {
        Object::RetiredName(it) => Some((it.name.as_str(), (id, it))),
        _ => None,
    });
    retired.collect()
}

fn times(all: &Retirements<'_>, name: &str) -> u32 {
    all.get(name).map_or(0, |(_, it)| it.times)
}

fn objects(tenant: &Change) -> impl Iterator<Item = (Id, &Object)> {
    tenant.records.iter().filter_map(|(id, record)| Some((*id, record.as_ref()?.object.as_ref()?)))
}

fn keyring_mut(tenant: &mut Change) -> Option<&mut Keyring> {
    let (_, record) = tenant.records.iter_mut().find(|(id, _)| *id == Id::SECRET)?;
    if let Object::Keyring(it) = record.as_mut()?.object.as_mut()? { Some(it) } else { None }
}
