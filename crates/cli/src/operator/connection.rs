//! The flags that say which cluster to talk to.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meshgate_client::{Client, Transport};

use crate::local_cluster::{ApiAccess, read_manifest};

const SYSTEM_AUTHORITIES: &str = "/etc/ssl/certs/ca-certificates.crt";

/// The flags that say which cluster to talk to.
#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct Connection {
    /// The folder of a cluster that `up` started; it stands in for the other three flags
    #[arg(long, env = "MESHGATE_DIR")]
    pub dir: Option<PathBuf>,
    /// The API servers, such as https://10.0.0.1:9696,https://10.0.0.2:9696
    #[arg(long, env = "MESHGATE_API", value_name = "URL,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::url)]
    api: Vec<String>,
    /// An admin's token
    #[arg(long, env = "MESHGATE_TOKEN", hide_env_values = true)]
    #[arg(value_parser = meshgate_input::value::<String>)]
    token: Option<String>,
    /// The authority behind the API's certificates [default: the system's]
    #[arg(long, env = "MESHGATE_CACERT", value_name = "FILE")]
    cacert: Option<PathBuf>,
}

impl Connection {
    /// A client that calls the API as an admin.
    pub fn client(&self) -> Result<Client> {
        let manifest = self.dir.as_deref().map(read_manifest::<ApiAccess>).transpose()?;
        let manifest = manifest.as_ref();
        let urls = Some(&self.api).filter(|urls| !urls.is_empty()).or(manifest.map(|m| &m.api));
        let urls = urls.context("which cluster? Give --dir, or --api and --token")?;
        let token = self.token.as_ref().or_else(|| manifest?.tokens.get("admin"));
        let token = token.context("give an admin's --token, or set MESHGATE_TOKEN")?;
        let ca_file =
            self.cacert.as_deref().or(manifest.map(|manifest| manifest.ca_file.as_path()));
        let tls =
            meshgate_pki::client_config_trusting(ca_file.unwrap_or(Path::new(SYSTEM_AUTHORITIES)))?;
        Ok(Client::new(Transport::new(tls), urls.clone(), token))
    }
}
