//! Reads a request's body, within limits of size and time.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use http_body_util::BodyExt;
use meshgate_neutron::Error;
use tokio::time::{Instant, timeout_at};

/// Room for a bulk request of some tens of thousands of ports.
pub const MAX_BODY_BYTES: usize = 8 << 20;
const BODY_TIME: Duration = Duration::from_secs(30);

/// A body that is being read.
pub struct Upload {
    rest: Body,
    bytes: Vec<u8>,
    deadline: Instant,
}

impl Upload {
    pub fn new(body: Body) -> Self {
        Self { rest: body, bytes: Vec::new(), deadline: Instant::now() + BODY_TIME }
    }

    /// Reads as much as it takes to tell. A chunked body does not state its length.
    pub async fn is_longer_than(&mut self, bytes: usize) -> Result<bool, Error> {
        while self.rest.size_hint().lower().saturating_add(self.bytes.len() as u64) <= bytes as u64
        {
            if !self.read_chunk().await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The most that it can turn out to have.
    pub fn most_bytes(&self) -> usize {
        let rest = self.rest.size_hint().upper().and_then(|rest| usize::try_from(rest).ok());
        rest.unwrap_or(usize::MAX).saturating_add(self.bytes.len()).min(MAX_BODY_BYTES)
    }

    /// The whole of it.
    pub async fn finish(mut self, max_bytes: usize) -> Result<Vec<u8>, Error> {
        while self.bytes.len() <= max_bytes {
            if !self.read_chunk().await? {
                return Ok(self.bytes);
            }
        }
        Err(too_large(format!("The body is over {max_bytes} bytes. Split it up.")))
    }

    /// Returns whether there was one.
    async fn read_chunk(&mut self) -> Result<bool, Error> {
        match timeout_at(self.deadline, self.rest.frame()).await {
            Ok(None) => Ok(false),
            Ok(Some(Ok(frame))) => {
                self.bytes.extend_from_slice(frame.data_ref().map_or(&[], |data| data));
                Ok(true)
            }
            Ok(Some(Err(_))) => Err(too_large("The body was cut short. Send it again.".into())),
            Err(_) => {
                Err(Error::new(408, "HTTPRequestTimeout", "The body took too long to arrive."))
            }
        }
    }
}

pub async fn read_body(body: Body, max_bytes: usize) -> Result<Vec<u8>, Error> {
    Upload::new(body).finish(max_bytes).await
}

fn too_large(message: String) -> Error {
    Error::new(413, "HTTPRequestEntityTooLarge", message)
}
