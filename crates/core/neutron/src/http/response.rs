//! Answers.

use serde_json::{Value, json};

use super::Error;

/// The answer to a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// JSON, or nothing.
    pub body: Vec<u8>,
}

impl Response {
    /// An answer with a body.
    pub fn json(status: u16, body: &Value) -> Self {
        // A `Value` has only text for keys, so writing it has no way to fail.
        Self { status, body: serde_json::to_vec(body).unwrap_or_default() }
    }

    /// An answer without one.
    pub fn empty(status: u16) -> Self {
        Self { status, body: Vec::new() }
    }

    /// Whether the request was carried out.
    pub fn is_success(&self) -> bool {
        self.status < 300
    }
}

impl From<Error> for Response {
    fn from(error: Error) -> Self {
        let body = json!({"type": error.kind, "message": error.message, "detail": ""});
        Self::json(error.status, &json!({"NeutronError": body}))
    }
}
