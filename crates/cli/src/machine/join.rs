//! `meshgate join`.

use std::io::Read;
use std::net::{IpAddr, UdpSocket};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use meshgate_issuer::{Failure, JoinRequest, Kind, OwnAddress, Role, Settings, Token};
use meshgate_pki::{Credentials, Peer};
use meshgate_telemetry::tell;

use super::folder::{Folder, public_keys};
use super::services::Services;

/// The seed of the machine's new keys, while it is joining. An issuer knows a second attempt by those.
const JOINING_FILE: &str = "joining";

const MAX_TOKEN_BYTES: u64 = 1 << 20;

const NOTES: &str = "\
Run it as root on the new machine. It makes the machine's keys, which never leave it, has the
cloud's issuer sign them, writes /etc/meshgate, and starts the units. Settings that are already
in meshgate.env stay. It is safe to run again.

Example:
  meshgate token host-7 | ssh host-7 meshgate join -";

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Args {
    /// From `meshgate token` or `meshgate found`; - reads it from standard input, where `ps` does not show it
    token: String,
    /// Which of the token's names this machine has [default: the only one, or else the host name]
    #[arg(long, value_parser = meshgate_input::value::<String>)]
    name: Option<String>,
    /// Its address on the underlay [default: the one from which it reaches the control machines]
    #[arg(long, value_name = "IP", value_parser = meshgate_input::value::<IpAddr>)]
    address: Option<IpAddr>,
    #[command(flatten)]
    services: Services,
}

pub async fn run(Args { mut token, name, address, services }: Args) -> Result<()> {
    if token == "-" {
        let text = std::io::read_to_string(std::io::stdin().take(MAX_TOKEN_BYTES));
        token = text.context("cannot read the token from standard input")?;
    }
    let (token, folder): (Token, _) = (token.parse()?, &services.folder);
    let (kind, mut settings) = (token.grant.kind, folder.settings()?);
    let name = own_name(&token, name.as_deref().or(settings.get("NAME")))?;
    let address = match address.or(settings.address()?) {
        Some(address) => address,
        None => own_address(&token)?,
    };
    settings.add("NAME", &name)?;
    settings.add("ADDRESS", OwnAddress(address))?;
    let tunnel_port = settings.list("TUNNEL_PORT")?.pop();
    services.check(kind, address)?;

    let _lock = folder.lock()?;
    let was_interrupted = folder.has(JOINING_FILE);
    if has_joined(folder, &token, &name, roles(kind, &settings, address).ok())? && !was_interrupted
    {
        // Only an issuer knows whether it has been retired since.
        let agent =
            roles(kind, &settings, address)?.into_iter().find(|it| it.listed_in().is_none());
        if let Some(role) = agent {
            let credentials = Credentials::load(folder.path.join(role.credentials()))?;
            meshgate_issuer::renew(&token.grant.issuers, &credentials).await?;
        }
        services.start(&roles(kind, &settings, address)?, &[], false)?;
        tell!("{name} has joined already.");
        return Ok(());
    }
    let seed = folder.secret(JOINING_FILE)?;
    let request =
        JoinRequest { token, name: name.clone(), address, tunnel_port, keys: public_keys(&seed)? };
    match meshgate_issuer::join(request).await {
        Ok(joined) => folder.save(settings, &joined, &seed)?,
        Err(failure @ Failure::Unknown(_)) => {
            let advice = format!("{name} may have been taken; run this again within 5 minutes");
            return Err(failure).context(advice);
        }
        Err(failure) => {
            if !was_interrupted {
                folder.remove(JOINING_FILE)?;
            }
            return Err(failure).context(format!("{name} cannot join"));
        }
    }
    folder.remove(JOINING_FILE)?;
    let started = services.start(&roles(kind, &folder.settings()?, address)?, &[], true);
    started.with_context(|| format!("{name} has joined, but its services have not all started"))?;
    tell!("{name} has joined, at {address}.");
    Ok(())
}

fn roles(kind: Kind, settings: &Settings, address: IpAddr) -> Result<Vec<Role>> {
    match kind {
        Kind::Host => Ok(vec![Role::Host]),
        Kind::Gateway => Ok(vec![Role::Gateway]),
        Kind::Control => settings.roles_at(address),
    }
}

/// Whether the machine has what the token would give it. Fails if it has something that does not go with that.
fn has_joined(
    folder: &Folder,
    token: &Token,
    name: &str,
    roles: Option<Vec<Role>>,
) -> Result<bool> {
    let load = |credentials: &str| Credentials::load(folder.path.join(credentials)).ok();
    ensure!(
        folder.fleet_credentials().filter_map(|it| load(&it)).all(|it| token.is_for(&it)),
        "this machine belongs to another cloud; to leave that, stop its units and empty {}",
        folder.path.display()
    );
    let has = |role| folder.roles().contains(&role);
    let (role, other) = match token.grant.kind {
        Kind::Host => (Role::Host, Role::Gateway),
        Kind::Gateway => (Role::Gateway, Role::Host),
        Kind::Control => {
            let now = UNIX_EPOCH.elapsed()?.as_secs();
            let is_valid =
                |role: Role| load(&role.credentials()).is_some_and(|it| now < it.expires_at());
            return Ok(roles.is_some_and(|all| all.into_iter().all(is_valid)));
        }
    };
    ensure!(
        !has(other),
        "this machine is a {}, and cannot be a {} too; if it is retired, delete {}",
        other.name(),
        role.name(),
        folder.path.join(other.name()).display()
    );
    // A machine that was cloned or renamed has another name's.
    let own = load(&role.credentials()).filter(|it| it.holder() == Some(&Peer::Agent(name.into())));
    let turn = own.map(|it| it.retirements());
    Ok(turn.as_ref() == token.grant.names.get(name))
}

fn own_name(token: &Token, given: Option<&str>) -> Result<String> {
    let names = Vec::from_iter(token.grant.names.keys().map(String::as_str));
    let system = rustix::system::uname();
    let host_name = system.nodename().to_string_lossy();
    let name = given.unwrap_or(if let [only] = names[..] { only } else { &host_name });
    ensure!(
        names.contains(&name),
        "this token is for {}, and not for {name}; give --name, or make another",
        names.join(", ")
    );
    Ok(name.to_owned())
}

/// Asks the routing table. No packet is sent.
fn own_address(token: &Token) -> Result<IpAddr> {
    let issuer = *token.grant.issuers.first().context("this token names no issuer")?;
    let socket = UdpSocket::bind(if issuer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    let routed = socket.connect((issuer, meshgate_issuer::PORT));
    routed.with_context(|| format!("this machine has no route to the control machine {issuer}"))?;
    Ok(socket.local_addr()?.ip())
}
