//! A host: the datapath between its VMs and the tunnel.

mod guests;
mod name_misses;
mod name_watches;
mod physical;
mod proxy;
mod saved_meters;
mod stalls;
mod web;

use std::{
    io,
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use meshgate_datapath::{
    Arrival, BurstTunnel, Delayed, DropReason, FlowCursor, FlowPage, Host, Settings, Sink,
    VerdictCache, Wire,
    overload::{Authenticated, Clue, Load, Way},
};
use meshgate_model::{HostId, HostTag, ObjectRef, RangeRequest, Run, TenantId, Version};
use meshgate_wire::{
    admin::{Capture, Counters, ListenerMeter, Trace, TraceQuery, Traffic},
    digest::Digests,
    ledger::{Continuity, Meter},
    offload::{Burst, Tail},
    proxy::{Occupant, ProxyTrouble},
    stream::{Devices, FromAgent, Update, Want},
    tunnel::{HEADER_BYTES, Outgoing, PacketKey, Sealed, is_control},
    vm::VmDatagram,
};
use mio::Registry;

pub use self::{name_watches::WatchNews, physical::PhysicalDevices, proxy::Proxy};
use super::{Edge, Inspect, Origin, Role, Uplink, vms::Vms};
use crate::{
    Args,
    cache::Cache,
    clock,
    folders::Folders,
    lab::{Rings, VmSocket},
    net::{Losses, Source, Taps},
    worker::Freshness,
};

pub struct HostShell {
    host: Host,
    tag: HostTag,
    vms: Vms,
    read_losses: Losses,
    stalls: stalls::Stalls,
    saved_meters: saved_meters::SavedMeters,
}

struct Outputs<'a> {
    vms: &'a mut Vms,
    uplink: &'a mut Uplink,
    now: Duration,
}

impl HostShell {
    pub fn open(args: &Args, folders: &Folders, workers: &[Registry]) -> anyhow::Result<Self> {
        let vms = Vms::open(args, folders, workers)?;
        let (name, resolvers) = (args.name.clone(), args.dns_servers.clone());
        let settings = Settings {
            name,
            seed: rand::random(),
            clock_origin: SystemTime::UNIX_EPOCH
                .elapsed()
                .ok()
                .and_then(|it| it.checked_sub(clock::now())),
            resolvers,
            has_proxy: vms.proxy.is_some(),
            dns_domain: args.dns_domain.clone(),
        };
        let memory = folders.flow_memory(args.flow_table_mib << 20)?;
        let host = Host::new(settings, memory, folders.peers()?, clock::now())
            .with_claims(folders.claims()?)
            .with_bounds(folders.bounds()?)
            .with_meters(folders.meters()?);
        let table = host.continuity(clock::now()).table;
        // Nobody bills an emulated VM, and thousands of their hosts share a disk.
        let meter_file = args.taps.map(|_| folders.runtime_file(crate::folders::METERS));
        Ok(Self {
            host,
            tag: HostTag::of(&args.name),
            vms,
            read_losses: Losses::default(),
            stalls: Default::default(),
            saved_meters: saved_meters::SavedMeters::read(&folders.disk, table, meter_file),
        })
    }
}

impl Role for HostShell {
    const HAS_VMS: bool = true;

    fn set_current(&mut self, is_current: bool) {
        self.host.set_current(is_current);
        self.vms.proxy.iter_mut().for_each(|it| it.web.is_current = is_current);
    }

    fn hear_of_watches(&mut self, news: WatchNews, uplink: &mut Uplink) {
        let held = self.vms.proxy.as_mut().map(|it| it.watches.hear(news));
        held.into_iter()
            .flatten()
            .for_each(|lookup| self.look_up(lookup, crate::clock::now(), uplink));
    }

    fn use_paths(&mut self) {
        self.host.use_paths();
    }

    fn heard_relay(&mut self, freshness: Freshness, now: Duration) {
        if freshness.is_current {
            let waited = now.saturating_sub(freshness.received_at);
            self.host.heard_relay(
                freshness.staleness + waited,
                (freshness.revision, freshness.echo),
                now,
            );
            self.vms.on_config();
            if let Some(proxy) = &mut self.vms.proxy {
                proxy.misses.heard_relay(freshness.staleness + waited, now);
            }
        }
    }

    fn build_ahead(&mut self, update: &Update<'_>) -> bool {
        self.host.build_ahead(update)
    }

    fn apply(&mut self, update: &Update<'_>, now: Duration, uplink: &mut Uplink) {
        let mut out = Outputs { vms: &mut self.vms, uplink, now };
        // The relay client has checked the order of versions already, so this would be a bug.
        if let Err(error) = self.host.apply(update, now, &mut out) {
            tracing::error!(%error, "the datapath refused an update");
        }
        self.vms.taps.iter_mut().for_each(Taps::on_config);
        self.vms.proxy.iter_mut().for_each(|it| it.web.note_change(update.tenant));
        self.follow_guests(now, uplink);
    }

    fn edge(&mut self, source: Source, now: Duration) -> Option<Edge> {
        match source {
            Source::EdgeSocket => Some(Edge::Socket(self.vms.socket.as_ref()?.handle())),
            Source::Proxy => {
                let proxy = self.vms.proxy.as_mut()?;
                (proxy.stream.is_ready, proxy.web.stream.is_ready) = (true, true);
                None
            }
            Source::Device(number) if let Some((_, device)) = self.vms.physical.get(number) => {
                Some(Edge::Device(number, device.clone()))
            }
            Source::Device(number) => {
                let device = self.vms.taps.as_mut()?.readable(number)?;
                Some(Edge::Device(number, device))
            }
            _ => {
                self.vms.taps.as_mut()?.on_link_event(now);
                None
            }
        }
    }

    fn assign(&mut self, port: ObjectRef, worker: u8) {
        self.vms.taps.iter_mut().for_each(|taps| taps.assign(port, worker));
    }

    fn use_workers(&mut self, count: u8) {
        self.vms.taps.iter_mut().for_each(|taps| taps.use_workers(count));
    }

    fn on_device_failure(&mut self, number: usize, error: &io::Error, now: Duration) {
        self.vms.physical.on_failure(number, error, now);
        if let Some((port, taps)) = self.vms.port_of(number).zip(self.vms.taps.as_mut()) {
            taps.on_failure(port, error, now);
        }
    }

    fn rings(&mut self) -> Option<&mut Rings> {
        self.vms.socket.as_mut()?.rings()
    }

    fn owner(&self, origin: &Origin, bytes: &[u8]) -> Option<ObjectRef> {
        match *origin {
            Origin::Tunnel(_) | Origin::Authenticated(_) => {
                Sealed::parse(bytes).ok().map(|sealed| ObjectRef {
                    tenant: sealed.claimed().tenant,
                    id: sealed.claimed().destination.port,
                })
            }
            Origin::Guests(_) => VmDatagram::parse(bytes).map(|datagram| datagram.port),
            Origin::Device(number) if let Some((network, _)) = self.vms.physical.get(number) => {
                self.host.receiver_on_wire(network, bytes)
            }
            Origin::Device(number) => self.vms.port_of(number),
            Origin::Delayed(delayed) => Some(delayed.port),
        }
    }

    fn sort(&self, origin: &Origin, owner: ObjectRef, bytes: &[u8]) -> (Way, Clue) {
        let (way, frame) = match *origin {
            Origin::Authenticated(proof) if proof.is_data() => {
                (Way::ToPort, &bytes[HEADER_BYTES..])
            }
            Origin::Tunnel(_) | Origin::Authenticated(_) if is_control(bytes) => {
                (Way::Messages, &[][..])
            }
            Origin::Tunnel(_) | Origin::Authenticated(_) => (Way::ToPort, &[][..]),
            Origin::Guests(_) => {
                (Way::FromPort, VmDatagram::parse(bytes).map_or(&[][..], |it| it.frame))
            }
            Origin::Device(number) if self.vms.physical.get(number).is_some() => {
                (Way::ToPort, bytes)
            }
            Origin::Device(_) => (Way::FromPort, bytes),
            Origin::Delayed(delayed) => (delayed.way(), bytes),
        };
        (way, self.host.clue_of(owner, way, frame))
    }

    fn key_for(&mut self, sealed: &Sealed) -> Option<PacketKey> {
        self.host.key_for(sealed)
    }

    fn accept_tail(&mut self, head: &Sealed, count: u16) -> bool {
        self.host.accept_tail(head, count)
    }

    fn authenticate(
        &mut self,
        from: SocketAddr,
        datagram: &mut [u8],
        arrival: Arrival,
        uplink: &mut Uplink,
    ) -> Option<Authenticated> {
        let mut out = Outputs { vms: &mut self.vms, uplink, now: arrival.now };
        self.host.authenticate(from, datagram, arrival, &mut out)
    }

    fn new_cache(&mut self, max_entries: usize) -> Option<Box<VerdictCache>> {
        Some(self.host.new_cache(max_entries))
    }

    #[inline]
    fn swap_cache(&mut self, cache: &mut Option<Box<VerdictCache>>) {
        std::mem::swap(self.host.cache(), cache);
    }

    fn prefetch(&self) {
        self.vms.socket.iter().for_each(VmSocket::prefetch);
        self.host.prefetch(&Cache);
    }

    fn prefetch_tenants(&self, updates: &[Update<'_>]) {
        self.host.prefetch_tenants(updates, &Cache);
    }

    fn prefetch_for(&self, origin: &Origin, bytes: &[u8]) {
        if let Some(port) = self.owner(origin, bytes) {
            self.host.prefetch_port(port, &Cache);
        }
    }

    fn receive(&mut self, origin: Origin, bytes: &mut [u8], arrival: Arrival, uplink: &mut Uplink) {
        if matches!(origin, Origin::Device(_))
            && self.vms.taps.as_ref().is_some_and(Taps::has_guest_changes)
        {
            self.follow_guests(arrival.now, uplink);
        }
        let mut out = Outputs { vms: &mut self.vms, uplink, now: arrival.now };
        match origin {
            Origin::Tunnel(from) => self.host.from_tunnel(from, bytes, arrival, &mut out),
            Origin::Authenticated(proof) => {
                self.host.from_authenticated(proof, bytes, arrival, &mut out)
            }
            Origin::Delayed(delayed) => self.host.resume(delayed, bytes, arrival, &mut out),
            Origin::Guests(from) => self.receive_emulated(from, bytes, arrival, uplink),
            Origin::Device(number) if let Some((network, _)) = out.vms.physical.get(number) => {
                self.host.from_wire(network, bytes, arrival, &mut out)
            }
            Origin::Device(number) => {
                if let Some(port) = out.vms.port_of(number).filter(|_| !bytes.is_empty()) {
                    let (port, bytes) = self.host.demultiplex(port, bytes);
                    out.vms.captures.offer(port, bytes, arrival.now);
                    // A capture must see each segment of a burst.
                    let tail = Some(arrival.tail).filter(|_| !out.vms.captures.has(port));
                    let arrival = Arrival { tail: tail.unwrap_or_default(), ..arrival };
                    self.host.from_vm(port, bytes, arrival, &mut out);
                }
            }
        }
    }

    fn outputs(&self) -> u64 {
        self.host.stats().outputs()
    }

    fn is_overdue(&self, arrival: Arrival, is_new: bool) -> bool {
        self.host.is_overdue(arrival, is_new)
    }

    fn refuses_to_queue_new(&self, tenant: TenantId, arrival: Arrival) -> bool {
        self.host.refuses_to_queue_new(tenant, arrival)
    }

    fn load(&mut self) -> &mut Load {
        self.host.load()
    }

    fn note_lag(&mut self, oldest: Arrival) {
        self.host.note_lag(oldest);
    }

    fn read_losses(&mut self) -> &mut Losses {
        &mut self.read_losses
    }

    fn next_deadline(&self) -> Option<Duration> {
        let taps = self.vms.taps.as_ref().and_then(Taps::next_deadline);
        let proxy = self.vms.proxy.as_ref().and_then(|it| it.deadline());
        self.host
            .next_deadline()
            .into_iter()
            .chain(taps)
            .chain(proxy)
            .chain(self.vms.physical.retry_at)
            .min()
    }

    fn on_timer(&mut self, now: Duration, uplink: &mut Uplink) {
        if let Some(taps) = &mut self.vms.taps {
            taps.on_timer(now);
            if self.host.confirmed_at() > 0 {
                taps.on_confirmed_config();
            }
        }
        self.follow_guests(now, uplink);
        self.read_proxy(now, uplink);
        self.vms.proxy.iter_mut().for_each(|it| it.web.read(now));
        self.answer_misses(now);
        self.vms.physical.on_timer(now);
        self.host.on_timer(now, &mut Outputs { vms: &mut self.vms, uplink, now });
    }

    fn take_changed_devices(&mut self) -> Option<Devices> {
        if let Some(sightings) = self.host.take_sightings() {
            self.vms.set_sightings(sightings);
        }
        // Without its config, a host does not know which devices to look for.
        self.host.id()?;
        let mut devices = self.vms.take_changed_devices(|it| self.host.is_cut_off(it))?;
        devices.gateway = self.host.gateway();
        Some(devices)
    }

    fn flush(&mut self) {
        self.vms.socket.iter_mut().for_each(VmSocket::flush);
        if let Some(proxy) = &mut self.vms.proxy {
            proxy.stream.flush();
            proxy.web.tell(&self.host, &self.vms.placed);
        }
    }
}

impl Inspect for HostShell {
    fn id(&self) -> Option<HostId> {
        self.host.id()
    }

    fn why_out_of_service(&self) -> Option<&'static str> {
        self.id().is_none().then_some("waiting for a relay to say that this host is enrolled")
    }

    fn raise_floors(&mut self, floors: &[(TenantId, Version)]) {
        self.host.raise_floors(floors);
    }

    fn learn_revocations(&mut self, news: &[(TenantId, Version)]) {
        self.host.learn_revocations(news);
    }

    fn digests(&self) -> Vec<(TenantId, Digests)> {
        self.host.digests()
    }

    fn versions(&self) -> Vec<(TenantId, Version)> {
        self.host.versions().collect()
    }

    fn unreached_host(&self, now: Duration) -> Option<HostId> {
        self.host.unreached_host(now)
    }

    fn reaches_no_gateway(&self, now: Duration) -> bool {
        self.host.reaches_no_gateway(now)
    }

    fn is_hook_missing(&self) -> bool {
        self.vms.taps.as_ref().is_some_and(Taps::is_hook_missing)
    }

    fn is_physical_device_missing(&self) -> bool {
        self.vms.physical.missing() > 0
    }

    fn proxy_trouble(&self, now: Duration) -> ProxyTrouble {
        self.vms.proxy.as_ref().map(|proxy| proxy.trouble(now)).unwrap_or_default()
    }

    fn stalled_ports(&mut self, now: Duration) -> Vec<(ObjectRef, String)> {
        let devices = self.vms.taps.iter().flat_map(|it| it.refusals(now));
        let drops = &self.host.stats().drops;
        let reasons = [DropReason::Unconfirmed, DropReason::NatExhausted, DropReason::NotHere];
        let is_dropping =
            self.stalls.is_dropping(reasons.map(|it| drops.get(it)).iter().sum(), now);
        let nat = self.host.nat_waits(now).filter(|_| is_dropping);
        self.stalls
            .review(nat.map(|(port, why)| (port, format!("has no NAT: {why}"))).chain(devices), now)
    }

    fn probe_gateway(&mut self, now: Duration) -> Vec<(HostId, Duration)> {
        self.host.probe_gateway(now)
    }

    fn carrier(&self, attempt: usize) -> Option<std::net::SocketAddr> {
        self.host.carrier(attempt)
    }

    fn port_without_run(&self) -> Option<ObjectRef> {
        self.host.ports_without_run().next()
    }

    fn has_unreadable_config(&self) -> bool {
        self.host.has_unreadable_config()
    }

    fn counters(&mut self, now: Duration) -> Counters {
        let mut counters = self.host.counters(now);
        Losses { not_attached: self.vms.not_attached, ..self.read_losses }.report(&mut counters);
        let (attached, missing) = self.vms.count_devices();
        counters.gauge(
            "devices_attached",
            "Ports here that have their TAP device",
            attached as u64,
        );
        counters.gauge(
            "devices_missing",
            "Ports here whose TAP device has not been found",
            missing as u64,
        );
        counters.counter(
            "device_filter_failures",
            "Devices whose frames it could not keep from the host's kernel",
            self.vms.taps.as_ref().map_or(0, Taps::filter_failures),
        );
        counters.gauge(
            "physical_devices_missing",
            "Devices of --physical-network that are down, have no carrier or do not exist",
            self.vms.physical.missing() as u64,
        );
        counters.gauge(
            "hook_missing",
            "1 if libvirt runs here without Meshgate's hook",
            self.is_hook_missing().into(),
        );
        counters.gauge(
            "guests_with_flavor_limits",
            "Guests whose flavor has quota:vif_* limits, which do not apply",
            self.vms.taps.as_ref().map_or(0, Taps::guests_with_flavor_limits) as u64,
        );
        counters.gauge(
            "ports_without_run",
            "Ports that have no NAT, because nothing has reported how their guest started",
            self.host.ports_without_run().count() as u64,
        );
        counters.gauge(
            "web_proxies_failing",
            "Proxies of web load balancers here that cannot serve their config",
            self.vms.proxy.as_ref().map_or(0, |it| it.web.count_failing()),
        );
        counters.gauge(
            "proxy_failing",
            "1 if this host's proxy is down, or reaches no API server or no DNS forwarder",
            (self.proxy_trouble(now) != ProxyTrouble::default()).into(),
        );
        if let Some(socket) = &self.vms.socket {
            socket.losses().report(&mut counters);
        }
        counters
    }

    fn trace(&mut self, query: &TraceQuery, now: Duration) -> Trace {
        let mut trace = self.host.trace(query, now);
        if let Some(wire) = self.host.wire_in(query, &trace.outcome) {
            self.vms.physical.check_trace(wire, &mut trace);
        }
        self.vms.proxy.iter().for_each(|proxy| proxy.check_trace(&mut trace, now));
        self.vms.check_trace(query, trace)
    }

    fn traffic(&self, listeners: &[ObjectRef], now: Duration) -> (Traffic, Vec<ListenerMeter>) {
        (self.host.traffic(listeners, now), self.host.listener_meters(listeners))
    }

    fn earlier_traffic(&self, listeners: &[ObjectRef]) -> Vec<ListenerMeter> {
        self.saved_meters.of_listeners(listeners)
    }

    fn flows(
        &mut self,
        port: ObjectRef,
        cursor: FlowCursor,
        limit: usize,
        now: Duration,
    ) -> Option<FlowPage> {
        Some(self.host.flow_page(port, cursor, limit, now))
    }

    fn meters(&self, idle_s: Option<u64>, now: Duration) -> Option<(Vec<Meter>, Continuity)> {
        let mut meters = self.host.meters(idle_s, now);
        let saved = self.saved_meters.add_to(&mut meters, idle_s);
        let unix_ms = std::time::UNIX_EPOCH.elapsed().ok().map(|it| it.as_millis() as i64);
        Some((meters, Continuity { saved, unix_ms, ..self.host.continuity(now) }))
    }

    fn capture(&mut self, port: ObjectRef, from: u64, now: Duration) -> Option<Capture> {
        Some(self.vms.captures.collect(port, from, now))
    }
}

impl Sink for Outputs<'_> {
    fn log_firewall(&mut self, event: meshgate_datapath::FirewallEvent) {
        crate::logging::firewall(event);
    }

    fn deliver(&mut self, port: ObjectRef, frame: &[u8]) {
        self.vms.captures.offer(port, frame, self.now);
        let sent = self.vms.write_to_device(port, frame, &mut self.uplink.outbound)
            || self.vms.write_to_socket(port, frame);
        self.vms.not_attached += u64::from(!sent);
    }

    fn deliver_burst(&mut self, port: ObjectRef, burst: Burst) -> bool {
        let taps = self.vms.taps.as_ref().filter(|_| !self.vms.captures.has(port));
        let (port, vlan) = self.vms.place_of(port);
        taps.and_then(|taps| taps.file(port))
            .is_some_and(|it| self.uplink.outbound.write_burst(it, burst, vlan))
    }

    fn tunnel(&mut self, to: SocketAddr, packet: Outgoing<'_>) {
        self.uplink.send(to, packet);
    }

    fn delay(
        &mut self,
        delayed: Delayed,
        frame: (&[u8], Tail),
        until: Duration,
    ) -> Result<(), DropReason> {
        self.uplink.outbound.delay(delayed, frame, until).ok_or(DropReason::QosLimit)
    }

    fn burst_tunnel(&mut self) -> Option<&mut dyn BurstTunnel> {
        self.uplink.burst_tunnel()
    }

    fn send_to_proxy(&mut self, from: Occupant, frame: Vec<u8>) -> Result<(), DropReason> {
        self.vms.proxy.as_mut().ok_or(DropReason::NoProxy)?.send_frame(from, frame, self.now)
    }

    fn send_to_wire(&mut self, wire: Wire, frame: &[u8]) -> Result<(), DropReason> {
        self.vms.physical.send(wire, frame, &mut self.uplink.outbound)
    }

    fn send_burst_to_wire(&mut self, wire: Wire, burst: Burst) -> bool {
        let file = self.vms.physical.file(wire.network);
        file.is_some_and(|it| self.uplink.outbound.write_burst(it, burst, wire.vlan))
    }

    fn want(&mut self, want: Want) {
        self.uplink.requests.push(FromAgent::Want(want));
    }

    fn probe_device(&mut self, port: ObjectRef, frame: &[u8]) {
        self.vms.write_to_device(port, frame, &mut self.uplink.outbound);
    }

    fn probe_guest(&mut self, port: ObjectRef, frame: &[u8]) {
        if !self.vms.write_to_device(port, frame, &mut self.uplink.outbound) {
            self.vms.write_to_socket(port, frame);
        }
    }

    fn check_http(&mut self, check: meshgate_wire::proxy::Check) -> Result<(), DropReason> {
        self.vms.proxy.as_mut().ok_or(DropReason::NoProxy)?.send_check(check)
    }

    fn ask_ranges(&mut self, ask: RangeRequest) {
        self.uplink.requests.push(FromAgent::Ranges(ask));
    }

    fn take_report(&mut self, port: ObjectRef, id: u64) -> Option<Run> {
        let emulated = self.vms.socket.as_ref().and_then(|socket| socket.early_run(port));
        emulated
            .filter(|run| run.name.id == id)
            .or_else(|| self.vms.taps.as_mut()?.take_report(port, id))
    }

    fn port_imported(&mut self, port: ObjectRef, id: uuid::Uuid, is_switched: bool) {
        self.vms.taps.iter_mut().for_each(|it| it.set_imported(port, id, is_switched, self.now));
    }

    fn port_trunked(&mut self, port: ObjectRef, place: Option<(ObjectRef, u16)>) {
        self.vms.set_trunk(port, place, self.now);
    }

    fn port_placed(&mut self, port: ObjectRef, placement: Option<Version>) {
        self.vms.set_placement(port, placement, self.now);
    }
}
