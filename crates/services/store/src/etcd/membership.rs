//! Messages of etcd's Cluster and Maintenance services, with the field numbers of its `rpc.proto`.

use prost::Message;

use super::{Call, Done, Header};

#[derive(Clone, Message)]
pub(crate) struct Member {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    /// None until it has first started.
    #[prost(string, repeated, tag = "4")]
    pub client_urls: Vec<String>,
    #[prost(bool, tag = "5")]
    pub is_learner: bool,
}

#[derive(Clone, Message)]
pub(crate) struct ListMembers {
    #[prost(bool, tag = "1")]
    pub linearizable: bool,
}

#[derive(Clone, Message)]
pub(crate) struct MemberList {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<Member>,
}

impl Call for ListMembers {
    const PATH: &'static str = "/etcdserverpb.Cluster/MemberList";
    type Response = MemberList;
}

#[derive(Clone, Message)]
pub(crate) struct AddMember {
    #[prost(string, repeated, tag = "1")]
    pub peer_urls: Vec<String>,
    #[prost(bool, tag = "2")]
    pub is_learner: bool,
}

#[derive(Clone, Message)]
pub(crate) struct MemberAdded {
    #[prost(message, repeated, tag = "3")]
    pub members: Vec<Member>,
}

impl Call for AddMember {
    const PATH: &'static str = "/etcdserverpb.Cluster/MemberAdd";
    type Response = MemberAdded;
}

#[derive(Clone, Message)]
pub(crate) struct RemoveMember {
    #[prost(uint64, tag = "1")]
    pub id: u64,
}

impl Call for RemoveMember {
    const PATH: &'static str = "/etcdserverpb.Cluster/MemberRemove";
    type Response = Done;
}

#[derive(Clone, Message)]
pub(crate) struct UpdateMember {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, repeated, tag = "2")]
    pub peer_urls: Vec<String>,
}

impl Call for UpdateMember {
    const PATH: &'static str = "/etcdserverpb.Cluster/MemberUpdate";
    type Response = Done;
}

#[derive(Clone, Message)]
pub(crate) struct PromoteMember {
    #[prost(uint64, tag = "1")]
    pub id: u64,
}

impl Call for PromoteMember {
    const PATH: &'static str = "/etcdserverpb.Cluster/MemberPromote";
    type Response = Done;
}

#[derive(Clone, Message)]
pub(crate) struct GetStatus {}

/// One member's own view, which needs no majority.
#[derive(Clone, Message)]
pub(crate) struct Status {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(string, tag = "2")]
    pub version: String,
    #[prost(uint64, tag = "3")]
    pub size_bytes: u64,
    #[prost(uint64, tag = "4")]
    pub leader: u64,
    #[prost(uint64, tag = "6")]
    pub term: u64,
    #[prost(uint64, tag = "7")]
    pub applied_index: u64,
    #[prost(string, repeated, tag = "8")]
    pub errors: Vec<String>,
    #[prost(uint64, tag = "9")]
    pub used_bytes: u64,
    #[prost(bool, tag = "10")]
    pub is_learner: bool,
    /// Zero before etcd 3.6.
    #[prost(uint64, tag = "12")]
    pub quota_bytes: u64,
    /// The operator's, which the supervisor may exceed for a while. Zero unless `etcd/quota.go` has added it.
    #[prost(uint64, tag = "1000")]
    pub lasting_quota_bytes: u64,
    /// How many members vote. Zero unless `etcd/reads.go` has added it.
    #[prost(uint64, tag = "1001")]
    pub voters: u64,
}

impl Status {
    pub fn is_leader(&self) -> bool {
        self.leader == self.header.member_id
    }

    /// Whether it votes and has a leader, and so can take requests.
    pub fn is_serving(&self) -> bool {
        self.leader != 0 && !self.is_learner
    }

    /// Whether some member has raised the alarm that stops all writes.
    pub fn is_out_of_space(&self) -> bool {
        self.errors.iter().any(|error| error.contains("NOSPACE"))
    }
}

impl Call for GetStatus {
    const PATH: &'static str = "/etcdserverpb.Maintenance/Status";
    const NEEDS_LEADER: bool = false;
    type Response = Status;
}

/// Hashes every key and value of one member's database.
#[derive(Clone, Message)]
pub(crate) struct GetHash {
    /// Zero hashes the latest.
    #[prost(uint64, tag = "1")]
    pub revision: u64,
}

#[derive(Clone, Message)]
pub(crate) struct Hash {
    #[prost(message, required, tag = "1")]
    pub header: Header,
    #[prost(uint32, tag = "2")]
    pub hash: u32,
    /// -1 if it has never compacted.
    #[prost(int64, tag = "3")]
    pub compact_revision: i64,
    /// Zero before etcd 3.6.
    #[prost(uint64, tag = "4")]
    hash_revision: u64,
    /// It was sent this database, and not every member has agreed with that yet. Only Meshgate's build says so.
    #[prost(bool, tag = "1000")]
    pub is_copy: bool,
    /// It has an entry that etcd cannot have written. Only Meshgate's build says so.
    #[prost(bool, tag = "1001")]
    pub is_malformed: bool,
}

impl Hash {
    pub fn revision(&self) -> u64 {
        if self.hash_revision == 0 { self.header.revision } else { self.hash_revision }
    }
}

impl Call for GetHash {
    const PATH: &'static str = "/etcdserverpb.Maintenance/HashKV";
    type Response = Hash;
}

/// gRPC's own health check. Unlike a status, it waits for no lock of the database.
#[derive(Clone, Message)]
pub(crate) struct Ping {}

impl Call for Ping {
    const PATH: &'static str = "/grpc.health.v1.Health/Check";
    const NEEDS_LEADER: bool = false;
    type Response = Done;
}

/// More than a jumbo frame, which the etcd in `etcd/` sends back. Any other refuses it, once it has arrived or sooner.
#[derive(Clone, Message)]
pub(crate) struct Echo {
    #[prost(bytes = "bytes", tag = "1")]
    padding: bytes::Bytes,
}

impl Echo {
    pub const LARGE: Self = Self { padding: bytes::Bytes::from_static(&[0; 10_000]) };
}

impl Call for Echo {
    const PATH: &'static str = "/meshgate.Member/Echo";
    const NEEDS_LEADER: bool = false;
    type Response = Done;
}

/// Only the etcd in `etcd/` answers it, and only under a supervisor.
#[derive(Clone, Message)]
pub(crate) struct GetVitals {}

/// Answered once the member has applied an entry of a later term, or after a second. Only the etcd in `etcd/` knows it.
#[derive(Clone, Message)]
pub(crate) struct AwaitTerm {
    #[prost(uint64, tag = "1")]
    pub after: u64,
}

impl Call for AwaitTerm {
    const PATH: &'static str = "/meshgate.Terms/Await";
    const NEEDS_LEADER: bool = false;
    type Response = Done;
}

/// What a member has done in the last 1.5 s.
#[derive(Clone, Copy, Message)]
pub(crate) struct Vitals {
    #[prost(uint64, tag = "1")]
    pub elapsed_us: u64,
    #[prost(uint64, tag = "2")]
    pub cpu_us: u64,
    /// The time in syncs of its log, their number, and how many of them took over 64 ms.
    #[prost(uint64, tag = "3")]
    pub sync_us: u64,
    #[prost(uint64, tag = "4")]
    pub syncs: u64,
    #[prost(uint64, tag = "5")]
    pub slow_syncs: u64,
}

impl Vitals {
    const SLOW_SYNC_TIME_US: u64 = 400_000;

    pub fn has_slow_disk(&self) -> bool {
        self.slow_syncs >= 2 && self.sync_us >= Self::SLOW_SYNC_TIME_US
    }

    /// Members log the same entries, so their times compare. One that has finished no sync may hang in one.
    pub fn has_far_slower_disk_than(&self, other: &Self) -> bool {
        self.has_slow_disk() && other.syncs > 0 && 4 * other.sync_us < self.sync_us
    }

    /// Whether it uses half of a core.
    pub fn is_busy(&self) -> bool {
        2 * self.cpu_us >= self.elapsed_us
    }
}

impl Call for GetVitals {
    const PATH: &'static str = "/meshgate.Member/Vitals";
    const NEEDS_LEADER: bool = false;
    type Response = Vitals;
}

/// Asks the leader to hand over, once that member has all of its log.
#[derive(Clone, Message)]
pub(crate) struct MoveLeader {
    #[prost(uint64, tag = "1")]
    pub to: u64,
}

impl Call for MoveLeader {
    const PATH: &'static str = "/etcdserverpb.Maintenance/MoveLeader";
    type Response = Done;
}

#[derive(Clone, Message)]
pub(crate) struct Defragment {}

impl Call for Defragment {
    const PATH: &'static str = "/etcdserverpb.Maintenance/Defragment";
    type Response = Done;
}

#[derive(Clone, Message)]
pub(crate) struct Alarm {
    #[prost(int32, tag = "1")]
    action: i32,
    #[prost(uint64, tag = "2")]
    member_id: u64,
    #[prost(int32, tag = "3")]
    kind: i32,
}

impl Alarm {
    const DEACTIVATE: i32 = 2;
    const NO_SPACE: i32 = 1;

    pub fn list_no_space() -> Self {
        Self { kind: Self::NO_SPACE, ..Self::default() }
    }

    pub fn clear_no_space(member_id: u64) -> Self {
        Self { action: Self::DEACTIVATE, member_id, kind: Self::NO_SPACE }
    }
}

#[derive(Clone, Message)]
pub(crate) struct Alarms {
    #[prost(message, repeated, tag = "2")]
    pub raised: Vec<RaisedAlarm>,
}

#[derive(Clone, Message)]
pub(crate) struct RaisedAlarm {
    #[prost(uint64, tag = "1")]
    pub member_id: u64,
}

impl Call for Alarm {
    const PATH: &'static str = "/etcdserverpb.Maintenance/Alarm";
    type Response = Alarms;
}
