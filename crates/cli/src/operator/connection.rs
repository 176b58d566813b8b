//! The flags that say which cluster to talk to.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meshgate_client::{Client, Transport};

use crate::local_cluster::{ApiAccess, MANIFEST_FILE, read_manifest};
use crate::machine::CONFIG_DIR;

pub(crate) const SYSTEM_AUTHORITIES: &str = "/etc/ssl/certs/ca-certificates.crt";

/// The flags that say which cluster to talk to.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Connection {
    /// The folder of a cluster that `up` started, or of a control machine; it stands in for the other
    /// three flags [default without --api: /etc/meshgate]
    #[arg(long, env = "MESHGATE_DIR")]
    pub dir: Option<PathBuf>,
    /// The API servers, such as https://10.0.0.1:9696,https://10.0.0.2:9696
    #[arg(long, env = "MESHGATE_API", value_name = "URL,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::url)]
    api: Vec<String>,
    /// An operator's token; for `trace`, a tenant's will do
    #[arg(long, env = "MESHGATE_TOKEN", hide_env_values = true)]
    #[arg(value_parser = meshgate_input::value::<String>)]
    token: Option<String>,
    /// The authority behind the API's certificates [default: the system's]
    #[arg(long, env = "MESHGATE_CACERT", value_name = "FILE")]
    cacert: Option<PathBuf>,
}

impl Connection {
    /// The cluster that this folder describes.
    pub(crate) fn of(dir: &Path) -> Self {
        Self { dir: Some(dir.to_owned()), api: Vec::new(), token: None, cacert: None }
    }

    /// The cluster's folder. This machine's token is never sent to servers that `--api` names.
    pub fn folder(&self) -> Option<&Path> {
        let own = Path::new(CONFIG_DIR);
        let is_meant = || self.api.is_empty() && own.join(MANIFEST_FILE).exists();
        self.dir.as_deref().or_else(|| is_meant().then_some(own))
    }

    /// A client that calls the API as an admin.
    pub fn client(&self) -> Result<Client> {
        let manifest = self.folder().map(read_manifest::<ApiAccess>).transpose()?;
        let manifest = manifest.as_ref();
        let urls = Some(&self.api).filter(|urls| !urls.is_empty()).or(manifest.map(|m| &m.api));
        let urls = urls.context("which cluster? Give --dir, or --api and --token")?;
        let token = self.token.as_ref().or_else(|| manifest?.tokens.get("admin"));
        let token = token.context("give an admin's --token, or set MESHGATE_TOKEN")?;
        // A relative path is within the folder.
        let listed = || Some(self.folder()?.join(&manifest?.ca_file));
        let ca_file = self.cacert.clone().or_else(listed).unwrap_or(SYSTEM_AUTHORITIES.into());
        let tls = meshgate_pki::client_config_trusting(&ca_file)?;
        Ok(Client::new(Transport::new(tls), urls.clone(), token))
    }
}
