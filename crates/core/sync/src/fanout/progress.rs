//! Who has applied what. It goes to API servers directly, never through the store.

use std::collections::BTreeSet;

use meshgate_model::{Formats, HostId, HostRole, Revision};
use meshgate_wire::stream::{HostLag, Progress, Warnings};

use super::{Fanout, StreamId, devices::SentDevices, subscriber::Subscriber};
use crate::timing::{Now, whole_ms};

/// The hosts that one API server was last told are present, and their devices.
#[derive(Clone, Debug, Default)]
pub struct Presence(BTreeSet<HostId>, SentDevices);

impl Fanout {
    fn served(&self) -> impl Iterator<Item = (HostId, HostRole, &Subscriber)> {
        self.subscribers.values().filter_map(|subscriber| {
            subscriber.identity.map(|(host, role)| (host, role, subscriber))
        })
    }

    fn applied_by(&self, subscriber: &Subscriber) -> Revision {
        subscriber.oldest_backlog().map_or(self.catalog.revision, |backlog| backlog.after)
    }

    /// The next report for an API server that has been told `known` so far.
    pub fn progress(&self, known: &mut Presence, now: Now) -> Progress {
        let revision = self.catalog.revision;
        let mut report = Progress {
            revision,
            stale_ms: self.stale_ms(now),
            applied: revision,
            format: Formats::SUPPORTED.newest,
            on_every_disk: self.on_every_disk,
            ..Progress::default()
        };
        let mut present = Vec::with_capacity(self.subscribers.len());
        for (host, role, subscriber) in self.served() {
            if role == HostRole::Gateway {
                // Addresses are given out again on this word, so it must outlast a power loss.
                report.gateways.push((host, self.applied_by(subscriber).min(subscriber.synced)));
            }
            if subscriber.is_present(now) {
                present.push(host);
                let devices = subscriber.devices.as_ref();
                report.devices.extend(devices.and_then(|devices| known.1.update(host, devices)));
                report.applied = report.applied.min(self.applied_by(subscriber));
            }
        }
        present.sort_unstable();
        if !present.iter().eq(&known.0) {
            let present: BTreeSet<_> = present.into_iter().collect();
            report.presence = present
                .symmetric_difference(&known.0)
                .map(|host| (*host, present.contains(host)))
                .collect();
            known.0.difference(&present).for_each(|&gone| known.1.forget(gone));
            known.0 = present;
        }
        report
    }

    /// The agent said what an operator should mend.
    pub fn set_warnings(&mut self, stream: StreamId, warnings: Warnings) {
        if let Some(subscriber) = self.subscribers.get_mut(&stream) {
            subscriber.warnings = warnings;
        }
    }

    /// How far each agent has got.
    pub fn lags(&self, now: Now) -> Vec<HostLag> {
        let lag = |(host, _, subscriber): (HostId, HostRole, &Subscriber)| HostLag {
            host,
            applied: self.applied_by(subscriber),
            lag_ms: subscriber
                .oldest_backlog()
                .map_or(0, |backlog| whole_ms(now.saturating_sub(backlog.since))),
            tenants: subscriber.held.len() as u32,
            warnings: subscriber.warnings,
        };
        self.served().map(lag).collect()
    }
}
