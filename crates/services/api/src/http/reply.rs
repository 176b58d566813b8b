//! The one place where answers and errors become HTTP.

use axum::{
    body::Body,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use meshgate_neutron::{self as neutron, Error};
use meshgate_writer::Answer;

use super::memory::{Reservation, guarded};

/// An answer, and the memory that it holds until it has been sent.
pub struct Reply(pub Answer, pub Option<Reservation>);

impl From<Error> for Reply {
    fn from(error: Error) -> Self {
        Self(error.into(), None)
    }
}

impl From<neutron::Response> for Reply {
    fn from(response: neutron::Response) -> Self {
        Self(Answer::from(response), None)
    }
}

impl IntoResponse for Reply {
    fn into_response(self) -> Response {
        let Answer { response: neutron::Response { status, body, .. }, position, replayed, .. } =
            self.0;
        let has_body = !body.is_empty();
        let mut reply = Response::new(Body::from(guarded(body.into(), self.1)));
        *reply.status_mut() = StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_REQUEST);
        let headers = reply.headers_mut();
        if has_body {
            headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        }
        if let Some(position) = position {
            headers.insert("x-meshgate-tenant", position.tenant.0.into());
            headers.insert("x-meshgate-version", position.version.0.into());
            headers.insert("x-meshgate-revision", position.revision.0.into());
        }
        if replayed {
            headers.insert("idempotent-replayed", HeaderValue::from_static("true"));
        }
        if matches!(status, 429 | 503) {
            headers.insert(header::RETRY_AFTER, 1.into());
        }
        reply
    }
}
