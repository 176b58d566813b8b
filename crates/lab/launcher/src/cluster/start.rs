//! From nothing to a cluster that forwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meshgate_client::{Client, Request, Transport};
use meshgate_pki::client_config_trusting;
use meshgate_wire::admin::{Answer, Query};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::{Cluster, Inner, Member};
use crate::faults::Network;
use crate::process::{Group, blocking, in_parallel};
use crate::scheduling::Scheduler;
use crate::setup::{Folders, records, renew_credentials, write_credentials};
use crate::{Launch, Options, Role, User};

const POLL: Duration = Duration::from_millis(25);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);

impl Cluster {
    /// Starts this machine's share, and returns when all its agents are in service.
    ///
    /// Machines may start in any order. Each registers its own agents once the API answers, and
    /// machine 0 creates the public network.
    pub async fn start(options: Options) -> Result<Self> {
        let cluster = Self::start_control_plane(options).await?;
        cluster.bring_up(&[Role::Gateway, Role::Host]).await?;
        Ok(cluster)
    }

    /// The same, but the hosts are only registered, until [`start_hosts`](Self::start_hosts).
    pub async fn start_without_hosts(options: Options) -> Result<Self> {
        let cluster = Self::start_control_plane(options).await?;
        cluster.bring_up(&[Role::Gateway]).await?;
        Ok(cluster)
    }

    /// Returns when this machine's hosts are in service.
    pub async fn start_hosts(&self) -> Result<()> {
        self.bring_up(&[Role::Host]).await
    }

    async fn start_control_plane(options: Options) -> Result<Self> {
        let cluster = blocking(|| Self::prepare(options)).await?;
        let options = cluster.options();
        if options.control_cuts {
            cluster.0.network.listen(options, &cluster.0.folders).await?;
        }
        // Started together, relays and API servers would find no store, and back off.
        for roles in [&[Role::Store][..], &[Role::Api, Role::Relay]] {
            cluster.bring_up(roles).await?;
        }
        // No agent outlives a cluster, so an empty store is a new cloud.
        records::found(cluster.admin(), options.start_timeout).await?;
        let agents: Vec<_> = cluster.agents().map(|member| member.place).collect();
        let shape = options.layout.shape();
        for agent in
            records::register(cluster.admin(), shape, &agents, options.start_timeout).await?
        {
            renew_credentials(options, &cluster.0.folders, agent)?;
        }
        if options.machine == 0 {
            let created = records::ensure_public_network(cluster.admin()).await;
            created
                .or_else(unless_epoch_awaits_gateways)
                .context("cannot create the public network")?;
        }
        Ok(cluster)
    }

    fn prepare(options: Options) -> Result<Self> {
        let (machine, machines) = (options.machine, options.layout.machines().len());
        ensure!(machine < machines, "there is no machine {machine} in a list of {machines}");
        raise_open_file_limit();
        let folders = Folders::create(&options)?;
        let group = Group::new(&folders.runtime)?;
        write_credentials(&options, &folders)?;
        folders.forget_earlier_store(&options)?;
        let mut members = BTreeMap::new();
        for place in options.layout.on_machine(machine) {
            members.insert(place.id, Member::new(*place, Launch::new(place, &options, &folders)));
        }
        let probe = Transport::new(client_config_trusting(&folders.ca_file())?);
        let admin =
            Client::new(probe.clone(), options.api_urls(), &User::admin(&options.secret).token);
        let network = Network::default();
        let scheduler = Scheduler::new(&options);
        Ok(Self(Arc::new(Inner {
            options,
            folders,
            scheduler,
            members,
            admin,
            probe,
            network,
            group,
        })))
    }

    async fn bring_up(&self, roles: &'static [Role]) -> Result<()> {
        let wanted = move |member: &&Member| roles.contains(&member.place.id.role);
        let cluster = self.clone();
        blocking(move || {
            let members: Vec<_> = cluster.members().filter(wanted).collect();
            in_parallel(&members, |member| cluster.spawn(member, &[]))
        })
        .await?;
        let deadline = Instant::now() + self.options().start_timeout;
        for member in self.members().filter(wanted) {
            while let Err(reason) = self.check_ready(member).await {
                if let Some(crash) = self.crashes().first() {
                    bail!("{crash}");
                }
                let (id, log) = (member.place.id, member.launch.log.display());
                ensure!(Instant::now() < deadline, "{id} is not ready: {reason:#} (see {log})");
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(())
    }

    async fn check_ready(&self, member: &Member) -> Result<()> {
        if !member.place.id.role.is_agent() {
            let (url, request) =
                (format!("http://{}", member.place.metrics()), Request::get("/healthz"));
            let reply = self.probe().send(&url, None, &request, HEALTH_TIMEOUT).await.into_result();
            return reply.map(drop).or_else(|error| unless_epoch_awaits_gateways(error.into()));
        }
        match member.ask(&Query::Versions).await? {
            Answer::Versions(agent) if agent.connected && agent.host.is_some() => {
                // A host waits for its config to be confirmed. A gateway may wait for its uplink too.
                let trouble = agent.trouble.filter(|_| member.place.id.role == Role::Host);
                trouble.map_or(Ok(()), |trouble| bail!(trouble))
            }
            _ => bail!("it has not caught up with a relay"),
        }
    }
}

/// Children inherit it: a relay holds a connection for each of thousands of agents.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// The gateways start last, so a cluster that was stopped just after a restore must get past this.
fn unless_epoch_awaits_gateways(error: anyhow::Error) -> Result<()> {
    if format!("{error:#}").contains("has not opened yet") { Ok(()) } else { Err(error) }
}
