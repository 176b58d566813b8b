//! The supervisors of web proxies, one for each host of a cluster whose hosts attach real devices.

use std::fs::{self, File};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meshgate_sys::die_with_parent;
use meshgate_wire::operator::HostChange;

use crate::{Cluster, Place, Role};

/// How many proxies each host takes.
const CAPACITY: u32 = 100;
const POLL: Duration = Duration::from_millis(10);

/// Proxies outlive their supervisor. Here it is the first process of a namespace, so they end with it, and so does its tmpfs.
const WRAPPER: [&str; 7] = [
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
    "sh",
    "-c",
    r#"mount -t tmpfs none "$0" && exec "$@""#,
];

/// They end, with their proxies, when it is dropped.
#[derive(Default)]
pub struct WebSupervisors(Vec<Child>);

impl WebSupervisors {
    /// Marks every host, and returns when each supervisor has reached its agent. That takes root and HAProxy.
    pub async fn start(cluster: &Cluster) -> Result<Self> {
        let (mut all, options) = (Self::default(), cluster.options());
        let hosts = cluster.layout().of_role(Role::Host);
        let log_of = |host: &Place| options.dir.join(format!("logs/web-{}.log", host.id.index));
        for host in hosts {
            all.0.push(spawn(cluster, host, File::create(log_of(host))?)?);
        }
        let deadline = Instant::now() + options.start_timeout;
        for (child, host) in all.0.iter_mut().zip(hosts) {
            let log = || fs::read_to_string(log_of(host)).unwrap_or_default();
            while !log().contains("connected to the agent") {
                let may_start = child.try_wait()?.is_none() && Instant::now() < deadline;
                ensure!(may_start, "{} cannot run proxies: {}", host.id, log().trim());
                tokio::time::sleep(POLL).await;
            }
        }
        let names = hosts.iter().map(|it| it.id.to_string()).collect();
        let change = HostChange { names, proxies: Some(CAPACITY), ..HostChange::default() };
        cluster.admin().change_hosts(&change).await?;
        Ok(all)
    }
}

fn spawn(cluster: &Cluster, host: &Place, log: File) -> Result<Child> {
    let (options, agent) = (cluster.options(), cluster.launch(host.id).context("no such host")?);
    let agents_flag = |flag: &str| {
        let value = agent.command.iter().skip_while(|word| *word != flag).nth(1);
        value.with_context(|| format!("{} has no {flag}", host.id))
    };
    let memory = options.dir.join(format!("web-{}", host.id.index));
    fs::create_dir_all(&memory)?;
    let mut command = Command::new("unshare");
    command.args(WRAPPER).arg(&memory).arg(&options.binaries.meshgate).arg("web");
    command.arg("--runtime-dir").arg(&memory);
    command.args(["--agent-socket", agents_flag("--proxy-socket")?]);
    command.args(["--credentials", agents_flag("--credentials")?]);
    let servers = cluster.layout().of_role(Role::Api).iter();
    let servers = servers.filter_map(|server| options.metadata_address(server));
    command.args(servers.map(|it| format!("--metadata-servers={it}")));
    command.env_remove("RUST_LOG").stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
    die_with_parent(&mut command).spawn().context("cannot run unshare")
}

impl Drop for WebSupervisors {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|child| _ = child.kill());
        self.0.iter_mut().for_each(|child| _ = child.wait());
    }
}
