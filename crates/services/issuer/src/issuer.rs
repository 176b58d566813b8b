//! Who gets which certificate.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use ipnet::IpNet;
use meshgate_client::{Client, Request};
use meshgate_pki::{Authority, Certified, PublicKey, Secret, Subject};
use meshgate_wire::operator::NameStatus;
use serde_json::json;

use crate::{JoinRequest, Joined, Kind, Role, Settings};

/// What all API servers' machines have alike: the users, and the way to the API for `meshgate` itself.
pub const API_SERVER_FILES: [&str; 3] = ["users.toml", "cluster.json", "ca.pem"];

/// What a host or gateway is told. The control plane's flags may hold secrets.
const AGENT_SETTINGS: [&str; 10] = [
    "CONTROL",
    "RELAYS",
    "PUBLIC_POOL",
    "PROTECT",
    "TUNNEL_PORT",
    "HOST_FLAGS",
    "PROXY_FLAGS",
    "WEB_FLAGS",
    "GATEWAY_FLAGS",
    "MESHGATE_DNS_DOMAIN",
];

/// The clocks of two issuers may differ by this much.
const CLOCK_SLACK: Duration = Duration::from_secs(3600);

/// One issuer.
pub struct Issuer {
    /// Where it listens.
    pub address: IpAddr,
    /// The cloud's.
    pub secret: Secret,
    /// This machine's folder. It is read for each request, so an edit needs no restart.
    pub config_dir: PathBuf,
    /// Where it records the control machines that have joined.
    pub state_dir: PathBuf,
    /// An operator's way to the API.
    pub api: Client,
}

impl Issuer {
    pub(crate) async fn join(&self, request: &JoinRequest, now: SystemTime) -> Result<Joined> {
        let JoinRequest { name, address, tunnel_port, keys, token } = request;
        let grant = token.verify(&self.secret, now)?;
        ensure!(grant.issuers.contains(&self.address), "this token is for another issuer");
        let turn = *grant.names.get(name).context("this token was not made for that name")?;

        let settings = Settings::load(&self.config_dir)?;
        ensure!(
            settings.list::<IpNet>("PROTECT")?.iter().any(|network| network.contains(address)),
            "{address} is outside PROTECT, so tenants could reach it; give another --address, or \
             add its network to PROTECT on the control machines and gateways"
        );
        let roles = match grant.kind {
            Kind::Host => vec![Role::Host],
            Kind::Gateway => vec![Role::Gateway],
            Kind::Control => {
                let listed = listed_address(&settings, name)?;
                ensure!(listed == *address, "CONTROL has {name} at {listed}, and not at {address}");
                settings.roles_at(listed)?
            }
        };
        // The name is taken last, so that no failure leaves it taken.
        let certificates =
            certify_machine(&self.secret, &settings, (name, *address, turn), &roles, keys)?;
        let api_server_files = roles.contains(&Role::Api).then(|| self.api_server_files());
        let api_server_files = api_server_files.transpose()?;
        // The same machine may ask again if its answer is lost, and is known by its keys.
        let machine = self.secret.token(&format!("machine/{}", json!([name, turn, address, keys])));
        let settings = if grant.kind == Kind::Control {
            self.take_control_name(name, turn, &machine)?;
            settings.only(|name| !["NAME", "ADDRESS"].contains(&name)).moved(self.address, *address)
        } else {
            let port = tunnel_port.or(settings.list("TUNNEL_PORT")?.pop());
            let tunnel = SocketAddr::new(*address, port.unwrap_or(roles[0].port()));
            let host = json!({"name": name, "tunnel": tunnel, "role": roles[0].name()});
            let body = json!({"host": host, "retirements": turn});
            let post = Request::post("/meshgate/v1/join", &body);
            self.api.call(Request { idempotency_key: Some(machine), ..post }).await?;
            settings.only(|name| AGENT_SETTINGS.contains(&name))
        };
        Ok(Joined { settings, certificates, api_server_files })
    }

    fn api_server_files(&self) -> Result<[String; 3]> {
        let [users, cluster, authority] = API_SERVER_FILES.map(|file| {
            let text = meshgate_input::read_text(&self.config_dir.join(file));
            text.with_context(|| format!("the issuer cannot read its {file}"))
        });
        Ok([users?, cluster?, authority?])
    }

    /// There is no store until the control machines have joined. So their token names one issuer, whose
    /// disk has the record.
    fn take_control_name(&self, name: &str, turn: u32, machine: &str) -> Result<()> {
        let path = self.state_dir.join(self.secret.token(&format!("control/{name}/{turn}")));
        let record = || {
            let mut file = tempfile::NamedTempFile::new_in(&self.state_dir)?;
            file.write_all(machine.as_bytes())?;
            file.as_file().sync_all()?;
            // If that fails, another machine's record is read, or none.
            let _ = file.persist_noclobber(&path);
            std::fs::File::open(&self.state_dir)?.sync_all()?;
            std::fs::read_to_string(&path)
        };
        ensure!(
            record().context("the issuer cannot write to its --state-dir")? == machine,
            "{name} has joined already; if that machine is lost, make a token with --replace"
        );
        Ok(())
    }

    /// The same grant for the same key, for as long again.
    pub(crate) async fn renew(&self, shown: &Certified, now: SystemTime) -> Result<String> {
        let issued = SystemTime::UNIX_EPOCH + Duration::from_secs(shown.issued);
        ensure!(issued < now + CLOCK_SLACK, "the issuer's clock is behind this certificate's date");
        let expires = issued + Duration::from_hours(24 * u64::from(shown.days));
        ensure!(now < expires, "it has expired; join again, or renew it with `meshgate enrol`");
        if let Subject::Agent { name, retirements } = &shown.subject {
            let status = self.api.call(Request::get(format!("/meshgate/v1/hosts/{name}"))).await;
            let status: NameStatus = status?.json()?;
            ensure!(
                status.enrolled && status.retirements <= *retirements,
                "{name} has been retired; it needs a new token to join again"
            );
        } else {
            listed_address(&Settings::load(&self.config_dir)?, shown.subject.holder().name())?;
        }
        let authority = Authority::fleet(&self.secret)?.valid(now, shown.days);
        Ok(authority.certify(&shown.subject, shown.key)?)
    }
}

fn listed_address(settings: &Settings, name: &str) -> Result<IpAddr> {
    let listed = settings.control()?.into_iter().find(|machine| machine.name == name);
    Ok(listed.with_context(|| format!("{name} is not in the issuer's CONTROL"))?.address)
}

/// All the certificates of the machine with this name, address and [turn](crate::Grant::names), as in
/// [`Joined::certificates`].
pub fn certify_machine(
    secret: &Secret,
    settings: &Settings,
    (name, address, turn): (&str, IpAddr, u32),
    roles: &[Role],
    keys: &BTreeMap<String, PublicKey>,
) -> Result<BTreeMap<String, (String, String)>> {
    let (fleet, store) = (Authority::fleet(secret)?, Authority::store(secret)?);
    let control = |mut reached_at: Vec<String>| {
        reached_at.insert(0, address.to_string());
        Subject::Control { name: name.into(), reached_at }
    };
    let mut wanted = Vec::new();
    for &role in roles {
        let own = match role {
            Role::Host | Role::Gateway => {
                (&fleet, Subject::Agent { name: name.into(), retirements: turn })
            }
            Role::Store => (&store, control(Vec::new())),
            Role::Relay => (&fleet, control(Vec::new())),
            Role::Api => (&fleet, control(settings.list("API_NAMES")?)),
        };
        let at_store = match role {
            Role::Api => control(Vec::new()),
            _ => Subject::Reader { name: name.into() },
        };
        wanted.push((role.credentials(), own));
        wanted.extend(role.store_credentials().zip(Some((&store, at_store))));
    }
    let certify = |(folder, (authority, subject)): (String, (&Authority, Subject))| {
        let key = keys.get(&folder).with_context(|| format!("no key was sent for {folder}"))?;
        Ok((folder, (authority.pem().to_owned(), authority.certify(&subject, *key)?)))
    };
    wanted.into_iter().map(certify).collect()
}
