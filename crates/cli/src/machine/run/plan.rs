//! What each role needs, and its command line.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use meshgate_issuer::{ControlMachine, Role, SETTINGS_FILE, words};
use meshgate_telemetry::{LogFormat, ports};
use rustix::thread::CapabilitySet;

use super::Args;
use super::relays::{RelayList, list};
use crate::local_cluster::SECRET_FILE;
use crate::machine::folder::Folder;

const TAP_FILTER: &str = include_str!("../../../../../deploy/taps.nft");
const GATEWAY_FILTER: &str = include_str!("../../../../../deploy/gateway.nft");

/// A gateway's TUN device, which `deploy/gateway.nft` names too.
const OUTSIDE_DEVICE: &str = "meshgate0";

/// Where the guides have API servers listen for hosts.
const METADATA_PORT: u16 = 9698;

/// These take lists, to which the operator's flags add. Any other flag of the operator's replaces the one here.
const LIST_FLAGS: [&str; 4] = ["--members", "--protect", "--relays", "--store"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Service {
    /// A member of the store
    Store,
    /// A relay
    Relay,
    /// An API server
    Api,
    /// The issuer of certificates, on the machine that has the cloud's secret
    Issuer,
    /// A hypervisor's agent
    Host,
    /// Metadata and DNS for a hypervisor's guests
    Proxy,
    /// The proxies of web load balancers, on a host that takes them
    Web,
    /// A gateway's agent
    Gateway,
    /// A gateway's routes, for a BGP daemon
    Announce,
    /// The daily renewal of this machine's certificates, where no timer does it
    Renew,
}

#[derive(Default)]
pub struct Plan {
    pub program: PathBuf,
    pub arguments: Vec<String>,
    /// The machine's settings, which the role gets as its environment.
    pub settings: BTreeMap<String, String>,
    /// The role runs as the owner of this.
    pub credentials: PathBuf,
    pub capabilities: Option<CapabilitySet>,
    /// Each with its mode.
    pub folders: Vec<(PathBuf, u32)>,
    /// Rules for `nft`.
    pub filter: Option<String>,
    /// A TUN device to make, and to forward packets for.
    pub outside_device: Option<&'static str>,
    pub relays: Option<RelayList>,
    /// The role shows on this socket that it is not frozen.
    pub watchdog: Option<PathBuf>,
    /// The folder of a host's meters, and the one that gets a copy when the agent has ended.
    pub meters: Option<(PathBuf, PathBuf)>,
    /// What the role starts goes on without it, and is not waited for.
    pub leaves_children: bool,
}

impl Plan {
    pub fn new(args: &Args, log_format: LogFormat) -> Result<Self> {
        let folder = Folder { path: std::path::absolute(&args.folder.path)? };
        let file = folder.path.join(SETTINGS_FILE);
        ensure!(
            folder.has(SETTINGS_FILE),
            "{} is missing; run `meshgate found` or `meshgate join` first",
            file.display()
        );
        let settings = folder.settings()?.values();
        settings.keys().try_for_each(|it| refuse_misspelt_flags(it))?;
        let mut draft = Draft {
            plan: Self { settings, ..Self::default() },
            flags: Vec::new(),
            root: std::path::absolute(&args.root)?,
            folder,
        };
        draft.describe(args.service)?;
        let filter = draft.plan.filter.clone();
        draft.plan.settings.extend(filter.map(|it| ("MESHGATE_KERNEL_FILTER".into(), it)));
        draft.flags.push(("--log-format", name_of(log_format)));

        let setting = flags_setting(args.service);
        let mut more = words(&setting, &draft.setting(&setting).unwrap_or_default())?;
        more.extend(args.flags.iter().cloned());
        draft.plan.relays.iter_mut().try_for_each(|it| it.add_flagged(&more))?;
        let is_given = |flag: &str| more.iter().any(|it| it.split('=').next() == Some(flag));
        let own = draft.flags.iter().filter(|it| LIST_FLAGS.contains(&it.0) || !is_given(it.0));
        draft.plan.arguments.extend(own.map(|(flag, value)| format!("{flag}={value}")));
        draft.plan.arguments.extend(more);
        Ok(draft.plan)
    }

    pub fn command_line(&self) -> Result<String> {
        let program = self.program.to_string_lossy();
        Ok(shlex::try_join([&*program].into_iter().chain(self.arguments.iter().map(|it| &**it)))?)
    }
}

struct Draft {
    plan: Plan,
    flags: Vec<(&'static str, String)>,
    folder: Folder,
    root: PathBuf,
}

impl Draft {
    fn describe(&mut self, service: Service) -> Result<()> {
        let own = env::current_exe().context("cannot tell where this program is")?;
        let config = self.folder.path.clone();
        let [runtime, state, logs] = ["run", "var/lib", "var/log"]
            .map(|it| self.root.join(it).join(format!("meshgate-{}", name_of(service))));
        let proxy_socket = self.root.join("run/meshgate-host/proxy.sock");
        let admin_socket = self.root.join("run/meshgate-gateway/admin.sock");
        self.plan.program = match service {
            Service::Host | Service::Gateway | Service::Announce => own.with_file_name(AGENT),
            _ => own.clone(),
        };
        if !matches!(service, Service::Host | Service::Gateway) {
            self.plan.arguments.push(name_of(service));
        }
        match service {
            Service::Store => {
                self.serves_as(Role::Store, ports::STORE)?;
                self.pass("--name", "NAME")?;
                self.pass("--members", "STORE_MEMBERS")?;
                self.folder("--dir", state, 0o755);
                self.folder("--runtime-dir", runtime, 0o755);
                self.path("--etcd", etcd_of(&own));
            }
            Service::Relay => self.serves_with_store(Role::Relay, ports::RELAY)?,
            Service::Api => {
                self.serves_with_store(Role::Api, ports::API)?;
                self.pass("--relays", "RELAYS")?;
                self.path("--users", config.join("users.toml"));
                self.path("--audit-log", logs.join("audit.log"));
                self.plan.folders.extend([(logs, 0o700), (state.clone(), 0o700)]);
                self.unless_set("MESHGATE_API_DIR", &state);
            }
            Service::Issuer => {
                self.plan.credentials = config.join(SECRET_FILE);
                self.pass("--address", "ADDRESS")?;
                self.path("--dir", config);
                self.folder("--state-dir", state, 0o755);
            }
            Service::Host => {
                self.is_agent(Role::Host, ports::HOST, &runtime, &state)?;
                self.plan.capabilities = Some(CapabilitySet::NET_ADMIN | CapabilitySet::NET_RAW);
                self.flags.push(("--taps", "link".to_owned()));
                // If libvirt has started first, its hook has made this as root.
                self.folder("--runs", runtime.join("runs"), 0o755);
                self.unless_set("MESHGATE_PROXY_SOCKET", &proxy_socket);
                self.plan.meters = Some((runtime.join("runtime"), state));
                self.plan.filter = Some(match self.folder.has("taps.nft") {
                    true => fs::read_to_string(config.join("taps.nft")).context("taps.nft")?,
                    false => TAP_FILTER.to_owned(),
                });
            }
            Service::Gateway => {
                self.is_agent(Role::Gateway, ports::GATEWAY, &runtime, &state)?;
                self.plan.capabilities = Some(CapabilitySet::NET_ADMIN);
                self.pass("--protect", "PROTECT")?;
                self.flags.push(("--outside-tun", OUTSIDE_DEVICE.to_owned()));
                self.path("--admin-socket", admin_socket);
                self.plan.outside_device = Some(OUTSIDE_DEVICE);
                self.plan.filter = Some(GATEWAY_FILTER.to_owned());
            }
            Service::Proxy => {
                self.serves_as(Role::Host, ports::PROXY)?;
                // To make its network namespace. It gives both up before it reads anything.
                self.plan.capabilities = Some(CapabilitySet::SYS_ADMIN | CapabilitySet::NET_ADMIN);
                self.path("--agent-socket", proxy_socket);
            }
            Service::Web => {
                self.serves_as(Role::Host, ports::WEB)?;
                self.plan.capabilities = Some(meshgate_web::CAPABILITIES);
                self.plan.leaves_children = true;
                self.path("--agent-socket", proxy_socket);
                self.folder("--runtime-dir", runtime, 0o700);
                if let Some(control) = self.setting("CONTROL") {
                    let machines = list::<ControlMachine>("CONTROL", &control)?;
                    let servers = machines
                        .iter()
                        .map(|it| SocketAddr::new(it.address, METADATA_PORT).to_string());
                    self.flags.push(("--metadata-servers", Vec::from_iter(servers).join(",")));
                }
            }
            Service::Announce => {
                self.plan.credentials = config.join(Role::Gateway.credentials());
                self.plan.capabilities = Some(CapabilitySet::NET_ADMIN);
                self.path("--admin-socket", admin_socket);
                self.plan.watchdog = Some(runtime.join("watchdog.sock"));
                self.plan.folders.push((runtime, 0o700));
            }
            Service::Renew => {
                self.plan.arguments.push("--daily".to_owned());
                self.plan.credentials = config.clone();
                self.path("--config-dir", config);
            }
        }
        Ok(())
    }

    fn serves_as(&mut self, role: Role, metrics_port: u16) -> Result<()> {
        self.plan.credentials = self.folder.path.join(role.credentials());
        self.path("--credentials", self.plan.credentials.clone());
        self.listens("--metrics-listen", metrics_port)
    }

    fn serves_with_store(&mut self, role: Role, metrics_port: u16) -> Result<()> {
        self.serves_as(role, metrics_port)?;
        if let Some(credentials) = role.store_credentials() {
            self.path("--store-credentials", self.folder.path.join(credentials));
        }
        self.listens("--listen", role.port())?;
        self.pass("--store", "STORE")
    }

    /// Connections live in `runtime`, so they outlive the process and end with the VMs at a reboot.
    fn is_agent(&mut self, role: Role, metrics: u16, runtime: &Path, state: &Path) -> Result<()> {
        self.serves_as(role, metrics)?;
        self.flags.push(("--role", role.name().to_owned()));
        self.pass("--name", "NAME")?;
        let port = self.setting("TUNNEL_PORT").unwrap_or(role.port().to_string());
        self.listens("--tunnel", port)?;
        self.plan.folders.push((runtime.to_owned(), 0o755));
        self.path("--dir", runtime.join("data"));
        self.path("--runtime-dir", runtime.join("runtime"));
        self.folder("--config-dir", state.to_owned(), 0o700);

        self.pass("--relays", "RELAYS")?;
        self.path("--relays-file", runtime.join("relays"));
        let protect = (role == Role::Gateway).then(|| self.required("PROTECT")).transpose()?;
        let (settings, copy) = (self.folder.path.clone(), runtime.join("relays"));
        let list = RelayList::new(settings, copy, &self.required("RELAYS")?, protect.as_deref());
        self.plan.relays = Some(list?);
        Ok(())
    }

    fn setting(&self, name: &str) -> Option<String> {
        let value = self.plan.settings.get(name).cloned().or_else(|| env::var(name).ok());
        value.filter(|it| !it.is_empty())
    }

    fn required(&self, name: &str) -> Result<String> {
        let file = self.folder.path.join(SETTINGS_FILE);
        self.setting(name).with_context(|| format!("{} needs a line {name}=...", file.display()))
    }

    fn unless_set(&mut self, name: &str, path: &Path) {
        let value = self.setting(name).unwrap_or(path.display().to_string());
        self.plan.settings.insert(name.to_owned(), value);
    }

    fn pass(&mut self, flag: &'static str, setting: &str) -> Result<()> {
        self.flags.push((flag, self.required(setting)?));
        Ok(())
    }

    fn listens(&mut self, flag: &'static str, port: impl ToString) -> Result<()> {
        self.flags.push((flag, format!("{}:{}", self.required("ADDRESS")?, port.to_string())));
        Ok(())
    }

    fn path(&mut self, flag: &'static str, path: PathBuf) {
        self.flags.push((flag, path.display().to_string()));
    }

    fn folder(&mut self, flag: &'static str, path: PathBuf, mode: u32) {
        self.path(flag, path.clone());
        self.plan.folders.push((path, mode));
    }
}

const AGENT: &str = "meshgate-agent";

/// The packages keep it out of /usr/bin, where Debian has an etcd of its own.
fn etcd_of(program: &Path) -> PathBuf {
    let packaged = program.parent() == Some(Path::new("/usr/bin"));
    if packaged { "/usr/lib/meshgate/etcd".into() } else { program.with_file_name("etcd") }
}

fn flags_setting(service: Service) -> String {
    format!("{}_FLAGS", name_of(service).to_uppercase())
}

/// Any other name is only passed on to the role, which would ignore these flags.
fn refuse_misspelt_flags(name: &str) -> Result<()> {
    let known = Vec::from_iter(Service::value_variants().iter().map(|&it| flags_setting(it)));
    let is_for_flags = name.to_uppercase().trim_end_matches('S').ends_with("_FLAG");
    ensure!(
        !is_for_flags || known.iter().any(|it| it == name),
        "no role reads {name} in {SETTINGS_FILE}; name it one of {}",
        known.join(", ")
    );
    Ok(())
}

fn name_of(choice: impl ValueEnum) -> String {
    choice.to_possible_value().map(|it| it.get_name().to_owned()).unwrap_or_default()
}
