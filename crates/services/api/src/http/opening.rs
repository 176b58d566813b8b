//! Requests that come before a server has opened. They are held while it waits to hear relays and agents.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::{Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
};
use meshgate_writer::Answer;
use tokio::time::{Instant, timeout_at};

use super::{Reply, Server};

/// It outlasts the wait for agents.
const HOLD_TIME: Duration = Duration::from_millis(4300);
/// A write is answered within 5 s, even if it was held for most of that.
const WRITE_TIME: Duration = Duration::from_millis(4800);

pub async fn hold(State(server): State<Arc<Server>>, request: Request, next: Next) -> Response {
    if server.engine.latest().is_some() {
        return next.run(request).await;
    }
    let came = Instant::now();
    let opened = timeout_at(came + HOLD_TIME, server.engine.view_when(|_| true));
    if server.engine.is_loaded() && opened.await.is_err() {
        let message = "This server waits to hear from agents. Try again.";
        return Reply(Answer::unavailable(message), None).into_response();
    }
    if request.method().is_safe() {
        return next.run(request).await;
    }
    let answered = timeout_at(came + WRITE_TIME, next.run(request)).await;
    answered.unwrap_or_else(|_| Reply(Answer::unknown(), None).into_response())
}
