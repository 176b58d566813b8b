//! A machine's folder of settings and credentials.

use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use meshgate_issuer::{API_SERVER_FILES, Joined, Role, SETTINGS_FILE, Settings};
use meshgate_pki::{CA_FILE, CERT_FILE, KEY_FILE, PublicKey, Secret};

pub const PUBLIC: u32 = 0o644;
pub const PRIVATE: u32 = 0o600;
/// For the group `meshgate`, which the API server and the issuer are in.
const SHARED: u32 = 0o640;

#[derive(clap::Args)]
pub struct Folder {
    /// This machine's folder of settings and credentials
    #[arg(long = "config-dir", value_name = "DIR", default_value = super::CONFIG_DIR)]
    pub path: PathBuf,
}

impl Folder {
    pub fn settings(&self) -> Result<Settings> {
        Settings::load(&self.path)
    }

    pub fn has(&self, name: &str) -> bool {
        self.path.join(name).exists()
    }

    /// The roles that it has credentials for.
    pub fn roles(&self) -> Vec<Role> {
        Role::ALL.into_iter().filter(|role| self.has(&role.credentials())).collect()
    }

    /// Its credentials folders from the fleet's authority. The others are from the store's.
    pub fn fleet_credentials(&self) -> impl Iterator<Item = String> {
        self.roles().into_iter().filter(|&role| role != Role::Store).map(Role::credentials)
    }

    /// Makes the folder, and keeps a second `found` or `join` out of it until the file is dropped.
    pub fn lock(&self) -> Result<File> {
        let open = || {
            if !self.path.exists() {
                fs::create_dir_all(&self.path)?;
                // Whatever root's umask is, each service must reach its own files.
                fs::set_permissions(&self.path, Permissions::from_mode(0o755))?;
            }
            File::open(&self.path)
        };
        let folder = open().with_context(|| format!("cannot use {}", self.path.display()))?;
        folder.try_lock().context("another `meshgate found` or `meshgate join` is running here")?;
        Ok(folder)
    }

    /// Replaces a file at once, so that no reader and no crash sees half of it.
    pub fn write(&self, name: &str, text: &str, mode: u32) -> Result<()> {
        let path = self.path.join(name);
        let dir = path.parent().unwrap_or(&self.path);
        let replace = || {
            fs::create_dir_all(dir)?;
            let mut file = tempfile::NamedTempFile::new_in(dir)?;
            file.write_all(text.as_bytes())?;
            file.as_file().set_permissions(Permissions::from_mode(mode))?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            File::open(dir)?.sync_all()
        };
        replace().with_context(|| format!("cannot write {}", path.display()))
    }

    /// The secret in this file, which is made if it is missing.
    pub fn secret(&self, name: &str) -> Result<Secret> {
        if !self.has(name) {
            let [high, low]: [u128; 2] = rand::random();
            self.write(name, &format!("{high:032x}{low:032x}\n"), PRIVATE)?;
        }
        Ok(Secret::load(&self.path.join(name))?)
    }

    pub fn remove(&self, name: &str) -> Result<()> {
        let path = self.path.join(name);
        let removed = fs::remove_file(&path).and_then(|()| File::open(&self.path)?.sync_all());
        removed.with_context(|| format!("cannot remove {}", path.display()))
    }

    /// Saves what an issuer has sent, with the keys that derive from `seed`. The machine's `own` settings win.
    pub fn save(&self, mut own: Settings, joined: &Joined, seed: &Secret) -> Result<()> {
        own.fill_from(&joined.settings);
        self.write(SETTINGS_FILE, &own.to_string(), PUBLIC)?;
        for (name, text) in API_SERVER_FILES.iter().zip(joined.api_server_files.iter().flatten()) {
            self.write(name, text, if *name == CA_FILE { PUBLIC } else { SHARED })?;
        }
        for folder in credentials_folders() {
            let Some((authority, certificate)) = joined.certificates.get(&folder) else { continue };
            let key = seed.private_key(&folder)?.to_pem();
            self.write(&format!("{folder}/{KEY_FILE}"), &key, PRIVATE)?;
            self.write(&format!("{folder}/{CA_FILE}"), authority, PUBLIC)?;
            self.write(&format!("{folder}/{CERT_FILE}"), certificate, PUBLIC)?;
        }
        Ok(())
    }
}

fn credentials_folders() -> impl Iterator<Item = String> {
    Role::ALL.into_iter().flat_map(|it| [Some(it.credentials()), it.store_credentials()]).flatten()
}

/// A key for each credentials folder that a machine can have.
pub fn public_keys(seed: &Secret) -> Result<BTreeMap<String, PublicKey>> {
    credentials_folders().map(|it| Ok((it.clone(), seed.private_key(&it)?.public()))).collect()
}
