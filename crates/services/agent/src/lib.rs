//! The agent of a host or gateway: the thin shell around `meshgate-datapath`.
//!
//! Thousands share a machine, and waking one costs more than all it then does. So it is one
//! thread, and a packet takes three system calls: wait, receive a batch, send a batch. It has no
//! shutdown, because its files are valid after every instruction; any signal may end it.

mod args;
mod clock;
mod control;
mod event_loop;
mod folders;
#[cfg_attr(not(feature = "lab"), path = "lab/absent.rs")]
mod lab;
mod net;
mod operator;
mod role;

use std::convert::Infallible;

pub use args::Args;
use meshgate_model::HostRole;
use mio::Poll;

use crate::{
    event_loop::EventLoop,
    folders::Folders,
    role::{GatewayShell, HostShell},
};

/// Runs an agent. It returns only if it cannot start or cannot go on.
pub fn run(args: Args) -> anyhow::Result<Infallible> {
    args.check()?;
    args.start_logging();
    let folders = Folders::claim(&args.dir, args.config_dir(), &args.runtime_dir)?;
    let poll = Poll::new()?;
    match args.role {
        HostRole::Host => {
            let role = HostShell::open(&args, &folders, poll.registry())?;
            EventLoop::open(&args, poll, role)?.run()
        }
        HostRole::Gateway => {
            let role = GatewayShell::open(&args, &folders, poll.registry())?;
            EventLoop::open(&args, poll, role)?.run()
        }
    }
}
