//! One machine's share of a running cluster.

mod member;
mod scheduling;
mod start;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use meshgate_client::{Client, Transport};
use meshgate_wire::admin::{Answer, Query};
use nix::sys::signal::Signal;

pub(crate) use member::Member;

use crate::faults::Network;
use crate::process::{Group, blocking};
use crate::scheduling::Scheduler;
use crate::setup::{Folders, records};
use crate::{Launch, Layout, Options, ProcessId};

/// How many agents are asked something at once; each takes an open file.
const AGENTS_AT_ONCE: usize = 128;

/// One machine's share of a running cluster. Its processes are killed, and the agents' files
/// removed, when the last clone is dropped or the program dies.
#[derive(Clone)]
pub struct Cluster(Arc<Inner>);

struct Inner {
    options: Options,
    folders: Folders,
    scheduler: Scheduler,
    members: BTreeMap<ProcessId, Member>,
    admin: Client,
    /// For health checks and metrics.
    probe: Transport,
    network: Network,
    group: Group,
}

impl Cluster {
    /// What it was started with.
    pub fn options(&self) -> &Options {
        &self.0.options
    }

    /// The whole cluster's layout.
    pub fn layout(&self) -> &Layout {
        &self.0.options.layout
    }

    /// A client of the API, as the admin.
    pub fn admin(&self) -> &Client {
        &self.0.admin
    }

    /// A client for the member of each of [`Options::projects`]. Each has connections of its own.
    pub fn projects_members(&self) -> Result<Vec<Client>> {
        let (tls, options) =
            (meshgate_pki::client_config_trusting(&self.ca_file())?, self.options());
        let client = |project: &String| {
            let token = crate::setup::members_token(&options.secret, project);
            Client::new(Transport::new(tls.clone()), options.api_urls(), &token)
        };
        Ok(options.projects.iter().map(client).collect())
    }

    /// The certificate of the authority that the API servers' certificates come from.
    pub fn ca_file(&self) -> PathBuf {
        self.0.folders.ca_file()
    }

    /// The id of the public network.
    pub async fn public_network(&self) -> Result<String> {
        records::public_network(self.admin()).await?.context("there is no public network yet")
    }

    /// The processes on this machine.
    pub fn processes(&self) -> impl Iterator<Item = ProcessId> {
        self.0.members.keys().copied()
    }

    /// The files and command line of a process on this machine.
    pub fn launch(&self, id: ProcessId) -> Option<&Launch> {
        self.member(id).map(|member| &member.launch)
    }

    /// The pid of a process that runs on this machine.
    pub fn pid(&self, id: ProcessId) -> Option<u32> {
        self.member(id)?.pid()
    }

    /// Asks an agent on this machine.
    pub async fn ask(&self, id: ProcessId, query: &Query) -> Result<Answer> {
        self.member(id).with_context(|| format!("{id} is not on this machine"))?.ask(query).await
    }

    /// One line for each process that has ended since the last call without a fault asking it to.
    pub fn crashes(&self) -> Vec<String> {
        let crash = |member: &Member| {
            let status = member.process.try_lock()?.reap()?;
            Some(format!("{} ended ({status}): {}", member.place.id, member.last_words()))
        };
        self.members().filter_map(crash).collect()
    }

    /// Kills every process now. Files stay until the last clone is dropped.
    pub async fn stop(&self) -> Result<()> {
        let cluster = self.clone();
        blocking(move || {
            cluster.0.kill_all();
            Ok(())
        })
        .await
    }

    pub(crate) fn member(&self, id: ProcessId) -> Option<&Member> {
        self.0.members.get(&id)
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = &Member> {
        self.0.members.values()
    }

    pub(crate) fn agents(&self) -> impl Iterator<Item = &Member> {
        self.members().filter(|member| member.place.id.role.is_agent())
    }

    pub(crate) async fn for_each_agent<'a, F: Future>(
        &'a self,
        work: impl Fn(&'a Member) -> F,
    ) -> Vec<F::Output> {
        let agents: Vec<_> = self.agents().collect();
        let mut results = Vec::with_capacity(agents.len());
        for some in agents.chunks(AGENTS_AT_ONCE) {
            let tasks: Vec<_> = some.iter().copied().map(&work).collect();
            results.extend(join_all(tasks).await);
        }
        results
    }

    pub(crate) fn spawn(&self, member: &Member, flags: &[&str]) -> Result<()> {
        let Inner { group, scheduler, .. } = &*self.0;
        member.process.lock().start(member.place.id, &member.launch, flags, group, scheduler)
    }

    pub(crate) fn probe(&self) -> &Transport {
        &self.0.probe
    }

    pub(crate) fn network(&self) -> &Network {
        &self.0.network
    }
}

impl Inner {
    /// No role needs a gentler end: what the store has acknowledged is on its disks.
    fn kill_all(&self) {
        for member in self.members.values() {
            let process = member.process.lock();
            // A supervisor's turn comes below, while it is still known which etcd is its own.
            process.signal(if member.place.id.role == crate::Role::Store {
                Signal::SIGSTOP
            } else {
                Signal::SIGKILL
            });
        }
        self.members.values().for_each(|member| member.process.lock().kill());
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.kill_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Callers run these as tasks of their own, so each must be `Send`.
    #[expect(dead_code, reason = "it only has to compile")]
    fn futures_are_send(cluster: &Cluster, fault: &crate::Fault) {
        fn send(_: impl Send) {}
        send(Cluster::start(cluster.options().clone()));
        send((cluster.begin(fault), cluster.copy_disks(Vec::new()), cluster.stop()));
        send((cluster.counters(), cluster.cpu_time(), cluster.pss_bytes()));
        send((cluster.store_leader(), cluster.metric_of(&cluster.layout().places()[0], "")));
    }
}
