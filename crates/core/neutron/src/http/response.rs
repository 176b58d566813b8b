//! Answers.

use serde_json::{Value, json};
use uuid::Uuid;

use super::Error;

/// The answer to a request.
#[derive(Clone, Debug, Eq)]
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// JSON, or nothing.
    pub body: Vec<u8>,
    /// What the request has made, for the audit log. The caller can keep that out of the body.
    pub created: Vec<Uuid>,
}

/// As the client sees them, so a replayed answer equals the first.
impl PartialEq for Response {
    fn eq(&self, other: &Self) -> bool {
        (self.status, &self.body) == (other.status, &other.body)
    }
}

impl Response {
    /// An answer with a body.
    pub fn json(status: u16, body: &Value) -> Self {
        Self::raw(status, to_json(body))
    }

    /// The same with a body that is JSON already.
    pub fn raw(status: u16, body: Vec<u8>) -> Self {
        Self { status, body, created: Vec::new() }
    }

    /// `{name: inner}`.
    pub(crate) fn wrapping(status: u16, name: &str, inner: Value) -> Self {
        Self::json(status, &Value::from_iter([(name, inner)]))
    }

    /// `{name: [items], name_links: links}`. Each item is JSON already, because a list can have 90,000.
    pub(crate) fn list(
        status: u16,
        name: &str,
        items: impl Iterator<Item = Vec<u8>>,
        links: Option<Value>,
    ) -> Self {
        let mut body = format!("{{\"{name}\":[").into_bytes();
        for (index, item) in items.enumerate() {
            body.extend((index > 0).then_some(b','));
            body.extend(item);
        }
        let links = links.map(|links| format!(",\"{name}_links\":{links}")).unwrap_or_default();
        body.extend(format!("]{links}}}").bytes());
        Self::raw(status, body)
    }

    /// An answer without a body.
    pub fn empty(status: u16) -> Self {
        Self::raw(status, Vec::new())
    }

    /// Whether the request was carried out.
    pub fn is_success(&self) -> bool {
        self.status < 300
    }
}

pub fn to_json(value: &Value) -> Vec<u8> {
    // A `Value` has only text for keys, so writing it has no way to fail.
    serde_json::to_vec(value).unwrap_or_default()
}

impl From<Error> for Response {
    fn from(error: Error) -> Self {
        let body = json!({"type": error.kind, "message": error.message, "detail": ""});
        Self::json(error.status, &json!({"NeutronError": body}))
    }
}
