//! The reports that a hypervisor leaves for its agent, written as `docs/operating/hypervisors.md` says.

use std::{
    fs,
    path::Path,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use serde_json::json;

use crate::{cloud::Cloud, recovery::flag};

/// Where one host's reports go.
#[derive(Clone)]
pub struct Runs {
    host: &'static str,
    folder: String,
}

impl Runs {
    pub fn of(cloud: &Cloud, host: &'static str) -> Self {
        Self { host, folder: flag(cloud, host, "--runs") }
    }

    /// Reports that a guest has booted in this process, or has come from the run `parent`. Returns the run's name.
    pub fn report(&self, pid: u32, device: &str, parent: Option<&str>) -> String {
        static COUNT: AtomicU32 = AtomicU32::new(1);
        let id = COUNT.fetch_add(1, Relaxed);
        let life =
            parent.map_or(format!("{id:06x}"), |it| it.split('.').nth(1).unwrap().to_owned());
        let run = format!("{}.{life}.{id:016x}", self.host);
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
        let since: u64 =
            stat.rsplit(") ").next().unwrap().split(' ').nth(19).unwrap().parse().unwrap();
        let report = json!({
            "run": run,
            "start": parent.map_or(json!("booted"), |parent| json!({"from": parent})),
            "process": {"pid": pid, "start": since},
            "devices": [{"name": device}],
        });
        let draft = Path::new(&self.folder).join(format!("{run}.draft"));
        fs::write(&draft, report.to_string()).unwrap();
        fs::rename(&draft, draft.with_extension("json")).unwrap();
        run
    }
}
