//! `Idempotency-Key`: the first answer recorded under a key is the only one that it ever gets.
//!
//! Refusals are recorded too. Otherwise a retry could be refused while the first attempt waits
//! in a paused server, which then wakes and succeeds.

use std::{collections::BTreeMap, hash::Hasher};

use meshgate_neutron::{Caller, Cloud, Error, Request, Response};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use siphasher::sip128::{Hasher128, SipHasher13};
use uuid::Uuid;

use super::{Answer, Position};
use crate::global::{KeptBody, SavedReply};

/// A body up to this size is kept as it is.
const MAX_WHOLE_BYTES: usize = 128;
/// So is one up to this size that names no resource, which covers every error. A longer one is
/// replayed as `{}`: `?fields=` can make a body of megabytes that has no id in it.
const MAX_UNNAMED_BYTES: usize = 1024;

/// A client's name for one request.
#[derive(Clone, Debug)]
pub struct IdempotencyKey {
    pub(crate) digest: [u8; 16],
    request: [u8; 8],
    caller: Caller,
    path: String,
    max_unnamed_bytes: usize,
}

impl IdempotencyKey {
    /// The header's value `key`, on this request.
    pub fn new(key: &[u8], caller: &Caller, method: &str, path: &str, body: &[u8]) -> Self {
        let request =
            digest(&[&[caller.role as u8], method.as_bytes(), path.as_bytes(), body]) as u64;
        Self {
            digest: digest(&[caller.project.as_bytes(), key]).to_le_bytes(),
            request: request.to_le_bytes(),
            caller: caller.clone(),
            path: path.to_owned(),
            max_unnamed_bytes: MAX_UNNAMED_BYTES,
        }
    }

    /// The same, on a request with this query. `fields` only shapes the reply, and `force=false` is the default.
    pub fn with_query(self, query: &str) -> Self {
        let matters = |it: &&str| !(["", "force=false"].contains(it) || it.starts_with("fields="));
        let add =
            |request: [u8; 8], it: &str| (digest(&[&request, it.as_bytes()]) as u64).to_le_bytes();
        Self { request: query.split('&').filter(matters).fold(self.request, add), ..self }
    }

    /// The same, for a reply that names no resource and is no larger than its change.
    pub fn with_whole_reply(self) -> Self {
        Self { max_unnamed_bytes: usize::MAX, ..self }
    }

    pub(super) fn saved_reply(&self, response: &Response) -> SavedReply {
        let named = (response.body.len() > MAX_WHOLE_BYTES).then(|| ids_in(&response.body));
        let whole =
            if response.body.len() > self.max_unnamed_bytes { &b"{}"[..] } else { &response.body };
        let body = named.flatten().unwrap_or_else(|| KeptBody::Whole(whole.to_vec()));
        SavedReply { key: self.digest, request: self.request, status: response.status, body }
    }

    /// The first answer again. Resources in it are shown as they are now.
    pub(super) fn replay(
        &self,
        (at, saved_reply): &(Position, SavedReply),
        cloud: &dyn Cloud,
    ) -> Answer {
        if saved_reply.request != self.request {
            let message = "This Idempotency-Key was used for a different request. Use a new one.";
            return Error::new(422, "IdempotencyKeyReused", message).into();
        }
        let status = saved_reply.status;
        let response = match &saved_reply.body {
            KeptBody::Whole(body) => Response::raw(status, body.clone()),
            KeptBody::One(name, id) if name.is_empty() => {
                Response::json(status, &self.show(id, cloud))
            }
            KeptBody::One(name, id) => Response::json(status, &json!({name: self.show(id, cloud)})),
            KeptBody::Many(name, ids) => {
                let all: Vec<_> = ids.iter().map(|id| self.show(id, cloud)).collect();
                Response::json(status, &json!({name: all}))
            }
        };
        Answer { replayed: true, ..Answer::at(response, *at) }
    }

    /// One resource that the request made or edited; only its id, if it has since been deleted.
    fn show(&self, id: &Uuid, cloud: &dyn Cloud) -> Value {
        let is_other = |segment: &&str| segment.trim_end_matches(".json").parse() != Ok(*id);
        let collection = Vec::from_iter(self.path.split('/').take_while(is_other)).join("/");
        let path = format!("{}/{id}", collection.trim_end_matches('/').trim_end_matches(".json"));
        let request = Request::parse(self.caller.clone(), "GET", &path, "", &[], None).ok();
        let found = request.map(|request| meshgate_neutron::read(&request, cloud));
        let shown = found.filter(Response::is_success).and_then(|found| only_member(&found.body));
        shown.map_or_else(|| json!({"id": id}), |(_, resource)| resource)
    }
}

/// It is stored, so it cannot use `Hash`, whose bytes may differ from one compiler to the next.
fn digest(parts: &[&[u8]]) -> u128 {
    let mut hasher = SipHasher13::new();
    for part in parts {
        hasher.write(&(part.len() as u64).to_le_bytes());
        hasher.write(part);
    }
    hasher.finish128().as_u128()
}

fn ids_in(body: &[u8]) -> Option<KeptBody> {
    #[derive(Deserialize)]
    struct Resource {
        id: Uuid,
    }
    /// Other replies have an `id` too.
    #[derive(Deserialize)]
    struct Unwrapped {
        id: Uuid,
        #[serde(rename = "revision_number")]
        _revision: u64,
    }
    if let Ok(Unwrapped { id, .. }) = serde_json::from_slice(body) {
        return Some(KeptBody::One(String::new(), id));
    }
    if let Some((name, Resource { id })) = only_member(body) {
        return Some(KeptBody::One(name, id));
    }
    let (name, all) = only_member::<Vec<Resource>>(body)?;
    Some(KeptBody::Many(name, all.into_iter().map(|resource| resource.id).collect()))
}

fn only_member<T: DeserializeOwned>(body: &[u8]) -> Option<(String, T)> {
    let mut members: BTreeMap<String, T> = serde_json::from_slice(body).ok()?;
    members.pop_first().filter(|_| members.is_empty())
}

#[cfg(test)]
mod tests {
    use meshgate_model::STORE_FORMAT;
    use meshgate_neutron::Role;

    use super::*;

    #[test]
    fn digests_change_only_with_the_format() {
        let caller = Caller::new("red", Role::Member);
        let key = IdempotencyKey::new(b"key", &caller, "POST", "/v2.0/ports", b"{}");
        let digests = (u128::from_le_bytes(key.digest), u64::from_le_bytes(key.request));
        assert_eq!(
            (STORE_FORMAT, format!("{digests:x?}").as_str()),
            (3, "(25f702293b3a292a356c28f464146c67, 8b529fdf21981de3)")
        );
    }
}
