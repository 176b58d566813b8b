//! Messages of etcd's KV and Watch services, with the field numbers of its `rpc.proto`.
//!
//! Fields that Meshgate does not use are left out. Revisions are never negative, so they are
//! declared unsigned, which has the same encoding.

use bytes::Bytes;
use prost::Message;

use super::{Call, Done, Header};

#[derive(Clone, PartialEq, Message)]
pub(crate) struct KeyValue {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(uint64, tag = "3")]
    pub mod_revision: u64,
    /// How many times the key was put since it was created.
    #[prost(uint64, tag = "4")]
    pub puts: u64,
    #[prost(bytes = "bytes", tag = "5")]
    pub value: Bytes,
}

/// A linearizable read.
#[derive(Clone, Message)]
pub(crate) struct Range {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub end: Bytes,
    #[prost(uint64, tag = "3")]
    pub limit: u64,
    /// Zero reads the latest.
    #[prost(uint64, tag = "4")]
    pub revision: u64,
}

impl Range {
    pub fn key(key: Bytes) -> Self {
        Self { key, ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub(crate) struct Ranged {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub found: Vec<KeyValue>,
    #[prost(bool, tag = "3")]
    pub more: bool,
}

impl Call for Range {
    const PATH: &'static str = "/etcdserverpb.KV/Range";
    type Response = Ranged;
}

/// Asks one member whom it takes for the leader, and the leader for a range too. Only `etcd/reads.go` answers it.
#[derive(Clone, Message)]
pub(crate) struct Testify {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub end: Bytes,
}

#[derive(Clone, Message)]
pub(crate) struct Testimony {
    /// With Raft's current term.
    #[prost(message, required, tag = "1")]
    pub header: Header,
    /// From the leader, once it has applied all that was committed when it was asked.
    #[prost(message, repeated, tag = "2")]
    pub found: Vec<KeyValue>,
    #[prost(uint64, tag = "1000")]
    pub leader: u64,
    /// From the leader.
    #[prost(uint64, repeated, tag = "1001")]
    pub voters: Vec<u64>,
}

impl Call for Testify {
    const PATH: &'static str = "/meshgate.Quorum/Testify";
    type Response = Testimony;
}

#[derive(Clone, Message)]
struct Put {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Clone, Message)]
struct Delete {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    end: Bytes,
}

/// One step of a transaction.
#[derive(Clone, Message)]
pub(crate) struct Op {
    #[prost(message, optional, tag = "1")]
    read: Option<Range>,
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
    #[prost(message, optional, tag = "3")]
    delete: Option<Delete>,
}

impl Op {
    pub fn read(range: Range) -> Self {
        Self { read: Some(range), ..Self::default() }
    }

    pub fn key_put(&self) -> Option<&[u8]> {
        self.put.as_ref().map(|put| &put.key[..])
    }

    /// Its key, and the end of its range or nothing.
    pub fn deleted(&self) -> Option<(&[u8], &[u8])> {
        self.delete.as_ref().map(|it| (&it.key[..], &it.end[..]))
    }

    pub fn put(key: Bytes, value: impl Into<Bytes>) -> Self {
        Self { put: Some(Put { key, value: value.into() }), ..Self::default() }
    }

    pub fn delete(key: Bytes) -> Self {
        Self::delete_range(key, Bytes::new())
    }

    pub fn delete_range(key: Bytes, end: Bytes) -> Self {
        Self { delete: Some(Delete { key, end }), ..Self::default() }
    }

    pub fn write(key: Bytes, value: Option<Vec<u8>>) -> Self {
        match value {
            Some(value) => Self::put(key, value),
            None => Self::delete(key),
        }
    }
}

/// One guard of a transaction.
#[derive(Clone, Message)]
pub(crate) struct Compare {
    #[prost(int32, tag = "1")]
    relation: i32,
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "bytes", tag = "3")]
    key: Bytes,
    #[prost(uint64, optional, tag = "4")]
    puts: Option<u64>,
    #[prost(uint64, optional, tag = "6")]
    mod_revision: Option<u64>,
    #[prost(bytes = "bytes", optional, tag = "7")]
    value: Option<Bytes>,
}

impl Compare {
    const GREATER: i32 = 1;
    const LESS: i32 = 2;
    const MOD_REVISION: i32 = 2;
    const VALUE: i32 = 3;

    pub fn absent(key: Bytes) -> Self {
        Self::put_times(key, 0)
    }

    pub fn put_times(key: Bytes, puts: u64) -> Self {
        Self { key, puts: Some(puts), ..Self::default() }
    }

    /// Its key, if it compares that one's count of puts.
    pub fn counted(&self) -> Option<&[u8]> {
        self.puts.map(|_| &self.key[..])
    }

    pub fn holds(key: Bytes, value: impl Into<Bytes>) -> Self {
        Self { key, target: Self::VALUE, value: Some(value.into()), ..Self::default() }
    }

    /// Also holds if there is no such key.
    pub fn written_before(key: Bytes, revision: u64) -> Self {
        Self { relation: Self::LESS, ..Self::written_after(key, revision) }
    }

    pub fn written_after(key: Bytes, revision: u64) -> Self {
        let (relation, target) = (Self::GREATER, Self::MOD_REVISION);
        Self { key, relation, target, mod_revision: Some(revision), ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub(crate) struct Txn {
    #[prost(message, repeated, tag = "1")]
    pub guards: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub writes: Vec<Op>,
}

#[derive(Clone, Message)]
pub(crate) struct TxnResult {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(bool, tag = "2")]
    pub succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub steps: Vec<OpResult>,
}

#[derive(Clone, Message)]
pub(crate) struct OpResult {
    #[prost(message, optional, tag = "1")]
    pub read: Option<Ranged>,
}

/// A transaction that also does something if a guard fails.
#[derive(Clone, Message)]
pub(crate) struct TxnOrElse {
    #[prost(message, repeated, tag = "1")]
    pub guards: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub then: Vec<Op>,
    #[prost(message, repeated, tag = "3")]
    pub otherwise: Vec<Op>,
    /// Its names, and that of a transaction which should be proposed first. Only `etcd/order.go` reads them.
    #[prost(fixed64, repeated, packed = "false", tag = "1000")]
    pub marks: Vec<u64>,
    #[prost(fixed64, optional, tag = "1001")]
    pub follows: Option<u64>,
}

impl Call for TxnOrElse {
    const PATH: &'static str = Txn::PATH;
    type Response = TxnResult;
}

impl Call for Txn {
    const PATH: &'static str = "/etcdserverpb.KV/Txn";
    type Response = TxnResult;
}

/// Forgets the history before a revision.
#[derive(Clone, Message)]
pub(crate) struct Compact {
    #[prost(uint64, tag = "1")]
    pub revision: u64,
    /// Whether to answer only once the space is free.
    #[prost(bool, tag = "2")]
    pub physical: bool,
}

impl Call for Compact {
    const PATH: &'static str = "/etcdserverpb.KV/Compact";
    type Response = Done;
}

#[derive(Clone, Message)]
pub(crate) struct Watch {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub end: Bytes,
    #[prost(uint64, tag = "3")]
    pub start_revision: u64,
}

#[derive(Clone, Message)]
pub(super) struct WatchRequest {
    #[prost(message, required, tag = "1")]
    pub create: Watch,
}

/// The events of whole revisions, in order.
#[derive(Clone, Message)]
pub(crate) struct Watched {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(bool, tag = "4")]
    pub canceled: bool,
    #[prost(uint64, tag = "5")]
    pub compact_revision: u64,
    #[prost(message, repeated, tag = "11")]
    pub events: Vec<Event>,
}

#[derive(Clone, Message)]
pub(crate) struct Event {
    /// An enum in etcd, of put (0) and delete (1).
    #[prost(bool, tag = "1")]
    pub deleted: bool,
    #[prost(message, required, tag = "2")]
    pub entry: KeyValue,
}
