//! The operator's list of the hosts and gateways that are in service.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, anyhow, ensure};
use meshgate_model::{Change, Epoch, Id, Object, TenantId};
use meshgate_writer::InService;
use serde::{Deserialize, Serialize};

use crate::{client::keys::EpochKeys, etcd::kv::Op};

pub(super) const NEEDED: &str = "the store cannot say which hosts and gateways are in service, \
    and an epoch must wait for every gateway; list them with --fleet FILE, in the form that \
    `meshgate fleet` prints";

/// It has the form of an enrolment, and of the API's list of hosts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fleet {
    pub hosts: Vec<InService>,
    /// It came with a forced start that has lost no write. No file can say so.
    #[serde(default)]
    pub is_store_whole: bool,
}

/// The enrolled agents. One that is enrolled again has another id.
pub(super) type Roster = BTreeSet<(String, Id)>;

pub(super) fn roster(tenants: &[Change]) -> Roster {
    let hosts = objects(tenants).filter_map(|(id, object)| match object {
        Object::Host(host) => Some((host.name.clone(), id)),
        _ => None,
    });
    hosts.collect()
}

/// What `meshgate fleet` would print for these.
pub(crate) fn in_service(tenants: &[Change]) -> Vec<InService> {
    let turns = BTreeMap::from_iter(objects(tenants).filter_map(|(_, object)| match object {
        Object::RetiredName(it) => Some((&it.name, it.times)),
        _ => None,
    }));
    let entry = |(_, object): (Id, &Object)| {
        let Object::Host(host) = object else { return None };
        Some(InService {
            host: host.clone(),
            retirements: turns.get(&host.name).copied().unwrap_or(0),
        })
    };
    objects(tenants).filter_map(entry).collect()
}

fn objects(tenants: &[Change]) -> impl Iterator<Item = (Id, &Object)> {
    let records =
        tenants.iter().filter(|it| it.tenant == TenantId::FLEET).flat_map(|it| &it.records);
    records.filter_map(|(id, record)| Some((*id, record.as_ref()?.object.as_ref()?)))
}

impl Fleet {
    /// Fails if it would undo an enrolment or a retirement that is `live`.
    pub fn require_current(&self, mut live: Vec<Change>, epoch: Epoch) -> anyhow::Result<()> {
        let retired = BTreeSet::from_iter(objects(&live).filter_map(|(_, object)| match object {
            Object::RetiredName(it) => Some(it.name.clone()),
            _ => None,
        }));
        let trial = meshgate_writer::set_fleet(&mut live, &self.hosts, epoch, Default::default());
        let mut trial = trial.map_err(|error| anyhow!(error.message))?;
        ensure!(
            trial.retired.is_empty(),
            "the fleet file lacks {}, or has another machine of that name; correct it, or add \
             --retire to revoke their certificates",
            trial.retired.join(", ")
        );
        trial.enrolled.retain(|name| retired.contains(name));
        ensure!(
            trial.enrolled.is_empty(),
            "the fleet file lists {}, which the store has retired; correct it, or add --retire to \
             go by the file",
            trial.enrolled.join(", ")
        );
        Ok(())
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let text = meshgate_input::read_text(path)?;
            let fleet = Self::parse(&text)?;
            check_keys(&serde_json::from_str(&text)?)?;
            anyhow::Ok(Self { is_store_whole: false, ..fleet })
        };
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

/// Those of a fleet file, and those that only the API's list of hosts has.
const KEYS: [&str; 4] = ["hosts", "is_store_whole", "first_after_gap", "prepared"];
const HOST_KEYS: [&str; 14] = [
    "name",
    "tunnel",
    "role",
    "zone",
    "retirements",
    "id",
    "drained",
    "connected",
    "relay",
    "applied",
    "lag_ms",
    "tenants",
    "trouble",
    "warnings",
];

/// A misspelt `retirements` would leave an earlier machine's certificate good.
fn check_keys(file: &serde_json::Value) -> anyhow::Result<()> {
    let hosts = file["hosts"].as_array().into_iter().flatten().map(|it| (it, &HOST_KEYS[..]));
    for (object, known) in hosts.chain([(file, &KEYS[..])]) {
        let mut keys = object.as_object().into_iter().flat_map(|it| it.keys());
        if let Some(key) = keys.find(|it| !known.contains(&it.as_str())) {
            anyhow::bail!(
                "unknown key {key:?}; a file has `hosts`, each with {}",
                HOST_KEYS[..5].join(", ")
            );
        }
    }
    Ok(())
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
        assert_eq!(Fleet::read(file.path()).unwrap().hosts[0].host.name, "h");
    }

    #[test]
    fn a_misspelt_key_is_refused_and_each_of_the_apis_is_not() {
        let read = |text: String| {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, text).unwrap();
            Fleet::read(file.path()).map(drop).map_err(|error| format!("{error:#}"))
        };
        let misspelt = format!(r#"{{"hosts": [{}]}}"#, HOST.replace("\"id\"", "\"retirement\""));
        assert!(read(misspelt).unwrap_err().contains(r#"unknown key "retirement""#));
        assert!(read(format!(r#"{{"hosts": [], "gateways": [{HOST}]}}"#)).is_err());
        let rest = r#""id": 7, "connected": true, "applied": 1, "lag_ms": 0, "tenants": 0, "trouble": "x""#;
        let listed =
            format!(r#"{{"hosts": [{}], "first_after_gap": 1}}"#, HOST.replace(r#""id": 7"#, rest));
        let listed: meshgate_wire::operator::Hosts = serde_json::from_str(&listed).unwrap();
        assert_eq!(read(serde_json::to_string(&listed).unwrap()), Ok(()));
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
