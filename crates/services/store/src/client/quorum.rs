//! A linearizable read in one round trip, with no clock in its argument.
//!
//! etcd's own read takes two, and waits for the one before it: the leader asks its followers whether it still leads.
//! Here the client asks them itself, while it asks the leader. Suppose that a majority, asked after the read began,
//! is still in the leader's term. Then no later leader had been elected when the read began, since that takes the
//! votes of a majority. So the leader knows of every write that was committed by then, and it answers with all of those.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use super::router::Router;
use crate::etcd::Connection;
use crate::etcd::kv::{Range, Ranged, Testify, Testimony};

/// The members that were not needed get this long to answer.
const STRAGGLER_TIME: Duration = Duration::from_secs(2);

/// `None` if no majority agrees, or if too few members can be asked in this way.
pub(crate) async fn read(router: &Router, Range { key, end, .. }: Range) -> Option<Ranged> {
    let call = Testify { key, end };
    let ask = |member: Connection| {
        let call = call.clone();
        // Not cancelled: HTTP/2 ends a connection on which many answers come for streams that were reset.
        tokio::spawn(async move { timeout(STRAGGLER_TIME, member.call(call)).await })
    };
    let mut calls = FuturesUnordered::from_iter(router.witnesses().into_iter().map(ask));
    let mut heard = Vec::new();
    while let Some(answer) = calls.next().await {
        heard.extend(answer.into_iter().flatten().flatten());
        if let Some(at) = heard.iter().position(|it| is_upheld(it, &heard)) {
            let Testimony { header, found, .. } = heard.swap_remove(at);
            return Some(Ranged { header, found, more: false });
        }
    }
    None
}

/// Whether this is the word of a leader whom most of its voters follow.
fn is_upheld(leader: &Testimony, all: &[Testimony]) -> bool {
    let claim = (leader.header.cluster_id, leader.header.term, leader.header.member_id);
    let agrees = |it: &&Testimony| (it.header.cluster_id, it.header.term, it.leader) == claim;
    // Two addresses may lead to one member.
    let backers = BTreeSet::from_iter(all.iter().filter(agrees).map(|it| it.header.member_id));
    2 * leader.voters.iter().filter(|it| backers.contains(it)).count() > leader.voters.len()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::etcd::Header;

    fn says(member_id: u64, term: u64, leader: u64) -> Testimony {
        let voters = if member_id == leader { vec![1, 2, 3] } else { Vec::new() };
        let header = Header { member_id, term, ..Header::default() };
        Testimony { header, leader, voters, found: Vec::new() }
    }

    #[test]
    fn a_leader_is_believed_only_with_most_voters_in_its_term() {
        let mut stranger = says(2, 5, 1);
        stranger.header.cluster_id = 9;
        for (case, other, expected) in [
            ("a follower agrees", says(2, 5, 1), true),
            ("it has voted in a later term", says(2, 6, 0), false),
            ("it follows the same member in a later term", says(2, 6, 1), false),
            ("it has not heard from the leader since its start", says(2, 5, 0), false),
            ("it is a learner", says(4, 5, 1), false),
            ("it is the leader at another address", says(1, 5, 1), false),
            ("it is of another store", stranger, false),
        ] {
            let all = [says(1, 5, 1), other];
            assert_eq!(all.iter().any(|it| is_upheld(it, &all)), expected, "{case}");
        }
        let followers = [says(2, 5, 1), says(3, 5, 1)];
        assert!(!followers.iter().any(|it| is_upheld(it, &followers)));
    }
}
