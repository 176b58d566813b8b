//! Turns on etcd's access control, under which a relay's certificate can only read.

use meshgate_pki::{STORE_READER, STORE_WRITER};

use crate::etcd::auth::{
    AddRole, AddUser, EnableAuth, GetAuthStatus, GrantPermission, GrantRole, ReadPermission,
    UserOptions,
};
use crate::etcd::{Call, CallError, Connection};

/// Doing it again, or finishing what another member began, is harmless.
pub(super) async fn restrict(own: &Connection) -> Result<(), CallError> {
    if own.call(GetAuthStatus {}).await?.enabled {
        return Ok(());
    }
    // Each user has a role of its own name. etcd gives the role `root` every right.
    for name in [STORE_WRITER, STORE_READER] {
        add(own, AddUser { name: name.into(), options: UserOptions { no_password: true } }).await?;
        add(own, AddRole { name: name.into() }).await?;
        own.call(GrantRole { user: name.into(), role: name.into() }).await?;
    }
    // From the lowest key, with no end.
    let permission = ReadPermission { key: vec![0], end: vec![0] };
    own.call(GrantPermission { role: STORE_READER.into(), permission }).await?;
    own.call(EnableAuth {}).await?;
    tracing::info!("turned on etcd's access control");
    Ok(())
}

async fn add(own: &Connection, call: impl Call) -> Result<(), CallError> {
    match own.call(call).await {
        Err(error) if error.to_string().ends_with("already exists") => Ok(()),
        result => result.map(drop),
    }
}
