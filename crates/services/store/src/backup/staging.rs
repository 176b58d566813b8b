//! Beginning an epoch: write it under its own keys, read it back, and move the epoch key there in one write.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow, bail, ensure};
use meshgate_model::restore::{kept_part, knows_fleet, merge};
use meshgate_model::{
    Change, DecodeError, Epoch, Head, KEY_OVERHEAD_BYTES, Snapshot, TenantId, Version,
};
use meshgate_writer::{FleetChanges, set_fleet};
use prost::Message;
use tokio::time::{Instant, sleep};

use super::claim::{Claim, TAKEN_OVER, delete};
use super::erased;
use super::fleet::{self, Fleet, Roster, roster};
use super::numbering::{Choice, Known, LEAD_KEY, Rule, choose};
use crate::client::checksum::{accompanied, write_both};
use crate::client::keys::{EpochKey, EpochKeys, Token, encode_head, encode_record};
use crate::etcd::kv::{Compare, Op, Range};

/// Within the default limits of an etcd that Meshgate does not run.
const BATCH_WRITES: usize = 120;
const BATCH_BYTES: usize = 1 << 20;
const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the supervisors may take to free what has been deleted.
const ROOM_TIMEOUT: Duration = Duration::from_secs(30);
const ROOM_POLL: Duration = Duration::from_millis(250);
/// How often the switch is tried, if hosts are enrolled or retired just before each.
const MAX_SWITCHES: usize = 16;
const DIFFERS: &str = "what was written differs from the backup; try again";

/// What the new epoch takes the place of.
#[derive(Clone, Copy)]
pub(super) struct Terms<'a> {
    /// The epoch key as it was when the operator gave the word.
    pub old: EpochKey,
    /// Whether writes since then may be discarded.
    pub replace: bool,
    pub rule: Rule,
    /// The agents in service. Without it, the live store must know them.
    pub fleet: Option<&'a Fleet>,
    /// Who was enrolled when the operator listed those, if that can still change.
    pub enrolled: Option<&'a Roster>,
}

/// Makes `snapshot` the store's contents, and returns its epoch and what became of the fleet. The `claim` must be held.
pub(super) async fn begin_epoch(
    claim: &Claim<'_>,
    mut snapshot: Snapshot,
    terms: Terms<'_>,
    on_wait: impl FnOnce(Duration),
) -> anyhow::Result<(Epoch, FleetChanges)> {
    let (client, old) = (claim.client, terms.old.revision.epoch());
    // Only now can no other restore move the epoch key, so only now is this check final.
    ensure!(client.tip().await?.epoch_key.revision.epoch() == old, "another restore has run");
    let Choice { epoch, opens_at, .. } = number(claim, &mut snapshot, terms).await?;
    claim.sweep().await?;
    ensure!(claim.step(Vec::new(), Vec::new()).await?, TAKEN_OVER);

    meshgate_writer::doubt_segments(&mut snapshot);
    let (keys, mark) = (client.keys.epoch(epoch), rand::random());
    let backed_up = kept_part(&snapshot.tenants);
    let seeds = (rand::random(), UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
    let settle = |backup: Vec<Change>, live: Option<Vec<Change>>| {
        let is_known = live.as_ref().is_some_and(|live| knows_fleet(&backup, live));
        ensure!(is_known || terms.fleet.is_some(), fleet::NEEDED);
        if let Some((then, now)) = terms.enrolled.zip(live.as_deref().map(roster)) {
            let mut names = Vec::from_iter(then.symmetric_difference(&now).map(|it| &*it.0));
            names.dedup();
            ensure!(
                names.is_empty(),
                "{} joined or left since this command began, so nothing is changed; correct the \
                 fleet file, and run it again",
                names.join(", ")
            );
        }
        let live = live.unwrap_or_default();
        let mut tenants = merge(backup, &live, epoch, mark);
        if terms.fleet.is_none() && roster(&tenants) == roster(&live) {
            return Ok((tenants, FleetChanges::default()));
        }
        // An earlier restore may have left out an agent of this backup without ever knowing its name.
        let agents = terms.fleet.map_or_else(|| fleet::in_service(&live), |it| it.hosts.clone());
        let changes = set_fleet(&mut tenants, &agents, epoch, seeds);
        Ok((tenants, changes.map_err(|error| anyhow!(error.message))?))
    };
    let (live, _) = in_use(claim, old, &backed_up).await?;
    (snapshot.tenants, _) = settle(snapshot.tenants, live)?;
    let globals =
        snapshot.globals.iter().flat_map(|(name, it)| write_both(keys.global(name), Some(it)));
    let puts = puts(&snapshot.tenants, &keys, epoch, |_| true);
    let puts: Vec<_> = puts.chain(globals.map(|put| (None, put))).collect();
    await_room(claim, puts.iter().map(|(_, put)| put.encoded_len() + KEY_OVERHEAD_BYTES).sum())
        .await?;
    write(claim, puts).await?;
    let staged = client.read_epoch(epoch).await?;
    ensure!(staged.globals == snapshot.globals, DIFFERS);
    ensure!(have_same_records(&staged.tenants, &snapshot.tenants), DIFFERS);

    if let Some(wait) = opens_at.and_then(|at| at.duration_since(SystemTime::now()).ok()) {
        on_wait(wait);
        sleep(wait).await;
    }
    let mut staged = kept_part(&staged.tenants);
    for _ in 0..MAX_SWITCHES {
        // Hosts may have been retired meanwhile, and keys replaced.
        let (live, fleet_unchanged) = in_use(claim, old, &backed_up).await?;
        let has_lost_nothing = live.as_ref().is_some_and(|it| knows_fleet(&backed_up, it))
            && !terms.old.is_blank()
            && (terms.old.closure.is_none() || terms.fleet.is_some_and(|it| it.is_store_whole));
        let (kept, changes) = settle(backed_up.clone(), live)?;
        if !have_same_records(&staged, &kept) {
            staged = rewrite_kept(claim, epoch, kept).await?;
        }
        if switch(claim, terms, epoch, fleet_unchanged).await? {
            // A store that lacks an agent has lost that one's ports too.
            if has_lost_nothing && changes.enrolled.is_empty() {
                erased::account(claim, (old, epoch), snapshot).await;
            }
            return Ok((epoch, changes));
        }
    }
    bail!("hosts keep being enrolled or retired; try again when that has stopped")
}

/// Chooses the epoch, and notes its lead in `snapshot`.
async fn number(
    claim: &Claim<'_>,
    snapshot: &mut Snapshot,
    terms: Terms<'_>,
) -> anyhow::Result<Choice> {
    let (client, old) = (claim.client, terms.old);
    let read = Range::key(client.keys.epoch(old.revision.epoch()).global(LEAD_KEY));
    let live = client.router.retry(read, Instant::now() + READ_TIMEOUT).await?.found;
    let backed_up = snapshot.globals.extract_if(.., |(name, _)| name == LEAD_KEY);
    let leads = backed_up.map(|(_, value)| value).chain(live.iter().map(|it| it.value.to_vec()));
    let lead = leads.filter_map(|text| String::from_utf8(text).ok()?.parse().ok()).max();
    let highest = old.highest_epoch().max(snapshot.revision.epoch());
    let is_wiped = old.highest_epoch() < snapshot.revision.epoch();
    let known = Known { highest, lead: lead.unwrap_or(0), is_wiped };
    let choice = choose(terms.rule, known, SystemTime::now())?;
    if choice.lead > 0 {
        snapshot.globals.push((LEAD_KEY.into(), choice.lead.to_string().into()));
        snapshot.globals.sort();
    }
    Ok(choice)
}

/// The live fleet and the keyrings of these tenants, if they can be read, and a guard that holds until the fleet changes.
pub(super) async fn in_use(
    claim: &Claim<'_>,
    old: Epoch,
    tenants: &[Change],
) -> anyhow::Result<(Option<Vec<Change>>, Compare)> {
    let (client, head) = (claim.client, claim.client.keys.epoch(old).head(TenantId::FLEET));
    let read = client.router.retry(Range::key(head.clone()), Instant::now() + READ_TIMEOUT).await?;
    let unchanged = Compare::put_times(head, read.found.first().map_or(0, |it| it.puts));
    match client.read_kept(old, tenants).await {
        // A restore is the way out of a store that cannot be read. The agents hand their keys back.
        Err(error) if error.is::<DecodeError>() => {
            tracing::warn!("the live hosts and keys cannot be kept: {error}");
            Ok((None, unchanged))
        }
        live => Ok((Some(live?), unchanged)),
    }
}

async fn rewrite_kept(
    claim: &Claim<'_>,
    epoch: Epoch,
    kept: Vec<Change>,
) -> anyhow::Result<Vec<Change>> {
    let keys = claim.client.keys.epoch(epoch);
    ensure!(claim.step(Vec::new(), vec![delete(keys.tenant(TenantId::FLEET))]).await?, TAKEN_OVER);
    write(claim, puts(&kept, &keys, epoch, |id| id == TenantId::FLEET).collect()).await?;
    ensure!(have_same_records(&claim.client.read_kept(epoch, &kept).await?, &kept), DIFFERS);
    Ok(kept)
}

/// Returns false if only the fleet's guard has failed.
async fn switch(
    claim: &Claim<'_>,
    Terms { old, replace, .. }: Terms<'_>,
    new: Epoch,
    fleet_unchanged: Compare,
) -> anyhow::Result<bool> {
    const UNKNOWN: &str = "the restore may or may not have taken effect";
    let (client, key) = (claim.client, claim.client.keys.epoch_key());
    let tip = client.tip().await?.epoch_key;
    ensure!(tip.revision.epoch() == old.revision.epoch(), TAKEN_OVER);
    ensure!(tip.highest_epoch() < new, "epoch {} has been used; try again", tip.highest_epoch().0);
    ensure!(
        replace || tip.count == old.count,
        "the store was written meanwhile; add --replace to discard that"
    );
    // The claim keeps the epoch as it is.
    let mut guards = vec![fleet_unchanged];
    guards.extend((!replace).then(|| Compare::put_times(key.clone(), old.count)));
    if claim
        .step(guards, write_both(key, Some(&EpochKey::value(new))).into())
        .await
        .context(UNKNOWN)?
    {
        return Ok(true);
    }
    // This also ends the chances of a copy of that request.
    let is_held = claim.step(Vec::new(), Vec::new()).await.context(UNKNOWN)?;
    ensure!(is_held, "{TAKEN_OVER}; `meshgate status` shows the store's epoch");
    Ok(false)
}

/// The old epoch stays until the new one is whole, so both must fit. Any member may come to lead, and then
/// stops the writes of all if its own quota is exceeded.
async fn await_room(claim: &Claim<'_>, bytes: usize) -> anyhow::Result<()> {
    let deadline = Instant::now() + ROOM_TIMEOUT;
    let (mut has_asked, mut quotas) = (false, claim.client.router.quotas());
    loop {
        let is_late = Instant::now() >= deadline;
        // One that has fallen silent meanwhile may come back as it was.
        for (last, now) in quotas.iter_mut().zip(claim.client.router.quotas()) {
            *last = now.or(last.filter(|_| !is_late));
        }
        let needed = match claim.client.router.status() {
            Some(it) => {
                let least =
                    quotas.iter().flatten().fold(it.quota_bytes, |least, &it| least.min(it));
                // etcd leaves its pages partly empty, and tenants go on writing.
                let with_slack = it.used_bytes + bytes as u64 * 3 / 2 + least / 20;
                // Next to nothing is put at risk in a store that is all but empty.
                let is_in_use = it.used_bytes > least / 8;
                let needed = if is_in_use { with_slack } else { it.used_bytes + bytes as u64 };
                // The old epoch then leaves a tombstone for each key, and releases for its ports. That is
                // only an estimate, so it stops no restore that gets no room.
                let may_ask = it.lasting_quota_bytes > 0 && !is_late;
                let wanted = if may_ask { with_slack.max(it.used_bytes * 5 / 2) } else { needed };
                if wanted <= least || least == 0 {
                    return Ok(());
                }
                if !std::mem::replace(&mut has_asked, true) {
                    claim.ask_for_room().await?;
                }
                Some(needed)
            }
            // Its members are restarting.
            None if has_asked => None,
            None => return Ok(()),
        };
        ensure!(
            !is_late,
            "the store has no room for a second epoch; restart its members with --quota-mib above {}",
            (needed.context("the store has no leader")? >> 20) + 1
        );
        sleep(ROOM_POLL).await;
    }
}

/// A write, and its guard if it must be applied exactly once, as a head must.
type Put = (Option<Compare>, Op);

fn puts<'a>(
    tenants: &'a [Change],
    keys: &'a EpochKeys,
    epoch: Epoch,
    with_head: fn(TenantId) -> bool,
) -> impl Iterator<Item = Put> + 'a {
    tenants.iter().flat_map(move |all| {
        let head = with_head(all.tenant).then(|| {
            let head = Head { version: Version::new(epoch, 1), ..all.head.clone() };
            let key = keys.head(all.tenant);
            let value = encode_head(&key, &head, Token::default());
            (Some(Compare::absent(key.clone())), Op::put(key, value))
        });
        let records = all.records.iter().filter_map(|(id, record)| {
            let key = keys.record(all.tenant, *id);
            Some((None, Op::put(key.clone(), encode_record(&key, record.as_ref()?))))
        });
        head.into_iter().chain(records)
    })
}

/// A guard that fails is no error here, as a retry fails the one that its first try passed. Read it back.
async fn write(claim: &Claim<'_>, puts: Vec<Put>) -> anyhow::Result<()> {
    let mut batches: Vec<(Vec<Compare>, Vec<Op>)> = Vec::new();
    let mut bytes = 0;
    for (guard, put) in puts {
        bytes += put.encoded_len();
        let is_companion = put.key_put().and_then(accompanied).is_some();
        match batches.last_mut() {
            Some((guards, batch))
                if is_companion || batch.len() < BATCH_WRITES && bytes <= BATCH_BYTES =>
            {
                guards.extend(guard);
                batch.push(put);
            }
            _ => {
                bytes = put.encoded_len();
                batches.push((guard.into_iter().collect(), vec![put]));
            }
        }
    }
    claim.write_all(batches).await?;
    ensure!(claim.step(Vec::new(), Vec::new()).await?, TAKEN_OVER);
    Ok(())
}

fn have_same_records(these: &[Change], those: &[Change]) -> bool {
    these.len() == those.len()
        && these.iter().zip(those).all(|(a, b)| (a.tenant, &a.records) == (b.tenant, &b.records))
}
