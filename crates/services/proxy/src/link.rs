//! The proxy's end of the stream to its agent. Guests' connections outlast a restart of the agent.

use std::{collections::HashMap, mem, path::Path, time::Duration};

use anyhow::ensure;
use meshgate_model::ObjectRef;
use meshgate_telemetry::Health;
use meshgate_wire::{
    proxy::{Found, FromProxy, Lookup, MAX_MESSAGE_BYTES, Question, ToProxy},
    stream::{put_message, take_message},
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        UnixStream,
        unix::{ReadHalf, WriteHalf},
    },
    sync::{Notify, oneshot},
};

use crate::Ended;

const RECONNECT_PAUSE: Duration = Duration::from_millis(20);
const READ_BYTES: usize = 32 << 10;

/// With this much unsent, further messages are dropped.
const MAX_UNSENT_BYTES: usize = 4 << 20;

/// The stream to the agent.
#[derive(Default)]
pub struct Link {
    /// `None` while there is no stream.
    session: Mutex<Option<Session>>,
    has_unsent: Notify,
}

#[derive(Default)]
struct Session {
    unsent: Vec<u8>,
    lookups: HashMap<u64, oneshot::Sender<Found>>,
    last_number: u64,
}

impl Link {
    /// Drops the message if the agent is away or far behind.
    pub fn send(&self, message: &FromProxy) {
        self.with_room(|session| put_message(&mut session.unsent, message));
    }

    /// Asks the agent's config. `None` if the agent is away.
    pub async fn look_up(&self, port: ObjectRef, question: Question) -> Option<Found> {
        let (reply, found) = oneshot::channel();
        self.with_room(|Session { unsent, lookups, last_number }| {
            *last_number += 1;
            lookups.insert(*last_number, reply);
            put_message(
                unsent,
                &FromProxy::Lookup(Lookup { number: *last_number, port, question }),
            );
        });
        found.await.ok()
    }

    fn with_room(&self, write: impl FnOnce(&mut Session)) {
        if let Some(session) = self.session.lock().as_mut()
            && session.unsent.len() < MAX_UNSENT_BYTES
        {
            write(session);
            self.has_unsent.notify_one();
        }
    }

    /// Keeps a stream open for ever, and gives `hear` each message that is no reply.
    pub async fn run(&self, path: &Path, health: &Health, hear: impl Fn(ToProxy)) -> Ended {
        let mut is_news = true;
        loop {
            match UnixStream::connect(path).await {
                Ok(stream) => {
                    tracing::info!("connected to the agent");
                    health.set_ready();
                    let Err(error) = self.converse(stream, &hear).await;
                    tracing::warn!("lost the agent: {error}");
                    (*self.session.lock(), is_news) = (None, true);
                }
                Err(error) if mem::take(&mut is_news) => {
                    let reason = format!("cannot reach the agent at {}: {error}", path.display());
                    tracing::warn!("{reason}");
                    health.set_waiting(reason);
                }
                Err(_) => {}
            }
            tokio::time::sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn converse(&self, mut stream: UnixStream, hear: impl Fn(ToProxy)) -> Ended {
        *self.session.lock() = Some(Session::default());
        let (reader, writer) = stream.split();
        tokio::select! {
            ended = self.read(reader, hear) => ended,
            ended = self.write(writer) => ended,
        }
    }

    async fn read(&self, mut reader: ReadHalf<'_>, hear: impl Fn(ToProxy)) -> Ended {
        let mut inbox = Vec::new();
        loop {
            inbox.reserve(READ_BYTES);
            ensure!(reader.read_buf(&mut inbox).await? > 0, "the agent has closed the stream");
            let mut taken = 0;
            while let Some((message, length)) = take_message(&inbox[taken..], MAX_MESSAGE_BYTES)? {
                taken += length;
                let ToProxy::Found(number, found) = message else {
                    hear(message);
                    continue;
                };
                let asker = self.session.lock().as_mut().and_then(|it| it.lookups.remove(&number));
                if let Some(asker) = asker {
                    _ = asker.send(found);
                }
            }
            inbox.drain(..taken);
            // The sockets that those frames have filled are read first.
            tokio::task::yield_now().await;
        }
    }

    async fn write(&self, mut writer: WriteHalf<'_>) -> Ended {
        loop {
            self.has_unsent.notified().await;
            let unsent = self.session.lock().as_mut().map(|it| mem::take(&mut it.unsent));
            writer.write_all(&unsent.unwrap_or_default()).await?;
        }
    }
}
