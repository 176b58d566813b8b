//! Whether an imported port's device is still Neutron's.
//!
//! Being in a bridge does not tell. A new device is in none until Neutron's switch has heard of it, and libvirt puts
//! a running guest's back into its old one at each restart. So a device that has been switched over is marked.

use std::collections::BTreeMap;

use super::filter;
use crate::net::routes::{Kernel, Link};

/// The mark is the device's group, which lasts as long as libvirt remembers its bridge.
const SWITCHED: u32 = 77;

/// The index of each wanted device that was last seen in a bridge, by name.
#[derive(Default)]
pub(super) struct Switchover(BTreeMap<String, u32>);

impl Switchover {
    /// A device has been switched if it has left a bridge, or if it `has_settled` outside any.
    pub fn is_ours(&mut self, kernel: &Kernel, link: &Link, has_settled: bool) -> bool {
        let has_left = self.0.remove(&link.name) == Some(link.index) && !link.is_bridged;
        // The way back to Neutron removes the filter, and leaves the mark.
        let is_marked = link.group == SWITCHED && filter::is_on(kernel, link.index);
        if !(is_marked || has_left || has_settled) {
            self.0.extend(link.is_bridged.then(|| (link.name.clone(), link.index)));
            return !link.is_bridged;
        }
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
        true
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&str) -> bool) {
        self.0.retain(|name, _| is_wanted(name));
    }
}
