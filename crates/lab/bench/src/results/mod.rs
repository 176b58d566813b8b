//! Each machine's result, its file, and the report that all of them make together.

mod breakdown;
mod calls;
mod disturbances;
mod effects;
mod limits;
mod machines;
mod merge;
mod power_cuts;
mod samples;
mod tables;
mod times;
mod verdict;
mod violations;
mod write_floods;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use meshgate_guests::{Findings, Stats, TunnelHops};
use meshgate_launcher::WakeUps;
use meshgate_model::TenantId;
use meshgate_wire::digest::Digests;
use meshgate_workload::{HostIx, Micros};
use serde::{Deserialize, Serialize};
pub(crate) use tables::HeldTables;

use crate::{
    api_driver::Journal,
    link::Span,
    machine::{Applies, CpuUse, Footprint, Pings, SystemLoad},
    report::{self, Report, Verdict},
    site::Workload,
};

const EXTENSION: &str = "result";
/// Raise the number when any type in the file changes.
const MAGIC: &[u8] = b"meshgate result 6\n";

/// What one machine found.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MachineResult {
    /// The same for all machines of one run, and for no other.
    pub run: u64,
    pub index: usize,
    pub machines: usize,
    pub size: report::Machine,
    pub processes: u32,
    /// Its hosts and gateways.
    pub agents: Vec<HostIx>,
    /// How far its clock may have been from the coordinator's.
    pub clock_error: Micros,
    pub stats: Stats,
    pub tunnel_hops: TunnelHops,
    pub applies: Applies,
    pub cpu: CpuUse,
    pub footprints: Vec<Footprint>,
    pub agent_pss_bytes: Vec<u64>,
    pub agent_rss_bytes: Vec<u64>,
    pub load: SystemLoad,
    /// By role.
    pub wake_ups: BTreeMap<String, WakeUps>,
    /// How long its disk takes to sync, if it has a store member.
    pub bare_sync: Option<Micros>,
    pub pings: Pings,
    /// Tunnel packets that were replayed or forged.
    pub attacks: u64,
    pub uncovered_sockets: Findings,
    pub tables: HeldTables,
    pub counters: Counters,
    pub false_alarms: report::FalseAlarms,
    /// Processes that ended when no fault asked them to.
    pub crashes: Vec<String>,
    /// On machine 0.
    pub coordinator: Option<CoordinatorResult>,
}

/// What only the coordinator knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CoordinatorResult {
    pub workload: Workload,
    pub journal: Journal,
    pub start_and_load_s: f64,
    pub start_steps_s: Vec<(String, f64)>,
    /// Sent by relays to agents after the warm-up, heartbeats included.
    pub control_bytes: u64,
    pub store_watches: u64,
    /// `None` if the API could not be read at the end.
    pub stored_tables: Option<BTreeMap<TenantId, Digests>>,
    pub unsynced: Findings,
    pub store_elections: u64,
    /// When no host had a path to a store majority.
    pub outages: Vec<Span>,
    /// The agents that each fault hit.
    pub victims: Vec<Vec<HostIx>>,
}

/// Agents' totals, from when the guests attached.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counters {
    pub counters: BTreeMap<String, u64>,
    pub drops: BTreeMap<String, u64>,
}

impl Counters {
    pub fn merge(&mut self, other: Self) {
        add(&mut self.counters, other.counters);
        add(&mut self.drops, other.drops);
    }
}

fn add(sums: &mut BTreeMap<String, u64>, more: BTreeMap<String, u64>) {
    more.into_iter().for_each(|(name, count)| *sums.entry(name).or_default() += count);
}

impl MachineResult {
    pub fn save(&self, folder: &Path) -> Result<()> {
        let bytes = postcard::to_extend(self, MAGIC.to_vec())?;
        write(&folder.join(format!("machine-{}.{EXTENSION}", self.index)), &bytes)
    }

    /// Reads every result file at or under `paths`.
    pub fn find(paths: &[PathBuf]) -> Result<Vec<Self>> {
        let mut found = Vec::new();
        for path in paths {
            let failed = || format!("cannot read {}", path.display());
            if path.is_dir() {
                let entries = fs::read_dir(path).with_context(failed)?.flatten();
                let wanted = entries.filter(|entry| {
                    entry.file_type().is_ok_and(|kind| kind.is_dir())
                        || entry.path().extension().is_some_and(|extension| extension == EXTENSION)
                });
                found.extend(Self::find(&wanted.map(|entry| entry.path()).collect::<Vec<_>>())?);
            } else {
                let bytes = fs::read(path).with_context(failed)?;
                let result =
                    bytes.strip_prefix(MAGIC).and_then(|body| postcard::from_bytes(body).ok());
                found.push(result.with_context(|| {
                    format!("{} is not a result file of this release", path.display())
                })?);
            }
        }
        Ok(found)
    }
}

/// Makes the folder, and removes an earlier run's report, which a failed run must not leave as its
/// own.
pub(crate) fn prepare(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)
        .with_context(|| format!("cannot make the folder {}", folder.display()))?;
    for name in ["report.json", "report.html", "time.md"] {
        let _ = fs::remove_file(folder.join(name));
    }
    Ok(())
}

/// Writes the report's files, and prints the summary. They are first written without the breakdown,
/// which is long to work out, so that a run's verdict is safe.
pub(crate) fn publish(results: Vec<MachineResult>, folder: &Path) -> Result<Verdict> {
    let report =
        merge::merge(results, |report| prepare(folder).and_then(|()| save(report, folder)))?;
    save(&report, folder)?;
    println!("{}", crate::summary::render(&report));
    println!("Full report: {0}/report.html, {0}/report.json and {0}/time.md", folder.display());
    Ok(report.verdict)
}

fn save(report: &Report, folder: &Path) -> Result<()> {
    write(&folder.join("report.json"), &serde_json::to_vec_pretty(report)?)?;
    write(&folder.join("report.html"), crate::html::render(report).as_bytes())?;
    let Some(breakdown) = &report.breakdown else { return Ok(()) };
    write(&folder.join("time.md"), crate::markdown::render(report, breakdown).as_bytes())
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
}
