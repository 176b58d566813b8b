//! The `Server-Timing` header.

use std::time::Duration;

use reqwest::header::HeaderMap;

/// Where a request's time went in the API server. A phase that it did not have is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServerTiming {
    /// Reading, authenticating and parsing it.
    pub receive: Duration,
    /// Waiting for its tenant's turn, and being decided.
    pub queue: Duration,
    /// Waiting for the store.
    pub store: Duration,
    /// Making the reply.
    pub answer: Duration,
}

impl ServerTiming {
    pub(crate) fn from_headers(headers: &HeaderMap) -> Option<Self> {
        let text = headers.get("server-timing")?.to_str().ok()?;
        let phase = |name: &str| {
            let mut entries = text.split(',').filter_map(|entry| entry.trim().split_once(";dur="));
            let ms: f64 = entries.find(|entry| entry.0 == name)?.1.parse().ok()?;
            Duration::try_from_secs_f64(ms / 1e3).ok()
        };
        let [queue, store, answer] =
            ["queue", "store", "answer"].map(|name| phase(name).unwrap_or_default());
        Some(Self { receive: phase("receive")?, queue, store, answer })
    }
}
