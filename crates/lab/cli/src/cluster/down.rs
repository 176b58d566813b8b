//! `meshgate down`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::process::{Signal, kill_process};

use super::lock;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
#[command(after_help = "Example:\n  meshgate down --dir /tmp/cloud")]
pub struct DownArgs {
    /// The cluster's folder
    #[arg(long, env = "MESHGATE_DIR")]
    dir: PathBuf,
}

pub async fn down(DownArgs { dir }: DownArgs) -> Result<()> {
    let Some(launcher) = lock::holder(&dir)? else {
        println!("No cluster is running in {}.", dir.display());
        return Ok(());
    };
    // Either fails only if it has ended meanwhile, or is not ours, which the wait will show.
    let _ = kill_process(launcher, Signal::TERM).and(kill_process(launcher, Signal::CONT));
    let deadline = Instant::now() + TIMEOUT;
    while lock::holder(&dir)?.is_some() {
        let pid = launcher.as_raw_nonzero();
        ensure!(Instant::now() < deadline, "the launcher does not stop; try `kill -9 {pid}`");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    println!("Stopped. `meshgate up --dir {}` starts it again with its data.", dir.display());
    Ok(())
}
