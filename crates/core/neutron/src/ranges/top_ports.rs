//! Keeps each router's [`unused_top_ports`](meshgate_model::Router::unused_top_ports) true.
//!
//! Ranges are granted from the bottom, and just after a restore from the top. So most tenants have never
//! given up the ports that are granted then, and no server can still be answering on them.

use meshgate_model::{Format, NatRange};

use super::addresses::NO_ROUTER;
use crate::{
    Edit,
    state::{RetiredRanges, Router},
};

/// It falls in steps, since each is a change for all the tenant's hosts.
const MOST: u16 = 1 << 15;
const STEP: u16 = 1 << 12;

/// For a new router. An API server of the first format would not lower it.
pub(crate) fn unused_top_ports(edit: &Edit<'_>) -> u16 {
    let retired = edit.all::<RetiredRanges>().flat_map(|(_, retired)| &retired.ranges);
    // A floating IP's address has no range until all its ports have rested, and the count covers no such address.
    let retired = retired.filter(|range| range.router != NO_ROUTER);
    if edit.cloud.format() < Format::SECOND { 0 } else { ports_above(retired) }
}

/// A VM gives up these ranges.
pub(super) fn note_release(edit: &mut Edit<'_>, ranges: &[NatRange]) {
    let unused = ports_above(ranges.iter());
    if unused == MOST {
        return;
    }
    let routers = edit.all::<Router>().filter(|(_, it)| it.object.unused_top_ports > unused);
    for (id, mut router) in Vec::from_iter(routers.map(|(id, it)| (id, it.clone()))) {
        router.object.unused_top_ports = unused;
        edit.put(id, router);
    }
}

fn ports_above<'a>(ranges: impl Iterator<Item = &'a NatRange>) -> u16 {
    ranges.map(|range| (u16::MAX - range.last) / STEP * STEP).fold(MOST, u16::min)
}
