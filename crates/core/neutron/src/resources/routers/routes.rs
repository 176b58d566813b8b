//! Static routes, set as a whole list or added and removed one by one.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{Id, Route};

use crate::{
    Edit, Error, Tenant,
    http::{Field, Result},
    resources::action::Arguments,
    state::{Key, Router},
};

/// A router is one record, which each edit sends to the tenant's hosts.
const MAX_ROUTES: usize = 4096;
/// A host weighs each of them for each packet.
const MAX_NEXT_HOPS: usize = 32;

pub fn read(field: Field<'_>) -> Result<Route> {
    let fields = field.object(&["destination", "nexthop"])?;
    let destination = fields.require("destination")?.cidr()?;
    let route = Route { destination, nexthop: fields.require("nexthop")?.address()? };
    if destination.addr().is_ipv4() != route.nexthop.is_ipv4() {
        return Err(invalid(&route, "the two have different IP versions"));
    }
    Ok(route)
}

/// Reads the `routes` attribute.
pub(super) fn replace(edit: &Edit<'_>, router: Id, field: Field<'_>) -> Result<Vec<Route>> {
    let routes = field.set(MAX_ROUTES, read)?;
    routes.iter().try_for_each(|route| check_nexthop(edit, router, route))?;
    check_list(&routes)?;
    Ok(routes)
}

/// `add_extraroutes`. A route that exists already is no error.
pub fn add(edit: &mut Edit<'_>, id: Id, given: Arguments<'_>) -> Result<()> {
    let mut router: Router = edit.copy(id)?;
    let mut known: BTreeSet<_> = router.object.routes.iter().copied().collect();
    for route in read_list(given)?.into_iter().filter(|&route| known.insert(route)) {
        check_nexthop(edit, id, &route)?;
        router.object.routes.push(route);
    }
    check_list(&router.object.routes)?;
    edit.put(id, router);
    Ok(())
}

/// `remove_extraroutes`. A route that does not exist is no error.
pub fn remove(edit: &mut Edit<'_>, id: Id, given: Arguments<'_>) -> Result<()> {
    let unwanted: BTreeSet<_> = read_list(given)?.into_iter().collect();
    let mut router: Router = edit.copy(id)?;
    router.object.routes.retain(|route| !unwanted.contains(route));
    edit.put(id, router);
    Ok(())
}

fn read_list(given: Arguments<'_>) -> Result<Vec<Route>> {
    given.body.wrapped("router")?.only(&["routes"])?.require("routes")?.list(MAX_ROUTES, read)
}

fn check_nexthop(tenant: &Tenant, router: Id, route: &Route) -> Result<()> {
    let subnet = tenant.connected_subnet(router, route.nexthop.into());
    if !subnet.is_some_and(|(_, subnet)| subnet.admits(route.nexthop)) {
        return Err(invalid(route, "the nexthop is not connected with router"));
    }
    if tenant.ids(Key::Interface(router, route.nexthop)).next().is_some() {
        return Err(invalid(route, "the nexthop is used by router"));
    }
    Ok(())
}

fn check_list(routes: &[Route]) -> Result<()> {
    if routes.len() > MAX_ROUTES {
        let message = format!("The number of routes exceeds the maximum {MAX_ROUTES}.");
        return Err(Error::new(400, "RoutesExhausted", message));
    }
    let mut next_hops = BTreeMap::new();
    for route in routes {
        let count: &mut usize = next_hops.entry(route.destination).or_default();
        *count += 1;
        if *count > MAX_NEXT_HOPS {
            return Err(invalid(
                route,
                &format!("a destination may have {MAX_NEXT_HOPS} next hops"),
            ));
        }
    }
    Ok(())
}

fn invalid(Route { destination, nexthop }: &Route, reason: &str) -> Error {
    let message = format!("Invalid format for routes: {destination} via {nexthop}, {reason}.");
    Error::new(400, "InvalidRoutes", message)
}
