//! Saving a transaction, and finding out what became of it when an answer is lost.

use std::sync::atomic::Ordering;
use std::time::Duration;

use meshgate_model::{
    Change, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, Outcome, Refusal, Revision, Transaction,
};
use prost::Message;
use tokio::time::{Instant, timeout, timeout_at};

use super::checksum::{contents, read_both, unsealed, verify_companions, write_both};
use super::keys::{EpochKey, EpochKeys, Key, Keys, Token, decode_head, encode_head, encode_record};
use super::router::{Route, Router};
use super::{Client, TIMEOUT};
use crate::etcd::CallError;
use crate::etcd::kv::{Compare, KeyValue, Op, Range, TxnOrElse, TxnResult};

/// Less than the time that an API server keeps in hand for a write that it has queued for long.
const READ_FIRST_TIMEOUT: Duration = Duration::from_millis(400);

/// Who wrote the version that a change tried to write, according to the tenant's history.
enum Author {
    Ours(Revision),
    Anothers,
    Unwritten,
}

impl Client {
    /// A head's guard holds only once, so a change can be sent again without being applied twice.
    /// It is sent again only once the change that it follows has its outcome, which is when `earlier` ends.
    pub async fn commit(&self, transaction: &Transaction, earlier: impl Future) -> Outcome {
        let mut earlier = Some(earlier);
        let deadline = Instant::now() + TIMEOUT;
        let token = rand::random();
        let txn = match encode(&self.keys, transaction, token) {
            Ok(txn) => txn,
            Err(outcome) => return outcome,
        };
        // Its guards could hold by chance in a history that it was not decided on.
        if self.has_gone_back.load(Ordering::Relaxed) {
            return Outcome::Conflict;
        }
        // A write that is not sent can be refused; one that is sent into an outage can only be called unknown.
        if !self.has_worked_lately()
            && !matches!(timeout(READ_FIRST_TIMEOUT, self.epoch_key()).await, Ok(Ok(_)))
        {
            return Outcome::Refused(Refusal::NoMajority);
        }
        let author = async || {
            let change = transaction.changes.first()?;
            self.author(change, token_of(transaction, change, token), deadline).await
        };
        // Whether an earlier attempt may have been applied, or may yet be.
        let mut may_be_applied = false;
        let refusal = loop {
            let route = timeout_at(deadline, self.router.route()).await;
            let (Ok(route), true) = (route, Instant::now() < deadline) else {
                break Refusal::NoMajority;
            };
            let attempt = timeout_at(deadline, self.router.attempt(&route, txn.clone()));
            let Ok(result) = attempt.await else { return Outcome::Unknown };
            match result {
                // The other members may have decided otherwise.
                Ok(done) if is_misjudged(&done, &self.keys.epoch(transaction.basis.epoch())) => {
                    tracing::error!("a store member has judged a write by a damaged key");
                    return Outcome::Unknown;
                }
                Ok(done) if done.succeeded => {
                    let epoch = transaction.basis.epoch();
                    return Outcome::Saved(Revision::new(epoch, done.header.revision));
                }
                Ok(done) if !self.is_seconded(&done, transaction, &route, deadline).await => {
                    return Outcome::Unknown;
                }
                Ok(_) if may_be_applied => return settle(author().await, Outcome::Unknown),
                Ok(_) => return Outcome::Conflict,
                Err(CallError::NoSpace) if may_be_applied => {
                    return settle(author().await, Outcome::Unknown);
                }
                Err(CallError::NoSpace) => {
                    return settle(author().await, Outcome::Refused(Refusal::Full));
                }
                Err(CallError::TooLarge) => break Refusal::OverEtcdLimit,
                Err(CallError::Rejected(reason)) => break Refusal::Rejected(reason),
                Err(CallError::NotTaken(_)) => {}
                Err(_) if transaction.changes.is_empty() => return Outcome::Unknown,
                Err(CallError::Uncertain(_) | CallError::Compacted) => may_be_applied = true,
            }
            self.router.pause_on(&route).await;
            if let Some(earlier) = earlier.take() {
                let _ = timeout_at(deadline, earlier).await;
            }
        };
        if may_be_applied { Outcome::Unknown } else { Outcome::Refused(refusal) }
    }

    /// A guard that has failed on a key without a checksum may have held on the other members. So one of
    /// them must have that key just as the first does.
    async fn is_seconded(
        &self,
        done: &TxnResult,
        transaction: &Transaction,
        route: &Route,
        deadline: Instant,
    ) -> bool {
        let keys = self.keys.epoch(transaction.basis.epoch());
        let reads = done.steps.iter().filter_map(|step| Some(&step.read.as_ref()?.found[..]));
        // Of a key that has been written since, another value is no surprise.
        let is_old = |entry: &&KeyValue| entry.mod_revision <= transaction.basis.number();
        let has_failed = |entry: &&KeyValue| match keys.parse(&entry.key) {
            Some(Key::Global(name)) => (transaction.global_guards.iter())
                .any(|(guarded, value)| guarded == name && value.as_deref() != Some(&entry.value)),
            Some(_) => false,
            None => entry.value != EpochKey::value(transaction.basis.epoch()),
        };
        let Some(entry) = reads.flat_map(unsealed).filter(is_old).find(has_failed) else {
            return true;
        };
        let ask = async {
            let mut others = self.router.voters().await.ok()?;
            if others.len() == 1 {
                return Some(true);
            }
            let read = Range { revision: done.header.revision, ..Range::key(entry.key.clone()) };
            others.retain(|it| it != self.router.address_of(route).0);
            let answer = Router::start(others, self.router.tls().clone())
                .retry(read, deadline)
                .await
                .ok()?;
            Some(
                answer.header.member_id != done.header.member_id
                    && answer.found.first() == Some(entry),
            )
        };
        timeout_at(deadline, ask).await == Ok(Some(true))
    }

    /// Walks back through the tenant's heads to the change's version. `None` if it cannot.
    async fn author(&self, change: &Change, token: Token, deadline: Instant) -> Option<Author> {
        let version = change.head.version;
        let mut read = Range::key(self.keys.epoch(version.epoch()).head(change.tenant));
        loop {
            let found = self.router.retry(read.clone(), deadline).await.ok()?.found;
            match found.first() {
                Some(head) if head.puts > version.number() => read.revision = head.mod_revision - 1,
                Some(head) if head.puts == version.number() => {
                    let ours = decode_head(head).ok()?.1 == token;
                    let revision = Revision::new(version.epoch(), head.mod_revision);
                    return Some(if ours { Author::Ours(revision) } else { Author::Anothers });
                }
                _ => return Some(Author::Unwritten),
            }
        }
    }
}

/// Whether a key that the guards compared is damaged on the member that answered.
fn is_misjudged(done: &TxnResult, keys: &EpochKeys) -> bool {
    let mut reads = done.steps.iter().filter_map(|step| Some(&step.read.as_ref()?.found[..]));
    reads.any(|found| match found {
        [head] if matches!(keys.parse(&head.key), Some(Key::Head(_))) => {
            !decode_head(head).is_ok_and(|(it, _)| it.version.number() == head.puts)
        }
        [entry, companion] if entry.mod_revision < contents(companion).1 => true,
        _ => verify_companions(found.iter()).is_err(),
    })
}

fn token_of(transaction: &Transaction, change: &Change, unlinked: Token) -> Token {
    let link = transaction.links.iter().find(|it| it.tenant == change.tenant);
    link.map_or(unlinked, |it| it.mark.to_le_bytes())
}

fn settle(author: Option<Author>, if_unwritten: Outcome) -> Outcome {
    match author {
        Some(Author::Ours(revision)) => Outcome::Saved(revision),
        Some(Author::Anothers) => Outcome::Conflict,
        Some(Author::Unwritten) => if_unwritten,
        None => Outcome::Unknown,
    }
}

/// etcd counts the puts of each key, and a head's count is its version's number. So the guard
/// itself keeps a tenant's versions consecutive. Whatever the guards compare is also read, to be checked.
fn encode(all_keys: &Keys, transaction: &Transaction, token: Token) -> Result<TxnOrElse, Outcome> {
    let basis = transaction.basis;
    let keys = all_keys.epoch(basis.epoch());
    let mut guards = vec![
        Compare::holds(all_keys.epoch_key(), EpochKey::value(basis.epoch())),
        Compare::written_after(all_keys.epoch_key(), basis.number().saturating_sub(1)),
    ];
    let mut reads = vec![Op::read(read_both(all_keys.epoch_key()))];
    let mut writes =
        Vec::from(write_both(all_keys.epoch_key(), Some(&EpochKey::value(basis.epoch()))));
    for change @ Change { tenant, head, records } in &transaction.changes {
        let in_epoch = head.version.epoch() == basis.epoch();
        let before = head.version.number().checked_sub(1).filter(|_| in_epoch);
        let key = keys.head(*tenant);
        guards.push(Compare::put_times(key.clone(), before.ok_or(Outcome::Conflict)?));
        reads.push(Op::read(Range::key(key.clone())));
        writes.push(Op::put(
            key.clone(),
            encode_head(&key, head, token_of(transaction, change, token)),
        ));
        writes.extend(records.iter().map(|(id, record)| {
            let key = keys.record(*tenant, *id);
            Op::write(key.clone(), record.as_ref().map(|record| encode_record(&key, record)))
        }));
    }
    for link in &transaction.links {
        if let Some((head, mark)) = &link.follows {
            let key = keys.head(link.tenant);
            guards.push(Compare::holds(key.clone(), encode_head(&key, head, mark.to_le_bytes())));
        }
    }
    for &(tenant, version) in &transaction.unchanged {
        if version.number() > 0 && version.epoch() != basis.epoch() {
            return Err(Outcome::Conflict);
        }
        guards.push(Compare::put_times(keys.head(tenant), version.number()));
        reads.push(Op::read(Range::key(keys.head(tenant))));
    }
    guards.extend(transaction.global_guards.iter().map(|(name, value)| match value {
        Some(value) => Compare::holds(keys.global(name), value.clone()),
        None => Compare::absent(keys.global(name)),
    }));
    let guarded = transaction.global_guards.iter();
    reads.extend(guarded.map(|(name, _)| Op::read(read_both(keys.global(name)))));
    let globals = transaction.globals.iter();
    writes.extend(globals.flat_map(|(name, it)| write_both(keys.global(name), it.as_deref())));

    let then = reads.iter().cloned().chain(writes).collect();
    let marks = transaction.links.iter().map(|it| it.mark).collect();
    let follows = transaction.links.iter().find_map(|it| Some(it.follows.as_ref()?.1));
    let txn = TxnOrElse { guards, then, otherwise: reads, marks, follows };
    let key_count = txn.guards.len().max(txn.then.len());
    if key_count > MAX_TRANSACTION_KEYS || txn.encoded_len() > MAX_TRANSACTION_BYTES {
        return Err(Outcome::Refused(Refusal::TooLarge));
    }
    Ok(txn)
}
