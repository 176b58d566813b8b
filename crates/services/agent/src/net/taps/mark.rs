//! A note on a VM's device that an agent has seen how its guest came there.
//!
//! An agent whose run folder was emptied cannot otherwise tell a guest that never left from one that has
//! just migrated in. The note is the device's alias, so it lasts exactly as long as the device does.

use std::{
    collections::BTreeMap,
    io,
    num::NonZeroU32,
    sync::{
        Arc,
        mpsc::{self, Sender},
    },
    thread,
};

use meshgate_model::ObjectRef;

use crate::net::routes::Kernel;

/// It names the device's id, which changes when another hypervisor opens the same TAP.
pub(super) fn alias(device: NonZeroU32) -> String {
    format!("meshgate: guest {device} has arrived")
}

/// An attached device, with a netlink socket in its namespace.
pub(super) type Handle = (Arc<Kernel>, u32);

/// Writes marks from a thread of its own, because netlink can block.
pub(super) struct Marks {
    handles: BTreeMap<ObjectRef, Handle>,
    queue: Sender<(Handle, NonZeroU32)>,
}

impl Marks {
    pub fn start() -> io::Result<Self> {
        let (queue, queued) = mpsc::channel::<(Handle, NonZeroU32)>();
        thread::Builder::new().name("device-mark".into()).spawn(move || {
            for ((kernel, ifindex), device) in queued {
                // Without its mark, a guest only waits for a relay after a loss of state.
                if let Err(error) = kernel.set_alias(ifindex, alias(device)) {
                    tracing::info!(ifindex, %error, "cannot mark a device");
                }
            }
        })?;
        Ok(Self { handles: BTreeMap::new(), queue })
    }

    pub fn attach(&mut self, port: ObjectRef, handle: Handle) {
        self.handles.insert(port, handle);
    }

    pub fn detach(&mut self, port: ObjectRef) {
        self.handles.remove(&port);
    }

    pub fn write(&self, port: ObjectRef, device: NonZeroU32) {
        if let Some(handle) = self.handles.get(&port) {
            let _ = self.queue.send((handle.clone(), device));
        }
    }
}
