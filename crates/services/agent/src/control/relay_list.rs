//! Follows `--relays-file`, so that relays come and go without a restart.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, mem};

use anyhow::anyhow;

use super::{ControlOptions, link::Link};

const PAUSE: Duration = Duration::from_secs(1);

pub(super) struct RelayList {
    file: PathBuf,
    options: ControlOptions,
    due: Instant,
    has_failed: bool,
}

impl RelayList {
    pub fn of(options: &ControlOptions) -> Option<Self> {
        let file = options.relays_file.clone()?;
        Some(Self { file, options: options.clone(), due: Instant::now(), has_failed: false })
    }

    /// Looks at the file, if it is time to. One that is missing or wrong changes nothing.
    pub fn follow(&mut self, link: &mut Link) {
        if Instant::now() < self.due {
            return;
        }
        self.due = Instant::now() + PAUSE;
        let outcome = self.take_edit(link);
        if let (false, Err(error)) = (mem::replace(&mut self.has_failed, outcome.is_err()), outcome)
        {
            tracing::warn!(file = %self.file.display(), "keeping the last list of relays: {error:#}");
        }
    }

    fn take_edit(&mut self, link: &mut Link) -> anyhow::Result<()> {
        let text = fs::read_to_string(&self.file)?;
        let relays: Result<Vec<SocketAddr>, _> =
            text.split(',').map(meshgate_input::value).collect();
        let relays = relays.map_err(|why| anyhow!(why))?;
        if relays != self.options.relays {
            let options = ControlOptions { relays, ..self.options.clone() };
            link.start_over(&options)?;
            tracing::info!(relays = ?options.relays, "the list of relays has changed");
            self.options = options;
        }
        Ok(())
    }
}
