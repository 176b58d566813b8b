//! What an update is about. That is all of its tenant, unless it is known to be less.

use std::net::IpAddr;

use meshgate_model::{Id, Mac, Object, Port};
use meshgate_wire::stream::{Update, UpdateKind};

use super::Tenant;
use crate::changes::Subject;

/// A larger update is about everything, so that it is not decoded twice.
const MAX_ENTRIES: usize = 256;

impl Tenant {
    /// Call it before the update is applied.
    pub fn subjects_of(&self, update: &Update<'_>) -> Vec<Subject> {
        let mut subjects = vec![Subject::Anything];
        let is_narrow = matches!(update.kind, UpdateKind::Delta(_))
            && self.unreadable.is_empty()
            && update.entries().enumerate().all(|(number, entry)| {
                let mut add = |it: Option<Object>| self.add_subjects(entry.id, it, &mut subjects);
                number < MAX_ENTRIES && entry.object().ok().and_then(&mut add).is_some()
            });
        if is_narrow { subjects } else { vec![Subject::Tenant] }
    }

    /// `None` unless the entry is of a rule or a plain port, both as it was and as it will be.
    fn add_subjects(&self, id: Id, new: Option<Object>, subjects: &mut Vec<Subject>) -> Option<()> {
        let (old_port, old_group) = (self.ports.get(id), self.rules.group_of(id));
        match new {
            Some(Object::Rule(rule)) => subjects.push(Subject::Object(rule.group)),
            Some(Object::Port(port)) if is_plain(&port) && !self.interfaces.has(id) => {
                let addresses = port.fixed_ips.iter().map(|it| it.address);
                self.add_port((id, port.mac), addresses, subjects)?;
            }
            None if old_port.is_some() || old_group.is_some() => {}
            _ => return None,
        }
        subjects.extend(old_group.map(Subject::Object));
        old_port.map_or(Some(()), |old| {
            self.ports.is_plain(id).then_some(())?;
            self.add_port((id, old.mac()), self.ports.fixed_ips(id), subjects)
        })
    }

    /// `None` if a route leads to it. An uplink sends others' packets to the outside while it is not there.
    fn add_port(
        &self,
        (id, mac): (Id, Mac),
        addresses: impl Iterator<Item = IpAddr>,
        subjects: &mut Vec<Subject>,
    ) -> Option<()> {
        subjects.extend([Subject::Object(id), Subject::Mac(mac)]);
        for address in addresses.chain([mac.link_local().into()]) {
            let mut routes = self.routers.iter().flat_map(|(_, router)| router.routes());
            routes.all(|(.., next_hop)| next_hop != address).then_some(())?;
            subjects.push(Subject::Address(address));
        }
        Some(())
    }
}

/// Whether it is a VM's port that speaks for no address but its own.
fn is_plain(port: &Port) -> bool {
    port.router.is_none()
        && port.port_security
        && port.address_pairs.is_empty()
        && port.claims.is_empty()
        && port.borrowed.is_empty()
        && port.lent_addresses().is_none()
}
