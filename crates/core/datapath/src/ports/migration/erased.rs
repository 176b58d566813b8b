//! The hosts whose bindings a lost store has forgotten. A run names its parent's host only by a tag, and
//! no config has the address of such a one. So it makes itself known.

use meshgate_model::{HostRef, MAX_PREVIOUS_BINDINGS};
use meshgate_wire::peer::Message;

use crate::{
    ports::effects::{Context, Effect},
    time::{Millis, Time},
};

const GAP: Millis = Millis(1_000);

/// With the active and the prepared one.
const MAX_HOSTS: usize = MAX_PREVIOUS_BINDINGS + 2;

/// None of it is saved.
#[derive(Debug, Default)]
pub struct ErasedHosts {
    /// Those that have said so.
    heard: Vec<HostRef>,
    /// The port's other hosts. The backup's is among them, and the restore may take the whole tenant from this one.
    others: Vec<HostRef>,
    next: Time,
}

impl ErasedHosts {
    pub fn heard(&self) -> &[HostRef] {
        &self.heard
    }

    pub fn hear(&mut self, host: HostRef) {
        remember(&mut self.heard, host);
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if let Some(it) = cx.switchover() {
            let hosts = it.other_hosts().chain(it.port.binding.map(|binding| binding.host));
            hosts.filter(|host| host.id != it.me).for_each(|host| remember(&mut self.others, host));
        }
        let (own, epoch, me) = (cx.ownership(), cx.epoch(), cx.host.me.map(|it| it.id));
        let is_erased = own.holds.epoch() < epoch
            && own.table.is_some()
            && cx.config.is_none_or(|port| port.own_hosts().all(|it| Some(it) != me));
        if !is_erased {
            return;
        }
        if cx.host.now >= self.next {
            self.next = cx.host.now + GAP;
            self.others.iter().for_each(|&to| cx.emit(Effect::Send(to, Message::HasTable)));
        }
        cx.emit(Effect::WakeAt(self.next));
    }
}

/// In a full list it takes the place of the oldest.
fn remember(hosts: &mut Vec<HostRef>, host: HostRef) {
    hosts.retain(|it| it.id != host.id);
    hosts.truncate(MAX_HOSTS - 1);
    hosts.insert(0, host);
}
