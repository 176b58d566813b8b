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
        Self { status, body: to_json(body) }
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
        Self { status, body }
    }

    /// An answer without a body.
    pub fn empty(status: u16) -> Self {
        Self { status, body: Vec::new() }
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
