//! The proxies' files, in memory that outlives the supervisor.
//!
//! ```text
//! PORT/served          what the proxy serves, and by which process
//! PORT/jail/           its root. Only its own group may read it, and only the supervisor may write
//!     GENERATION.sock  the commands of one process
//!     secrets/         its keys
//!     config/          what a process reads as it starts
//! ```

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind},
    ops::RangeInclusive,
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use meshgate_model::ObjectRef;
use meshgate_schema::{Message, Schema};
use meshgate_wire::web::ProxyPort;
use rustix::fs::{FlockOperation, FsWord, fcntl_lock, statfs};

const TMPFS_MAGIC: FsWord = 0x0102_1994;

pub const SECRETS: &str = "secrets";
pub const CONFIG: &str = "config";

/// What the process that takes new connections was started with.
#[derive(Clone, Debug, Schema)]
#[schema(closed)]
pub struct Served {
    #[schema(1)]
    pub generation: u64,
    #[schema(2)]
    pub config: ProxyPort,
    /// Whether it has monitors, and takes clients. One without monitors always takes them.
    #[schema(3)]
    pub has_checks: bool,
}

impl Served {
    pub fn new(generation: u64, config: ProxyPort, is_open: bool) -> Self {
        Self { generation, has_checks: is_open && has_monitors(&config), config }
    }

    pub fn is_open(&self) -> bool {
        self.has_checks || !has_monitors(&self.config)
    }
}

pub fn has_monitors(config: &ProxyPort) -> bool {
    config.proxy.backends.iter().any(|it| it.check.is_some())
}

pub struct Folders {
    path: PathBuf,
    _lock: File,
}

impl Folders {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let (path, name) = (std::path::absolute(path)?, path.display());
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&path);
        let lock = made.and_then(|()| File::create(path.join("lock")));
        let lock = lock.with_context(|| format!("cannot use {name} as --runtime-dir"))?;
        ensure!(
            statfs(&path)?.f_type == TMPFS_MAGIC,
            "{name} is not on a tmpfs, so keys would reach a disk; choose a --runtime-dir under /run"
        );
        // No child inherits this kind of lock.
        fcntl_lock(&lock, FlockOperation::NonBlockingLockExclusive)
            .with_context(|| format!("another supervisor uses {name}"))?;
        Ok(Self { path, _lock: lock })
    }

    /// Those that have a folder.
    pub fn ports(&self) -> io::Result<Vec<ObjectRef>> {
        let port = |it: fs::DirEntry| ObjectRef::from_uuid(it.file_name().to_str()?.parse().ok()?);
        fs::read_dir(&self.path)?.filter_map(|it| it.map(port).transpose()).collect()
    }

    pub fn of(&self, port: ObjectRef) -> Folder {
        Folder(self.path.join(port.uuid().to_string()))
    }
}

#[derive(Clone)]
pub struct Folder(PathBuf);

impl Folder {
    pub fn jail(&self) -> PathBuf {
        self.0.join("jail")
    }

    /// Makes what is missing, and returns the proxy's user.
    pub fn prepare(&self, users: &RangeInclusive<u32>) -> anyhow::Result<u32> {
        DirBuilder::new().recursive(true).mode(0o700).create(self.jail())?;
        // Its jail's group is its user's number. It keeps that for life, because its processes share their sockets.
        let group = fs::metadata(self.jail())?.gid();
        let has_user = users.contains(&group) && group != rustix::process::getegid().as_raw();
        let user = if has_user { group } else { self.free_user(users)? };
        for folder in [self.jail(), self.jail().join(SECRETS), self.jail().join(CONFIG)] {
            fs::create_dir_all(&folder)?;
            chown(&folder, None, Some(user))?;
            fs::set_permissions(&folder, Permissions::from_mode(0o750))?;
        }
        Ok(user)
    }

    fn free_user(&self, users: &RangeInclusive<u32>) -> anyhow::Result<u32> {
        let others = fs::read_dir(self.0.join(".."))?.flatten();
        let jails = others.filter_map(|it| fs::metadata(Self(it.path()).jail()).ok());
        let taken = BTreeSet::from_iter(jails.map(|it| it.gid()));
        let mut all = (rand::random_range(users.clone())..=*users.end()).chain(users.clone());
        all.find(|it| !taken.contains(it)).context("every one of --proxy-users is taken")
    }

    /// Puts a whole file into the jail, for the proxy to read.
    pub fn give(&self, name: impl AsRef<Path>, bytes: &[u8]) -> io::Result<()> {
        self.replace(&self.jail().join(name), bytes)
    }

    /// The text that it was last given by this name.
    pub fn given(&self, name: impl AsRef<Path>) -> Option<String> {
        fs::read_to_string(self.jail().join(name)).ok()
    }

    /// Deletes the secrets that have other names.
    pub fn keep_secrets(&self, names: &[String]) -> io::Result<()> {
        for entry in fs::read_dir(self.jail().join(SECRETS))? {
            let entry = entry?;
            if !names.iter().any(|it| entry.file_name() == **it) {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    pub fn served(&self) -> Option<Served> {
        Served::decode(&fs::read(self.0.join("served")).ok()?).ok()
    }

    pub fn set_served(&self, served: &Served) -> io::Result<()> {
        self.replace(&self.0.join("served"), &served.encode())
    }

    pub fn remove(&self) -> io::Result<()> {
        fs::remove_dir_all(&self.0)
            .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    fn replace(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let draft = self.0.join("draft");
        fs::write(&draft, bytes)?;
        fs::set_permissions(&draft, Permissions::from_mode(0o644))?;
        fs::rename(draft, path)
    }
}
