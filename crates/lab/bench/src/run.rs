//! The two commands.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, anyhow, bail};
use meshgate_launcher::Cluster;
use tokio::sync::SetOnce;

use crate::{
    BenchArgs, MergeArgs, Switch, coordinator,
    link::{Down, Hub, Spoke, Up},
    machine::{self, Cgroup},
    phases::Phases,
    report::Verdict,
    results::{self, MachineResult},
    site::Site,
    trial,
};

/// For a last message to leave before the process ends.
const FAREWELL: Duration = Duration::from_millis(300);

/// Plays this machine's share of a workload. `switch` is what [`Switch::enter`] gave.
pub async fn bench(args: BenchArgs, switch: Option<Arc<Switch>>) -> Result<Verdict> {
    let mut phases = Phases::begin();
    let site = Site::new(args, switch)?;
    phases.done("planned");
    site.switch.as_ref().inspect(|switch| switch.pace(&site));
    results::prepare(&site.args.out)?;
    // It is dropped after the cluster, when it is empty.
    let cgroup = Cgroup::suits(&site).then(Cgroup::enter).flatten();
    let cluster = SetOnce::new();
    let run = async {
        if site.machine == 0 {
            lead(&site, &cluster, cgroup.as_ref()).await
        } else {
            follow(&site, &cluster, cgroup.as_ref()).await
        }
    };
    let verdict = tokio::select! {
        verdict = run => verdict,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    };
    if let Some(cluster) = cluster.get() {
        cluster.crashes().iter().for_each(|crash| eprintln!("{crash}"));
        cluster.stop().await?;
    }
    machine::tidy(&site);
    if site.machines() > 1 {
        tokio::time::sleep(FAREWELL).await;
    }
    // Only the error's text is passed on. A broken pipe here is a real error, and must not be taken
    // for a reader of our output that has quit.
    verdict.map_err(|error| anyhow!("{error:#}"))
}

/// Makes the report from result files.
pub async fn merge(args: MergeArgs) -> Result<Verdict> {
    results::publish(MachineResult::find(&args.paths)?, &args.out)
}

/// Machine 0 also coordinates the run, and writes the report.
async fn lead(site: &Site, cluster: &SetOnce<Cluster>, cgroup: Option<&Cgroup>) -> Result<Verdict> {
    let (hub, mut reports, spoke) = Hub::open(site)?;
    let play = async {
        let site = &Arc::new(trial::undergo(site, &spoke).await?);
        spoke.say(Up::Result(Box::new(machine::play(site, &spoke, cluster, cgroup).await?)));
        Ok(())
    };
    let coordinate = async {
        let mut phases = Phases::begin();
        let site = trial::hold(site, &hub, &mut reports).await?;
        phases.done("machines ready");
        coordinator::coordinate(&site, &hub, reports, cluster, phases).await
    };
    let run = async {
        let (results, ()) = tokio::try_join!(coordinate, play)?;
        let mut phases = Phases::begin();
        results[0].save(&site.args.out)?;
        results::publish(results, &site.args.out).inspect(|_| phases.done("report written"))
    };
    let verdict = run.await;
    hub.tell_all(match &verdict {
        Ok(verdict) => Down::Verdict(*verdict),
        Err(error) => Down::Failed(format!("the run failed: {error:#}")),
    });
    verdict
}

async fn follow(
    site: &Site,
    cluster: &SetOnce<Cluster>,
    cgroup: Option<&Cgroup>,
) -> Result<Verdict> {
    let spoke = Spoke::connect(site).await?;
    let play = async {
        let site = &Arc::new(trial::undergo(site, &spoke).await?);
        let result = machine::play(site, &spoke, cluster, cgroup).await?;
        result.save(&site.args.out)?;
        spoke.say(Up::Result(Box::new(result)));
        // Until then, machine 0 may still be reading from this machine's store member.
        spoke.expect(pick!(Down::Verdict(verdict) => verdict)).await
    };
    let verdict = tokio::select! {
        verdict = play => verdict.inspect_err(|error| spoke.say(Up::Failed(format!("{error:#}"))))?,
        reason = spoke.failure() => bail!("{reason}"),
    };
    println!("machine {}: {}; machine 0 has the report", site.machine, verdict.name());
    Ok(verdict)
}
