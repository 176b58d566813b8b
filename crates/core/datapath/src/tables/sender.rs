//! What a tenant's tables say of the sender of a packet.

use meshgate_model::Id;

use super::{PortEntry, Tenant};
use crate::DropReason;

impl Tenant {
    /// A port that the present config lets send. It must be bound, and up with its network.
    #[inline]
    pub fn sender(&self, id: Id) -> Result<PortEntry<'_>, DropReason> {
        let port = self.ports.get(id).filter(|it| it.is_bound());
        let port = port.ok_or(DropReason::UnknownSource)?;
        self.mtu(port.network()).filter(|_| port.is_up()).ok_or(DropReason::AdminDown)?;
        Ok(port)
    }
}

/// How the config of a packet's sender compares with this host's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lag {
    Ahead,
    Level,
    /// It lacks changes, but none that took a permission away.
    Behind,
    Stale,
}
