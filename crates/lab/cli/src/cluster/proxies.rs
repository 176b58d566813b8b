//! The hosts' proxies, which `up` starts where guests may be real. An emulated host has none.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meshgate_client::{Request, Transport};
use meshgate_launcher::{Cluster, Place, Role};
use meshgate_pki::client_config_trusting;
use meshgate_sys::die_with_parent;
use serde::{Deserialize, Serialize};

const POLL: Duration = Duration::from_millis(10);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);

/// A proxy's entry in `cluster.json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ProxyProcess {
    /// Such as `proxy-7`, for `host-7`.
    name: String,
    /// As it was started.
    pid: u32,
    command: Vec<String>,
    /// Only `metrics`.
    addresses: BTreeMap<String, SocketAddr>,
    log: PathBuf,
}

/// They are killed when it is dropped.
#[derive(Default)]
pub struct Proxies(Vec<(ProxyProcess, Child)>);

impl Proxies {
    /// Returns when each has reached its agent.
    pub async fn start(cluster: &Cluster, forwarders: &[SocketAddr]) -> Result<Self> {
        let mut proxies = Self::default();
        for host in cluster.layout().of_role(Role::Host) {
            proxies.0.extend(spawn(cluster, host, forwarders)?);
        }
        let probe = Transport::new(client_config_trusting(&cluster.ca_file())?);
        let (request, deadline) =
            (Request::get("/healthz"), Instant::now() + cluster.options().start_timeout);
        for (ProxyProcess { name, addresses, log, .. }, child) in &mut proxies.0 {
            let url = format!("http://{}", addresses["metrics"]);
            while probe.send(&url, None, &request, HEALTH_TIMEOUT).await.into_result().is_err() {
                let may_start = child.try_wait()?.is_none() && Instant::now() < deadline;
                ensure!(may_start, "{name} did not start; see {}", log.display());
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(proxies)
    }

    pub fn processes(&self) -> Vec<ProxyProcess> {
        self.0.iter().map(|(process, _)| process.clone()).collect()
    }
}

fn spawn(
    cluster: &Cluster,
    host: &Place,
    forwarders: &[SocketAddr],
) -> Result<Option<(ProxyProcess, Child)>> {
    let agents_flag = |flag: &str| {
        cluster.launch(host.id)?.command.iter().skip_while(|word| *word != flag).nth(1)
    };
    let Some((socket, credentials)) =
        agents_flag("--proxy-socket").zip(agents_flag("--credentials"))
    else {
        return Ok(None);
    };
    let options = cluster.options();
    let metrics = cluster.layout().proxy_metrics(host);
    let metrics = metrics.context("no port is left for a proxy; widen --ports")?;
    let mut command = vec![
        options.binaries.meshgate.display().to_string(),
        "proxy".into(),
        format!("--agent-socket={socket}"),
        format!("--credentials={credentials}"),
        format!("--metrics-listen={metrics}"),
    ];
    let servers = cluster.layout().of_role(Role::Api).iter();
    let servers = servers.filter_map(|server| options.metadata_address(server));
    command.extend(servers.map(|it| format!("--metadata-servers={it}")));
    command.extend(forwarders.iter().map(|it| format!("--dns-forwarders={it}")));
    let name = format!("proxy-{}", host.id.index);
    let log = options.dir.join(format!("logs/{name}.log"));
    let mut program = Command::new(&command[0]);
    program.args(&command[1..]).stdin(Stdio::null()).stdout(Stdio::null());
    program.stderr(File::options().create(true).append(true).open(&log)?);
    let child = die_with_parent(&mut program).spawn()?;
    let addresses = [("metrics".into(), metrics)].into();
    Ok(Some((ProxyProcess { name, pid: child.id(), command, addresses, log }, child)))
}

impl Drop for Proxies {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|(_, child)| _ = child.kill());
        self.0.iter_mut().for_each(|(_, child)| _ = child.wait());
    }
}
