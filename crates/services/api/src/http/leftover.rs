//! What a handler leaves unread of a body on HTTP/1.
//!
//! hyper then closes the connection without saying so, perhaps under the client's next request.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    body::{Body, Bytes, HttpBody},
    http::{Request, Version, header::EXPECT},
};
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming, SizeHint};
use parking_lot::Mutex;
use tokio::time::timeout;

/// Many clients send a head and its body one after the other.
const WAIT: Duration = Duration::from_millis(50);
const MAX_BYTES: usize = 64 << 10;
const MAX_FRAMES: usize = 16;

#[derive(Clone)]
pub struct Leftover(Arc<Mutex<Shared>>);

struct Shared {
    body: Incoming,
    has_ended: bool,
    /// The client sends the body only if that is asked for.
    is_withheld: bool,
}

impl Leftover {
    pub fn of(request: Request<Incoming>) -> (Request<Body>, Option<Self>) {
        if request.version() >= Version::HTTP_2 || request.body().is_end_stream() {
            return (request.map(Body::new), None);
        }
        let is_withheld = request.headers().contains_key(EXPECT);
        let (head, body) = request.into_parts();
        let shared = Self(Arc::new(Mutex::new(Shared { body, has_ended: false, is_withheld })));
        (Request::from_parts(head, Body::new(shared.clone())), Some(shared))
    }

    /// Reads a short rest. Returns whether the connection can take another request.
    pub async fn discard(mut self) -> bool {
        if self.is_end_stream() {
            return true;
        }
        if self.0.lock().is_withheld || self.size_hint().lower() > MAX_BYTES as u64 {
            return false;
        }
        let rest = async {
            for _ in 0..MAX_FRAMES {
                match self.frame().await {
                    Some(Ok(_)) if !self.is_end_stream() => {}
                    last => return last.is_none_or(|it| it.is_ok()),
                }
            }
            false
        };
        timeout(WAIT, rest).await.unwrap_or(false)
    }
}

impl HttpBody for Leftover {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        let mut shared = self.0.lock();
        let frame = Pin::new(&mut shared.body).poll_frame(context);
        shared.has_ended |= matches!(frame, Poll::Ready(None));
        frame
    }

    fn is_end_stream(&self) -> bool {
        let shared = self.0.lock();
        shared.has_ended || shared.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.lock().body.size_hint()
    }
}
