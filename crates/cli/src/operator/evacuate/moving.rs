//! One port's move. Its owner goes on working meanwhile, so each step holds only for the port as it was last seen.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meshgate_client::{Client, Error, Request, StatusCode};
use meshgate_model::Revision;

use super::Move;

/// Promise 1: by then every connected host has the prepared binding.
const PREPARE_PATIENCE: Duration = Duration::from_secs(3);

/// How long a step is tried for a port that keeps changing.
const STEP_PATIENCE: Duration = Duration::from_secs(30);

pub struct Mover<'a> {
    pub client: &'a Client,
    pub targets: &'a [String],
    pub takes_novas: bool,
}

impl Mover<'_> {
    pub async fn carry_out(&self, one: &mut Move) -> Result<()> {
        let prepared = self.prepare(one).await?;
        if one.has_left {
            return Ok(());
        }
        self.client.wait(prepared, PREPARE_PATIENCE).await?;
        if self.activate(one).await? {
            let deleted = self.client.delete_binding(one.port, &one.from).await;
            deleted.context("moved, but its old binding remains")?;
        }
        Ok(())
    }

    /// A host may be unable to take the port, for lack of its physical network. The next one is then tried.
    async fn prepare(&self, one: &mut Move) -> Result<Option<Revision>> {
        let first = self.targets.iter().position(|it| *it == one.to).unwrap_or_default();
        let mut others = self.targets[first + 1..].iter().chain(&self.targets[..first]);
        let start = Instant::now();
        while start.elapsed() < STEP_PATIENCE {
            let conflict =
                match self.client.prepare_binding(one.port, &one.to, Some(one.revision)).await {
                    Err(error @ Error::Refused { status: StatusCode::CONFLICT, .. }) => error,
                    Err(Error::Refused {
                        status: StatusCode::PRECONDITION_FAILED | StatusCode::NOT_FOUND,
                        ..
                    }) => {
                        one.has_left = self.host_of(one).await?.is_none_or(|it| it != one.from);
                        if one.has_left {
                            return Ok(None);
                        }
                        self.require_movable(one)?;
                        continue;
                    }
                    reply => return Ok(reply?.stamp.map(|stamp| stamp.revision)),
                };
            let request = Request::get(format!("/v2.0/ports/{}/bindings", one.port));
            let listed: serde_json::Value = self.client.call(request).await?.json()?;
            let mut bindings = listed["bindings"].as_array().into_iter().flatten();
            match (bindings.find(|it| it["host"] != one.from), others.next()) {
                // An interrupted run has prepared it.
                (Some(binding), _) if binding["host"] == one.to => return Ok(None),
                (None, Some(next)) => one.to.clone_from(next),
                _ => return Err(conflict.into()),
            }
        }
        bail!("it keeps changing; run this again")
    }

    /// Returns whether it has. If the port is no longer for this command to move, the prepared binding is deleted.
    async fn activate(&self, one: &mut Move) -> Result<bool> {
        let start = Instant::now();
        while start.elapsed() < STEP_PATIENCE {
            let host = self.host_of(one).await?;
            let is_there = host.as_ref() == Some(&one.to);
            // The hosts activate a binding themselves once its guest has moved.
            one.has_left = !is_there && host.as_ref() != Some(&one.from);
            let movable = self.require_movable(one);
            if one.has_left || movable.is_err() && !is_there {
                match self.client.delete_binding(one.port, &one.to).await {
                    Err(Error::Refused { status: StatusCode::NOT_FOUND, .. }) | Ok(_) => {}
                    Err(error) => return Err(error).context("its prepared binding remains"),
                }
                return if one.has_left { Ok(false) } else { movable.map(|()| false) };
            }
            match self.client.activate_binding(one.port, &one.to, Some(one.revision)).await {
                Err(Error::Refused { status: StatusCode::PRECONDITION_FAILED, .. }) => {}
                activated => return Ok(activated.map(|_| true)?),
            }
        }
        bail!("it keeps changing; run this again")
    }

    /// Reads the port again. `None` if it is unbound or deleted.
    async fn host_of(&self, one: &mut Move) -> Result<Option<String>> {
        let port = match self.client.port(one.port).await {
            Err(Error::Refused { status: StatusCode::NOT_FOUND, .. }) => return Ok(None),
            port => port?,
        };
        (one.revision, one.nova) = (port.revision_number, port.is_novas());
        Ok(port.host().map(String::from))
    }

    fn require_movable(&self, one: &Move) -> Result<()> {
        ensure!(self.takes_novas || !one.nova, "Nova has taken it meanwhile; move its server");
        Ok(())
    }
}
