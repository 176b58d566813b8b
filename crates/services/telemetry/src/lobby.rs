//! Accepts connections from callers who have not shown who they are, and keeps only so many.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::IpAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

/// Few beside a process's descriptors, even where it has only 1,024.
pub const MAX_STRANGERS: usize = 128;
/// So many connections from an address that is known count as none.
const KNOWN_ALLOWANCE: usize = 16;
const ERROR_PAUSE: Duration = Duration::from_millis(100);

/// Runs `attend` for each connection. At the limit, the address with the most loses its oldest.
/// To let a caller out of the count, `attend` hands it to a task of its own.
pub async fn accept_strangers<F>(
    listener: TcpListener,
    is_known: impl Fn(IpAddr) -> bool,
    attend: impl Fn(TcpStream) -> F,
) -> Infallible
where
    F: Future<Output: Send> + Send + 'static,
{
    let mut open: Vec<(IpAddr, JoinHandle<F::Output>)> = Vec::new();
    loop {
        let Ok((stream, from)) = listener.accept().await else {
            tokio::time::sleep(ERROR_PAUSE).await;
            continue;
        };
        open.retain(|(_, task)| !task.is_finished());
        open.push((from.ip(), tokio::spawn(attend(stream))));
        if open.len() > MAX_STRANGERS {
            let mut counts = HashMap::<_, usize>::new();
            open.iter().for_each(|(from, _)| *counts.entry(*from).or_default() += 1);
            for (_, count) in counts.iter_mut().filter(|it| is_known(*it.0)) {
                *count = count.saturating_sub(KNOWN_ALLOWANCE);
            }
            let most = counts.values().max();
            let oldest = open.iter().position(|(from, _)| counts.get(from) == most);
            let (_, task) = open.remove(oldest.unwrap_or_default());
            task.abort();
            // Only then is its descriptor closed.
            let _ = task.await;
        }
    }
}
