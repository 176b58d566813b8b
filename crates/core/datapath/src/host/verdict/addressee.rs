//! The last check before a VM's device: a port with port security gets unicast only for its addresses and pairs.
//!
//! A MAC in a guest's cache, or a route's next hop, may lead to a port long after it was meant for another.

use meshgate_model::ObjectRef;

use super::Target;
use crate::{
    DropReason,
    host::{broadcast::Traffic, view::Frame},
    pipeline::{CtState, View},
};

/// A local port that may have the frame in hand. Only [`Target::vm`] makes one.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Addressee(ObjectRef);

impl Addressee {
    pub fn port(self) -> ObjectRef {
        self.0
    }
}

impl Target {
    /// The device of the port that `view` shows. A frame that has not passed the pipeline has no `ct_state`.
    #[inline]
    pub fn vm(
        (port, view): (ObjectRef, &View),
        frame: &Frame,
        ct_state: Option<&CtState>,
    ) -> Result<Self, DropReason> {
        let link = frame.link.ok_or(DropReason::Malformed)?;
        let destination = match ct_state.zip(frame.packet()) {
            _ if !view.port.port_security => None,
            Some((ct_state, packet)) => Some(ct_state.vm_address(packet.destination())),
            None if link.destination.is_group() => None,
            None => match Traffic::of(view, link, frame)? {
                Traffic::Ruled(meta, _) | Traffic::LaterFragment(meta) => {
                    Some(meta.key.destination)
                }
                // ARP, neighbour discovery and DHCP know a guest by its MAC.
                _ => None,
            },
        };
        match destination.is_none_or(|it| view.may_have(it)) {
            true => Ok(Self::Vm(Addressee(port))),
            false => Err(DropReason::NotItsAddress),
        }
    }
}
