//! The folder of a cluster that `meshgate up` started, which `--dir` or `MESHGATE_DIR` names.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The file that describes the cluster. It appears once the cluster is ready.
pub const MANIFEST_FILE: &str = "cluster.json";

/// The file that the cluster's certificates and passwords derive from.
pub const SECRET_FILE: &str = "secret";

/// The part of the manifest that says how to reach the API.
#[derive(Serialize, Deserialize)]
pub struct ApiAccess {
    /// The API servers' URLs.
    pub api: Vec<String>,
    /// The authority behind their certificates.
    pub ca_file: PathBuf,
    /// Each user's `X-Auth-Token`.
    pub tokens: BTreeMap<String, String>,
}

/// Reads those fields of the manifest that `T` has.
pub fn read_manifest<T: DeserializeOwned>(dir: &Path) -> Result<T> {
    let path = dir.join(MANIFEST_FILE);
    let text = meshgate_input::read_text(&path).with_context(|| match path.exists() {
        true => format!("cannot read {}", path.display()),
        false => format!("`meshgate up` has not run in {}", dir.display()),
    })?;
    serde_json::from_str(&text).with_context(|| format!("cannot read {MANIFEST_FILE}"))
}
