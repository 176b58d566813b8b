//! Which ports of a network get a frame.

use std::{collections::BTreeSet, fmt, net::IpAddr};

use meshgate_model::{Direction, Id, Mac};
use smallvec::SmallVec;

use crate::{
    DropReason,
    pipeline::View,
    tables::{PortEntry, Receiver, RemoteEndpoint, Service, Tenant},
};

/// Every guest sends some discovery traffic, so its cost grows with the square of their number.
const MAX_DISCOVERY_RECEIVERS: usize = 256;

/// Some of the ports on the sender's network. It never has the sender itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    Port(Id),
    /// Those without port security.
    Unsecured,
    /// Those of them that are in the sender's project.
    OwnUnsecured,
    /// Those without port security, and the ones whose rules admit this. On a wire, only the ports that need a proof of its sender.
    Admitting {
        source: IpAddr,
        service: Service,
        is_discovery: bool,
    },
    All,
}

/// An audience that has been counted, which takes no work for each port.
pub struct Chosen<'a> {
    sets: SmallVec<[&'a BTreeSet<Receiver>; 4]>,
    single: Option<Receiver>,
    tenant: &'a Tenant,
    sender: PortEntry<'a>,
    /// With those that a private VLAN keeps apart from the sender.
    pub count: usize,
}

impl Audience {
    /// For a frame that no rule judges. A unicast for an unknown MAC is flooded to no other project.
    pub fn of_mac(view: &View, mac: Mac) -> Self {
        match view.tenant.ports.owner_of_mac(view.port.network, mac) {
            Some(port) => Self::Port(port.id()),
            None if mac.is_group() => Self::Unsecured,
            None => Self::OwnUnsecured,
        }
    }

    pub fn choose(self, tenant: &Tenant, sender: Id) -> Result<Chosen<'_>, DropReason> {
        let from = tenant.ports.get(sender).ok_or(DropReason::NotHere)?;
        let all = || tenant.ports.receivers(from.network());
        let mut chosen =
            Chosen { sets: SmallVec::new(), single: None, tenant, sender: from, count: 0 };
        match self {
            Self::Port(id) => {
                chosen.single =
                    tenant.ports.get(id).filter(|_| id != sender).and_then(|it| it.receiver());
            }
            Self::Unsecured | Self::OwnUnsecured if !tenant.ports.has_unsecured() => {}
            Self::OwnUnsecured => {
                let project =
                    |set: &BTreeSet<Receiver>| Some(tenant.ports.get(set.first()?.port)?.project());
                let unsecured = all().take_while(|it| it.0.is_none()).map(|it| it.1);
                chosen.sets.extend(unsecured.filter(|it| project(it) == Some(from.project())))
            }
            Self::Unsecured => {
                chosen.sets.extend(all().take_while(|it| it.0.is_none()).map(|it| it.1))
            }
            Self::Admitting { source, service, .. } => {
                let admits = |own, groups: &[Id]| {
                    let other = RemoteEndpoint { address: source, groups };
                    tenant.rules.allow(own, Direction::Ingress, other, service)
                };
                let (groups, has_wire) = (
                    tenant.groups_of(sender, sender, source),
                    tenant.wire(from.network()).is_some(),
                );
                let needs_copy = |own: Option<_>| {
                    own.is_none_or(|it| admits(it, &groups))
                        && !(has_wire && own.is_none_or(|it| admits(it, &[])))
                };
                chosen.sets.extend(all().filter(|it| needs_copy(it.0)).map(|it| it.1));
            }
            Self::All => chosen.sets.extend(all().map(|it| it.1)),
        }
        let others = |set: &&BTreeSet<_>| {
            set.len() - usize::from(from.receiver().is_some_and(|it| set.contains(&it)))
        };
        chosen.count = chosen.sets.iter().map(others).sum::<usize>() + chosen.single.iter().len();
        let is_limited = matches!(self, Self::Admitting { is_discovery: true, .. });
        match chosen.count {
            0 => Err(DropReason::NoReceiver),
            count if is_limited && count > MAX_DISCOVERY_RECEIVERS => {
                Err(DropReason::TooManyReceivers)
            }
            _ => Ok(chosen),
        }
    }
}

impl fmt::Display for Audience {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Port(_) => "one port of the network",
            Self::Unsecured => "the network's ports without port security",
            Self::OwnUnsecured => "its project's ports without port security on the network",
            Self::Admitting { .. } => "each port of the network whose security groups admit it",
            Self::All => "every port of the network",
        })
    }
}

impl Chosen<'_> {
    /// Sorted by host, and then by port.
    pub fn receivers(&self) -> Vec<Receiver> {
        let mut all = Vec::with_capacity(self.count);
        all.extend(self.sets.iter().copied().flatten().filter(|it| it.port != self.sender.id()));
        all.extend(self.single);
        if let Some(own) = self.sender.community() {
            all.retain(|it| self.tenant.ports.get(it.port).is_some_and(|it| !it.is_apart(own)));
        }
        // Each set is sorted already, and a stable sort merges such runs.
        all.sort();
        all
    }
}
