//! Reads a running Neutron and Octavia. It sends nothing but GETs, and only to the URLs that it was given.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use meshgate_client::{Client, Error, Request, StatusCode, Transport};
use meshgate_neutron::import::Attributes;
use serde_json::Value;

use crate::operator::SYSTEM_AUTHORITIES;

const PAGE_SIZE: usize = 1000;
/// A busy Neutron takes many seconds for a page of ports.
const PAGE_TIME: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
#[command(next_help_heading = "Neutron")]
pub struct NeutronArgs {
    /// Neutron's endpoint, such as https://neutron.example.com:9696
    #[arg(long, value_name = "URL", value_parser = meshgate_input::url)]
    #[arg(required_unless_present = "undo", conflicts_with = "undo")]
    from: Option<String>,
    /// Octavia's endpoint, to import its load balancers too
    #[arg(long, value_name = "URL", value_parser = meshgate_input::url, conflicts_with = "undo")]
    octavia: Option<String>,
    /// An admin's token there, from `openstack token issue -f value -c id`
    #[arg(long, env = "OS_TOKEN", hide_env_values = true, value_name = "TOKEN")]
    #[arg(value_parser = meshgate_input::value::<String>, required_unless_present = "undo")]
    from_token: Option<String>,
    /// The authority behind their certificates [default: the system's]
    #[arg(long, env = "OS_CACERT", value_name = "FILE")]
    from_cacert: Option<PathBuf>,
}

pub struct Service(Client);

impl NeutronArgs {
    /// Neutron and Octavia, each if it was named.
    pub fn connect(&self) -> Result<[Option<Service>; 2]> {
        let Some(token) = self.from.as_ref().and(self.from_token.as_ref()) else {
            return Ok([None, None]);
        };
        let authorities = self.from_cacert.clone().unwrap_or(SYSTEM_AUTHORITIES.into());
        let transport = Transport::new(meshgate_pki::client_config_trusting(&authorities)?);
        let connect = |url: &String| {
            let root = url.trim_end_matches('/').trim_end_matches("/v2.0").trim_end_matches("/v2");
            Service(
                Client::new(transport.clone(), vec![root.to_owned()], token)
                    .with_timeout(PAGE_TIME),
            )
        };
        Ok([&self.from, &self.octavia].map(|url| url.as_ref().map(connect)))
    }
}

impl Service {
    pub fn url(&self) -> String {
        self.0.urls().concat()
    }

    /// Every page of the list that `key` wraps. `None` if it has no such path.
    pub async fn list(
        &self,
        path: &str,
        key: &str,
        progress: &ProgressBar,
    ) -> Result<Option<Vec<Attributes>>> {
        let cannot = || format!("cannot read {}/v2.0/{path}", self.url());
        // Neither has pages of these.
        let first = if ["quotas", "extensions"].contains(&key) {
            String::new()
        } else {
            format!("?limit={PAGE_SIZE}")
        };
        let (mut all, mut query) = (Vec::new(), first.clone());
        loop {
            let mut page: Value =
                match self.0.call(Request::get(format!("/v2.0/{path}{query}"))).await {
                    Err(Error::Refused { status: StatusCode::NOT_FOUND, .. }) if all.is_empty() => {
                        return Ok(None);
                    }
                    // The last resource has been deleted meanwhile, so the one before it marks the place.
                    Err(Error::Refused { status: StatusCode::NOT_FOUND, .. }) => {
                        all.pop();
                        query = after(&first, &all);
                        continue;
                    }
                    reply => reply.and_then(|it| it.json()).with_context(cannot)?,
                };
            let links = page[format!("{key}_links")].as_array();
            let has_more = links.is_some_and(|all| all.iter().any(|link| link["rel"] == "next"));
            let Some(Ok(rows)) =
                page.get_mut(key).map(|it| serde_json::from_value::<Vec<Attributes>>(it.take()))
            else {
                bail!("{}: the answer has no list of {key}", cannot());
            };
            progress.inc(rows.len() as u64);
            let is_last = !has_more || first.is_empty() || rows.is_empty();
            all.extend(rows);
            if is_last {
                return Ok(Some(all));
            }
            let asked = std::mem::replace(&mut query, after(&first, &all));
            ensure!(asked != query, "{}: it gives the same page again", cannot());
        }
    }
}

/// The query for the page that follows `rows`.
fn after(first: &str, rows: &[Attributes]) -> String {
    let marker = rows.last().and_then(|row| row.get("id")?.as_str());
    marker.map_or_else(|| first.to_owned(), |marker| format!("{first}&marker={marker}"))
}
