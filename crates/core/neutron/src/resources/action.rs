//! Endpoints below one resource, such as `/routers/ID/add_router_interface`.

use meshgate_model::Id;
use serde_json::Value;

use super::View;
use crate::{
    Edit, Response,
    access::Operation,
    http::{Fields, Method, Result},
};

/// One method on one path below a resource. `serve` finds the resource, and deals with `If-Match`.
#[derive(Debug)]
pub struct Action {
    pub method: Method,
    /// What follows the resource's id, if anything. A `*` stands for any one segment.
    pub path: &'static str,
    pub run: Run,
    pub class: Class,
    /// What the caller must be allowed to do with the resource.
    pub needs: Operation,
    /// Whatever body is sent goes unread.
    pub ignores_body: bool,
    /// The resource in its reply is not wrapped in its name.
    pub is_unwrapped: bool,
    /// A parameter that the query must have, and have as true.
    pub flag: Option<&'static str>,
}

/// What an action does, and what its reply is.
#[derive(Debug)]
pub enum Run {
    /// Reads a short list, which takes filters and `fields`, and is wrapped in this name.
    List(&'static str, fn(View<'_>, Id) -> Vec<Value>),
    /// Reads what the `*` names.
    Show(fn(View<'_>, Id, &str) -> Result<Value>),
    /// Writes, and makes its own reply.
    Write(fn(&mut Edit<'_>, Id, Arguments<'_>) -> Result<Response>),
    /// Writes, and is answered with the resource as it then is.
    Update(fn(&mut Edit<'_>, Id, Arguments<'_>) -> Result<()>),
}

/// How the API server schedules a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Ordinary,
    /// It may touch every port of the tenant.
    FarReaching,
    /// Only the hosts know its answer. It reads all of its tenant's ports to name those.
    Statistics,
    /// A VM is waiting for it, so it goes first and no quota refuses it.
    Move,
}

/// What a request gives an action.
#[derive(Clone, Copy)]
pub struct Arguments<'a> {
    pub caller: &'a crate::Caller,
    /// What stood for the `*`.
    pub segment: &'a str,
    pub body: Fields<'a>,
}

impl Action {
    pub const fn new(method: Method, path: &'static str, run: Run) -> Self {
        let needs = if matches!(method, Method::Get) { Operation::See } else { Operation::Change };
        Self {
            method,
            path,
            run,
            class: Class::Ordinary,
            needs,
            ignores_body: false,
            is_unwrapped: false,
            flag: None,
        }
    }

    pub const fn class(self, class: Class) -> Self {
        Self { class, ..self }
    }

    pub const fn if_flagged(self, flag: &'static str) -> Self {
        Self { flag: Some(flag), ..self }
    }

    pub const fn ignoring_body(self) -> Self {
        Self { ignores_body: true, ..self }
    }

    pub const fn unwrapped(self) -> Self {
        Self { is_unwrapped: true, ..self }
    }

    pub const fn admin_only(self, what: &'static str) -> Self {
        Self { needs: Operation::Administer(what), ..self }
    }
}
