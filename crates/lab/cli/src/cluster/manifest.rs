//! `cluster.json` and `clouds.yaml`: how to reach a cluster that `up` started.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::Result;
use meshgate_cli::local_cluster::{ApiAccess, MANIFEST_FILE, read_manifest};
use meshgate_launcher::{Cluster, Launch, User};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::proxies::ProxyProcess;

const CLOUDS_FILE: &str = "clouds.yaml";

/// Enough for a test outside this code to use the cluster, and to kill and restart its parts.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// The process that ran `up`.
    pub launcher_pid: u32,
    #[serde(flatten)]
    pub access: ApiAccess,
    /// The id of the external network.
    pub public_network: String,
    pub processes: Vec<Process>,
    #[serde(default)]
    pub proxies: Vec<ProxyProcess>,
}

#[derive(Serialize, Deserialize)]
pub struct Process {
    /// As it was started. The launcher restarts nothing.
    pub pid: Option<u32>,
    #[serde(flatten)]
    pub launch: Launch,
}

impl Manifest {
    pub fn load(dir: &Path) -> Result<Self> {
        read_manifest(dir)
    }

    /// Writes both files. The manifest comes last, because it tells that the cluster is ready.
    pub(super) async fn publish(cluster: &Cluster, proxies: Vec<ProxyProcess>) -> Result<Self> {
        let options = cluster.options();
        let users = User::all(&options.secret);
        let process =
            |id| Some(Process { pid: cluster.pid(id), launch: cluster.launch(id)?.clone() });
        let manifest = Self {
            launcher_pid: std::process::id(),
            access: ApiAccess {
                api: options.api_urls(),
                ca_file: cluster.ca_file(),
                tokens: users
                    .iter()
                    .map(|user| (user.name.to_owned(), user.token.clone()))
                    .collect(),
            },
            public_network: cluster.public_network().await?,
            processes: cluster.processes().filter_map(process).collect(),
            proxies,
        };
        let clouds: String = users.iter().map(|user| manifest.cloud(user)).collect();
        write_private(&options.dir.join(CLOUDS_FILE), &format!("clouds:\n{clouds}"))?;
        write_private(&options.dir.join(MANIFEST_FILE), &serde_json::to_string_pretty(&manifest)?)?;
        Ok(manifest)
    }

    fn cloud(&self, User { name, password, project, .. }: &User) -> String {
        let cloud =
            if *name == "demo" { "meshgate".to_owned() } else { format!("meshgate-{name}") };
        let url = self.access.api.first().map_or("", String::as_str);
        let ca_file = json!(self.access.ca_file.to_string_lossy());
        format!(
            "  {cloud}:
    auth_type: v3password
    auth:
      auth_url: {url}/identity/v3
      username: {name}
      password: \"{password}\"
      project_name: {project}
      user_domain_name: Default
      project_domain_name: Default
    cacert: {ca_file}
"
        )
    }

    pub(super) fn welcome(&self, dir: &Path) -> String {
        let dir = dir.display();
        format!(
            "{} processes are up. The API is at {}.

  export MESHGATE_DIR={dir} OS_CLIENT_CONFIG_FILE={dir}/{CLOUDS_FILE}
  meshgate status
  openstack --os-cloud meshgate network list",
            self.processes.len(),
            self.access.api.join(" and "),
        )
    }
}

/// Readable by its owner only, and never seen half written.
fn write_private(path: &Path, text: &str) -> Result<()> {
    let draft = path.with_extension("new");
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(text.as_bytes())?;
    Ok(fs::rename(draft, path)?)
}
