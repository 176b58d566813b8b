//! `meshgate found`.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ipnet::IpNet;
use meshgate_client::Request;
use meshgate_input::value;
use meshgate_issuer::{
    ControlMachine, Joined, Kind, OwnAddress, Role, Settings, Token, certify_machine,
};
use meshgate_pki::{Authority, CA_FILE, Secret};
use meshgate_telemetry::tell;

use super::folder::{Folder, PRIVATE, public_keys};
use super::services::Services;
use super::token::{DEFAULT_MINUTES, control_grant};
use crate::local_cluster::{ApiAccess, SECRET_FILE};

/// It is there until the store is founded, and holds the seed of the first keys and passwords.
pub const FOUNDING_FILE: &str = "founding";

const OPENRC_FILE: &str = "openrc";

const NOTES: &str = "\
Run it as root on one control machine. It writes /etc/meshgate, starts the units, prints the
command with which the other control machines join, and waits for them. If it is interrupted,
run it again with the same flags. Once the cloud is founded, it changes nothing.

Example:
  meshgate found --control control-0=10.0.0.1,control-1=10.0.0.2,control-2=10.0.0.3 \\
      --protect 10.0.0.0/16 --public-pool 198.18.0.0/15";

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Args {
    /// All control machines, this one among them
    #[arg(long, value_name = "NAME=IP,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = value::<ControlMachine>)]
    control: Vec<ControlMachine>,
    /// Every network of the underlay and the control plane. No tenant can reach them
    #[arg(long, value_name = "CIDR,...", value_delimiter = ',', required = true)]
    #[arg(value_parser = value::<IpNet>)]
    protect: Vec<IpNet>,
    /// Your range of public addresses
    #[arg(long, value_name = "CIDR", value_parser = value::<IpNet>)]
    public_pool: IpNet,
    /// The MTU between hosts; VMs get 130 bytes less, or 150 over IPv6
    #[arg(long, value_name = "BYTES", default_value_t = 1500)]
    #[arg(value_parser = clap::value_parser!(u16).range(706..))]
    underlay_mtu: u16,
    /// The name servers that answer guests' queries for outside names
    #[arg(long, value_name = "IP,...", value_delimiter = ',', value_parser = value::<IpAddr>)]
    dns_forwarders: Vec<IpAddr>,
    /// Further DNS names or addresses by which clients reach the API, such as a load balancer's
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    #[arg(value_parser = meshgate_input::host)]
    api_names: Vec<String>,
    /// The 3 or 5 control machines that are store members, or 1 for a trial [default: all]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = value::<String>)]
    stores: Vec<String>,
    /// Those that are relays [default: all]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = value::<String>)]
    relays: Vec<String>,
    /// Those that are API servers, this one among them [default: all]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', value_parser = value::<String>)]
    api_servers: Vec<String>,
    /// Which control machine this is [default: the one whose address it has]
    #[arg(long, value_parser = value::<String>)]
    name: Option<String>,
    /// Do not wait for the others. Run it again without this flag once they have joined
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    services: Services,
}

pub async fn run(args: Args) -> Result<()> {
    let (own, folder) = (args.own_machine()?, &args.services.folder);
    let settings = args.settings(own)?;
    let roles = settings.roles_at(own.address)?;
    ensure!(roles.contains(&Role::Api), "found the cloud on one of --api-servers");
    args.services.check(Kind::Control, own.address)?;

    let _lock = folder.lock()?;
    if !folder.has(FOUNDING_FILE) && !folder.roles().is_empty() {
        ensure!(folder.has(SECRET_FILE), "this machine has joined a cloud already");
        tell!("The cloud is founded already.");
        return Ok(());
    }
    // The same secret would make this the old cloud with an empty store, which every host would follow.
    ensure!(
        folder.has(FOUNDING_FILE) || !folder.has(SECRET_FILE),
        "{} has the secret of an earlier cloud; restore that cloud, or remove the file",
        folder.path.display()
    );
    let seed = folder.secret(FOUNDING_FILE)?;
    let secret = folder.secret(SECRET_FILE)?;
    let is_new = !folder.has(OPENRC_FILE);
    if is_new {
        write_files(folder, &settings, own, &secret, &seed)?;
    }
    args.services.start(&roles, &["meshgate-issuer"], is_new)?;

    let others = args.control.iter().filter(|&it| it != own).map(|it| it.name.clone());
    let others = Vec::from_iter(others);
    if !others.is_empty() {
        tell!("Within {DEFAULT_MINUTES} minutes, run these as root:");
    }
    for name in others.chunks(1) {
        let token = Token::new(control_grant(&settings, name, 0, DEFAULT_MINUTES)?, &secret)?;
        tell!("\n  # on {}\n  meshgate join {}", name[0], token.to_text()?);
    }
    if args.no_wait {
        return Ok(());
    }
    tell!("\nWaiting for all store members to start...");
    found_store(folder).await?;
    folder.remove(FOUNDING_FILE)?;
    tell!(
        "The cloud is founded. Put a copy of {} in your safe: whoever has it can be anyone.\n\
         Add hosts and gateways with `meshgate token`.",
        folder.path.join(SECRET_FILE).display()
    );
    Ok(())
}

impl Args {
    fn own_machine(&self) -> Result<&ControlMachine> {
        let is_own = |machine: &&ControlMachine| match &self.name {
            Some(name) => machine.name == *name,
            None => UdpSocket::bind((machine.address, 0)).is_ok(),
        };
        let names = BTreeSet::from_iter(self.control.iter().map(|it| &it.name));
        let addresses = BTreeSet::from_iter(self.control.iter().map(|it| it.address));
        let are_distinct = names.len().min(addresses.len()) == self.control.len();
        ensure!(are_distinct, "--control has a name or an address twice");
        match Vec::from_iter(self.control.iter().filter(is_own))[..] {
            [own] => Ok(own),
            [] => bail!("this machine is none of those in --control"),
            _ => bail!("this machine has several of the addresses in --control; give --name"),
        }
    }

    /// The folder's settings, with those that the flags give.
    fn settings(&self, own: &ControlMachine) -> Result<Settings> {
        let with = |role: Role, chosen: &[String]| {
            for name in chosen {
                let is_known = self.control.iter().any(|it| it.name == *name);
                ensure!(is_known, "{name} is not in --control");
            }
            let all =
                self.control.iter().filter(|it| chosen.is_empty() || chosen.contains(&it.name));
            Ok(Vec::from_iter(all.map(|it| (&it.name, SocketAddr::new(it.address, role.port())))))
        };
        let addresses = |all: &[(&String, SocketAddr)]| commas(all.iter().map(|it| it.1));
        let stores = with(Role::Store, &self.stores)?;
        ensure!(
            matches!(stores.len(), 1 | 3 | 5),
            "a store has 3 or 5 members, or 1 for a trial, and not {}; choose them with --stores",
            stores.len()
        );
        let pool = self.public_pool.trunc();
        let overlaps = |it: &IpNet| it.contains(&pool) || pool.contains(it);
        ensure!(!self.protect.iter().any(overlaps), "--public-pool overlaps --protect");

        let mut settings = self.services.folder.settings()?;
        settings.add("NAME", &own.name)?;
        settings.add("ADDRESS", OwnAddress(own.address))?;
        settings.add("CONTROL", commas(&self.control))?;
        let members = stores.iter().map(|(name, address)| format!("{name}={address}"));
        settings.add("STORE_MEMBERS", commas(members))?;
        settings.add("STORE", addresses(&stores))?;
        settings.add("RELAYS", addresses(&with(Role::Relay, &self.relays)?))?;
        settings.add("API_SERVERS", addresses(&with(Role::Api, &self.api_servers)?))?;
        settings.add("API_NAMES", commas(&self.api_names))?;
        settings.add("PUBLIC_POOL", pool)?;
        settings.add("PROTECT", commas(&self.protect))?;
        settings.add_flag("API_FLAGS", &format!("--underlay-mtu {}", self.underlay_mtu))?;
        if !self.dns_forwarders.is_empty() {
            let flag = format!("--dns-forwarders {}", commas(&self.dns_forwarders));
            settings.add_flag("PROXY_FLAGS", &flag)?;
        }
        for ControlMachine { name, address } in &self.control {
            let is_protected = self.protect.iter().any(|network| network.contains(address));
            ensure!(is_protected, "--protect leaves out {address}, so tenants could reach {name}");
            settings.roles_at(*address).with_context(|| format!("{name} has no role"))?;
        }
        Ok(settings)
    }
}

fn commas(all: impl IntoIterator<Item: ToString>) -> String {
    Vec::from_iter(all.into_iter().map(|it| it.to_string())).join(",")
}

/// Gives this machine what an issuer gives the others, and makes the first user.
fn write_files(
    folder: &Folder,
    settings: &Settings,
    own: &ControlMachine,
    secret: &Secret,
    seed: &Secret,
) -> Result<()> {
    let [password, token, token_secret] = ["password", "token", "secret"].map(|it| seed.token(it));
    let hash = meshgate_api::hash_password(&password)?;
    let users = format!(
        "token_secret = \"{token_secret}\"\n\n[[user]]\nname = \"admin\"\npassword_hash = '{hash}'\n\
         project = \"admin\"\nroles = [\"operator\"]\ntoken = \"{token}\"\n"
    );
    let servers = settings.list::<SocketAddr>("API_SERVERS")?;
    let access = ApiAccess {
        api: servers.iter().map(|server| format!("https://{server}")).collect(),
        ca_file: CA_FILE.into(),
        tokens: [("admin".to_owned(), token)].into(),
    };
    let access = serde_json::to_string_pretty(&access)? + "\n";
    let (roles, keys) = (settings.roles_at(own.address)?, public_keys(seed)?);
    let joined = Joined {
        settings: Settings::default(),
        certificates: certify_machine(
            secret,
            settings,
            (&own.name, own.address, 0),
            &roles,
            &keys,
        )?,
        api_server_files: Some([users, access, Authority::fleet(secret)?.pem().to_owned()]),
    };
    folder.save(settings.clone(), &joined, seed)?;

    let api = SocketAddr::new(own.address, Role::Api.port());
    let authority = std::path::absolute(folder.path.join(CA_FILE))?;
    let openrc = format!(
        "export OS_AUTH_URL='https://{api}/identity/v3' OS_CACERT='{}'\n\
         export OS_USERNAME=admin OS_PASSWORD={password} OS_PROJECT_NAME=admin\n\
         export OS_USER_DOMAIN_NAME=Default OS_PROJECT_DOMAIN_NAME=Default\n",
        authority.display()
    );
    folder.write(OPENRC_FILE, &openrc, PRIVATE)
}

/// An API server that starts has answered by then.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);

/// What `meshgate init` does, as soon as the store has started.
async fn found_store(folder: &Folder) -> Result<()> {
    let api = crate::Connection::of(&folder.path).client()?;
    let request = Request::post("/meshgate/v1/init", &serde_json::json!({}));
    if api.settle(0, &request, FIRST_PATIENCE).await.into_result().is_ok() {
        return Ok(());
    }
    if api.status().await.is_err() {
        tell!(
            "No API server answers yet. If one has failed, `journalctl -u meshgate-api` says why."
        );
    }
    let outcome = api.settle(0, &request, Duration::from_mins(DEFAULT_MINUTES.into())).await;
    let advice = "the store or the API servers have not started; see their logs (`journalctl -u meshgate-store -u meshgate-api`), and run this again";
    outcome.into_result().map(drop).context(advice)
}
