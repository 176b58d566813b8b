//! One of this machine's processes, and all that the launcher knows about it.

use std::fs;

use anyhow::{Context, Result};
use meshgate_wire::admin::{Answer, Query};
use parking_lot::Mutex;

use crate::faults::Conditions;
use crate::measure::Totals;
use crate::process::Process;
use crate::{Launch, Place, admin};

#[derive(Debug)]
pub(crate) struct Member {
    pub place: Place,
    pub launch: Launch,
    pub process: Mutex<Process>,
    /// Held for as long as a fault is being applied, so that faults take turns.
    pub conditions: tokio::sync::Mutex<Conditions>,
    pub totals: Mutex<Totals>,
}

impl Member {
    pub fn new(place: Place, launch: Launch) -> Self {
        Self {
            place,
            launch,
            process: Mutex::default(),
            conditions: Default::default(),
            totals: Mutex::default(),
        }
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.lock().pid()
    }

    pub async fn ask(&self, query: &Query) -> Result<Answer> {
        let socket = self.launch.admin_socket.as_ref();
        admin::ask(socket.with_context(|| format!("{} is no agent", self.place.id))?, query).await
    }

    /// The end of its log, which usually says why it stopped, and where the rest is.
    pub fn last_words(&self) -> String {
        let log = fs::read(&self.launch.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let line = log.lines().rfind(|line| !line.trim().is_empty()).unwrap_or("nothing logged");
        format!("{line} (see {})", self.launch.log.display())
    }
}
