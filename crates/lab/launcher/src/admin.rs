//! Questions to an agent's admin socket.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use meshgate_wire::admin::{Answer, Query};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) async fn ask(socket: &Path, query: &Query) -> Result<Answer> {
    let answer = tokio::time::timeout(ANSWER_TIMEOUT, exchange(socket, query)).await;
    match answer?.with_context(|| format!("no answer on {}", socket.display()))? {
        Answer::Error { message } => bail!(message),
        answer => Ok(answer),
    }
}

async fn exchange(socket: &Path, query: &Query) -> Result<Answer> {
    let mut stream = UnixStream::connect(socket).await?;
    stream.write_all((serde_json::to_string(query)? + "\n").as_bytes()).await?;
    let mut line = String::new();
    BufReader::new(stream).read_line(&mut line).await?;
    Ok(serde_json::from_str(&line)?)
}
