//! `GET /usage` and `GET /whois`. Neither needs the store.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use jiff::{SignedDuration, Timestamp};
use meshgate_neutron::Error;
use meshgate_wire::ledger::Whois;

use super::Operator;
use crate::{
    engine::{Effort, with_effort},
    http::Reply,
    ledger::{Grouping, Ledger, Question, Range, Selection},
};

/// Changes reach the gateways within 3 s of this server.
const DEFAULT_WITHIN_S: u32 = 5;
const MAX_WITHIN_S: u32 = 86_400;

pub(super) async fn usage(operator: Operator) -> Result<Response, Reply> {
    let ledger = operator.ledger(&["from", "to", "by", "project", "port", "address"])?;
    let bound = |name| {
        let parse = |text: &String| {
            let whole = ["", "T00:00Z", "-01T00:00Z"]
                .iter()
                .find_map(|rest| format!("{text}{rest}").parse().ok());
            whole.ok_or_else(|| {
                Error::invalid(name, "give 2031-05, 2031-05-17 or 2031-05-17T14:00Z")
            })
        };
        operator.query.get(name).map(parse).transpose()
    };
    let range = Range::new(bound("from")?, bound("to")?, Timestamp::now());
    let range = range.map_err(|error| Error::bad_request(error.to_string()))?;
    let (project, port) = (operator.parameter("project")?, operator.parameter("port")?);
    let address = operator.query.get("address").cloned();
    if address.as_ref().is_some_and(|it| it != "ipv6" && it.parse::<Ipv4Addr>().is_err()) {
        return Err(Error::invalid(
            "address",
            "give a public IPv4 address, or 'ipv6' for all of those",
        )
        .into());
    }
    let by = match operator.query.get("by").map(String::as_str) {
        None if project.is_some() || port.is_some() || address.is_some() => Grouping::Port,
        None | Some("project") => Grouping::Project,
        Some("port") => Grouping::Port,
        Some("address") => Grouping::Address,
        Some(_) => return Err(Error::invalid("by", "give project, port or address").into()),
    };
    let usage =
        ledger.usage(range, Selection { by, project, port, address }).await.map_err(unusable)?;
    Ok(with_effort(Effort::Heavy, || Json(usage).into_response()))
}

pub(super) async fn whois(operator: Operator) -> Result<Json<Whois>, Reply> {
    let ledger = operator.ledger(&["address", "at", "within_s"])?;
    let text = operator.query.get("address").map_or("", String::as_str);
    let with_port = text.parse().map(|it: SocketAddr| (it.ip(), Some(it.port())));
    let (address, port) =
        with_port.or(text.parse().map(|it: IpAddr| (it, None))).map_err(|_| {
            Error::invalid(
                "address",
                "give 198.18.0.7, 198.18.0.7:40112, 2001:db8::7 or [2001:db8::7]:443",
            )
        })?;
    let parse = |text: &String| {
        let seconds = || Timestamp::from_second(text.parse().ok()?).ok();
        let mail = || Some(jiff::fmt::rfc2822::parse(text).ok()?.timestamp());
        let advice =
            "give a time with its offset, such as 2031-05-17T14:03:09+02:00, or Unix seconds";
        text.parse().ok().or_else(seconds).or_else(mail).ok_or_else(|| Error::invalid("at", advice))
    };
    let at = operator.query.get("at").map(parse).transpose()?.unwrap_or_else(Timestamp::now);
    let within_s = operator.parameter("within_s")?.unwrap_or(DEFAULT_WITHIN_S);
    if within_s > MAX_WITHIN_S {
        return Err(Error::invalid("within_s", format_args!("the most is {MAX_WITHIN_S}")).into());
    }
    if at > Timestamp::now() + SignedDuration::from_secs(within_s.into()) {
        return Err(
            Error::invalid("at", format_args!("{at} is in the future; check its offset")).into()
        );
    }
    let question =
        Question { address: address.to_canonical(), port, at, within_s, asked: Timestamp::now() };
    Ok(Json(ledger.whois(question).await.map_err(unusable)?))
}

fn unusable(error: anyhow::Error) -> Error {
    Error::unavailable(format!("{error:#}"))
}

impl Operator {
    /// It refuses other parameters, because a misspelt filter would give another's figures.
    fn ledger(&self, parameters: &[&str]) -> Result<&Ledger, Error> {
        if let Some(unknown) = self.query.keys().find(|it| !parameters.contains(&it.as_str())) {
            return Err(Error::invalid(
                unknown,
                format_args!("the parameters are {}", parameters.join(", ")),
            ));
        }
        let message = "This server keeps no ledger. Start it with --dir.";
        self.server.ledger.as_deref().ok_or_else(|| Error::conflict("NoLedger", message))
    }
}
