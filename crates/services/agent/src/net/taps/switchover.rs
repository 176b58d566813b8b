//! Whether an imported port's device is still Neutron's.
//!
//! Being in a bridge does not tell. A new device is in none until Neutron's switch has heard of it, and libvirt puts
//! a switched guest's into its old one at each start of that guest or of libvirt. So a switch-over is
//! [saved with the port](meshgate_model::PortDetail::is_switched). Until then, only a mark on its device shows it.

use std::collections::BTreeMap;

use super::filter;
use crate::net::routes::{Kernel, Link};

/// The mark is the device's group.
const SWITCHED: u32 = 77;

/// Whose an imported port's device is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Neutron,
    /// It is in no bridge, and is served. But Neutron's switch may yet take it.
    Unsettled,
    Meshgate,
}

/// What is known beside the device's own state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Evidence {
    None,
    /// Neutron's switch has had the time to take it.
    Settled,
    /// Its port has been switched over.
    Switched,
}

/// The index of each wanted device that was last seen in a bridge, by name.
#[derive(Default)]
pub(super) struct Switchover(BTreeMap<String, u32>);

impl Switchover {
    /// A device has been switched if it has left a bridge, or has settled outside any. It is then marked, and taken out.
    pub fn judge(&mut self, kernel: &Kernel, link: &Link, evidence: Evidence) -> Side {
        let has_left = self.0.remove(&link.name) == Some(link.index);
        // The way back to Neutron removes the filter, and leaves the mark.
        let is_switched = evidence == Evidence::Switched
            || link.group == SWITCHED && filter::is_on(kernel, link.index)
            || !link.is_bridged && (has_left || evidence == Evidence::Settled);
        if is_switched {
            take(kernel, link);
            Side::Meshgate
        } else if link.is_bridged {
            self.0.insert(link.name.clone(), link.index);
            Side::Neutron
        } else {
            Side::Unsettled
        }
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&str) -> bool) {
        self.0.retain(|name, _| is_wanted(name));
    }
}

/// Marks a device as switched over, and takes it out of its bridge.
pub(super) fn take(kernel: &Kernel, link: &Link) {
    if link.group != SWITCHED
        && let Err(error) = kernel.set_group(link.index, SWITCHED)
    {
        tracing::warn!(device = link.name, %error, "cannot mark it as switched over");
    }
    if link.is_bridged
        && let Err(error) = kernel.leave_bridge(link.index)
    {
        tracing::error!(device = link.name, %error, "it is in its old bridge again; take it out");
    }
}
