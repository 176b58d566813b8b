//! The operator's list of the hosts and gateways that are in service.

use std::path::Path;

use anyhow::{Context, anyhow};
use meshgate_model::Host;
use serde::{Deserialize, Serialize};

use crate::{client::keys::EpochKeys, etcd::kv::Op};

pub(super) const NEEDED: &str = "the store cannot say which hosts and gateways are in service, \
    and an epoch must wait for every gateway; list them with --fleet FILE, in the form that \
    `meshgate fleet` prints";

/// It has the form of an enrolment, and of the API's list of hosts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fleet {
    pub hosts: Vec<Host>,
}

impl Fleet {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || Self::parse(&meshgate_input::read_text(path)?);
        read().with_context(|| format!("cannot use the fleet file {}", path.display()))
    }

    /// The write that leaves it in a store that is being closed, for whoever begins the next epoch.
    pub fn put(&self, keys: &EpochKeys) -> anyhow::Result<Op> {
        Ok(Op::put(keys.next_fleet(), serde_json::to_vec(self)?))
    }

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let fleet: Self = serde_json::from_str(text)?;
        meshgate_writer::check_fleet(&fleet.hosts).map_err(|error| anyhow!(error.message))?;
        Ok(fleet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: &str = r#"{"name": "h", "role": "host", "tunnel": "10.0.0.1:6081", "id": 7}"#;

    #[test]
    fn a_file_from_another_editor_or_from_the_api_is_read() {
        let text = format!("\u{feff}{{\"hosts\": [\r\n{HOST},\r\n{HOST}], \"prepared\": []}}\r\n");
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        assert_eq!(Fleet::read(file.path()).unwrap().hosts[0].name, "h");
    }

    #[test]
    fn a_file_that_is_empty_cut_short_or_in_conflict_retires_nobody() {
        let with = |other: &str| format!(r#"{{"hosts": [{HOST}, {other}]}}"#);
        for (text, cause) in [
            (String::new(), "EOF"),
            ("{}".into(), "missing field `hosts`"),
            (format!(r#"{{"hosts": [{HOST}"#), "EOF"),
            (with(&HOST.replace("0.1:", "0.2:")), "h is listed in two ways"),
            (with(&HOST.replace(r#""h""#, r#""h 2""#)), r#""h 2""#),
            (with(&HOST.replace(r#""host""#, r#""relay""#)), "expected `host` or `gateway`"),
        ] {
            let error = Fleet::parse(&text).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }
}
