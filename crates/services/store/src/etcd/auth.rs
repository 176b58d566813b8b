//! Messages of etcd's Auth service, with the field numbers of its `rpc.proto` and `auth.proto`.

use prost::Message;

use super::{Call, Done};

#[derive(Clone, Message)]
pub(crate) struct GetAuthStatus {}

impl Call for GetAuthStatus {
    const PATH: &'static str = "/etcdserverpb.Auth/AuthStatus";
    type Response = AuthStatus;
}

#[derive(Clone, Message)]
pub(crate) struct AuthStatus {
    #[prost(bool, tag = "2")]
    pub enabled: bool,
}

#[derive(Clone, Message)]
pub(crate) struct EnableAuth {}

impl Call for EnableAuth {
    const PATH: &'static str = "/etcdserverpb.Auth/AuthEnable";
    type Response = Done;
}

#[derive(Clone, Message)]
pub(crate) struct AddUser {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(message, required, tag = "3")]
    pub options: UserOptions,
}

impl Call for AddUser {
    const PATH: &'static str = "/etcdserverpb.Auth/UserAdd";
    type Response = Done;
}

#[derive(Clone, Message)]
pub(crate) struct UserOptions {
    #[prost(bool, tag = "1")]
    pub no_password: bool,
}

#[derive(Clone, Message)]
pub(crate) struct AddRole {
    #[prost(string, tag = "1")]
    pub name: String,
}

impl Call for AddRole {
    const PATH: &'static str = "/etcdserverpb.Auth/RoleAdd";
    type Response = Done;
}

#[derive(Clone, Message)]
pub(crate) struct GrantRole {
    #[prost(string, tag = "1")]
    pub user: String,
    #[prost(string, tag = "2")]
    pub role: String,
}

impl Call for GrantRole {
    const PATH: &'static str = "/etcdserverpb.Auth/UserGrantRole";
    type Response = Done;
}

#[derive(Clone, Message)]
pub(crate) struct GrantPermission {
    #[prost(string, tag = "1")]
    pub role: String,
    #[prost(message, required, tag = "2")]
    pub permission: ReadPermission,
}

impl Call for GrantPermission {
    const PATH: &'static str = "/etcdserverpb.Auth/RoleGrantPermission";
    type Response = Done;
}

/// A `Permission` whose type is left out, and so is READ.
#[derive(Clone, Message)]
pub(crate) struct ReadPermission {
    #[prost(bytes = "vec", tag = "2")]
    pub key: Vec<u8>,
    #[prost(bytes = "vec", tag = "3")]
    pub end: Vec<u8>,
}
