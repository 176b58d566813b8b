//! Reads a request's body, within limits of size and time.

use std::{pin::pin, time::Duration};

use axum::body::{Body, HttpBody};
use http_body_util::BodyExt;
use meshgate_neutron::Error;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout_at},
};

/// Room for a bulk request of some tens of thousands of ports.
pub const MAX_BODY_BYTES: usize = 8 << 20;
const BODY_TIME: Duration = Duration::from_secs(30);

/// A body that is being read.
pub struct Upload {
    rest: Body,
    bytes: Vec<u8>,
    deadline: Instant,
    /// Why it was dropped while its request waited.
    failure: Option<Error>,
}

impl Upload {
    pub fn new(body: Body) -> Self {
        Self { rest: body, bytes: Vec::new(), deadline: Instant::now() + BODY_TIME, failure: None }
    }

    /// Goes on reading while its request waits for something. On HTTP/2 each unread frame, however
    /// small, keeps a whole read buffer, and nothing can count those.
    ///
    /// What it reads takes a permit for each byte from `room`, if that is given. Without enough of
    /// them the body is dropped, and reading on gives 429.
    pub async fn during<T>(
        &mut self,
        room: Option<&Semaphore>,
        wait: impl Future<Output = T>,
    ) -> T {
        let (mut wait, mut permits, mut counted) = (pin!(wait), Vec::new(), 0);
        while self.failure.is_none() {
            let read = tokio::select! {
                biased;
                done = &mut wait => return done,
                read = self.read_chunk() => read,
            };
            let more = self.bytes.capacity() - counted;
            counted += more;
            let permit = room.filter(|_| more > 0).map(|room| room.try_acquire_many(more as u32));
            self.failure = match (read, permit.transpose()) {
                (Ok(false), _) => break,
                (Err(error), _) => Some(error),
                _ if self.bytes.len() > MAX_BODY_BYTES => Some(over(MAX_BODY_BYTES)),
                (_, Ok(permit)) => {
                    permits.extend(permit);
                    continue;
                }
                (_, Err(_)) => {
                    let message = "Too many bodies are waiting for their logins. Send it again.";
                    Some(Error::new(429, "TooManyRequests", message))
                }
            };
            (self.rest, self.bytes, permits) = Default::default();
        }
        wait.await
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
    pub async fn finish(&mut self, max_bytes: usize) -> Result<Vec<u8>, Error> {
        while self.bytes.len() <= max_bytes {
            if !self.read_chunk().await? {
                return Ok(std::mem::take(&mut self.bytes));
            }
        }
        Err(over(max_bytes))
    }

    /// Returns whether there was one.
    async fn read_chunk(&mut self) -> Result<bool, Error> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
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

fn over(max_bytes: usize) -> Error {
    too_large(format!("The body is over {max_bytes} bytes. Split it up."))
}

fn too_large(message: String) -> Error {
    Error::new(413, "HTTPRequestEntityTooLarge", message)
}

#[cfg(test)]
mod tests {
    use std::{convert::Infallible, sync::Arc};

    use futures_util::{FutureExt, StreamExt, stream};

    use super::*;
    use crate::http::memory::guarded;

    #[tokio::test]
    async fn a_body_that_waits_keeps_no_read_buffer_and_only_the_bytes_that_it_has_room_for() {
        for (frames, room_left, status) in [(8, 2048, None), (100, 4096, Some(429))] {
            let (room, buffers) = (Semaphore::new(4096), Arc::new(()));
            let frame = |_| Ok::<_, Infallible>(guarded(vec![0; 256].into(), buffers.clone()));
            let frames = stream::iter((0..frames).map(frame).collect::<Vec<_>>());
            let mut upload = Upload::new(Body::from_stream(frames.chain(stream::pending())));
            let mut waiting = Box::pin(upload.during(Some(&room), std::future::pending::<()>()));
            assert!(waiting.as_mut().now_or_never().is_none());
            assert_eq!((Arc::strong_count(&buffers), room.available_permits()), (1, room_left));
            drop(waiting);
            assert_eq!(upload.is_longer_than(100).await.err().map(|it| it.status), status);
        }
    }
}
