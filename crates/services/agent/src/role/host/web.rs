//! Tells the supervisor of this host's web proxies what to run, and passes on what it reports.
//!
//! The agent confirms config without waiting for it. The API servers learn from the reports what each proxy serves.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use meshgate_datapath::Host;
use meshgate_model::{Id, ObjectRef, TenantId, Version, proxy::Proxy};
use meshgate_wire::{
    stream::{ProxyReport, take_message},
    web::{self, MAX_MESSAGE_BYTES, Ports, ProxyPort, REPORT_PERIOD, Reports, ToSupervisor},
};
use mio::Registry;

use crate::net::ProxyStream;

/// Proxies serve on while their supervisor restarts, so its last word stands for this many periods.
const MISSED_REPORTS: u32 = 5;

pub struct Web {
    pub stream: ProxyStream,
    /// Whether the host's config is in use. Until then, a port that it lacks may still exist.
    pub is_current: bool,
    /// What this stream has been sent, with no more of each proxy than its version. `None` before the first list.
    sent: Option<BTreeMap<ObjectRef, ProxyPort>>,
    /// The tenants that have changed since.
    changed: BTreeSet<TenantId>,
    pub reports: Option<Arc<[ProxyReport]>>,
    /// For the owner to clear.
    pub has_new_reports: bool,
    reports_expire: Duration,
}

impl Web {
    pub fn open(proxy_socket: &Path, registry: &Registry) -> anyhow::Result<Self> {
        let path = web::socket_beside(proxy_socket);
        let stream = ProxyStream::listen(&path, registry).with_context(|| {
            format!("cannot listen on {}; choose another --proxy-socket", path.display())
        })?;
        let (is_current, sent, changed, reports, has_new_reports, reports_expire) =
            Default::default();
        Ok(Self { stream, is_current, sent, changed, reports, has_new_reports, reports_expire })
    }

    pub fn note_change(&mut self, tenant: TenantId) {
        if self.sent.is_some() {
            self.changed.insert(tenant);
        }
    }

    pub fn deadline(&self) -> Option<Duration> {
        let expiry = self.reports.is_some().then_some(self.reports_expire);
        self.stream.is_ready.then_some(Duration::ZERO).or(expiry)
    }

    pub fn read(&mut self, now: Duration) {
        let is_due = self.deadline().is_some_and(|it| it <= now);
        if !is_due {
            return;
        }
        if self.stream.accept() {
            tracing::info!("a supervisor of web proxies has connected");
            self.sent = None;
        }
        self.stream.read();
        loop {
            match take_message::<Reports>(&self.stream.inbox, MAX_MESSAGE_BYTES) {
                Ok(Some((reports, length))) => {
                    self.stream.inbox.drain(..length);
                    self.reports_expire = now + MISSED_REPORTS * REPORT_PERIOD;
                    self.set_reports(Some(reports.all.into()));
                }
                Ok(None) => break,
                Err(error) => {
                    tracing::warn!(%error, "closing the stream to the supervisor of web proxies");
                    self.stream.close();
                }
            }
        }
        if self.reports_expire <= now && !self.stream.is_ready {
            self.set_reports(None);
        }
    }

    pub fn count_failing(&self) -> u64 {
        self.reports.iter().flat_map(|it| it.iter()).filter(|it| it.failure.is_some()).count()
            as u64
    }

    fn set_reports(&mut self, reports: Option<Arc<[ProxyReport]>>) {
        self.has_new_reports |= self.reports != reports;
        self.reports = reports;
    }

    /// Sends what differs from what it has sent. A supervisor that is slow gets only the latest.
    pub fn tell(&mut self, host: &Host, placed: &BTreeMap<ObjectRef, Version>) {
        self.stream.flush();
        let has_news = self.sent.is_none() || !self.changed.is_empty();
        if !(has_news && self.stream.has_room() && self.is_current && host.id().is_some()) {
            return;
        }
        let mut must_list = self.sent.is_none();
        if must_list {
            self.changed = placed.keys().map(|it| it.tenant).collect();
        }
        let sent = self.sent.get_or_insert_default();
        for tenant in mem::take(&mut self.changed) {
            let all = ObjectRef { tenant, id: Id(0) }..=ObjectRef { tenant, id: Id(u64::MAX) };
            must_list |= sent.extract_if(all.clone(), |it, _| !placed.contains_key(it)).count() > 0;
            for (outline, proxy) in placed.range(all).filter_map(|(&it, _)| outline(host, it)) {
                if sent.get(&outline.port) != Some(&outline) {
                    let whole = ProxyPort { proxy: proxy.clone(), ..outline.clone() };
                    self.stream.send(&ToSupervisor::Run(whole.into()));
                    sent.insert(outline.port, outline);
                }
            }
        }
        if must_list {
            self.stream.send(&ToSupervisor::Keep(Ports { all: sent.keys().copied().collect() }));
        }
        self.stream.flush();
    }
}

/// A proxy's port with only the version of its config, which is quick to compare, and then that config.
fn outline(host: &Host, port: ObjectRef) -> Option<(ProxyPort, &Proxy)> {
    let (config, mtu) = host.placed_port(port)?;
    let whole = config.proxy()?;
    let addresses = config.fixed_ips.iter().map(|it| it.address).collect();
    let proxy = Proxy { version: whole.version, ..Proxy::default() };
    Some((ProxyPort { port, mac: config.mac, addresses, mtu, proxy }, whole))
}
