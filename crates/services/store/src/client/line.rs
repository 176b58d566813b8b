//! A connection of its own for a long read, or for a restore's writes. It has no deadline, and lasts as long as bytes arrive.
//!
//! On the router's connections a slow link would hold up the probes too, and each would then look
//! like a dead member.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::time::{Instant, sleep, timeout};

use super::router::{Route, Router};
use super::{TIMEOUT, Unavailable};
use crate::etcd::kv::{Range, Ranged};
use crate::etcd::{CallError, Connection};

const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(500);
/// After so many ticks without a byte, a member is left if the router prefers another.
const SUSPECT_AFTER_TICKS: u32 = 4;
const GIVE_UP_AFTER_TICKS: u32 = 20;
/// How long the member may turn a read down, as during an election.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(10);

pub(crate) struct Line<'a> {
    pub connection: Connection,
    router: &'a Router,
    route: Route,
    has_heard: Arc<AtomicBool>,
}

impl<'a> Line<'a> {
    pub async fn open(router: &'a Router) -> Result<Self, Unavailable> {
        let tries = async {
            loop {
                let route = router.route().await;
                let opened = tokio::select! {
                    biased;
                    opened = dial(router, &route) => opened,
                    () = router.superseded(&route) => None,
                };
                if let Some((connection, has_heard)) = opened {
                    return Self { connection, router, route, has_heard };
                }
                router.pause().await;
            }
        };
        timeout(TIMEOUT, tries).await.map_err(|_| router.unavailable())
    }

    /// Lines to those other members that answer at once.
    pub async fn others(&self) -> Vec<Self> {
        let router = self.router;
        let open = async |route| {
            let (connection, has_heard) =
                timeout(DIAL_TIMEOUT, dial(router, &route)).await.ok()??;
            Some(Self { connection, router, route, has_heard })
        };
        join_all(router.others(&self.route).await.into_iter().map(open))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    /// Whether its member led when it was opened.
    pub fn is_leader(&self) -> bool {
        self.route.is_leader()
    }

    pub async fn read(&self, range: Range) -> Result<Ranged, CallError> {
        let began = Instant::now();
        loop {
            match self.connection.call(range.clone()).await {
                Err(CallError::NotTaken(_) | CallError::Uncertain(_))
                    if began.elapsed() < REFUSAL_PATIENCE
                        && self.connection.closed().now_or_never().is_none() =>
                {
                    self.router.pause().await;
                }
                result => return result,
            }
        }
    }

    /// Does `work`, for as long as the member sends something.
    pub async fn unless_silent<T>(
        &self,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        tokio::select! {
            biased;
            done = work => done,
            error = self.falls_silent() => Err(error.into()),
        }
    }

    /// Does `work` of the reader's own. The member is asked nothing meanwhile, so its silence does not count.
    pub async fn while_asking_nothing<T>(&self, work: impl Future<Output = T>) -> T {
        let excuse = async {
            loop {
                self.has_heard.store(true, Ordering::Relaxed);
                sleep(TICK / 2).await;
            }
        };
        tokio::select! { done = work => done, never = excuse => never }
    }

    pub async fn falls_silent(&self) -> Unavailable {
        let mut ticks = 0;
        loop {
            sleep(TICK).await;
            ticks = if self.has_heard.swap(false, Ordering::Relaxed) { 0 } else { ticks + 1 };
            let has_better = || self.router.superseded(&self.route).now_or_never().is_some();
            if ticks >= GIVE_UP_AFTER_TICKS || ticks >= SUSPECT_AFTER_TICKS && has_better() {
                return self.router.unavailable();
            }
        }
    }
}

async fn dial(router: &Router, route: &Route) -> Option<(Connection, Arc<AtomicBool>)> {
    let (address, tls) = router.address_of(route);
    let stream = TcpStream::connect(address).await.ok()?;
    stream.set_nodelay(true).ok()?;
    let ((reader, writer), has_heard) = (stream.into_split(), Arc::<AtomicBool>::default());
    let stream = tokio::io::join(Heard { reader, has_heard: has_heard.clone() }, writer);
    Some((Connection::open_over(stream, address, tls).await.ok()?, has_heard))
}

struct Heard {
    reader: OwnedReadHalf,
    has_heard: Arc<AtomicBool>,
}

impl AsyncRead for Heard {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.reader).poll_read(context, buffer);
        self.has_heard.fetch_or(poll.is_ready(), Ordering::Relaxed);
        poll
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Store, testing::Etcd};

    /// Decoding a large store takes so long on a busy machine, and each new attempt would too.
    #[tokio::test]
    async fn a_member_is_not_left_for_its_silence_while_it_is_asked_nothing() {
        let etcd = Etcd::start().await.unwrap();
        let store = Store::connect(&etcd.args()).await.unwrap();
        let line = Line::open(&store.client.router).await.unwrap();
        let decoding = line.while_asking_nothing(sleep(TICK * (GIVE_UP_AFTER_TICKS + 4)));
        line.unless_silent(decoding.map(Ok)).await.unwrap();
    }
}
