//! The TCP connections between the coordinator (the hub) and each machine (a spoke).
//!
//! It carries facts: what the API answered, what time it is, how far everyone has come. It carries
//! no commands. What a machine starts, sends and kills follows from its own copy of the workload.

mod hub;
mod message;
mod spoke;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
pub(crate) use hub::{Hub, Reports};
pub(crate) use message::{Ack, Down, Ending, Observation, Span, TimedWrite, Up};
use serde::{Serialize, de::DeserializeOwned};
pub(crate) use spoke::{Inbox, Spoke};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::tcp::OwnedWriteHalf,
    sync::mpsc,
};

const MAX_MESSAGE_BYTES: u32 = 1 << 30;
/// A machine that loses power closes nothing. This is longer than starting and loading may take.
const LONGEST_SILENCE: Duration = Duration::from_secs(420);

/// A message with its length before it.
type Encoded = bytes::Bytes;

fn encode(message: &impl Serialize) -> Encoded {
    // Writing these types to a vector has no way to fail.
    let mut bytes = postcard::to_extend(message, vec![0; 4]).unwrap_or_else(|_| vec![0; 4]);
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_be_bytes());
    bytes.into()
}

async fn receive<T: DeserializeOwned>(from: &mut (impl AsyncRead + Unpin)) -> Result<T> {
    let length = tokio::time::timeout(LONGEST_SILENCE, from.read_u32()).await;
    let length = length.context("it has fallen silent")?.context("the connection closed")?;
    ensure!(length <= MAX_MESSAGE_BYTES, "a message is too long");
    let mut bytes = Vec::new();
    from.take(length.into()).read_to_end(&mut bytes).await?;
    postcard::from_bytes(&bytes).context("a message is damaged; run one release on all machines")
}

/// Writes whatever is queued, so that no sender waits for a slow machine.
fn spawn_writer(mut to: OwnedWriteHalf) -> mpsc::UnboundedSender<Encoded> {
    let (sender, mut queue) = mpsc::unbounded_channel::<Encoded>();
    tokio::spawn(async move {
        // The reader of the same connection reports its loss.
        while let Some(message) = queue.recv().await
            && to.write_all(&message).await.is_ok()
        {}
    });
    sender
}
