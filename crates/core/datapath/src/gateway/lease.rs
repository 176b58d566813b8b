//! Lets a rebooted gateway forward before the control plane has confirmed its config.
//!
//! Config that is too old could deliver a tenant's packets to the former owner of a public address.
//! But an address gets a new owner only a hold-down time after *every* gateway has its release on
//! disk. So config that is as new as another gateway's is safe until that time has passed. The
//! gateway asks the others how far they are, and each good answer is a short lease.
//!
//! One gateway whose own config is confirmed is enough. If all have rebooted, their disks are the
//! only evidence, and a disk may have been rolled back: then it takes a majority, and at least two.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Epoch, HostId, MIN_HOLD_DOWN, Trust, Version};
use meshgate_schema::Schema;

/// The mark of a probe that carries a [`LeaseRequest`], and of its reply.
pub(super) const LEASE_MARK: u8 = 1 << 4;

const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

/// Counted from the request. It outlasts three lost ones, and must be shorter than any hold-down.
const LEASE_TIME: Duration = Duration::from_millis(450);
const _: () = assert!(LEASE_TIME.as_millis() < MIN_HOLD_DOWN.as_millis());

/// Orders gateways' configs. Each holds every tenant, so every change raises the sum by one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(skip_unknown)]
pub(super) struct Position {
    #[schema(1)]
    epoch: Epoch,
    #[schema(2)]
    changes: u64,
}

impl Position {
    pub fn of(versions: impl Iterator<Item = Version>) -> Self {
        versions.fold(Self::default(), |sum, version| Self {
            epoch: sum.epoch.max(version.epoch()),
            changes: sum.changes.saturating_add(version.number()),
        })
    }
}

#[derive(Clone, Copy, Debug, Schema)]
#[schema(skip_unknown)]
pub(super) struct LeaseRequest {
    /// Tells this process's requests from those of an earlier one, which had another clock.
    #[schema(1)]
    nonce: u64,
    #[schema(2)]
    sent: Duration,
}

#[derive(Clone, Copy, Debug, Schema)]
#[schema(skip_unknown)]
pub(super) struct LeaseReply {
    #[schema(1)]
    request: LeaseRequest,
    #[schema(2)]
    trust: Trust,
    #[schema(3)]
    position: Position,
}

#[derive(Debug)]
pub(super) struct Lease {
    pub trust: Trust,
    nonce: u64,
    next_request: Duration,
    /// Each other gateway's latest.
    replies: BTreeMap<HostId, LeaseReply>,
    /// `None` once it has run out.
    until: Option<Duration>,
}

impl Lease {
    pub fn new(nonce: u64) -> Self {
        let (trust, next_request, replies, until) = Default::default();
        Self { trust, nonce, next_request, replies, until }
    }

    /// Until when the gateway may forward, as of the last call to [`expire`](Self::expire).
    pub fn until(&self) -> Option<Duration> {
        match self.trust {
            Trust::Empty => None,
            Trust::Unconfirmed | Trust::Saved => self.until,
            Trust::Confirmed => Some(Duration::MAX),
        }
    }

    pub fn expire(&mut self, now: Duration) {
        self.until.take_if(|until| *until <= now);
    }

    /// When the next request is due. `None` if the gateway has no use for a lease.
    pub fn deadline(&self) -> Option<Duration> {
        matches!(self.trust, Trust::Unconfirmed | Trust::Saved).then_some(self.next_request)
    }

    /// The request for every other gateway, if one is due.
    pub fn poll(&mut self, now: Duration) -> Option<LeaseRequest> {
        self.deadline().filter(|due| *due <= now)?;
        self.next_request = now + REQUEST_INTERVAL;
        Some(LeaseRequest { nonce: self.nonce, sent: now })
    }

    pub fn reply_to(&self, request: LeaseRequest, position: Position) -> LeaseReply {
        LeaseReply { request, trust: self.trust, position }
    }

    /// Takes a reply, for a gateway that is at `own` and is one of `gateways`.
    pub fn receive(
        &mut self,
        (from, reply): (HostId, LeaseReply),
        own: Position,
        gateways: usize,
        now: Duration,
    ) {
        let is_later = |last: &LeaseReply| last.request.sent < reply.request.sent;
        let is_ours = reply.request.nonce == self.nonce && reply.request.sent <= now;
        if !is_ours || !self.replies.get(&from).is_none_or(is_later) {
            return;
        }
        self.replies.insert(from, reply);
        self.replies.retain(|_, reply| now < reply.request.sent + LEASE_TIME);
        self.until = self.until.max(self.granted_at(own, gateways).map(|at| at + LEASE_TIME));
    }

    /// The latest time at which the replies show that the gateway lacked no cleared release.
    fn granted_at(&self, own: Position, gateways: usize) -> Option<Duration> {
        let not_ahead = |trust| {
            let replies = self.replies.values();
            let replies = replies.filter(move |it| it.trust == trust && it.position <= own);
            replies.map(|reply| reply.request.sent)
        };
        if self.replies.values().any(|reply| reply.trust == Trust::Confirmed) {
            return not_ahead(Trust::Confirmed).max();
        }
        let quorum = (gateways / 2 + 1).max(2);
        let others_needed = quorum - usize::from(self.trust == Trust::Saved);
        let mut times: Vec<_> = not_ahead(Trust::Saved).collect();
        times.sort_unstable();
        times.into_iter().nth_back(others_needed - 1)
    }
}

#[cfg(test)]
mod tests {
    use Trust::{Confirmed, Saved, Unconfirmed};

    use super::*;

    fn at(changes: u64) -> Position {
        Position { epoch: Epoch(0), changes }
    }

    /// The lease of a gateway at position 5, once these have answered its first request.
    fn after(trust: Trust, gateways: usize, others: &[(Trust, u64)]) -> Lease {
        let mut lease = Lease { trust, ..Lease::new(1) };
        let request = lease.poll(Duration::ZERO).unwrap();
        for (id, &(trust, changes)) in (0..).zip(others) {
            let reply = LeaseReply { request, trust, position: at(changes) };
            lease.receive((HostId(id), reply), at(5), gateways, Duration::from_millis(400));
        }
        lease
    }

    #[test]
    fn it_takes_one_confirmed_gateway_or_a_majority_of_disks() {
        let cases: [(_, _, _, &[_], _); 11] = [
            ("level with a confirmed one", Unconfirmed, 16, &[(Confirmed, 5)], true),
            ("behind a confirmed one", Saved, 2, &[(Confirmed, 6)], false),
            ("level with one of two", Saved, 3, &[(Confirmed, 6), (Confirmed, 5)], true),
            ("two disks agree", Saved, 2, &[(Saved, 5)], true),
            ("its disk is the newer", Saved, 2, &[(Saved, 4)], true),
            ("its disk is the older", Saved, 2, &[(Saved, 6)], false),
            ("it has only the other's disk to go by", Unconfirmed, 2, &[(Saved, 5)], false),
            ("it has only its own", Saved, 2, &[(Unconfirmed, 5)], false),
            ("two disks of five", Saved, 5, &[(Saved, 5)], false),
            ("three disks of five", Saved, 5, &[(Saved, 5), (Saved, 9), (Saved, 1)], true),
            ("a confirmed one knows better", Saved, 3, &[(Confirmed, 6), (Saved, 5)], false),
        ];
        for (what, trust, gateways, others, is_granted) in cases {
            assert_eq!(after(trust, gateways, others).until().is_some(), is_granted, "{what}");
        }
    }

    #[test]
    fn a_lease_runs_from_the_request_and_a_reply_to_an_earlier_process_gives_none() {
        let mut lease = after(Saved, 2, &[(Confirmed, 5)]);
        assert_eq!(lease.until(), Some(LEASE_TIME));
        lease.expire(LEASE_TIME);
        let request = LeaseRequest { nonce: 2, sent: LEASE_TIME };
        let reply = LeaseReply { request, trust: Confirmed, position: at(5) };
        lease.receive((HostId(0), reply), at(5), 2, LEASE_TIME);
        assert_eq!(lease.until(), None);
    }
}
