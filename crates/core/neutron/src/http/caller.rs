//! Who asks.

use super::{Error, Result};

/// Who asks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Caller {
    /// The project that the token is for.
    pub project: String,
    /// The strongest role that it carries.
    pub role: Role,
    /// It is an admin of the kind that Neutron has, as OpenStack's services are, and not merely the operator.
    pub is_service: bool,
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

impl Caller {
    /// One that is no service.
    pub fn new(project: impl Into<String>, role: Role) -> Self {
        Self { project: project.into(), role, is_service: false }
    }

    pub(crate) fn is_admin(&self) -> bool {
        self.role == Role::Admin
    }

    pub(crate) fn require_admin(&self, what: &str) -> Result<()> {
        self.is_admin().then_some(()).ok_or_else(|| Error::forbidden(what, "an admin"))
    }
}
