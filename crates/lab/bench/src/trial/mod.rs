//! Before a run on several machines, each is tried with bare packets at the rate that the run will
//! ask of it. One that falls behind gets less of the load, and all are tried again.
//!
//! A machine that cannot carry its packets collapses the whole run, and nothing in the report could
//! then be put down to Meshgate.

mod costs;
mod packets;
mod rates;
mod scores;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use meshgate_workload::{Micros, SECOND};
pub(crate) use packets::Counts;
use tokio::task::spawn_blocking;

use self::{packets::Round, rates::planned_rates, scores::Score};
use crate::{
    clock::Clock,
    link::{Down, Hub, Reports, Spoke, Up},
    site::Site,
    summary::number,
};

const ROUNDS: usize = 4;
/// A cost is the mean of so many rounds.
const COST_ROUNDS: usize = 5;
/// How long the start of a round may take to reach every machine.
const NOTICE: Micros = SECOND;

/// The coordinator's part. It ends by telling every machine how the load is dealt.
pub(crate) async fn hold(site: &Site, hub: &Hub, reports: &mut Reports) -> Result<Site> {
    let mut site = site.clone();
    reports.gather("joined", pick!(Up::Joined => ())).await?;
    let is_tried = site.machines() > 1 && !site.args.skip_trial;
    if is_tried && site.args.deal_by_cost {
        site = deal_by_cost(&site, hub, reports).await?;
    }
    let rounds = if is_tried && !site.args.deal_by_cost { ROUNDS } else { 0 };
    for round in 1..=rounds {
        let scores = Score::of_each(&play_round(&site, hub, reports).await?);
        let weak = scores::weakest(&scores);
        let Some(&worst) = weak.first() else { break };
        let finding = describe(&site, worst, scores[worst]);
        let is_shared =
            |machine: &usize| site.layout.on_machine(*machine).any(|it| it.id.role.is_agent());
        let has_room =
            (0..site.machines()).filter(is_shared).any(|machine| !weak.contains(&machine));
        if round == ROUNDS || !has_room {
            bail!(
                "the machines cannot carry this load even without Meshgate: {finding}. Lower the rate, add machines, or leave that one out; --skip-trial runs it anyway"
            );
        }
        eprintln!("{finding}; dealing less of the load to machines {weak:?}");
        let mut capacities = site.capacities.clone();
        weak.iter().for_each(|&machine| capacities[machine] *= scores[machine].bearable());
        site = site.dealt(capacities)?;
    }
    hub.tell_all(Down::Dealt(site.capacities.clone()));
    Ok(site)
}

async fn play_round(site: &Site, hub: &Hub, reports: &mut Reports) -> Result<Vec<Counts>> {
    let at = hub.epoch.elapsed().as_micros() as Micros + NOTICE;
    hub.tell_all(Down::Trial { capacities: site.capacities.clone(), at });
    reports.gather("tried its network", pick!(Up::Tried(counts) => counts)).await
}

async fn deal_by_cost(site: &Site, hub: &Hub, reports: &mut Reports) -> Result<Site> {
    let mut costs: BTreeMap<_, _> =
        rates::shared_machines(site).into_iter().map(|it| (it, 0.0)).collect();
    for _ in 0..COST_ROUNDS {
        let counts = play_round(site, hub, reports).await?;
        let scores = Score::of_each(&counts);
        for (&machine, cost) in &mut costs {
            // Its `=CORES` already gives it that many times the load.
            let weight = f64::from(site.layout.machines()[machine].weight);
            *cost += weight * counts[machine].cores_used / scores[machine].carried.max(0.01);
        }
    }
    let capacities = costs::capacities(&costs, site.machines(), site.layout.shape().gateways);
    let shares: Vec<_> = capacities.iter().map(|share| format!("{share:.2}")).collect();
    eprintln!("each machine's share of the load, by its cost: {}", shares.join(" "));
    site.dealt(capacities)
}

fn describe(site: &Site, machine: usize, score: Score) -> String {
    format!(
        "machine {machine} ({}) is to send and receive {} packets per second, and {:.0}% of them were on time",
        site.layout.machines()[machine].address,
        number(planned_rates(site)[machine]),
        score.on_time * 100.0,
    )
}

/// Every machine's part. Returns the run as it is dealt.
pub(crate) async fn undergo(site: &Site, spoke: &Spoke) -> Result<Site> {
    let (socket, epoch) = (Arc::new(packets::bind(site)?), spoke.measure_epoch().await?);
    spoke.say(Up::Joined);
    loop {
        match spoke.expect(Some).await? {
            Down::Trial { capacities, at } => {
                let clock = Clock::starting_at(epoch.at + Duration::from_micros(at));
                let (round, socket) =
                    (Round::new(&site.dealt(capacities)?, at, clock)?, socket.clone());
                spoke.say(Up::Tried(spawn_blocking(move || round.play(&socket)).await?));
            }
            Down::Dealt(capacities) => return site.dealt(capacities),
            _ => bail!("machine 0 spoke out of turn; run one release on all machines"),
        }
    }
}
