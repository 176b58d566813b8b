//! The coordinator's end of the link.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use meshgate_workload::Micros;
use parking_lot::Mutex;
use tokio::{
    io::BufReader,
    net::{TcpSocket, TcpStream},
    sync::{Notify, mpsc},
};

use super::{Down, Encoded, Inbox, Spoke, Up, encode, receive, spawn_writer};
use crate::{phases::announce, site::Site};

/// All machines may connect in the same moment.
const BACKLOG: u32 = 4096;
/// How long the slowest machine may take over one step of starting or finishing.
const STEP_TIMEOUT: Duration = Duration::from_secs(300);
/// How often a step says which machines it waits for.
const REMINDER_GAP: Duration = Duration::from_secs(10);

/// Speaks to every machine.
pub(crate) struct Hub {
    /// When the link opened.
    pub epoch: Instant,
    /// Machine 0 is this process, and is told with no socket or task between.
    own: Arc<Inbox>,
    others: Mutex<Vec<Option<mpsc::UnboundedSender<Encoded>>>>,
    reports: mpsc::UnboundedSender<(usize, Up)>,
    fingerprint: u64,
    all_joined: Notify,
}

/// What the machines say, each with its index.
pub(crate) struct Reports {
    queue: mpsc::UnboundedReceiver<(usize, Up)>,
    machines: usize,
}

impl Hub {
    /// Listens for the other machines. Also returns machine 0's own end.
    pub fn open(site: &Site) -> Result<(Arc<Self>, Reports, Spoke)> {
        let (reports, queue) = mpsc::unbounded_channel();
        let epoch = Instant::now();
        let spoke = Spoke::beside_hub(reports.clone(), epoch);
        let others = Mutex::new(vec![None; site.machines()]);
        let (own, fingerprint) = (spoke.inbox.clone(), site.fingerprint);
        let hub =
            Arc::new(Self { epoch, own, others, reports, fingerprint, all_joined: Notify::new() });
        let address = site.hub_address()?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        let listener = socket.bind(address).and_then(|()| socket.listen(BACKLOG));
        let listener = listener
            .with_context(|| format!("cannot listen on {address}; check --machine and --ports"))?;
        let accepting = hub.clone();
        tokio::spawn(async move {
            // A machine that has gone on to the next run must find nobody here, and try again.
            while let Ok((stream, _)) = tokio::select! {
                accepted = listener.accept() => accepted,
                () = accepting.all_joined.notified() => return,
            } {
                tokio::spawn(accepting.clone().serve(stream));
            }
        });
        Ok((hub, Reports { queue, machines: site.machines() }, spoke))
    }

    pub fn machines(&self) -> usize {
        self.others.lock().len()
    }

    pub fn tell(&self, machine: usize, message: Down) {
        if machine == 0 {
            self.own.deliver(message);
        } else if let Some(Some(writer)) = self.others.lock().get(machine) {
            let _ = writer.send(encode(&message));
        }
    }

    pub fn tell_all(&self, message: Down) {
        if self.machines() > 1 {
            let encoded = encode(&message);
            self.others.lock().iter().flatten().for_each(|writer| _ = writer.send(encoded.clone()));
        }
        self.own.deliver(message);
    }

    async fn serve(self: Arc<Self>, stream: TcpStream) {
        let _ = stream.set_nodelay(true);
        let (reader, writer) = stream.into_split();
        let (mut reader, writer) = (BufReader::new(reader), spawn_writer(writer));
        let Ok(Up::Hello { machine, fingerprint }) = receive(&mut reader).await else { return };
        if let Err(reason) = self.admit(machine, fingerprint, &writer) {
            eprintln!("refused a machine that says it is {machine}: {reason}");
            let _ = writer.send(encode(&Down::Failed(reason.into())));
            return;
        }
        loop {
            let message = receive(&mut reader).await;
            match message.unwrap_or_else(|error| Up::Failed(format!("{error:#}"))) {
                Up::Ping => {
                    let _ = writer
                        .send(encode(&Down::Pong(self.epoch.elapsed().as_micros() as Micros)));
                }
                message => {
                    let last = matches!(message, Up::Failed(_) | Up::Result(_));
                    if self.reports.send((machine, message)).is_err() || last {
                        return;
                    }
                }
            }
        }
    }

    fn admit(
        &self,
        machine: usize,
        fingerprint: u64,
        writer: &mpsc::UnboundedSender<Encoded>,
    ) -> Result<(), &'static str> {
        if fingerprint != self.fingerprint {
            return Err(
                "its workload or flags differ from machine 0's; only --machine, --out, --work-dir and --threads may",
            );
        }
        let mut others = self.others.lock();
        match others.get_mut(machine) {
            Some(slot @ None) if machine > 0 => *slot = Some(writer.clone()),
            _ => return Err("another machine has the same --machine"),
        }
        if others.iter().skip(1).all(Option::is_some) {
            self.all_joined.notify_one();
        }
        Ok(())
    }
}

impl Reports {
    /// The next message. One machine's failure is the run's.
    pub async fn next(&mut self) -> Result<(usize, Up)> {
        match self.queue.recv().await.context("the link is closed")? {
            (machine, Up::Failed(reason)) => bail!("machine {machine}: {reason}"),
            report => Ok(report),
        }
    }

    /// Waits until every machine has said something that `pick` takes. `step` names that.
    pub async fn gather<T>(
        &mut self,
        step: &str,
        pick: impl Fn(Up) -> Option<T>,
    ) -> Result<Vec<T>> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        let mut said: Vec<_> = (0..self.machines).map(|_| None).collect();
        let mut remind_at = Instant::now() + REMINDER_GAP;
        while let Some(missing) = said.iter().position(Option::is_none) {
            let Ok(next) = tokio::time::timeout_at(remind_at.into(), self.next()).await else {
                ensure!(remind_at < deadline, "machine {missing} has not {step}; see its output");
                let count = said.iter().filter(|it| it.is_none()).count();
                announce(&format!("machine {missing} has not {step} yet; {count} in all have not"));
                remind_at += REMINDER_GAP;
                continue;
            };
            let (machine, message) = next?;
            said[machine] = said[machine].take().or(pick(message));
        }
        Ok(said.into_iter().flatten().collect())
    }
}
