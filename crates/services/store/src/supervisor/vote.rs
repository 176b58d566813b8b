//! Gathers the members' hashes, and counts them where nothing else shows which database is damaged.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

/// What a member holds at one revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    /// Only hashes of histories that were compacted to the same point can be compared.
    Hash { hash: u32, compacted: i64 },
    /// There is no such revision.
    Nothing,
}

/// An answer, and what is known against it; see [`Hash`](crate::etcd::membership::Hash).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Vote {
    pub answer: Answer,
    pub is_copy: bool,
    pub is_malformed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Sound,
    Damaged,
    /// As many witnesses agree as disagree.
    Disputed,
    Unknown,
}

/// This member's vote, and those of the others that can be compared with it. Stops once `enough` agree.
///
/// All are asked at once: a store that is half full is compacted sooner than a large database is hashed.
pub(super) async fn poll(
    asks: impl Iterator<Item = impl Future<Output = Option<Vote>>>,
    me: usize,
    enough: usize,
) -> Option<(Vote, Vec<(usize, Vote)>)> {
    let mut asks: FuturesUnordered<_> =
        asks.enumerate().map(async |(member, ask)| (member, ask.await)).collect();
    let (mut own, mut others) = (None, Vec::<(usize, Vote)>::new());
    while let Some((member, vote)) = asks.next().await {
        if member == me {
            own = Some(vote?);
        } else {
            others.extend(vote.map(|vote| (member, vote)));
        }
        let agreeing = |own: Vote| others.iter().filter(|it| it.1.answer == own.answer).count() + 1;
        if own.is_some_and(|own| agreeing(own) >= enough) {
            break;
        }
    }
    let Answer::Hash { compacted, .. } = own?.answer else { return None };
    others
        .retain(|it| !matches!(it.1.answer, Answer::Hash { compacted: to, .. } if to != compacted));
    Some((own?, others))
}

/// The group of two or more that has the most witnesses is taken to be right. A copy only repeats another's word.
pub(super) fn judge(own: Vote, others: &[Vote]) -> Verdict {
    let group = |of: Vote| others.iter().chain([&own]).filter(move |it| it.answer == of.answer);
    let witnesses = |of| group(of).filter(|it| !it.is_copy).count().max(1);
    let rivals = others.iter().filter(|it| it.answer != own.answer).map(|&it| witnesses(it)).max();
    match rivals.unwrap_or(0) {
        rivals if group(own).count() >= 2 && witnesses(own) > rivals => Verdict::Sound,
        rivals if rivals > witnesses(own) => Verdict::Damaged,
        0 => Verdict::Unknown,
        _ => Verdict::Disputed,
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::sync::Barrier;

    use super::*;

    fn hash(hash: u32) -> Vote {
        Vote { answer: Answer::Hash { hash, compacted: 5 }, is_copy: false, is_malformed: false }
    }

    #[test]
    fn no_member_is_asked_only_after_another_has_finished_hashing() {
        let all_have_begun = Barrier::new(3);
        let ask = async |compacted| {
            all_have_begun.wait().await;
            Some(Vote { answer: Answer::Hash { hash: 1, compacted }, ..hash(1) })
        };
        let mut polling = std::pin::pin!(poll([5, 6, 5].into_iter().map(ask), 0, 3));
        let polled = (0..3).find_map(|_| polling.as_mut().now_or_never());
        assert_eq!(polled, Some(Some((hash(1), vec![(2, hash(1))]))));
    }

    #[test]
    fn the_largest_group_is_right_and_nobody_is_right_alone() {
        let cases: [(&[u32], _); 7] = [
            (&[], Verdict::Unknown),
            (&[1], Verdict::Sound),
            (&[2], Verdict::Disputed),
            (&[1, 2], Verdict::Sound),
            (&[2, 2], Verdict::Damaged),
            (&[1, 2, 2], Verdict::Disputed),
            (&[1, 2, 2, 2], Verdict::Damaged),
        ];
        for (others, expected) in cases {
            let votes: Vec<_> = others.iter().copied().map(hash).collect();
            assert_eq!(judge(hash(1), &votes), expected, "{others:?}");
        }
    }

    #[test]
    fn a_copy_outvotes_nobody() {
        let copy = |it| Vote { is_copy: true, ..hash(it) };
        for (own, others, expected) in [
            (copy(1), &[copy(1)][..], Verdict::Sound),
            (hash(1), &[hash(2), copy(2)], Verdict::Disputed),
            (hash(1), &[copy(1), hash(2)], Verdict::Disputed),
            (copy(1), &[hash(2), hash(2)], Verdict::Damaged),
            (hash(1), &[hash(1), hash(2), copy(2), copy(2)], Verdict::Sound),
        ] {
            assert_eq!(judge(own, others), expected, "{others:?}");
        }
    }
}
