//! Many writes to one tenant, decided in a row, which share one transaction.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{Change, Head, Id, TenantId, Transaction, Version, tap_number};
use meshgate_neutron::{
    Draft, Error, Resource, Response, Tenant, former_servers, mending, ranges, rebind, state::Port,
};

use super::{
    Answer, Work, Write,
    addresses::{Addresses, Written},
    cost, hosts, keys,
    rates::Usage,
};
use crate::{
    RequestContext,
    follow::upgrades::Upgrade,
    global::{Fact, GlobalKey, SavedReply},
    nova::saved::{self, SavedKey},
    releases, reservations,
};

/// A batch takes no further write once it has this many records or bytes, so that it stays quick to save.
/// One for a distant store may have more records.
const FULL_RECORDS: usize = 192;
const FULL_BYTES: usize = 1 << 20;

/// About the most that one round of a tenant's upkeep writes.
const UPKEEP_RECORDS: usize = 1024;

/// The same for the records that keep addresses. Each deleted port can leave several, and they are tiny.
const ADDRESS_RECORDS: usize = 4 * UPKEEP_RECORDS;

/// Room for the saved replies of about 130,000 writes. A member's further ones are refused until some expire.
const MAX_SAVED_REPLY_BYTES: usize = 32 << 20;

/// Room for about 250,000 releases of one project, which wait for a dead host. Its members then add nothing.
const MAX_RELEASE_BYTES: usize = 64 << 20;

pub(super) struct Batch<'a> {
    context: RequestContext<'a>,
    base: Tenant,
    draft: Draft,
    addresses: Addresses<'a>,
    saved_replies: Vec<SavedReply>,
    events: BTreeMap<SavedKey, saved::Caused>,
    /// An id that is written again counts again.
    bytes: usize,
    /// By [payer](Work::payer).
    limited: BTreeMap<TenantId, Limited>,
    limited_reply_bytes: usize,
    relied_on: BTreeSet<Fact>,
}

/// What one project's members have touched, and what their saved replies take.
#[derive(Default)]
struct Limited {
    ids: BTreeSet<Id>,
    reply_bytes: usize,
}

/// What became of one write.
pub(super) enum Decision {
    /// It is in the batch, or it changes nothing.
    Made(Response),
    /// It would change nothing, but a stale view refuses wrongly. Decide it again on a current one.
    Unconfirmed(Response),
    /// There is no room for it now. This is not saved under its key, so that a retry can succeed.
    NoRoom(Answer),
    /// It needs word from a host, which may come in a moment. This is not saved under its key either.
    NotYet(Response),
}

/// What a batch comes to.
pub(super) struct Finished {
    pub transaction: Transaction,
    /// The tenant once that is saved.
    pub tenant: Tenant,
    pub saved_replies: Vec<SavedReply>,
    pub written: Written,
    /// By [payer](Work::payer).
    pub usage: Vec<(TenantId, Usage)>,
    /// Its keys and its KiB, added up.
    pub cost: usize,
}

impl<'a> Batch<'a> {
    pub fn new(context: RequestContext<'a>, base: Tenant) -> Self {
        let draft = Draft::begin(base.clone(), context.view.revision.epoch());
        let addresses = Addresses::new(context, base.id(), draft.version());
        Self {
            context,
            base,
            draft,
            addresses,
            saved_replies: Vec::new(),
            events: BTreeMap::new(),
            bytes: 0,
            limited: BTreeMap::new(),
            limited_reply_bytes: 0,
            relied_on: BTreeSet::new(),
        }
    }

    /// With the writes so far.
    pub fn tenant(&self) -> &Tenant {
        self.draft.tenant()
    }

    /// What the write that was last [made](Decision::Made) relies on.
    pub fn take_relied_on(&mut self) -> BTreeSet<Fact> {
        std::mem::take(&mut self.relied_on)
    }

    pub fn is_full(&self, size: usize) -> bool {
        self.draft.touched().len() + self.saved_replies.len() >= size.max(FULL_RECORDS)
            || self.bytes >= FULL_BYTES
    }

    /// Whether there is anything to save.
    pub fn is_dirty(&self) -> bool {
        !self.draft.touched().is_empty() || !self.saved_replies.is_empty()
    }

    pub fn has_key_of(&self, write: &Write) -> bool {
        write.key.as_ref().is_some_and(|key| self.saved_replies.iter().any(|r| r.key == key.digest))
    }

    /// Adds a write, if the decision is [`Made`](Decision::Made). `confirmed` says whether the view is
    /// known to be as new as the write.
    pub fn decide(&mut self, write: &Write, confirmed: bool, is_patient: bool) -> Decision {
        let (savepoint, addresses) = (self.draft.savepoint(), self.addresses.clone());
        let (touched, bytes) = (self.draft.touched().len(), self.draft.tenant().stored_bytes());
        let response = self.carry_out(&write.work);
        let changes = self.draft.touched().len() > touched;
        let awaits_host = self.addresses.awaits_host.take() && is_patient;
        if !changes {
            self.addresses = addresses.clone();
            if !confirmed {
                return Decision::Unconfirmed(response);
            }
            if response.status == 503 || response.status == 409 && awaits_host {
                return Decision::NotYet(response);
            }
        }
        let shrinks = || {
            let (tenant, ids) = (self.draft.tenant(), self.draft.touched()[touched..].iter());
            tenant.stored_bytes() < bytes + former_servers::bytes_of(tenant, ids.copied())
                && !self.has_gained(touched)
        };
        let frees = changes && (write.work.takes_away() || shrinks());
        // The renewal of a certificate is an enrolment that changes nothing.
        let saves_reply = write.key.is_some() && !matches!(write.work, Work::Enrol(_));
        let needs_room = (changes || saves_reply) && !frees && !write.work.cannot_wait();
        if needs_room && let Err(refusal) = self.check_room(write) {
            self.draft.roll_back(savepoint);
            self.addresses = addresses;
            return Decision::NoRoom(refusal);
        }
        let saved_reply = write.key.as_ref().map(|key| key.saved_reply(&response));
        let event = |(id, old)| saved::caused_by(id, old, self.draft.tenant());
        // Nova would unplug a NIC that Neutron still serves. Of a real change, Neutron has told it.
        if !matches!(&write.work, Work::Request(it) if it.is_import()) {
            self.events.extend(self.draft.written(touched).flat_map(event));
        }
        self.addresses.note_releases(&self.draft, touched);
        let (tenant, written) = (self.draft.tenant(), self.draft.written(touched));
        self.reserve(reservations::outdated_by(tenant, &self.addresses.releases, written));
        let written = &self.draft.touched()[touched..];
        let facts = self.addresses.facts.get_mut();
        facts.add_placements((&self.base, self.draft.tenant()), written);
        // No quota applies to a move, so no other write may hold it up.
        if !write.work.is_only_move() {
            facts.add_edits(self.context.view, (&self.base, self.draft.tenant()), written);
        }
        let earlier = addresses.facts.borrow().relied_on.len();
        self.relied_on = facts.relied_on.skip(earlier).into_iter().collect();
        self.bytes +=
            written.iter().map(|&id| self.draft.tenant().bytes_to_write(id)).sum::<usize>();
        if write.limited {
            let limited = self.limited.entry(write.work.payer()).or_default();
            let reply_bytes = saved_reply.as_ref().map_or(0, SavedReply::bytes);
            limited.ids.extend(written);
            limited.reply_bytes += reply_bytes;
            self.limited_reply_bytes += reply_bytes;
        }
        self.saved_replies.extend(saved_reply);
        Decision::Made(response)
    }

    /// Mends the reservations of these items. Upkeep sees to those that are too many.
    fn reserve(&mut self, items: BTreeSet<reservations::Item>) {
        if items.is_empty() {
            return;
        }
        let releases = self.addresses.releases.clone();
        // No rule concerns a reservation, so nothing refuses this.
        let _ = self.draft.attempt(&self.context, &mut self.addresses, |edit| {
            let items = items.into_iter().take(ADDRESS_RECORDS);
            items.for_each(|it| reservations::mend(edit, &releases, it));
            Ok(())
        });
    }

    fn keep_addresses(&mut self) {
        let Self { context, draft, addresses, .. } = self;
        let (view, id) = (context.view, draft.tenant().id());
        for (id, port) in view.wrongly_withheld(draft.tenant(), draft.version()) {
            let _ = draft.attempt(context, addresses, |edit| {
                edit.put(id, port);
                Ok(())
            });
        }
        let void =
            Vec::from_iter(former_servers::void(context, draft.tenant()).take(ADDRESS_RECORDS));
        let unrecorded = view.unrecorded_servers().into_iter().filter(|it| it.0 == id);
        let _ = draft.attempt(context, addresses, |edit| {
            void.into_iter().for_each(|it| edit.remove(it));
            unrecorded.take(ADDRESS_RECORDS).for_each(|it| former_servers::record(edit, it.1));
            Ok(())
        });
        let (tenant, releases) = (draft.tenant(), &addresses.releases);
        let items = reservations::reserved(tenant).chain(reservations::released(id, releases));
        let wrong = items.filter(|&it| reservations::is_wrong(tenant, releases, it));
        let wrong = wrong.take(ADDRESS_RECORDS).collect();
        self.reserve(wrong);
    }

    /// Adds `work` if it succeeds, for a batch that will not be saved.
    pub fn rehearse<T>(
        &mut self,
        work: impl FnOnce(&mut meshgate_neutron::Edit<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.addresses.is_rehearsal = true;
        let before = self.addresses.clone();
        let done = self.draft.attempt(&self.context, &mut self.addresses, work);
        done.inspect_err(|_| self.addresses = before)
    }

    /// Whether a port has a new address or MAC, by the writes `from` that position on. Each takes room once it is given up.
    fn has_gained(&self, from: usize) -> bool {
        self.draft.replaced(from).any(|(id, old)| match (old, self.draft.tenant().get(id)) {
            (Resource::Port(old), Some(new)) => !releases::lost(new, Some(old)).is_empty(),
            _ => false,
        })
    }

    fn check_room(&self, write: &Write) -> Result<(), Answer> {
        let view = self.context.view;
        // A host asks for ranges for a VM that exists already.
        if !write.limited || matches!(write.work, Work::Ranges(..)) {
            return Ok(view.space.admit_admin()?);
        }
        let saved = view.saved_reply_bytes.get(&self.base.id()).copied().unwrap_or_default();
        let reply_bytes = saved + self.limited_reply_bytes;
        if write.key.is_some() && reply_bytes >= MAX_SAVED_REPLY_BYTES {
            return Err(Answer::too_many(
                "This project has used too many Idempotency-Keys in the last minutes. Slow down.",
            ));
        }
        let released = view.release_bytes.get(&write.work.payer()).copied().unwrap_or_default();
        if released >= MAX_RELEASE_BYTES {
            let message = "This project has given up too many addresses that a host has yet to \
                           let go. Nothing was changed. Tell the operator.";
            return Err(Error::unavailable(message).into());
        }
        let beside = released + reply_bytes + saved::bytes_of(self.base.id(), view);
        Ok(view.space.admit_member(self.draft.tenant().stored_bytes() + beside)?)
    }

    fn carry_out(&mut self, work: &Work) -> Response {
        let Self { context, draft, addresses, .. } = self;
        let done = match work {
            Work::Request(_) if let Some(why) = context.view.why_closed() => {
                Err(Error::unavailable(why))
            }
            Work::Request(request) => Ok(draft.write(request, context, addresses)),
            Work::Ranges(host, ask) => draft.attempt(context, addresses, |edit| {
                ranges::answer(edit, *host, ask);
                Ok(Response::empty(204))
            }),
            Work::Terms(tenant, asks) => draft.attempt(context, addresses, |edit| {
                let mut bytes = 0;
                for (host, ask) in asks.iter().take(super::MAX_TERMS) {
                    debug_assert_eq!(ask.port.tenant, *tenant);
                    ranges::answer(edit, *host, ask);
                    bytes += edit.bytes_to_write(ask.port.id);
                    if bytes >= FULL_BYTES {
                        break;
                    }
                }
                Ok(Response::empty(204))
            }),
            Work::Reclaim(_) => draft.attempt(context, addresses, |edit| {
                ranges::reclaim(edit, UPKEEP_RECORDS / 2);
                Ok(Response::empty(204))
            }),
            Work::EndMove(port, generation) => draft.attempt(context, addresses, |edit| {
                meshgate_neutron::end_move(edit, port.id, *generation)
                    .map(|()| Response::empty(204))
            }),
            Work::Refresh(_, source) => draft.attempt(context, addresses, |edit| {
                meshgate_neutron::sharing::refresh(edit, *source);
                Ok(Response::empty(204))
            }),
            Work::Rebind(_) => {
                let stranded = context.view.stranded_ports(draft.tenant());
                let stranded = stranded.filter(|(_, port)| context.view.may_rebind(port));
                for id in stranded.map(|(id, _)| id).collect::<Vec<_>>() {
                    // One that is refused stays stranded, and `status` says so.
                    let _ = draft.attempt(context, addresses, |edit| rebind(edit, id));
                    if draft.touched().len() >= UPKEEP_RECORDS {
                        break;
                    }
                }
                Ok(Response::empty(204))
            }
            Work::TendProxies(_) => {
                let hosts = context.view.proxy_hosts(Some(draft.tenant()));
                for id in meshgate_neutron::due_proxies(draft.tenant(), &hosts, context) {
                    // One that is refused, as for lack of an address, is tried again in the next round. A status shows it.
                    let _ = draft.attempt(context, addresses, |edit| {
                        meshgate_neutron::tend_proxies(edit, id)
                    });
                    if draft.touched().len() >= UPKEEP_RECORDS {
                        break;
                    }
                }
                Ok(Response::empty(204))
            }
            Work::Mend(_) => {
                for (id, network) in context.view.wrongly_marked(draft.tenant()) {
                    let _ = draft.attempt(context, addresses, |edit| {
                        edit.put(id, network);
                        Ok(())
                    });
                }
                for find in [crate::View::lacking_last_hosts, crate::View::unsaved_switchovers] {
                    for (id, port) in
                        find(context.view, draft.tenant()).into_iter().take(UPKEEP_RECORDS)
                    {
                        let _ = draft.attempt(context, addresses, |edit| {
                            edit.put(id, port);
                            Ok(())
                        });
                    }
                }
                let (view, tenant) = (context.view, draft.tenant());
                let routers = mending::waiting_routers(tenant, |id| view.tenant(id));
                for id in [routers, mending::leftovers(tenant, view.format)].concat() {
                    // One that is refused, as by a quota, is tried again in the next round.
                    let before = addresses.clone();
                    if draft.attempt(context, addresses, |edit| mending::mend(edit, id)).is_err() {
                        *addresses = before;
                    }
                    if draft.touched().len() >= UPKEEP_RECORDS {
                        break;
                    }
                }
                match view.is_unmarked_lender(draft.tenant()) {
                    true => draft.attempt(context, addresses, mending::mark_lender),
                    false => Ok(()),
                }
                .map(|()| Response::empty(204))
            }
            Work::KeepAddresses(_) => {
                self.keep_addresses();
                Ok(Response::empty(204))
            }
            Work::Rotate(_, from) => draft.attempt(context, addresses, |edit| {
                keys::rotate(edit, context.view, *from);
                Ok(Response::empty(204))
            }),
            Work::TakeBack(_, receipt) => draft.attempt(context, addresses, |edit| {
                super::receipts::take_back(edit, context.view, receipt);
                Ok(Response::empty(204))
            }),
            Work::NoteAuthority => draft.attempt(context, addresses, |edit| {
                keys::note_authority(edit, context.view, context.settings.authority);
                Ok(Response::empty(204))
            }),
            Work::Enrol(all) => draft.attempt(context, addresses, |edit| {
                let response = hosts::enrol(edit, context.view, all, hosts::Earlier::Revoked)?;
                keys::note_authority(edit, context.view, context.settings.authority);
                Ok(response)
            }),
            Work::ChangeHosts(change) => {
                draft.attempt(context, addresses, |edit| hosts::change(edit, change))
            }
            Work::Join(host, retirements) => draft.attempt(context, addresses, |edit| {
                hosts::join(edit, context.view, host, *retirements)
            }),
            Work::Remove { name, force: false }
                if let Err(error) = hosts::require_stopped(context.view, name) =>
            {
                // It may have been stopped just now.
                addresses.awaits_host.set(true);
                Err(error)
            }
            Work::Remove { name, force } => draft.attempt(context, addresses, |edit| {
                hosts::remove(edit, context.view, name, *force)
            }),
        };
        done.unwrap_or_else(Response::from)
    }

    /// Makes the transaction. It raises the version even if only saved replies are written, because
    /// that is what stops a stale server from deciding the same key again.
    pub fn finish(self) -> Finished {
        let Self { context, base, draft, addresses, saved_replies, events, limited, .. } = self;
        let (id, version) = (base.id(), draft.version());
        let (mut tenant, change) = draft.finish();
        let records = change.map(|change| change.records).unwrap_or_default();
        let head = Head { version, writer: context.settings.server, ..tenant.head().clone() };
        // A change without records has nothing to fail on.
        let _ = tenant.apply(&Change { tenant: id, head: head.clone(), records: Vec::new() });
        let change = Change { tenant: id, head, records };

        let mut transaction =
            Transaction { basis: context.view.revision, ..Transaction::default() };
        let written = addresses.finish(&mut transaction);
        if id == TenantId::FLEET && base.head().version == Version::ZERO {
            transaction.globals.push(GlobalKey::Upgrade.holding(Some(&Upgrade::default())));
            transaction.globals.push(GlobalKey::RecordedServers.holding(Some(&true)));
        }
        if !saved_replies.is_empty() {
            transaction
                .globals
                .push(GlobalKey::SavedReplies(id, version).holding(Some(&saved_replies)));
        }
        transaction.globals.extend(saved::save(events, &change, context.view));
        let numbers: BTreeSet<_> = change
            .records
            .iter()
            .map(|&(id, _)| tap_number(base.imported_as(id).unwrap_or_else(|| tenant.uuid(id))))
            .collect();
        transaction
            .globals
            .extend(numbers.iter().filter_map(|&it| context.view.tap_names.mark_for(it)));
        if places_a_port(&tenant, &change) {
            // The host may have been removed since the view was taken.
            transaction.unchanged.push((TenantId::FLEET, context.view.version(TenantId::FLEET)));
            // And a port with the same device name may have been placed there.
            let namesakes =
                numbers.iter().flat_map(|&number| context.view.tap_names.ports_with(number));
            let others: BTreeSet<_> =
                namesakes.map(|it| it.tenant).filter(|&it| it != id).collect();
            transaction.unchanged.extend(others.iter().map(|&it| (it, context.view.version(it))));
        }
        let usage = |(payer, Limited { ids, reply_bytes })| {
            let sum = |bytes: &dyn Fn(Id) -> usize| ids.iter().copied().map(bytes).sum::<usize>();
            let usage = Usage {
                stored_bytes: sum(&|id| tenant.bytes_to_write(id)) + reply_bytes,
                bytes_to_each_host: sum(&|id| cost::bytes_to_each_host(id, &base, &tenant)),
                detail_bytes: sum(&|id| cost::bytes_of_detail(id, &base, &tenant)),
                hosts: tenant.hosts() + cost::hosts_of_copies(&ids, &tenant, context.view),
            };
            (payer, usage)
        };
        let usage = limited.into_iter().map(usage).collect();
        let bytes =
            cost::bytes_of_change(&change, &tenant) + cost::bytes_of_globals(&transaction.globals);
        let cost = change.records.len() + transaction.globals.len() + bytes / 1024;
        transaction.changes.push(change);
        Finished { transaction, tenant, saved_replies, written, usage, cost }
    }
}

fn places_a_port(after: &Tenant, change: &Change) -> bool {
    let mut ports = change.records.iter().filter_map(|(id, _)| after.get(*id));
    ports.any(|port: &Port| port.object.placed_on().next().is_some())
}
