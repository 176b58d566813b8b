//! Certificates and the users file, for one machine's processes.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use anyhow::Result;
use meshgate_pki::Authority;

use super::{Folders, Options, users};
use crate::process::in_parallel;
use crate::{ProcessId, Role};

/// Writes every credentials folder that this machine needs.
pub(crate) fn write_credentials(options: &Options, folders: &Folders) -> Result<()> {
    let fleet = Authority::fleet(&options.secret)?;
    let store = Authority::store(&options.secret)?;
    fs::write(folders.ca_file(), fleet.pem())?;
    let mut private = fs::OpenOptions::new();
    private.write(true).create(true).truncate(true).mode(0o600);
    private
        .open(folders.users_file())?
        .write_all(users::users_file(&options.secret, &options.projects)?.as_bytes())?;

    // etcd checks a peer's source address, which between loopback addresses is 127.0.0.1.
    let own_address = options.layout.machines()[options.machine].address;
    let reached_at = [own_address.to_string(), "127.0.0.1".to_owned(), "localhost".to_owned()];
    store.issue_control("operator", &reached_at)?.save(folders.operator_credentials())?;

    let places: Vec<_> = options.layout.on_machine(options.machine).collect();
    in_parallel(&places, |place| {
        let (id, name) = (place.id, place.id.to_string());
        let issued = match id.role {
            Role::Store => store.issue_control(&name, &reached_at)?,
            Role::Relay => {
                store.issue_store_reader(&name)?.save(folders.store_credentials(id))?;
                fleet.issue_control(&name, &reached_at)?
            }
            Role::Api => {
                store.issue_control(&name, &reached_at)?.save(folders.store_credentials(id))?;
                fleet.issue_control(&name, &reached_at)?
            }
            Role::Gateway | Role::Host => fleet.issue_agent(&name, 0)?,
        };
        Ok(issued.save(folders.credentials(id))?)
    })
}

/// For an agent whose name was retired in an earlier run, and which has now been enrolled again.
pub(crate) fn renew_credentials(
    options: &Options,
    folders: &Folders,
    (id, retirements): (ProcessId, u32),
) -> Result<()> {
    let issued = Authority::fleet(&options.secret)?.issue_agent(&id.to_string(), retirements)?;
    Ok(issued.save(folders.credentials(id))?)
}
