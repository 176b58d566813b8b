//! A machine's end of the link.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use meshgate_guests::{Generator, Post};
use tokio::{
    io::BufReader,
    net::TcpStream,
    sync::{Mutex, mpsc, watch},
};

use super::{Down, Observation, Up, encode, receive, spawn_writer};
use crate::site::Site;

/// How long machine 0 may take to be started.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(300);
const CONNECT_PAUSE: Duration = Duration::from_millis(250);
/// Clocks are compared until they are known this closely, or for this long.
const CLOSE_ENOUGH: Duration = Duration::from_micros(100);
const COMPARISON_TIME: Duration = Duration::from_millis(1500);
/// All machines ask at once, and must not keep each other's answers waiting.
const PING_PAUSE: Duration = Duration::from_millis(2);
const QUICK_PINGS: usize = 32;

/// Sorts what the coordinator says by who waits for it.
pub(crate) struct Inbox {
    generator: OnceLock<Arc<Generator>>,
    observations: watch::Sender<BTreeMap<u32, Observation>>,
    failure: watch::Sender<Option<String>>,
    steps: mpsc::UnboundedSender<Down>,
}

impl Inbox {
    pub(super) fn deliver(&self, message: Down) {
        match message {
            Down::Notices(notices) => {
                if let Some(generator) = self.generator.get() {
                    generator.notify(notices);
                }
            }
            Down::Observation { fault, seen } => {
                self.observations.send_modify(|all| _ = all.insert(fault, seen));
            }
            Down::Failed(reason) => _ = self.failure.send_replace(Some(reason)),
            step => _ = self.steps.send(step),
        }
    }
}

/// Speaks to the coordinator.
pub(crate) struct Spoke {
    pub(super) inbox: Arc<Inbox>,
    steps: Mutex<mpsc::UnboundedReceiver<Down>>,
    send: Arc<dyn Fn(Up) + Send + Sync>,
    /// Known without asking on machine 0.
    epoch: Option<Instant>,
}

/// When the coordinator's clock read 0, on this machine's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Epoch {
    pub at: Instant,
    /// How far off that may be, either way.
    pub error: Duration,
}

impl Spoke {
    fn new(send: impl Fn(Up) + Send + Sync + 'static, epoch: Option<Instant>) -> Self {
        let (steps, queue) = mpsc::unbounded_channel();
        let inbox = Arc::new(Inbox {
            generator: OnceLock::new(),
            observations: Default::default(),
            failure: Default::default(),
            steps,
        });
        Self { inbox, steps: Mutex::new(queue), send: Arc::new(send), epoch }
    }

    pub(super) fn beside_hub(reports: mpsc::UnboundedSender<(usize, Up)>, epoch: Instant) -> Self {
        Self::new(move |message| _ = reports.send((0, message)), Some(epoch))
    }

    /// Machines may be started in any order, so this waits for machine 0.
    pub async fn connect(site: &Site) -> Result<Self> {
        let (address, deadline) = (site.hub_address()?, Instant::now() + CONNECT_TIMEOUT);
        let stream = loop {
            match TcpStream::connect(address).await {
                Ok(stream) => break stream,
                Err(error) if Instant::now() > deadline => {
                    bail!("machine 0 does not answer at {address} ({error}); start it too")
                }
                Err(_) => tokio::time::sleep(CONNECT_PAUSE).await,
            }
        };
        stream.set_nodelay(true)?;
        let (reader, writer) = stream.into_split();
        let (mut reader, writer) = (BufReader::new(reader), spawn_writer(writer));
        let spoke = Self::new(move |message| _ = writer.send(encode(&message)), None);
        spoke.say(Up::Hello { machine: site.machine, fingerprint: site.fingerprint });
        let inbox = spoke.inbox.clone();
        tokio::spawn(async move {
            loop {
                let message = receive(&mut reader).await;
                let message = message
                    .unwrap_or_else(|error| Down::Failed(format!("lost machine 0: {error:#}")));
                let last = matches!(message, Down::Failed(_) | Down::Verdict(_));
                inbox.deliver(message);
                if last {
                    return;
                }
            }
        });
        Ok(spoke)
    }

    pub fn say(&self, message: Up) {
        (self.send)(message);
    }

    /// How this machine's guests reach those of others: by way of the coordinator.
    pub fn post(&self) -> Post {
        let send = self.send.clone();
        Arc::new(move |generator, notice| send(Up::Forward { machine: generator as usize, notice }))
    }

    /// From now on notices go straight to `generator`.
    pub fn deliver_to(&self, generator: Arc<Generator>) {
        let _ = self.inbox.generator.set(generator);
    }

    /// Waits for the next step of the run, which must be one that `pick` takes.
    pub async fn expect<T>(&self, pick: impl FnOnce(Down) -> Option<T>) -> Result<T> {
        let step = self.steps.lock().await.recv().await;
        step.and_then(pick).context("machine 0 spoke out of turn; run one release on all machines")
    }

    /// Waits to hear what a fault's description refers to.
    pub async fn observation(&self, fault: u32) -> Option<Observation> {
        let mut observations = self.inbox.observations.subscribe();
        observations.wait_for(|all| all.contains_key(&fault)).await.ok()?.get(&fault).cloned()
    }

    /// Waits until the run has failed elsewhere, and says why.
    pub async fn failure(&self) -> String {
        let mut failure = self.inbox.failure.subscribe();
        let reason = failure.wait_for(Option::is_some).await.ok();
        reason.and_then(|reason| reason.clone()).unwrap_or_default()
    }

    /// Compares the clocks. The coordinator read its own between each question and its answer, so the
    /// quickest way there and the quickest way back bound the difference, even if they were of different pings.
    pub async fn measure_epoch(&self) -> Result<Epoch> {
        if let Some(at) = self.epoch {
            return Ok(Epoch { at, error: Duration::ZERO });
        }
        let ping = async || {
            let sent = Instant::now();
            self.say(Up::Ping);
            let theirs = Duration::from_micros(self.expect(pick!(Down::Pong(time) => time)).await?);
            anyhow::Ok((sent - theirs, Instant::now() - theirs))
        };
        let (began, (mut earliest, mut latest)) = (Instant::now(), ping().await?);
        for nth in 1.. {
            if nth >= QUICK_PINGS {
                if latest - earliest <= 2 * CLOSE_ENOUGH || began.elapsed() > COMPARISON_TIME {
                    break;
                }
                tokio::time::sleep(PING_PAUSE).await;
            }
            let bounds = ping().await?;
            (earliest, latest) = (earliest.max(bounds.0), latest.min(bounds.1));
        }
        // Clocks that drift can make the bounds cross.
        let (earliest, latest) = (earliest.min(latest), earliest.max(latest));
        let error = (latest - earliest) / 2;
        Ok(Epoch { at: earliest + error, error })
    }
}
