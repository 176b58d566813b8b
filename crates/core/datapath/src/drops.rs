//! Why a packet goes no further. One list feeds the counters, `trace` and the tests.

macro_rules! reasons {
    ($($(#[$doc:meta])* $variant:ident = $name:literal,)*) => {
        /// Why a packet was dropped.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum DropReason {
            $($(#[$doc])* $variant,)*
        }

        impl DropReason {
            /// Every reason.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// The label in metrics and traces.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

reasons! {
    /// A frame from a VM or the outside failed its checks.
    Malformed = "malformed",
    /// A datagram from another agent failed its checks.
    MalformedTunnel = "malformed_tunnel",
    /// It would open a flow or change its state, but its TCP, UDP or ICMP checksum is wrong.
    BadChecksum = "bad_checksum",
    /// Neither IPv4 nor ARP, or a protocol that cannot be translated.
    Unsupported = "unsupported",
    /// Its destination is a group by its MAC address or by its IP address, but not by both.
    NotUnicast = "not_unicast",
    /// It has a VLAN tag that its port may not use.
    UnknownVlan = "unknown_vlan",
    /// It is a broadcast or a multicast, and no other port of the network may receive it.
    NoReceiver = "no_receiver",
    /// Its port or its tenant has had as many copies made as it may.
    CopyBudget = "copy_budget",
    /// It is of a discovery protocol, such as mDNS, and would reach too many ports.
    TooManyReceivers = "too_many_receivers",
    /// It is a DHCP server's or an IPv6 router's message, from a port with port security.
    RogueServer = "rogue_server",
    /// It announces an address, and its port has done that too often.
    ClaimDamped = "claim_damped",
    /// The authentication tag is wrong.
    Forged = "forged",
    /// This agent lacks the key that it names, because one of the two has missed a rotation.
    NoKey = "no_key",
    /// The agent that it came from, or is for, has been retired.
    Retired = "retired",
    /// It was seen before, or is too old to tell.
    Replayed = "replayed",
    /// This agent does not hold the tenant.
    UnknownTenant = "unknown_tenant",
    /// The tenant uses a feature that this agent is too old to understand. Upgrade it.
    UnreadableConfig = "unreadable_config",
    /// This agent has rebooted or was erased by a restore, and its config may allow what the tenant forbids.
    Outdated = "outdated",
    /// This host lacks a change that took a permission away, which its sender has.
    LacksChange = "lacks_change",
    /// Its sender's host lacks such a change, which this agent has had for seconds.
    BelowFloor = "below_floor",
    /// The config forbids it at the other end, whose host lacks that change in an outage of the control plane.
    StalePeer = "stale_peer",
    /// It is from another project, and this host has heard no relay for 3 s, nor a gateway that lacks one too.
    CutOff = "cut_off",
    /// The port is not bound here.
    NotHere = "not_here",
    /// The port that sent it is unknown, or has been deleted.
    UnknownSource = "unknown_source",
    /// A port, network or router on its way is down.
    AdminDown = "admin_down",
    /// Its source address is not the port's.
    Spoofed = "spoofed",
    /// It has come to a port with port security, and its destination is none of that port's addresses or pairs.
    NotItsAddress = "not_its_address",
    /// It came from the outside with a source that is inside: in a public pool, or the tenant's own.
    InsideSource = "inside_source",
    /// No bound port has its destination address.
    NoSuchAddress = "no_such_address",
    /// A router has no route for it.
    NoRoute = "no_route",
    /// Its time to live ran out, or it met a routing loop.
    TtlExpired = "ttl_expired",
    /// It exceeds the next network's MTU.
    TooBig = "too_big",
    /// No egress rule allows it.
    EgressDenied = "egress_denied",
    /// No ingress rule allows it.
    IngressDenied = "ingress_denied",
    /// The load balancer has no listener for its protocol and port.
    NoListener = "no_listener",
    /// Its source is in none of the listener's `allowed_cidrs`.
    SourceNotAllowed = "source_not_allowed",
    /// No member of the listener's pool can take a new connection.
    NoMember = "no_member",
    /// The listener has as many connections as it may.
    ConnectionLimit = "connection_limit",
    /// It belongs to no known connection, and cannot open one.
    NoFlow = "no_flow",
    /// It may belong to a connection whose state was lost.
    Unconfirmed = "unconfirmed",
    /// The port, address or route that its connection relied on is gone.
    FlowCut = "flow_cut",
    /// A later fragment whose first fragment was not passed.
    OrphanFragment = "orphan_fragment",
    /// The VM has as many flows as it may.
    FlowQuota = "flow_quota",
    /// The VM has as many half-open flows as it may.
    HalfOpenQuota = "half_open_quota",
    /// The tenant has its share of the host's flow table.
    TableFull = "table_full",
    /// The VM has no free NAT port for this destination.
    NatExhausted = "nat_exhausted",
    /// The VM has no floating IP, and its router offers no source NAT.
    NoPublicAddress = "no_public_address",
    /// Once translated, it would have the tuple of another of the VM's connections.
    TupleTaken = "tuple_taken",
    /// The port does not own the public address or port.
    NotOwner = "not_owner",
    /// A restore took this public address from another tenant, and it rests before it is used again. Or
    /// the packet is a fragment, and its identification rests. Or it answers a floating IP's former VM.
    HoldDown = "hold_down",
    /// It would open a connection from a host that its VM has left since.
    StaleBinding = "stale_binding",
    /// A gateway will not carry it to or from the underlay, the control plane or a special address, nor to an external
    /// network that its project may not use.
    Protected = "protected",
    /// The gateway is not enrolled, or cannot prove its config current.
    OutOfService = "out_of_service",
    /// It is for the host's proxy, which is not running or does not keep up.
    NoProxy = "no_proxy",
    /// This host has no working device for the physical network that its network is bridged to.
    NoPhysicalNetwork = "no_physical_network",
    /// Its port or its tenant has sent the proxy its share of frames.
    ProxyQuota = "proxy_quota",
    /// No gateway is known.
    NoGateway = "no_gateway",
    /// It has been passed on once, or would go back to where it came from.
    AlreadyForwarded = "already_forwarded",
    /// It had to wait, and there was no room.
    HoldFull = "hold_full",
    /// It waited for this agent for more than 1 s, or for 100 ms while that was busy.
    Overdue = "overdue",
    /// It would open a connection, and this agent has fallen behind.
    Overloaded = "overloaded",
    /// Its two ports are on one private VLAN, and neither is promiscuous or in the other's community.
    Isolated = "isolated",
    /// Its port, floating IP or router is over a limit of its QoS policy, and its queue is full.
    QosLimit = "qos_limit",
    /// Its path through the underlay is full.
    Congested = "congested",
    /// It may have been in the underlay for seconds.
    TooOld = "too_old",
    /// It may be a replay, and its sender has not answered the challenge that would tell.
    Unproved = "unproved",
}

/// How many packets were dropped, by reason.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DropCounts([u64; DropReason::ALL.len()]);

impl Default for DropCounts {
    fn default() -> Self {
        Self([0; DropReason::ALL.len()])
    }
}

impl DropCounts {
    /// Counts one drop.
    pub fn count(&mut self, reason: DropReason) {
        self.0[reason as usize] += 1;
    }

    /// The count for one reason.
    pub fn get(&self, reason: DropReason) -> u64 {
        self.0[reason as usize]
    }

    /// Every reason with its count.
    pub fn iter(&self) -> impl Iterator<Item = (DropReason, u64)> + '_ {
        DropReason::ALL.iter().copied().zip(self.0)
    }
}
