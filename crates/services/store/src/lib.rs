//! The etcd client, and the keeper that runs a member.
