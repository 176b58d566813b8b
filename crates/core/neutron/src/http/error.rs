//! Refusals, in Neutron's words.

use std::fmt::Display;

/// A refused request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// The HTTP status.
    pub status: u16,
    /// The name of Neutron's exception, by which clients tell errors apart.
    pub kind: &'static str,
    /// For people.
    pub message: String,
    /// The resource that was not found, if that is the reason.
    pub(crate) missing: Option<uuid::Uuid>,
}

impl Error {
    /// Any refusal.
    pub fn new(status: u16, kind: &'static str, message: impl Into<String>) -> Self {
        Self { status, kind, message: message.into(), missing: None }
    }

    /// 400, for a request that is malformed.
    pub fn bad_request(message: impl Into<String>) -> Self {
        Self::new(400, "HTTPBadRequest", message)
    }

    /// 400, for one bad field.
    pub fn invalid(field: &str, reason: impl Display) -> Self {
        Self::bad_request(format!("Invalid input for {field}. Reason: {reason}."))
    }

    /// 400, for a well-formed request that makes no sense for this resource.
    pub fn senseless(resource: &str, reason: impl Display) -> Self {
        Self::new(400, "BadRequest", format!("Bad {resource} request: {reason}."))
    }

    /// The same refusal under the name that Neutron has for this case.
    pub(crate) fn named(self, kind: &'static str) -> Self {
        Self { kind, ..self }
    }

    /// 403.
    pub fn forbidden(what: &str, needs: &str) -> Self {
        let message = format!("{what} is disallowed by policy. It needs {needs}.");
        Self::new(403, "PolicyNotAuthorized", message)
    }

    /// 405.
    pub fn no_such_method() -> Self {
        Self::new(405, "HTTPMethodNotAllowed", "This resource does not take that method.")
    }

    /// 404, for a path that names nothing.
    pub fn no_such_path() -> Self {
        Self::new(404, "HTTPNotFound", "The resource could not be found.")
    }

    /// 503: nothing was done, and the same request may work later.
    pub fn unavailable(message: impl Into<String>) -> Self {
        Self::new(503, "ServiceUnavailable", message)
    }

    /// 409.
    pub fn conflict(kind: &'static str, message: impl Into<String>) -> Self {
        Self::new(409, kind, message)
    }
}
