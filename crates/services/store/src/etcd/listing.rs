//! Messages of the service that only `etcd/listing.go` has.

use bytes::Bytes;
use prost::Message;

use super::kv::KeyValue;

/// Asks for every key of a range, as of one revision.
#[derive(Clone, Message)]
pub(crate) struct List {
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub end: Bytes,
    #[prost(uint64, tag = "4")]
    pub revision: u64,
    #[prost(bool, tag = "9")]
    pub hash_only: bool,
}

/// One page of the answer.
#[derive(Clone, Message)]
pub(crate) struct Listed {
    /// The last written first.
    #[prost(message, repeated, tag = "2")]
    pub found: Vec<KeyValue>,
    #[prost(bool, tag = "3")]
    pub more: bool,
    /// Of the entries of all pages so far.
    #[prost(uint32, tag = "1000")]
    pub hash: u32,
}
