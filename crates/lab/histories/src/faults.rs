//! Rounds of faults, in an order drawn from the seed.
//!
//! The store must be whole again after each, so at most a minority of its disks is ever bad.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use meshgate_client::{Request, Transport};
use meshgate_launcher::{Cluster, Disk, Fault, ProcessId, Role};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

const RECOVERY_LIMIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
enum Round {
    KillMinority(Disk),
    PauseMinority,
    CutMinority,
    PauseMajority,
    CutMajority,
    /// All die and lose their rollback guards, and a minority comes back with this disk.
    PowerLoss(Disk),
    /// A minority lags. Then those that saved the last writes die, and some return forgetful.
    Amnesia(Disk),
    KillApi,
    PauseApi,
    CutApi,
}

const ROUNDS: [Round; 14] = [
    Round::KillMinority(Disk::Kept),
    Round::KillMinority(Disk::Old),
    Round::KillMinority(Disk::Empty),
    Round::PauseMinority,
    Round::CutMinority,
    Round::PauseMajority,
    Round::CutMajority,
    Round::PowerLoss(Disk::Kept),
    Round::PowerLoss(Disk::Old),
    Round::Amnesia(Disk::Old),
    Round::Amnesia(Disk::Empty),
    Round::KillApi,
    Round::PauseApi,
    Round::CutApi,
];

pub async fn run(cluster: &Cluster, seed: u64, until: Instant) -> Result<()> {
    let mut faults = Faults { cluster, random: StdRng::seed_from_u64(seed) };
    cluster.copy_disks(faults.ids(Role::Store)).await?;
    let began = Instant::now();
    loop {
        let mut rounds = ROUNDS;
        rounds.shuffle(&mut faults.random);
        for round in rounds {
            if Instant::now() >= until {
                return Ok(());
            }
            println!("{:6.1} s  {round:?}", began.elapsed().as_secs_f32());
            faults.play(round).await?;
            faults.recover().await.with_context(|| format!("after {round:?}"))?;
        }
    }
}

struct Faults<'a> {
    cluster: &'a Cluster,
    random: StdRng,
}

impl Faults<'_> {
    async fn play(&mut self, round: Round) -> Result<()> {
        let members = self.members().await;
        if self.random.random_bool(0.5) {
            self.cluster.copy_disks(members.clone()).await?;
        }
        self.linger(500..1000).await;
        let few = members.len() / 2;
        let (minority, majority) = (members[..few].to_vec(), members[..=few].to_vec());
        let api: Vec<_> =
            self.ids(Role::Api).choose_multiple(&mut self.random, 1).copied().collect();
        let fault = match round {
            Round::KillMinority(disk) => kill(&minority, disk),
            Round::PauseMinority => Fault::Pause { victims: minority },
            Round::CutMinority => Fault::Cut { victims: minority },
            Round::PauseMajority => Fault::Pause { victims: majority },
            Round::CutMajority => Fault::Cut { victims: majority },
            Round::PowerLoss(disk) => return self.power_loss(&members, disk).await,
            Round::Amnesia(disk) => return self.amnesia(&members, disk).await,
            Round::KillApi => kill(&api, Disk::Kept),
            Round::PauseApi => Fault::Pause { victims: api },
            Round::CutApi => Fault::Cut { victims: api },
        };
        self.cluster.begin(&fault).await?;
        self.linger(200..4000).await;
        self.cluster.end(&fault).await
    }

    async fn power_loss(&mut self, members: &[ProcessId], disk: Disk) -> Result<()> {
        let (bad, good) = members.split_at(members.len() / 2);
        let (bad, good) = (kill(bad, disk), kill(good, Disk::Kept));
        tokio::try_join!(self.cluster.begin(&bad), self.cluster.begin(&good))?;
        let launches = members.iter().filter_map(|&member| self.cluster.launch(member));
        launches.flat_map(|launch| &launch.runtime_dir).try_for_each(std::fs::remove_dir_all)?;
        self.cluster.end(&bad).await?;
        self.linger(0..1000).await;
        self.cluster.end(&good).await
    }

    async fn amnesia(&mut self, members: &[ProcessId], disk: Disk) -> Result<()> {
        let (forgetful, rest) = members.split_at(members.len() / 2);
        let (laggards, knowing) = rest.split_at(members.len() / 2);
        let [forgetful, laggards, knowing] =
            [kill(forgetful, disk), kill(laggards, Disk::Kept), kill(knowing, Disk::Kept)];
        self.cluster.begin(&laggards).await?;
        self.linger(1500..2000).await;
        tokio::try_join!(self.cluster.begin(&knowing), self.cluster.begin(&forgetful))?;
        tokio::try_join!(self.cluster.end(&laggards), self.cluster.end(&forgetful))?;
        self.linger(2500..3500).await;
        self.cluster.end(&knowing).await
    }

    /// In random order, but mostly with the leader first, where the faults fall.
    async fn members(&mut self) -> Vec<ProcessId> {
        let mut members = self.ids(Role::Store);
        members.shuffle(&mut self.random);
        if self.random.random_bool(0.7) {
            let leader = self.cluster.store_leader().await;
            members.sort_by_key(|&member| Some(member) != leader);
        }
        members
    }

    fn ids(&self, role: Role) -> Vec<ProcessId> {
        self.cluster.layout().of_role(role).iter().map(|place| place.id).collect()
    }

    async fn linger(&mut self, milliseconds: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.random.random_range(milliseconds))).await;
    }

    async fn recover(&self) -> Result<()> {
        let transport =
            Transport::new(meshgate_pki::client_config_trusting(&self.cluster.ca_file())?);
        let (deadline, request) = (Instant::now() + RECOVERY_LIMIT, Request::get("/healthz"));
        for place in
            [Role::Store, Role::Api].iter().flat_map(|&it| self.cluster.layout().of_role(it))
        {
            let url = format!("http://{}", place.metrics());
            while let Err(reason) =
                transport.send(&url, None, &request, RECOVERY_LIMIT).await.into_result()
            {
                ensure!(Instant::now() < deadline, "{} did not recover: {reason}", place.id);
                sleep(Duration::from_millis(50)).await;
            }
        }
        Ok(())
    }
}

fn kill(victims: &[ProcessId], disk: Disk) -> Fault {
    Fault::Kill { victims: victims.to_vec(), disk }
}
