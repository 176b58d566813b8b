//! Requests, replies, and what a reply proves.

use bytes::Bytes;
use meshgate_model::{Revision, TenantId, Version};
use reqwest::{Method, StatusCode, header::HeaderMap};
use serde::de::DeserializeOwned;
use serde_json::Value;

/// How the reply that stands in for an unreachable server begins.
pub(crate) const CANNOT_CONNECT: &str = "cannot connect to";

/// One request. A write gets its own idempotency key, which its clones share.
#[derive(Clone, Debug)]
pub struct Request {
    /// The verb.
    pub method: Method,
    /// The path and query, such as `/v2.0/ports?name=web`.
    pub path: String,
    /// JSON, or empty.
    pub body: Bytes,
    /// Makes every attempt at this request one write.
    pub idempotency_key: Option<String>,
    /// The `revision_number` that the resource must have.
    pub if_revision: Option<u64>,
}

impl Request {
    /// A read.
    pub fn get(path: impl Into<String>) -> Self {
        let (method, path, body) = (Method::GET, path.into(), Bytes::new());
        Self { method, path, body, idempotency_key: None, if_revision: None }
    }

    /// A read with those of the parameters that have a value.
    pub fn get_with<'a>(
        path: &str,
        parameters: impl IntoIterator<Item = (&'a str, Option<String>)>,
    ) -> Self {
        let given = parameters.into_iter().filter_map(|(name, value)| Some((name, value?)));
        let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(given).finish();
        Self::get(format!("{path}?{query}"))
    }

    /// A creation.
    pub fn post(path: impl Into<String>, body: &Value) -> Self {
        Self::write(Method::POST, path, body.to_string())
    }

    /// An update.
    pub fn put(path: impl Into<String>, body: &Value) -> Self {
        Self::write(Method::PUT, path, body.to_string())
    }

    /// A deletion.
    pub fn delete(path: impl Into<String>) -> Self {
        Self::write(Method::DELETE, path, "")
    }

    /// Any write, with a body that is already encoded.
    pub fn write(method: Method, path: impl Into<String>, body: impl Into<Bytes>) -> Self {
        Self { method, body: body.into(), ..Self::get(path) }.with_new_key()
    }

    /// The same request as a separate write. A key remembers a 409, so trying again needs this.
    pub fn with_new_key(self) -> Self {
        Self { idempotency_key: Some(format!("{:032x}", rand::random::<u128>())), ..self }
    }
}

/// What a server answered.
#[derive(Clone, Debug)]
pub struct Reply {
    /// The status.
    pub status: StatusCode,
    /// Where a saved write stands in history.
    pub stamp: Option<Stamp>,
    /// Whether it repeats an earlier answer. Its resources are then shown as they are now.
    pub replayed: bool,
    /// Where its time went in the server.
    pub timing: Option<crate::ServerTiming>,
    /// The body, unparsed.
    pub body: Bytes,
}

/// Where a saved write stands in history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The tenant that it changed.
    pub tenant: TenantId,
    /// That tenant's version after it.
    pub version: Version,
    /// The store's revision after it.
    pub revision: Revision,
}

impl Stamp {
    pub(crate) fn from_headers(headers: &HeaderMap) -> Option<Self> {
        let number = |name| headers.get(name)?.to_str().ok()?.parse().ok();
        Some(Self {
            tenant: TenantId(number("x-meshgate-tenant")?),
            version: Version(number("x-meshgate-version")?),
            revision: Revision(number("x-meshgate-revision")?),
        })
    }
}

impl Reply {
    /// Parses the body.
    pub fn json<T: DeserializeOwned>(&self) -> Result<T, Error> {
        serde_json::from_slice(&self.body).map_err(Error::Malformed)
    }

    /// Parses one field of the body, such as the `port` that Neutron wraps a port in.
    pub fn field<T: DeserializeOwned>(&self, name: &str) -> Result<T, Error> {
        let body: Value = self.json()?;
        T::deserialize(&body[name]).map_err(Error::Malformed)
    }

    /// The explanation in an error's body, Neutron's or Keystone's, or else the whole body.
    pub fn message(&self) -> String {
        let body: Value = self.json().unwrap_or_default();
        let said = body["NeutronError"]["message"].as_str().or(body["error"]["message"].as_str());
        said.map_or_else(|| String::from_utf8_lossy(&self.body).trim().to_owned(), str::to_owned)
    }
}

/// The three things that can become of a write.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// It is on a majority of the store's members. For a read: here is the answer.
    Saved(Reply),
    /// It never takes effect. A server that cannot be connected to counts as a 503.
    Refused(Reply),
    /// It may or may not take effect, for this reason.
    Unknown(String),
}

impl Outcome {
    /// Whether no server saw the request, because none could be connected to.
    pub fn was_never_sent(&self) -> bool {
        matches!(self, Self::Refused(reply) if reply.body.starts_with(CANNOT_CONNECT.as_bytes()))
    }

    /// The reply of a saved write, or an error.
    pub fn into_result(self) -> Result<Reply, Error> {
        match self {
            Self::Saved(reply) => Ok(reply),
            Self::Refused(reply) => {
                Err(Error::Refused { status: reply.status, message: reply.message() })
            }
            Self::Unknown(reason) => Err(Error::Unknown(reason)),
        }
    }
}

/// A request did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It changed nothing.
    #[error("{message} ({status})")]
    Refused {
        /// The status.
        status: StatusCode,
        /// The server's explanation.
        message: String,
    },
    /// It may have changed something.
    #[error("the outcome is unknown: {0}")]
    Unknown(String),
    /// The reply was not what was expected.
    #[error("the API's reply is not understood: {0}")]
    Malformed(serde_json::Error),
}
