//! Makes the fleet of a new epoch what the operator says it is.
//!
//! An epoch opens once every enrolled gateway has confirmed it. That is only safe if every gateway that runs is
//! enrolled, and a backup or an old disk cannot show that. Only the operator can.

use std::collections::BTreeMap;

use meshgate_model::{Change, Epoch, Host, Object, TenantId};
use meshgate_neutron::{Draft, Edit, Error, Tenant};

use super::{addresses::Addresses, hosts};
use crate::{RequestContext, Settings, View};

/// An entry of a fleet file.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct InService {
    /// Which agent.
    #[serde(flatten)]
    pub host: Host,
    /// What its certificate says. Any that says less is an earlier machine's.
    #[serde(default)]
    pub retirements: u32,
}

/// The names that [`set_fleet`] has enrolled and retired. One that another machine has taken is in both.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FleetChanges {
    /// Their certificates stay good.
    pub enrolled: Vec<String>,
    /// Their certificates are revoked.
    pub retired: Vec<String>,
}

/// Refuses a list that [`set_fleet`] could not enrol.
pub fn check_fleet(agents: &[InService]) -> Result<(), Error> {
    let mut by_name = BTreeMap::new();
    for entry @ InService { host: agent, .. } in agents {
        let named =
            |error: Error| Error::bad_request(format!("{:?}: {}", agent.name, error.message));
        hosts::check(agent).map_err(named)?;
        if by_name.insert(&agent.name, entry).is_some_and(|other| other != entry) {
            return Err(Error::bad_request(format!("{} is listed in two ways.", agent.name)));
        }
    }
    Ok(())
}

/// Enrols those of `agents` that the whole `tenants` lack as they begin `epoch`, and retires all others.
/// The fleet comes first among them, if there is one. `secret` becomes its key if there is none.
pub fn set_fleet(
    tenants: &mut Vec<Change>,
    agents: &[InService],
    epoch: Epoch,
    (secret, unix_seconds): (u128, u64),
) -> Result<FleetChanges, Error> {
    if tenants.first().is_none_or(|first| first.tenant != TenantId::FLEET) {
        if agents.is_empty() {
            return Ok(FleetChanges::default());
        }
        tenants.insert(0, Change { tenant: TenantId::FLEET, ..Change::default() });
    }
    let (whole, mut fleet) = (&mut tenants[0], Tenant::new(TenantId::FLEET));
    fleet.apply(whole).map_err(|error| Error::unavailable(error.to_string()))?;
    let (view, settings) = (&View::default(), &Settings::default());
    let context = RequestContext { view, settings, random: &|| secret, unix_seconds, base_url: "" };
    let mut draft = Draft::begin(fleet, epoch);
    let mut addresses = Addresses::new(context, TenantId::FLEET, draft.version());
    let changes = draft.attempt(&context, &mut addresses, |edit| reconcile(edit, view, agents))?;
    if let (_, Some(change)) = draft.finish() {
        let records = std::mem::take(&mut whole.records).into_iter().chain(change.records);
        let records = BTreeMap::from_iter(records).into_iter().filter(|(_, it)| it.is_some());
        (whole.head, whole.records) = (change.head, records.collect());
    }
    Ok(changes)
}

fn reconcile(
    fleet: &mut Edit<'_>,
    view: &View,
    agents: &[InService],
) -> Result<FleetChanges, Error> {
    let mut missing = BTreeMap::from_iter(agents.iter().map(|it| (it.host.name.as_str(), it)));
    let known = fleet.all().filter_map(|(id, object)| match object {
        Object::Host(host) => Some((id.into(), host.clone())),
        _ => None,
    });
    let mut retired = Vec::new();
    for (id, Host { name, tunnel, role, .. }) in Vec::from_iter(known) {
        let listed = missing.get(name.as_str());
        let turn = hosts::turn_of(fleet, &name, Epoch(0));
        if listed.is_some_and(|it| {
            (it.host.tunnel, it.host.role) == (tunnel, role) && it.retirements <= turn
        }) {
            missing.remove(name.as_str());
            continue;
        }
        // A name that is in service elsewhere has been retired since, and its later certificate must stay good.
        let since = if listed.is_some() { Epoch(0) } else { fleet.version().epoch() };
        hosts::retire(fleet, view, (id, &name), since);
        retired.push(name);
    }
    for it in missing.values() {
        hosts::revoke_below(fleet, &it.host.name, it.retirements);
    }
    let listed = Vec::from_iter(missing.values().map(|it| it.host.clone()));
    hosts::enrol(fleet, view, &listed, hosts::Earlier::Good)?;
    Ok(FleetChanges { enrolled: missing.into_keys().map(str::to_owned).collect(), retired })
}
