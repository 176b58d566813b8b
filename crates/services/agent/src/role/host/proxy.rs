//! Joins the datapath to the host's proxy, which serves metadata and DNS.

use std::{mem, time::Duration};

use anyhow::Context;
use meshgate_datapath::{DropReason, ProxyShares};
use meshgate_wire::{
    admin::{Trace, TraceOutcome, TraceStep},
    proxy::{
        Check, Found, FromProxy, HEALTH_PERIOD, Lookup, MAX_MESSAGE_BYTES, Occupant, Owner,
        ProxyTrouble, Question, ToProxy,
    },
    stream::{FromAgent, Want, Wanted, take_message},
};
use mio::Registry;

use super::{HostShell, Outputs, name_misses::NameMisses, name_watches::NameWatches, web::Web};
use crate::{Args, clock, net::ProxyStream, role::Uplink};

/// A proxy that has missed this many reports of its health is reported as down.
const MISSED_REPORTS: u32 = 5;

pub struct Proxy {
    pub stream: ProxyStream,
    pub web: Web,
    frames: ProxyShares,
    /// Counted apart, because one frame of TCP can hold many queries.
    lookups: ProxyShares,
    pub watches: NameWatches,
    pub misses: NameMisses,
    reported: ProxyTrouble,
    /// When that was, or when the agent started.
    reported_at: Duration,
}

impl Proxy {
    pub fn open(args: &Args, registry: &Registry) -> anyhow::Result<Option<Box<Self>>> {
        let Some(path) = &args.proxy_socket else { return Ok(None) };
        let stream = ProxyStream::listen(path, registry).with_context(|| {
            format!("cannot listen on {}; choose another --proxy-socket", path.display())
        })?;
        let (frames, lookups, watches, misses, reported) = Default::default();
        Ok(Some(Box::new(Self {
            stream,
            web: Web::open(path, registry)?,
            frames,
            lookups,
            watches,
            misses,
            reported,
            reported_at: clock::now(),
        })))
    }

    pub fn send_frame(
        &mut self,
        from: Occupant,
        frame: Vec<u8>,
        now: Duration,
    ) -> Result<(), DropReason> {
        if !self.stream.has_room() {
            return Err(DropReason::NoProxy);
        }
        if !self.frames.take(from.port, now) {
            return Err(DropReason::ProxyQuota);
        }
        self.stream.send(&ToProxy::Frame(from, frame));
        Ok(())
    }

    pub fn send_check(&mut self, check: Check) -> Result<(), DropReason> {
        let has_room = self.stream.has_room();
        has_room.then(|| self.stream.send(&ToProxy::Check(check.into()))).ok_or(DropReason::NoProxy)
    }

    pub fn deadline(&self) -> Option<Duration> {
        let own = self.stream.is_ready.then_some(Duration::ZERO).or_else(|| self.misses.deadline());
        own.into_iter().chain(self.web.deadline()).min()
    }

    pub fn trouble(&self, now: Duration) -> ProxyTrouble {
        match now > self.reported_at + MISSED_REPORTS * HEALTH_PERIOD {
            true => ProxyTrouble { is_down: true, ..ProxyTrouble::default() },
            false => self.reported,
        }
    }

    /// The datapath does not know whether the proxy runs. This ends its trace in a drop if it does not.
    pub fn check_trace(&self, trace: &mut Trace, now: Duration) {
        let is_for_proxy = trace.steps.last().is_some_and(|step| step.stage == "proxy");
        if is_for_proxy && (!self.stream.has_room() || self.trouble(now).is_down) {
            let detail = "it does not answer; start `meshgate proxy` on this host".into();
            trace.steps.push(TraceStep { stage: "proxy".into(), detail, object: None });
            trace.outcome = TraceOutcome::Dropped { reason: DropReason::NoProxy.name().into() };
        }
    }
}

impl HostShell {
    /// Handles a bounded number of the proxy's messages.
    pub(super) fn read_proxy(&mut self, now: Duration, uplink: &mut Uplink) {
        let Some(proxy) = self.vms.proxy.as_mut().filter(|it| it.stream.is_ready) else { return };
        if proxy.stream.accept() {
            tracing::info!("a proxy has connected");
            proxy.watches.drop_held();
            proxy.misses.drop_held();
        }
        proxy.stream.read();
        let (mut inbox, mut taken) = (mem::take(&mut proxy.stream.inbox), 0);
        let ending = loop {
            match take_message(&inbox[taken..], MAX_MESSAGE_BYTES) {
                Ok(Some((message, length))) => {
                    self.hear_proxy(message, now, uplink);
                    taken += length;
                }
                ending => break ending.map(drop),
            }
        };
        inbox.drain(..taken);
        let Some(proxy) = &mut self.vms.proxy else { return };
        proxy.stream.inbox = inbox;
        if let Err(error) = ending {
            tracing::warn!(%error, "closing the stream to the proxy");
            proxy.stream.close();
        }
    }

    /// Answers a lookup, or holds it.
    pub(super) fn look_up(&mut self, lookup: Lookup, now: Duration, uplink: &mut Uplink) {
        let Some(proxy) = &mut self.vms.proxy else { return };
        let (number, tenant) = (lookup.number, lookup.port.tenant);
        let may_lack = self.host.may_lack_answer(tenant, &lookup.question);
        if !(may_lack && proxy.watches.must_hold(tenant)) {
            let found = self.host.look_up(lookup.port, &lookup.question);
            let is_miss = match lookup.question {
                // A name in a network's own domain goes to the forwarders if no port has it.
                Question::Name(_) => matches!(found.owner, Owner::Nobody | Owner::Outside),
                _ => found.owner == Owner::Nobody,
            };
            if !(may_lack && is_miss && proxy.misses.may_hold(tenant, now)) {
                proxy.stream.send(&ToProxy::Found(number, found));
            } else if proxy.misses.hold(lookup, self.host.time_at(now), now) {
                self.host.confirm_config(tenant, now);
            }
            return;
        }
        match proxy.watches.hold(lookup) {
            Some(true) => {
                uplink.requests.push(FromAgent::Want(Want { tenant, what: Wanted::Names }))
            }
            Some(false) => {}
            None => proxy.stream.send(&ToProxy::Found(number, Found::default())),
        }
    }

    /// Answers the lookups that have waited for the store to confirm this host's config.
    pub(super) fn answer_misses(&mut self, now: Duration) {
        let is_due = |it: &&mut Box<Proxy>| it.misses.deadline().is_some_and(|at| at <= now);
        let Some(proxy) = self.vms.proxy.as_mut().filter(is_due) else { return };
        for Lookup { number, port, question } in proxy.misses.release(self.host.confirmed_at(), now)
        {
            proxy.stream.send(&ToProxy::Found(number, self.host.look_up(port, &question)));
        }
        // They came after the last request, or that was lost with its stream.
        proxy.misses.waiting().into_iter().for_each(|it| self.host.confirm_config(it, now));
    }

    fn hear_proxy(&mut self, message: FromProxy, now: Duration, uplink: &mut Uplink) {
        let mut out = Outputs { vms: &mut self.vms, uplink, now };
        match message {
            FromProxy::Frame(to, frame) => self.host.from_proxy(to, &frame, now, &mut out),
            FromProxy::Checked(member, number, has_passed) => {
                self.host.end_check((member, number), has_passed, now, &mut out)
            }
            FromProxy::Health(trouble) => {
                if let Some(proxy) = &mut out.vms.proxy {
                    (proxy.reported, proxy.reported_at) = (trouble, now);
                }
            }
            FromProxy::Lookup(lookup) => {
                let Some(proxy) = &mut out.vms.proxy else { return };
                match proxy.lookups.take(lookup.port, now) {
                    true => self.look_up(lookup, now, uplink),
                    false => proxy.stream.send(&ToProxy::Found(lookup.number, Found::default())),
                }
            }
            FromProxy::Unknown => {}
        }
    }
}
