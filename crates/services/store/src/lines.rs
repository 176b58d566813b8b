//! How a supervisor is spoken to: one line of JSON each way.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio::io::{AsyncWrite, AsyncWriteExt};

/// The longest holds a fleet file, which etcd must then take in one request.
pub(crate) const MAX_LINE_BYTES: u64 = 1 << 20;

pub(crate) async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    it: &impl Serialize,
) -> anyhow::Result<()> {
    let mut line = serde_json::to_vec(it)?;
    line.push(b'\n');
    stream.write_all(&line).await?;
    Ok(stream.flush().await?)
}

/// For a line that nothing follows until it has been answered.
pub(crate) async fn receive<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> anyhow::Result<T> {
    let mut line = String::new();
    BufReader::new(stream).take(MAX_LINE_BYTES).read_line(&mut line).await?;
    Ok(serde_json::from_str(&line)?)
}
