//! How hypervisors tell the agent which run of a guest is on a device, and where its memory came from.
//!
//! A hypervisor leaves one report for each run in a folder. The agent takes it for each device, and
//! deletes it once the run is over. `docs/operating/hypervisors.md` has the form.

mod libvirt;
mod name;
mod process;
mod report;
mod reports;

pub use libvirt::{announce_hook, is_hook_missing};
pub use name::Name;
pub use process::{Process, ProcessHandle};
pub use report::{Origin, Report, ReportedDevice};
pub use reports::{Nic, Reports};

/// Inside the runtime folder of the shipped systemd unit, which the agent may write to.
pub const DEFAULT_FOLDER: &str = "/run/meshgate-host/runs";
