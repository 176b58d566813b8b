//! A request, checked as far as it can be without any state.

use meshgate_model::TenantId;

use super::{Error, Response};
use crate::Edit;

/// Who asks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The project that the token is for.
    pub project: String,
    /// The strongest role that it carries.
    pub role: Role,
}

/// What a caller may do, weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Look at one project.
    Reader,
    /// Change it too.
    Member,
    /// Change any project, place ports, and make external networks.
    Admin,
}

/// The tenant that a write belongs to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// The tenant.
    pub tenant: TenantId,
    /// Its project, unless an admin named only one of its objects.
    pub project: Option<String>,
}

/// A request to the Networking API.
#[derive(Clone, Debug)]
pub struct Request {
    caller: Caller,
}

impl Request {
    /// Reads a request. `path` starts with `/v2.0`; `query` is what follows the `?`.
    pub fn parse(
        caller: Caller,
        _method: &str,
        _path: &str,
        _query: &str,
        _body: &[u8],
        _if_match: Option<&str>,
    ) -> Result<Self, Error> {
        Ok(Self { caller })
    }

    /// Whether it goes to [`Transaction::write`](crate::Transaction::write), not to
    /// [`read`](crate::read).
    pub fn is_write(&self) -> bool {
        false
    }

    /// The tenant that a write belongs to. It is never the fleet.
    pub fn target(&self) -> Target {
        let project = &self.caller.project;
        Target { tenant: TenantId::of_project(project), project: Some(project.clone()) }
    }

    pub(crate) fn write(&self, _edit: &mut Edit<'_>) -> Result<Response, Error> {
        Err(Error::no_such_path())
    }
}
