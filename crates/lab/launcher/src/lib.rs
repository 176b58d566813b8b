//! Starts, stops, disturbs and measures the processes of a cluster.
//!
//! A [`Layout`] says where every process runs. It is a pure function of the cluster's size and
//! the list of machines, so each machine works it out alone, and then starts its own share as a
//! [`Cluster`]. Machines share nothing but a secret.
//!
//! | folder | job |
//! |---|---|
//! | `layout` | which machine and ports each process gets |
//! | `setup` | its files, command line and first records in the store |
//! | `process` | starting it, and making sure that it dies with the launcher |
//! | `scheduling` | its cores and its priority |
//! | `faults` | killing, pausing and cutting it off |
//! | `measure` | its CPU time, memory, counters and apply log |

mod admin;
mod cluster;
mod faults;
mod layout;
mod measure;
mod process;
mod scheduling;
mod setup;
mod web;

pub use cluster::Cluster;
pub use faults::{Disk, Fault, Silence};
pub use layout::{Layout, Loopback, Machine, Place, PortRange, ProcessId, Role, Shape};
pub use measure::{ApplyRecord, CommitRecord, CpuTime, WakeUps};
pub use meshgate_pki::Secret;
pub use scheduling::{Load, Scheduling};
pub use setup::{Binaries, Launch, Options, PUBLIC_NETWORK, PUBLIC_POOL, User};
pub use web::WebSupervisors;
