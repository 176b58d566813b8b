//! A gateway: the datapath between the outside and the tunnel.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use anyhow::Context;
use ipnet::{IpNet, Ipv4Net};
use meshgate_datapath::{
    Arrival,
    gateway::{Gateway, GatewaySettings, GatewaySink, UplinkState, Withdrawal},
};
use meshgate_model::{HostId, TenantId, Trust, Version};
use meshgate_wire::{
    admin::{Counters, Trace, TraceQuery},
    packet::Ipv4,
    stream::{FromAgent, Update, Want},
};
use mio::Registry;

use super::{Edge, Inspect, Origin, Role, Uplink};
use crate::{
    Args,
    folders::Folders,
    lab::Rings,
    net::{Losses, Outside, Source, Traffic, UplinkCheck, Verdict},
    worker::Freshness,
};

/// RFC 1918 and RFC 6598.
const PRIVATE_RANGES: [Ipv4Net; 4] = [
    Ipv4Net::new_assert(Ipv4Addr::new(10, 0, 0, 0), 8),
    Ipv4Net::new_assert(Ipv4Addr::new(172, 16, 0, 0), 12),
    Ipv4Net::new_assert(Ipv4Addr::new(192, 168, 0, 0), 16),
    Ipv4Net::new_assert(Ipv4Addr::new(100, 64, 0, 0), 10),
];

/// How often the verdict of the uplink check is fetched.
const UPLINK_POLL: Duration = Duration::from_millis(50);

pub struct GatewayShell {
    gateway: Gateway,
    outside: Outside,
    read_losses: Losses,
    trust: Trust,
    tun_gone: bool,
    /// The check, and when its verdict is next fetched.
    uplink_check: Option<(UplinkCheck, Duration)>,
    uplink_verdict: Verdict,
    /// The state that was last logged, so that only changes are.
    withdrawal: Option<Withdrawal>,
}

struct Outputs<'a> {
    outside: &'a mut Outside,
    uplink: &'a mut Uplink,
}

impl GatewayShell {
    pub fn open(args: &Args, folders: &Folders, registry: &Registry) -> anyhow::Result<Self> {
        let protected = protected(args);
        tracing::info!(?protected, "tenants cannot reach these; --protect sets them");
        let downtime = folders.downtime();
        let (name, seed) = (args.name.clone(), rand::random());
        let hold_down = Duration::from_millis(args.hold_down_ms.into());
        let settings = GatewaySettings { name, seed, protected, downtime, hold_down };
        let outside = Outside::open(args, folders, registry)?;
        let tun = args.outside_tun.as_ref().filter(|_| !args.no_uplink_check);
        let check = tun.map(|tun| UplinkCheck::start(tun, &args.uplink_check)).transpose();
        let check = check.context("cannot watch the uplink; --no-uplink-check does without")?;
        Ok(Self {
            gateway: Gateway::new(settings, folders.peers()?)
                .with_fences(folders.fences()?)
                .with_saved_record(folders.nat_record()?),
            outside,
            read_losses: Losses::default(),
            trust: Trust::Empty,
            tun_gone: false,
            uplink_check: check.map(|check| (check, Duration::ZERO)),
            uplink_verdict: (UplinkState::Unchecked, String::new()),
            withdrawal: None,
        })
    }

    fn poll_uplink_check(&mut self, now: Duration) {
        let Some((check, due)) = self.uplink_check.as_mut().filter(|(_, due)| *due <= now) else {
            return;
        };
        *due = now + UPLINK_POLL;
        let (public, destination) =
            (self.gateway.any_public_address(), self.outside.last_destination());
        self.uplink_verdict = check.exchange(Traffic { public, destination });
        self.gateway.set_uplink(self.uplink_verdict.0);
    }

    fn log_withdrawal(&mut self, now: Duration) {
        let withdrawal = self.gateway.withdrawal(now);
        if std::mem::replace(&mut self.withdrawal, withdrawal) != withdrawal {
            match withdrawal {
                Some(why) => tracing::warn!("{}", self.explain(why)),
                None => tracing::info!("back in service"),
            }
        }
    }

    fn explain(&self, withdrawal: Withdrawal) -> String {
        match withdrawal {
            Withdrawal::Uplink => format!("withdrawn, no uplink: {}", self.uplink_verdict.1),
            Withdrawal::NoRelay => "withdrawn: it hears no relay, and another gateway does".into(),
            Withdrawal::Stale => {
                "withdrawn: its config is stale, and another gateway's is newer".into()
            }
        }
    }
}

/// A gateway is not told where the store, the API servers or every host are. Unless the operator
/// says, it takes them to be in the same private range as itself and its relays.
fn protected(args: &Args) -> Vec<IpNet> {
    let known: Vec<_> = args.relays.iter().chain([&args.tunnel]).map(SocketAddr::ip).collect();
    let mut protected = args.protect.clone();
    if protected.is_empty() {
        let ranges = PRIVATE_RANGES.into_iter().map(IpNet::V4);
        protected.extend(ranges.filter(|range| known.iter().any(|ip| range.contains(ip))));
    }
    protected.extend(known.into_iter().map(IpNet::from));
    IpNet::aggregate(&protected)
}

impl Role for GatewayShell {
    fn apply(&mut self, update: &Update<'_>, now: Duration, uplink: &mut Uplink) {
        self.gateway.apply(update, now, &mut Outputs { outside: &mut self.outside, uplink });
    }

    fn set_trust(&mut self, trust: Trust) {
        self.trust = trust;
        self.gateway.set_trust(if self.tun_gone { Trust::Empty } else { trust });
    }

    fn heard_relay(&mut self, freshness: Freshness, now: Duration) {
        self.gateway.heard_relay(freshness.staleness, now);
        self.log_withdrawal(now);
    }

    fn edge(&mut self, _: Source, _: Duration) -> Option<Edge> {
        Some(match &self.outside {
            Outside::Socket(socket) => Edge::Socket(socket.handle()),
            Outside::Tun(tun) => Edge::Device(0, tun.device.clone()),
        })
    }

    fn on_device_failure(&mut self, _: usize, error: &io::Error, _: Duration) {
        // Hosts stop choosing a gateway that does not answer their probes.
        tracing::error!(%error, "the TUN device is gone; out of service until restarted");
        self.tun_gone = true;
        self.set_trust(self.trust);
    }

    fn rings(&mut self) -> Option<&mut Rings> {
        self.outside.rings()
    }

    fn receive(&mut self, origin: Origin, bytes: &mut [u8], arrival: Arrival, uplink: &mut Uplink) {
        let Self { gateway, outside, .. } = self;
        if let Origin::Guests(from) = origin
            && !outside.accept(from, bytes, gateway.invites_traffic(arrival.now))
        {
            return;
        }
        let mut out = Outputs { outside, uplink };
        match origin {
            Origin::Tunnel(from) => gateway.from_tunnel(from, bytes, arrival, &mut out),
            Origin::Guests(_) | Origin::Device(_) => gateway.from_outside(bytes, arrival, &mut out),
        }
    }

    fn read_losses(&mut self) -> &mut Losses {
        &mut self.read_losses
    }

    fn next_deadline(&self) -> Option<Duration> {
        let poll = self.uplink_check.as_ref().map(|&(_, due)| due);
        self.gateway.next_deadline().into_iter().chain(poll).min()
    }

    fn on_timer(&mut self, now: Duration, uplink: &mut Uplink) {
        self.poll_uplink_check(now);
        self.gateway.on_timer(now, &mut Outputs { outside: &mut self.outside, uplink });
        self.log_withdrawal(now);
    }

    fn flush(&mut self) {
        self.outside.flush();
    }
}

impl Inspect for GatewayShell {
    fn id(&self) -> Option<HostId> {
        self.gateway.id()
    }

    fn why_out_of_service(&self) -> Option<&'static str> {
        if self.tun_gone {
            Some("the TUN device was deleted; restart the agent")
        } else if self.trust == Trust::Empty {
            Some("waiting for config from a relay")
        } else if self.id().is_none() {
            Some("no gateway is enrolled under this name")
        } else {
            (!self.gateway.in_service()).then_some(
                "its config may be older than before it rebooted; waiting for the store's leader, \
                 all relays, or other gateways to confirm it",
            )
        }
    }

    fn why_unhealthy(&self, now: Duration) -> Option<String> {
        let withdrawal = || self.gateway.withdrawal(now).map(|why| self.explain(why));
        self.why_out_of_service().map(str::to_owned).or_else(withdrawal)
    }

    fn versions(&self) -> Vec<(TenantId, Version)> {
        self.gateway.versions().collect()
    }

    fn has_unreadable_config(&self) -> bool {
        self.gateway.has_unreadable_config()
    }

    fn counters(&mut self, _: Duration) -> Counters {
        let mut counters = self.gateway.counters();
        self.outside.losses().report(&mut counters);
        self.read_losses.report(&mut counters);
        counters
    }

    fn trace(&mut self, query: &TraceQuery, _: Duration) -> Trace {
        self.gateway.trace(query)
    }
}

impl GatewaySink for Outputs<'_> {
    fn tunnel(&mut self, to: SocketAddr, header: &[u8], payload: &[u8]) {
        self.uplink.tunnel.send(to, header, payload);
    }

    fn outside(&mut self, packet: Ipv4<&[u8]>) {
        self.outside.send(packet);
    }

    fn want(&mut self, want: Want) {
        self.uplink.requests.push(FromAgent::Want(want));
    }
}
