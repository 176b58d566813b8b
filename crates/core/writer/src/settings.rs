//! What an operator may choose.

use std::time::Duration;

use meshgate_neutron::{Quotas, ranges::RangeSizes};

/// One API server's settings.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Tells this process from the other API servers. Draw it at random.
    pub server: u64,
    /// How many writes a second one tenant may make here, and in one burst. Admins are exempt.
    pub writes_per_second: u32,
    /// How many bytes a second those writes may put into the store.
    pub stored_bytes_per_second: usize,
    /// How many bytes a second they may have the relays send, to all of the tenant's hosts together.
    pub sent_bytes_per_second: usize,
    /// How many writes of all tenants may wait here for the store. Moves are not counted.
    pub max_queued_writes: usize,
    /// How long a released address rests between tenants, after the last gateway has confirmed the
    /// release. A NAT range rests for as long, but for no more than 4 minutes.
    pub hold_down: Duration,
    /// How long an `Idempotency-Key` is remembered. Time without a store majority does not count.
    pub saved_reply_time: Duration,
    /// How old a tunnel key may get before its rotation begins.
    pub key_lifetime: Duration,
    /// A fingerprint of the authority that issued this server's certificate, or zero.
    pub authority: u64,
    /// The limits of a tenant that has none of its own.
    pub quotas: Quotas,
    /// The largest IP packet that the network between hosts carries.
    pub underlay_mtu: u16,
    /// The MTU of a new overlay that names none, if it is to be less than the tunnel's.
    pub overlay_mtu: Option<u16>,
    /// The domain that every port has a name in, without the final dot.
    pub dns_domain: String,
    /// The VLANs for provider networks that name none.
    pub vlan_ranges: Vec<meshgate_neutron::VlanRange>,
    /// How many NAT ports a VM gets.
    pub ranges: RangeSizes,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            server: 0,
            writes_per_second: 20_000,
            stored_bytes_per_second: 4 << 20,
            sent_bytes_per_second: 256 << 20,
            max_queued_writes: 8192,
            // A Linux server retransmits for 15.4 minutes before it gives up on a silent peer.
            hold_down: Duration::from_secs(20 * 60),
            saved_reply_time: Duration::from_secs(300),
            key_lifetime: Duration::from_secs(24 * 3600),
            authority: 0,
            quotas: Quotas::default(),
            underlay_mtu: 1500,
            overlay_mtu: None,
            dns_domain: meshgate_model::dns::DEFAULT_DOMAIN.into(),
            vlan_ranges: Vec::new(),
            ranges: RangeSizes::default(),
        }
    }
}
