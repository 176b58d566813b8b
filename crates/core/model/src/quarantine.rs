//! How long public addresses and ports stay in quarantine before they get a new owner.

use std::time::Duration;

use crate::Epoch;

/// The shortest hold-down that can be set.
pub const MIN_HOLD_DOWN: Duration = Duration::from_millis(500);

/// The quarantine of a NAT range, unless the hold-down is shorter. A UDP flow waits for replies for 180 s.
/// TCP needs no more, because a new connection does not accept the sequence numbers of an old one.
pub const RANGE_REST: Duration = Duration::from_secs(240);

/// The latest epochs whose quarantines are over. API servers time both from when every gateway had the epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClearedEpochs {
    /// Ports may have changed VMs within a tenant.
    pub ports: Epoch,
    /// Addresses may have changed tenants.
    pub addresses: Epoch,
}
