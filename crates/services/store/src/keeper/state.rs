//! What the keeper's tasks share.

use std::net::SocketAddr;
use std::time::Duration;

use meshgate_telemetry::Health;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;

use super::config::Config;
use super::data::DataDir;
use super::decision::{Disk, Report, Stage};
use super::metrics::Metrics;
use crate::etcd::Connection;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// An operator's word, good for one start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Vouch {
    /// This disk is current.
    Current,
    /// This disk is all that is left.
    Alone,
}

pub(super) struct Keeper {
    pub config: Config,
    pub data: Mutex<DataDir>,
    pub stage: Mutex<Stage>,
    pub vouched: watch::Sender<Option<Vouch>>,
    pub metrics: Metrics,
    pub health: Health,
    said: Mutex<Option<String>>,
}

impl Keeper {
    pub fn new(config: Config, data: DataDir, stage: Stage) -> Self {
        Self {
            config,
            data: Mutex::new(data),
            stage: Mutex::new(stage),
            vouched: watch::Sender::new(None),
            metrics: Metrics::default(),
            health: Health::default(),
            said: Mutex::default(),
        }
    }

    /// The log is read now: others must not take a running member for less advanced than it is.
    pub fn report(&self) -> Report {
        let stage = *self.stage.lock();
        let mut data = self.data.lock();
        Report { stage, disk: data.inspect(), last_quorum: data.last_quorum() }
    }

    pub fn set_stage(&self, stage: Stage) {
        *self.stage.lock() = stage;
    }

    pub fn vouch(&self, vouch: Vouch) -> Result<(), String> {
        let Report { stage, disk, .. } = self.report();
        match (stage, disk, vouch) {
            (Stage::Led, ..) => Err("it is running under a leader and needs no vouching".into()),
            (Stage::Started, _, Vouch::Current) => {
                Err("it is running already; vouch for a member that waits".into())
            }
            (_, Disk::Voter(_), _) => {
                tracing::warn!(?vouch, "an operator vouched for this member");
                self.vouched.send_replace(Some(vouch));
                Ok(())
            }
            _ => Err("it has no usable log; vouch for a member that has one".into()),
        }
    }

    /// Says, in the log and at `/healthz`, what the member waits for; or that it serves.
    pub fn say(&self, waiting_for: Option<String>) {
        let mut said = self.said.lock();
        match &waiting_for {
            _ if *said == waiting_for => return,
            Some(reason) => {
                tracing::info!("{reason}");
                self.health.set_waiting(reason);
            }
            None => {
                tracing::info!("serving");
                self.health.set_ready();
            }
        }
        *said = waiting_for;
    }

    pub async fn connect(&self, member: SocketAddr) -> anyhow::Result<Connection> {
        let tls = Some(self.config.credentials.client_config());
        Ok(timeout(CONNECT_TIMEOUT, Connection::open(&member.to_string(), &tls)).await??)
    }
}
