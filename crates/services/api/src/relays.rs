//! A link to each relay: its reports and its agents' requests come in, operators' questions go out.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use meshgate_model::Formats;
use meshgate_model::HostId;
use meshgate_pki::{Credentials, control_name};
use meshgate_wire::admin::{Answer, Query};
use meshgate_wire::stream::{FromApi, HostLag, MAX_DOWN_BYTES, ToApi, put_message, take_message};
use meshgate_writer::{Work, Write};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{Semaphore, mpsc, oneshot},
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::engine::{Engine, Event, terms::Terms};

/// A relay reports at least twice a second.
const SILENCE_TIME: Duration = Duration::from_secs(2);
/// Its agents leave a relay whose reports nobody acknowledges.
const ACKNOWLEDGEMENT_GAP: Duration = Duration::from_millis(200);
const RETRY_TIME: Duration = Duration::from_millis(200);
const LAGS_TIME: Duration = Duration::from_secs(1);
/// Long enough for an agent to capture packets for a while.
const QUERY_TIME: Duration = Duration::from_secs(30);
const MAX_QUEUED_QUESTIONS: usize = 256;
pub const SURVEY_TIME: Duration = Duration::from_secs(1);
/// How many agents one survey asks at a time.
const SURVEY_WIDTH: usize = 32;
const READ_BYTES: usize = 16 << 10;

/// A message, the id in it, and who waits for the reply.
type Question = (FromApi, u64, oneshot::Sender<ToApi>);

pub struct Links {
    /// In the order of `--relays`.
    links: Vec<mpsc::Sender<Question>>,
    /// All surveys together leave half of each link's queue to operators.
    surveyed: Semaphore,
}

impl Links {
    pub fn start(
        addresses: &[String],
        credentials: &Credentials,
        engine: &Arc<Engine>,
        tasks: &mut JoinSet<anyhow::Result<()>>,
    ) -> Self {
        let (linked, terms) = (Arc::default(), Terms::start(engine, tasks));
        let start = |(index, address): (usize, &String)| {
            let (sender, questions) = mpsc::channel(MAX_QUEUED_QUESTIONS);
            let (address, linked) = (address.clone(), Arc::clone(&linked));
            let (engine, terms) = (engine.clone(), terms.clone());
            let link = Link { index, address, linked, engine, terms, questions };
            tasks.spawn(link.run(credentials.client_config().into()));
            sender
        };
        let links = addresses.iter().enumerate().map(start).collect();
        Self { links, surveyed: Semaphore::new(MAX_QUEUED_QUESTIONS / 2) }
    }

    /// The agents of each relay that answers.
    pub async fn lags(&self) -> Vec<(usize, Vec<HostLag>)> {
        let replies = self.ask_all(LAGS_TIME, |id| FromApi::Lags { id }).join_all().await;
        let lags = |reply| match reply {
            (relay, Some(ToApi::Lags { hosts, .. })) => Some((relay, hosts)),
            _ => None,
        };
        replies.into_iter().filter_map(lags).collect()
    }

    /// See [`FromApi::Hurry`].
    pub fn hurry(&self, revision: meshgate_model::Revision) {
        self.ask_all(Duration::ZERO, |_| FromApi::Hurry(revision));
    }

    /// An agent's answer, from whichever relay has it.
    pub async fn query(&self, host: HostId, body: &str) -> Option<String> {
        self.query_named(host, ("", None), body).await
    }

    /// The same, also if either side has started without the store. See [`FromApi::Query`].
    pub async fn query_named(
        &self,
        host: HostId,
        (name, retirements): (&str, Option<u32>),
        body: &str,
    ) -> Option<String> {
        let question =
            |id| FromApi::Query { id, host, body: body.into(), name: name.into(), retirements };
        let mut replies = self.ask_all(QUERY_TIME, question);
        loop {
            if let Ok((_, Some(ToApi::Answer { body: Some(body), .. }))) =
                replies.join_next().await?
            {
                return Some(body);
            }
        }
    }

    /// The answers of many agents to one question, in any order. `None` for one that is silent for a second.
    pub async fn survey(&self, hosts: Vec<HostId>, query: &Query) -> Vec<(HostId, Option<Answer>)> {
        self.survey_within(SURVEY_TIME, hosts, query).await
    }

    /// The same, with this `patience` for each.
    pub async fn survey_within(
        &self,
        patience: Duration,
        hosts: Vec<HostId>,
        query: &Query,
    ) -> Vec<(HostId, Option<Answer>)> {
        let body = &serde_json::json!(query).to_string();
        let ask = |host| async move {
            let _place = self.surveyed.acquire().await;
            let answer = timeout(patience, self.query(host, body)).await.ok().flatten();
            (host, answer.and_then(|it| serde_json::from_str(&it).ok()))
        };
        stream::iter(hosts).map(ask).buffer_unordered(SURVEY_WIDTH).collect().await
    }

    fn ask_all(
        &self,
        patience: Duration,
        question: impl Fn(u64) -> FromApi,
    ) -> JoinSet<(usize, Option<ToApi>)> {
        let ask = |(relay, link): (usize, &mpsc::Sender<Question>)| {
            let (id, (asker, reply)) = (rand::random(), oneshot::channel());
            // If it cannot be sent, the asker is dropped, which ends the wait.
            let _ = link.try_send((question(id), id, asker));
            async move { (relay, timeout(patience, reply).await.ok().and_then(Result::ok)) }
        };
        self.links.iter().enumerate().map(ask).collect()
    }
}

struct Link {
    index: usize,
    address: String,
    /// The addresses of all this server's working links.
    linked: Arc<Mutex<BTreeSet<String>>>,
    engine: Arc<Engine>,
    terms: Arc<Terms>,
    questions: mpsc::Receiver<Question>,
}

impl Link {
    async fn run(mut self, tls: TlsConnector) -> anyhow::Result<()> {
        let mut complained = false;
        loop {
            match timeout(SILENCE_TIME, self.connect(&tls)).await.context("no answer").flatten() {
                Ok(stream) => {
                    tracing::info!(relay = self.address, "linked to a relay");
                    self.linked.lock().insert(self.address.clone());
                    let Err(error) = self.converse(stream).await;
                    self.linked.lock().remove(&self.address);
                    tracing::warn!(relay = self.address, "lost a relay: {error:#}");
                    self.engine.events.send(Event::LinkLost(self.index)).await?;
                }
                Err(error) if !complained => {
                    tracing::warn!(relay = self.address, "cannot reach a relay: {error:#}");
                }
                Err(_) => {}
            }
            complained = true;
            while self.questions.try_recv().is_ok() {}
            sleep(RETRY_TIME).await;
        }
    }

    async fn connect(&self, tls: &TlsConnector) -> anyhow::Result<TlsStream<TcpStream>> {
        let stream = TcpStream::connect(&self.address).await?;
        stream.set_nodelay(true)?;
        let mut stream = tls.connect(control_name(), stream).await?;
        send(&mut stream, &FromApi::Hello { formats: Formats::SUPPORTED }).await?;
        Ok(stream)
    }

    async fn converse(
        &mut self,
        mut stream: TlsStream<TcpStream>,
    ) -> anyhow::Result<std::convert::Infallible> {
        let mut askers: HashMap<u64, oneshot::Sender<ToApi>> = HashMap::new();
        let (mut input, mut heard) = (Vec::new(), Instant::now());
        let mut acknowledge_at = heard;
        loop {
            input.reserve(READ_BYTES);
            tokio::select! {
                read = timeout_at(heard + SILENCE_TIME, stream.read_buf(&mut input)) => {
                    ensure!(read.context("it fell silent")?? > 0, "it closed the link");
                    let mut used = 0;
                    while let Some((message, size)) = take_message(&input[used..], MAX_DOWN_BYTES)? {
                        used += size;
                        self.on_message(message, &mut askers).await?;
                    }
                    input.drain(..used);
                    heard = Instant::now();
                    if acknowledge_at <= heard {
                        acknowledge_at = heard + ACKNOWLEDGEMENT_GAP;
                        let relays = Vec::from_iter(self.linked.lock().iter().cloned());
                        for message in [FromApi::Heard, FromApi::Hears { relays }] {
                            timeout(SILENCE_TIME, send(&mut stream, &message)).await??;
                        }
                    }
                }
                Some((question, id, asker)) = self.questions.recv() => {
                    askers.retain(|_, asker| !asker.is_closed());
                    askers.insert(id, asker);
                    timeout(SILENCE_TIME, send(&mut stream, &question)).await??;
                }
            }
        }
    }

    async fn on_message(
        &self,
        message: ToApi,
        askers: &mut HashMap<u64, oneshot::Sender<ToApi>>,
    ) -> anyhow::Result<()> {
        match message {
            ToApi::Progress(progress) => {
                self.engine.events.send(Event::Progress(self.index, progress)).await?;
            }
            ToApi::Unknown => {}
            ToApi::Ranges(host, ask) => {
                self.engine.metrics.range_asks.inc();
                // A made-up tenant must not get a write queue. A host repeats what goes unanswered.
                if self.engine.latest().is_some_and(|view| view.tenant(ask.port.tenant).is_some()) {
                    if ask.term.is_some() {
                        self.terms.ask(host, ask, self.engine.now());
                        return Ok(());
                    }
                    let write = Write { work: Work::Ranges(host, ask), key: None, limited: true };
                    self.engine.write_unattended(write);
                }
            }
            ToApi::Receipts { receipts } => {
                let view = self.engine.latest().unwrap_or_default();
                for (tenant, receipt) in receipts.into_iter().filter(|it| view.lacks(it.0, &it.1)) {
                    let work = Work::TakeBack(tenant, receipt);
                    self.engine.write_unattended(Write { work, key: None, limited: false });
                }
            }
            ToApi::Lags { id, .. } | ToApi::Answer { id, .. } => {
                if let Some(asker) = askers.remove(&id) {
                    let _ = asker.send(message);
                }
            }
        }
        Ok(())
    }
}

async fn send(stream: &mut TlsStream<TcpStream>, message: &FromApi) -> std::io::Result<()> {
    let mut bytes = Vec::new();
    put_message(&mut bytes, message);
    stream.write_all(&bytes).await?;
    stream.flush().await
}
