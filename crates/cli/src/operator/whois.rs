//! `meshgate whois`.

use anyhow::{Context, Result};
use futures_util::future::join_all;
use meshgate_client::Request;
use meshgate_wire::ledger::{Holder, Whois};

use super::Connection;
use super::output::{Output, protocol, table};

const EXAMPLES: &str = "\
VMs behind one router share an address, so give the port too. For a ping, give its identifier.
It asks every API server, and exits with 1 if nobody had it.

Examples:
  meshgate whois 198.18.0.7:40112 --at 2031-05-17T14:03:09+02:00
  meshgate whois 2001:db8:100:7::5 --at 1936785789 --within 600";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A public address of this cloud
    #[arg(value_name = "IP[:PORT]", value_parser = meshgate_input::value::<String>)]
    address: String,
    /// A time with its offset, or Unix seconds [default: now]
    #[arg(long, value_name = "TIME", value_parser = meshgate_input::value::<String>)]
    at: Option<String>,
    /// How wrong that time may be [default: 5]
    #[arg(long, value_name = "SECONDS")]
    within: Option<u32>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { address, at, within, output, connection }: Args) -> Result<bool> {
    let client = connection.client()?;
    let parameters =
        [("address", Some(address)), ("at", at), ("within_s", within.map(|it| it.to_string()))];
    let request = Request::get_with("/meshgate/v1/whois", parameters);
    let ask = async |server| client.attempt(server, &request).await.into_result()?.json::<Whois>();
    let answers = join_all((0..client.urls().len()).map(ask)).await;
    let whois = match answers.iter().flatten().next() {
        Some(_) => join(answers.into_iter().flatten().collect()),
        None => answers.into_iter().next().transpose()?,
    };
    let whois = whois.context("no API server is given")?;
    output.print(&whois, render)?;
    Ok(!whois.holders.is_empty())
}

/// The certain answers, if there are any and they agree. Otherwise any holder that one of them names is possible.
fn join(mut answers: Vec<Whois>) -> Option<Whois> {
    if answers.iter().any(|it| it.certain) {
        answers.retain(|it| it.certain);
    }
    let fullest = answers.iter().rev().max_by_key(|it| it.holders.len())?.clone();
    // Certain ones differ only if a clock was wrong.
    Some(match fullest.certain && answers.iter().all(|it| it.names_the_same_as(&fullest)) {
        true => fullest,
        false => Whois { certain: false, holders: Whois::holders_of(answers), ..fullest },
    })
}

fn render(Whois { at, certain, holders }: &Whois) -> String {
    let cells = |Holder { assignment: it, since, until }: &Holder| {
        let only = it.protocol.map(|it| protocol(it) + ":").unwrap_or_default();
        let ports = it.ports.map_or("all".into(), |(first, last)| format!("{only}{first}-{last}"));
        let private = it.private.map(|it| it.to_string()).unwrap_or_default();
        let until = until.clone().unwrap_or("now".into());
        [
            it.project.clone(),
            it.id.to_string(),
            it.device_id.clone(),
            private,
            it.kind.clone(),
            ports,
            since.clone(),
            until,
            it.name.clone(),
        ]
        .map(|cell| if cell.is_empty() { "-".into() } else { cell })
    };
    let header = ["PROJECT", "ID", "DEVICE", "PRIVATE", "BY", "PORTS", "SINCE", "UNTIL", "NAME"];
    let unknown = format!("UNCERTAIN: no API server that answers has a log of {at}.");
    match (table(header, holders.iter().map(cells)), certain) {
        (_, true) if holders.is_empty() => format!("Nobody had it at {at}."),
        (_, false) if holders.is_empty() => unknown,
        (table, true) => table,
        (table, false) => format!(
            "{table}\nUNCERTAIN: these had it before or after {at}. The logs have a gap there or differ, or agents were behind."
        ),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn answer(certain: bool, projects: &[u128]) -> Whois {
        let holder = |&project: &u128| {
            json!({"prefix": "198.18.0.1/32", "kind": "floating_ip", "project": project.to_string(), "name": "",
                "id": uuid::Uuid::from_u128(project), "device_id": "", "since": project.to_string()})
        };
        let holders = Vec::from_iter(projects.iter().map(holder));
        serde_json::from_value(json!({"at": "", "certain": certain, "holders": holders})).unwrap()
    }

    #[test]
    fn every_possible_holder_is_named_unless_the_certain_servers_agree() {
        let joined = |answers: [Whois; 2]| {
            let Whois { certain, holders, .. } = join(answers.into()).unwrap();
            (certain, String::from_iter(holders.into_iter().map(|it| it.assignment.project)))
        };
        assert_eq!(joined([answer(false, &[1, 3]), answer(false, &[2])]), (false, "123".into()));
        assert_eq!(joined([answer(false, &[1, 3]), answer(true, &[2])]), (true, "2".into()));
        assert_eq!(joined([answer(true, &[1]), answer(true, &[2])]), (false, "12".into()));
    }
}
