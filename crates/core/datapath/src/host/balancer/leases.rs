//! A chooser's leases on its members' health. They are kept with each pool in the config.

use meshgate_model::{Id, ObjectRef, TenantId};
use meshgate_wire::{
    packet::FlowKey,
    peer::{Health, Message},
};

use super::{Monitors, retry_at};
use crate::{
    host::{context::Context, queue::Wait, verdict::SideEffect},
    ports::Phase,
    tables::balancers::{ASK_GAP, Balancers},
};

/// Asks for the leases that a connection to this pool needs, or for that member's.
pub fn poll(
    ObjectRef { tenant, id }: ObjectRef,
    key: &FlowKey,
    member: Option<Id>,
    monitors: &mut Monitors,
    cx: &mut Context,
) {
    let balancers = cx.config.tenants.for_members(tenant);
    let pool = balancers.and_then(|it| it.pool_mut(id)).filter(|it| it.needs_leases());
    let Some((pool, asker)) = pool.zip(cx.config.fleet.me) else { return };
    if member.is_none() {
        cx.effects.push(retry_at(tenant, cx.now + ASK_GAP));
    }
    for (member, port) in pool.poll(key, member, cx.now) {
        let port = ObjectRef { tenant, id: port };
        let is_here = cx.ports.find(port).is_some_and(|it| it.phase() == Phase::Active);
        if is_here {
            monitors.answer_health(asker, ObjectRef { tenant, id: member }, cx);
            // The answer has come before the packet that waits for it is held.
            cx.effects.push(retry_at(tenant, cx.now));
        } else if let Some(to) = cx.view().location(port).filter(|it| it.host.id != asker.id) {
            cx.effects.push(SideEffect::Send(to.host, port, Message::AskHealth { asker, member }));
        }
    }
}

/// A member's host has answered for the member on that port.
pub fn hear_health(port: ObjectRef, health: Health, cx: &mut Context) {
    let now = cx.now;
    if balancers(port.tenant, cx).is_some_and(|it| it.hear(port.id, health, now)) {
        cx.effects.push(SideEffect::Retry(Wait::Member(port.tenant)));
    }
}

/// Or it has said that the member's first check is under way.
pub fn hear_checking(port: ObjectRef, member: Id, cx: &mut Context) {
    balancers(port.tenant, cx).into_iter().for_each(|it| it.hear_checking(port.id, member));
}

pub fn note_pick(pool: ObjectRef, member: Id, cx: &mut Context) {
    if let Some(pool) = balancers(pool.tenant, cx).and_then(|it| it.pool_mut(pool.id)) {
        pool.note_pick(member);
    }
}

fn balancers<'a>(tenant: TenantId, cx: &'a mut Context) -> Option<&'a mut Balancers> {
    cx.config.tenants.for_members(tenant)
}
