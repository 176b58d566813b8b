//! All the proxies of a host, each with its task.

use std::{collections::BTreeMap, mem, sync::Arc};

use meshgate_model::ObjectRef;
use meshgate_wire::{
    stream::ProxyReport,
    web::{ProxyPort, Reports},
};
use tokio::{sync::watch, task::JoinHandle, time::Instant};

use crate::{
    Shared,
    folder::Folders,
    health::Agent,
    proxy::{Order, Proxy},
    worker::Worker,
};

/// Each task writes its own entry.
pub type Board = watch::Sender<BTreeMap<ObjectRef, ProxyReport>>;

pub struct Proxies {
    folders: Folders,
    shared: Arc<Shared>,
    tasks: BTreeMap<ObjectRef, watch::Sender<Order>>,
    /// Those that have been told to end. A restore can bring a port back, and its new task must wait for the last.
    ending: BTreeMap<ObjectRef, JoinHandle<()>>,
    handles: BTreeMap<ObjectRef, JoinHandle<()>>,
    board: Board,
    news: watch::Receiver<BTreeMap<ObjectRef, ProxyReport>>,
}

impl Proxies {
    /// Takes over what an earlier supervisor has left running.
    pub fn adopt(folders: Folders, shared: Arc<Shared>) -> anyhow::Result<Self> {
        let ((board, news), (tasks, ending, handles)) =
            (watch::channel(BTreeMap::new()), Default::default());
        let mut this = Self { folders, shared, tasks, ending, handles, board, news };
        let ports = this.folders.ports()?;
        let jails = Vec::from_iter(ports.iter().map(|&it| this.folders.of(it).jail()));
        for (port, workers) in ports.into_iter().zip(Worker::find(&jails)?) {
            let mut proxy = this.new_proxy(port);
            proxy.adopt(workers);
            this.spawn(port, proxy, Order::GoOn);
        }
        Ok(this)
    }

    pub fn run(&mut self, wanted: ProxyPort) {
        let (port, order) = (wanted.port, Order::Serve(wanted.into()));
        match self.tasks.get(&port) {
            Some(task) => _ = task.send(order),
            None => self.spawn(port, self.new_proxy(port), order),
        }
    }

    /// Ends all the others. The ports are in order.
    pub fn keep(&mut self, ports: &[ObjectRef]) {
        self.ending.retain(|_, it| !it.is_finished());
        self.tasks.retain(|port, _| ports.binary_search(port).is_ok());
        self.ending.extend(self.handles.extract_if(.., |port, _| !self.tasks.contains_key(port)));
    }

    pub fn note_agent(&self, is_connected: bool) {
        self.shared.agent.send_if_modified(|agent| {
            let next = match (is_connected, *agent) {
                (false, _) => Agent::Away,
                (true, Agent::Away) => Agent::Back(Instant::now()),
                (true, same) => same,
            };
            mem::replace(agent, next) != next
        });
    }

    /// Returns when the reports are no longer those that it last gave.
    pub async fn changed(&mut self) {
        _ = self.news.changed().await;
    }

    pub fn reports(&mut self) -> Reports {
        let all = Vec::from_iter(self.news.borrow_and_update().values().cloned());
        self.shared.metrics.proxies.set(self.tasks.len() as i64);
        Reports { all }
    }

    fn new_proxy(&self, port: ObjectRef) -> Proxy {
        Proxy::new(port, self.folders.of(port), self.shared.clone(), self.board.clone())
    }

    fn spawn(&mut self, port: ObjectRef, proxy: Proxy, order: Order) {
        let ((task, orders), last) = (watch::channel(order), self.ending.remove(&port));
        let handle = tokio::spawn(async move {
            if let Some(last) = last {
                _ = last.await;
            }
            proxy.run(orders).await;
        });
        self.tasks.insert(port, task);
        self.handles.insert(port, handle);
    }
}
