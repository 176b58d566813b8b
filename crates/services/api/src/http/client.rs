//! Where a request comes from, who sent it, and the record of what it wrote.

use std::{
    net::{IpAddr, Ipv4Addr},
    sync::Arc,
};

use axum::http::request::Parts;
use meshgate_neutron::{Error, Role};
use meshgate_writer::{Answer, Work, Write};
use serde_json::json;

use super::{Server, body::Upload, connections::Connection};
use crate::{
    audit::{Entry, Event},
    engine::Effort,
    identity::{Attempt, Credentials, Principal, User},
    phases::Phase,
    request_id::Receipt,
};

pub(super) fn connection_of(parts: &Parts) -> Option<&Arc<Connection>> {
    parts.extensions.get()
}

pub(super) fn end_phase(parts: &Parts, phase: Phase) {
    Receipt::of(parts).inspect(|receipt| receipt.stopwatch.end(phase));
}

/// The other end of the request's connection.
pub(super) fn peer_of(parts: &Parts) -> IpAddr {
    connection_of(parts).map_or(Ipv4Addr::UNSPECIFIED.into(), |it| it.peer)
}

impl Server {
    pub(super) fn is_trusted_proxy(&self, address: IpAddr) -> bool {
        self.args.clients.trusted_proxies.iter().any(|proxies| proxies.contains(&address))
    }

    /// The client's address. Behind trusted proxies, it is the last that one of them added to `X-Forwarded-For`.
    pub(super) fn source(&self, parts: &Parts) -> IpAddr {
        let mut source = peer_of(parts);
        let lines = parts.headers.get_all("X-Forwarded-For").into_iter();
        let mut hops = lines.flat_map(|line| line.to_str().unwrap_or("?").split(','));
        while self.is_trusted_proxy(source)
            && let Some(Ok(hop)) = hops.next_back().map(|hop| hop.trim().parse())
        {
            source = hop;
        }
        source
    }

    pub(super) fn entry(&self, event: Event, parts: &Parts) -> Entry {
        Entry::new(event, self.source(parts), parts)
    }

    /// Who is named by `X-Auth-Token`, or by HTTP basic authentication.
    pub(super) async fn authenticate(
        &self,
        parts: &Parts,
        upload: &mut Upload,
    ) -> Result<Principal, Error> {
        upload.during(Some(&self.strangers_room), self.identify(parts)).await
    }

    async fn identify(&self, parts: &Parts) -> Result<Principal, Error> {
        let principal = match Credentials::of(parts) {
            None => None,
            Some(Credentials::Password { name, password }) => {
                let user = self.check_password(parts, &name, password, |_| true).await?;
                user.and_then(|user| user.principal())
            }
            Some(Credentials::Token(token)) => {
                let principal = self.identity.check_token(token, self.source(parts)).await?;
                if principal.is_none() {
                    self.note_failed_login(self.entry(Event::LoginFailed, parts));
                }
                principal
            }
        };
        // Nova is one admin for all projects, so what makes an admin busy is its writes to one of them.
        let caller = principal.as_ref().map(|principal| &principal.caller);
        if caller.is_none_or(|caller| caller.role != Role::Admin) {
            self.count_request(caller.map_or("", |caller| &caller.project), parts);
        }
        let message = "The request you have made requires authentication. Give a valid token in \
                       X-Auth-Token.";
        let principal = principal.ok_or_else(|| Error::new(401, "HTTPUnauthorized", message))?;
        if let Some(connection) = connection_of(parts) {
            connection.belongs_to(&principal.caller.project);
        }
        Ok(principal)
    }

    /// Moves the connection to the busy lane if `project` sends many requests.
    pub(super) fn count_request(&self, project: &str, parts: &Parts) {
        if self.request_rates.count(project, self.engine.now()) {
            connection_of(parts).inspect(|connection| connection.mark_busy());
        }
    }

    /// The first entry of the users file that has this name and password, and that `fits`.
    pub(super) async fn check_password(
        &self,
        parts: &Parts,
        name: &str,
        password: String,
        fits: impl Fn(&User) -> bool,
    ) -> Result<Option<Arc<User>>, Error> {
        let users = self.identity.users.named(name).iter().filter(|user| fits(user));
        let attempt =
            Attempt { source: self.source(parts), password, users: users.cloned().collect() };
        let (audit, failures) = (self.audit.clone(), self.engine.metrics.logins_failed.clone());
        let entry = self.entry(Event::LoginFailed, parts).by_name(name);
        let entry = entry.guessing(!self.identity.users.named(name).is_empty());
        let on_failure = move || {
            failures.inc();
            audit.log(entry);
        };
        self.identity.logins.check(name, attempt, on_failure).await
    }

    pub(super) fn note_failed_login(&self, entry: Entry) {
        self.engine.metrics.logins_failed.inc();
        self.audit.log(entry);
    }

    /// Makes a write and logs it, even if its client hangs up. `held` is kept until it has its answer.
    pub(super) async fn write(
        self: &Arc<Self>,
        write: Write,
        effort: Effort,
        parts: &Parts,
        principal: &Principal,
        held: impl Send + 'static,
    ) -> Answer {
        let (server, connection) = (self.clone(), connection_of(parts).cloned());
        let mut entry = self.entry(Event::Write, parts).by(principal);
        match &write.work {
            Work::Remove { force: true, .. } => entry = entry.asking(json!({"force": true})),
            Work::ChangeHosts(change) => entry = entry.asking(json!(change)),
            Work::Join(host, _) => entry = entry.asking(json!({"hosts": [host.name]})),
            Work::Enrol(hosts) => {
                let names: Vec<_> = hosts.iter().map(|host| &host.name).collect();
                entry = entry.asking(json!({"hosts": names}));
            }
            _ => {}
        }
        end_phase(parts, Phase::Receive);
        let receipt = Receipt::of(parts).cloned();
        let logged = tokio::spawn(async move {
            let on_busy = || connection.iter().for_each(|connection| connection.mark_busy());
            let answer = server.engine.write(write, effort, on_busy).await;
            if let Some((receipt, position)) = receipt.zip(answer.position) {
                server.engine.metrics.phases.note_saved(&receipt.stopwatch, position.revision);
            }
            // "Not now" says nothing about its sender, and can come ten times as fast as writes.
            if !matches!(answer.response.status, 429 | 503) {
                server.audit.log(entry.answered(&answer));
            }
            drop(held);
            answer
        });
        logged.await.unwrap_or_else(|_| Answer::unknown())
    }
}
