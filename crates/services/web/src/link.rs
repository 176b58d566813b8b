//! The supervisor's end of the stream to its agent. Proxies go on as they are while the agent is away.

use std::{convert::Infallible, mem, path::Path, time::Duration};

use anyhow::ensure;
use meshgate_telemetry::Health;
use meshgate_wire::{
    stream::{put_message, take_message},
    web::{MAX_MESSAGE_BYTES, REPORT_PERIOD, ToSupervisor},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::UnixStream,
    time::{Instant, sleep, sleep_until},
};

use crate::proxies::Proxies;

const RECONNECT_PAUSE: Duration = Duration::from_millis(20);
const READ_BYTES: usize = 64 << 10;

/// Each report makes the agent send its relay all of its devices, so changes within this time share one.
const MIN_REPORT_PAUSE: Duration = Duration::from_millis(10);

pub async fn follow(path: &Path, proxies: &mut Proxies, health: &Health) -> Infallible {
    let mut is_news = true;
    loop {
        match UnixStream::connect(path).await {
            Ok(stream) => {
                tracing::info!("connected to the agent");
                health.set_ready();
                proxies.note_agent(true);
                let Err(error) = converse(stream, proxies).await;
                tracing::warn!("lost the agent: {error}");
                is_news = true;
            }
            Err(error) if mem::take(&mut is_news) => {
                let reason = format!("cannot reach the agent at {}: {error}", path.display());
                tracing::warn!("{reason}");
                health.set_waiting(reason);
            }
            Err(_) => {}
        }
        proxies.note_agent(false);
        sleep(RECONNECT_PAUSE).await;
    }
}

async fn converse(mut stream: UnixStream, proxies: &mut Proxies) -> anyhow::Result<Infallible> {
    let (mut inbox, mut reported_at, mut due) = (Vec::new(), Instant::now(), Instant::now());
    loop {
        inbox.reserve(READ_BYTES);
        tokio::select! {
            read = stream.read_buf(&mut inbox) => {
                ensure!(read? > 0, "the agent has closed the stream");
                let mut taken = 0;
                while let Some((message, length)) = take_message(&inbox[taken..], MAX_MESSAGE_BYTES)? {
                    taken += length;
                    match message {
                        ToSupervisor::Run(wanted) => proxies.run(*wanted),
                        ToSupervisor::Keep(ports) => proxies.keep(&ports.all),
                        ToSupervisor::Unknown => {}
                    }
                }
                inbox.drain(..taken);
            }
            () = proxies.changed() => due = due.min(reported_at + MIN_REPORT_PAUSE),
            () = sleep_until(due) => {
                let mut bytes = Vec::new();
                put_message(&mut bytes, &proxies.reports());
                stream.write_all(&bytes).await?;
                reported_at = Instant::now();
                due = reported_at + REPORT_PERIOD;
            }
        }
    }
}
