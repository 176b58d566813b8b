//! The ids by which one request is followed through OpenStack's logs.

use std::sync::Arc;

use axum::http::{HeaderMap, HeaderName, request::Parts};
use uuid::Uuid;

use crate::phases::Stopwatch;

/// A reply has the server's own id in it. A request may have its caller's.
pub const HEADER: HeaderName = HeaderName::from_static("x-openstack-request-id");

/// What a request is given when it comes.
pub struct Receipt {
    pub id: String,
    /// The id of the request to another service that caused it, such as a boot in Nova.
    pub global_id: Option<String>,
    pub stopwatch: Stopwatch,
}

impl Receipt {
    pub fn new(headers: &HeaderMap) -> Self {
        let own = uuid::Builder::from_random_bytes(rand::random()).into_uuid();
        let global_id = headers.get(HEADER).and_then(|it| it.to_str().ok());
        Self {
            id: format!("req-{own}"),
            global_id: global_id.filter(|it| is_well_formed(it)).map(str::to_owned),
            stopwatch: Stopwatch::start(),
        }
    }

    pub fn of(request: &Parts) -> Option<&Arc<Self>> {
        request.extensions.get()
    }
}

/// As in `oslo.middleware`, which ignores any other.
fn is_well_formed(id: &str) -> bool {
    let is_plain = |uuid: &str| Uuid::try_parse(uuid).is_ok_and(|it| it.to_string() == uuid);
    id.strip_prefix("req-").is_some_and(is_plain)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_well_formed_global_id_is_kept() {
        let kept = |id: &str| {
            let receipt = Receipt::new(&HeaderMap::from_iter([(HEADER, id.parse().unwrap())]));
            assert!(is_well_formed(&receipt.id) && receipt.id != id);
            receipt.global_id.is_some_and(|it| it == id)
        };
        assert!(kept("req-0f5e1c52-7a3b-4d0e-9c66-1b2a3c4d5e6f"));
        assert!(!kept("0f5e1c52-7a3b-4d0e-9c66-1b2a3c4d5e6f"));
        assert!(!kept("req-0f5e1c527a3b4d0e9c661b2a3c4d5e6f"));
        assert!(!kept("req-anything"));
    }
}
