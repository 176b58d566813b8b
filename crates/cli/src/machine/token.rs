//! `meshgate token`.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use meshgate_client::Request;
use meshgate_issuer::{Grant, Kind, Settings, Token};
use meshgate_pki::Secret;
use meshgate_wire::operator::NameStatus;

use super::{CONFIG_DIR, folder::Folder, found::FOUNDING_FILE};
use crate::{Connection, local_cluster::SECRET_FILE};

pub const DEFAULT_MINUTES: u16 = 30;

/// The token holds them all, and must fit in a command line.
const MAX_NAMES: usize = 256;

const NOTES: &str = "\
Run it on the machine that founded the cloud. The token lets each of the names join once, in
that role alone. Until it has expired or been used, treat it as a password.

Examples:
  meshgate token host-7 | ssh host-7 meshgate join -
  meshgate token rack3-host-{0..39}
  meshgate token gateway-2 --role gateway";

#[derive(clap::Args)]
#[command(after_help = NOTES)]
pub struct Args {
    /// The machines. A host's name must be the one that Nova puts in binding:host_id
    #[arg(value_name = "NAME", required = true, value_parser = meshgate_input::value::<String>)]
    names: Vec<String>,
    /// What they will be
    #[arg(long, default_value = "host")]
    role: Kind,
    /// How long the token lasts
    #[arg(long, default_value_t = DEFAULT_MINUTES)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=1440))]
    minutes: u16,
    /// Let a new machine take the place of a control machine that is lost
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    signer: Signer,
}

/// The flags of a command that needs the cloud's secret, its settings and its API.
#[derive(clap::Args)]
pub struct Signer {
    /// The file with the cloud's secret [default: the one in --dir]
    #[arg(long, env = "MESHGATE_SECRET", value_name = "FILE")]
    secret: Option<PathBuf>,
    #[command(flatten)]
    pub connection: Connection,
}

impl Signer {
    pub fn folder(&self) -> Folder {
        Folder { path: self.connection.dir.clone().unwrap_or(CONFIG_DIR.into()) }
    }

    pub fn secret(&self) -> Result<Secret> {
        let path = self.secret.clone().unwrap_or(self.folder().path.join(SECRET_FILE));
        Secret::load(&path).context("run this as root, on the machine that founded the cloud")
    }
}

pub async fn run(Args { names, role, minutes, replace, signer }: Args) -> Result<()> {
    ensure!(names.len() <= MAX_NAMES, "a token holds at most {MAX_NAMES} names; make several");
    names.iter().try_for_each(|name| meshgate_pki::check_name(name))?;
    let (secret, folder) = (signer.secret()?, signer.folder());
    let settings = folder.settings()?;
    let grant = if role == Kind::Control {
        ensure!(
            replace || folder.has(FOUNDING_FILE),
            "the cloud is founded; add --replace if that machine is lost, or is new in CONTROL"
        );
        let turn = if replace { rand::random_range(1..=u32::MAX) } else { 0 };
        control_grant(&settings, &names, turn, minutes)?
    } else {
        ensure!(!replace, "--replace is for control machines; retire a host or gateway instead");
        let (issuers, names) = (settings.issuers()?, free_names(&signer.connection, names).await?);
        Grant { kind: role, names, expires: after(minutes), issuers }
    };
    Ok(writeln!(std::io::stdout(), "{}", Token::new(grant, &secret)?.to_text()?)?)
}

/// It is good only at this machine's issuer, which records its use.
pub fn control_grant(own: &Settings, names: &[String], turn: u32, minutes: u16) -> Result<Grant> {
    let control = own.control()?;
    for name in names {
        ensure!(control.iter().any(|it| it.name == *name), "{name} is not in CONTROL");
        ensure!(own.get("NAME") != Some(name), "{name} is this machine");
    }
    let names = names.iter().map(|name| (name.clone(), turn)).collect();
    let issuers = Vec::from_iter(own.address()?);
    Ok(Grant { kind: Kind::Control, names, expires: after(minutes), issuers })
}

/// Each name with its count of retirements.
async fn free_names(connection: &Connection, names: Vec<String>) -> Result<BTreeMap<String, u32>> {
    let (api, mut free) = (connection.client()?, BTreeMap::new());
    for name in names {
        let status = api.call(Request::get(format!("/meshgate/v1/hosts/{name}"))).await;
        let status: NameStatus = status.context("cannot ask which names are free")?.json()?;
        ensure!(!status.enrolled, "{name} has joined already; to replace it, retire it first");
        free.insert(name, status.retirements);
    }
    Ok(free)
}

fn after(minutes: u16) -> SystemTime {
    SystemTime::now() + Duration::from_mins(minutes.into())
}
