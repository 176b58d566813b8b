//! The `Idempotency-Key` header.

use axum::http::request::Parts;
use meshgate_neutron::{Caller, Error};
use meshgate_writer::IdempotencyKey;

const MAX_KEY_BYTES: usize = 255;

pub fn idempotency_key(
    parts: &Parts,
    caller: &Caller,
    body: &[u8],
) -> Result<Option<IdempotencyKey>, Error> {
    let Some(key) = parts.headers.get("Idempotency-Key") else { return Ok(None) };
    if key.is_empty() || key.len() > MAX_KEY_BYTES {
        let rule = format_args!("give 1 to {MAX_KEY_BYTES} characters, such as a UUID");
        return Err(Error::invalid("Idempotency-Key", rule));
    }
    let (method, path) = (parts.method.as_str(), parts.uri.path());
    let key = IdempotencyKey::new(key.as_bytes(), caller, method, path, body);
    Ok(Some(key.with_query(parts.uri.query().unwrap_or_default())))
}
