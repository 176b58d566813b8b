//! Puts together the updates that a relay has sent in parts, or in packs.

use std::collections::BTreeMap;

use meshgate_model::TenantId;
use meshgate_wire::stream::{Batch, Update, UpdateKind};

use super::Rejected;
use crate::pack::{has_packs, unpack};

/// The parts that have come on one stream.
#[derive(Debug, Default)]
pub struct Parts(BTreeMap<TenantId, Ahead>);

/// Those of one update.
#[derive(Debug, Default)]
struct Ahead {
    /// As the relay counts.
    sent_bytes: u64,
    entries: Vec<u8>,
}

impl Ahead {
    fn add(&mut self, tenant: TenantId, sent: &[u8]) -> Result<(), Rejected> {
        self.sent_bytes += sent.len() as u64;
        unpack(sent, &mut self.entries).ok_or(Rejected::Malformed(tenant))
    }
}

impl Parts {
    /// Takes a [`ToAgent::Part`](meshgate_wire::stream::ToAgent::Part).
    pub fn add(&mut self, tenant: TenantId, offset: u64, entries: &[u8]) -> Result<(), Rejected> {
        let earlier = self.0.entry(tenant).or_default();
        if offset == 0 {
            *earlier = Ahead::default();
        } else if offset != earlier.sent_bytes {
            return Err(Rejected::MissingPart(tenant));
        }
        earlier.add(tenant, entries)
    }

    /// The batch as if it had come in one piece, and with no packs. `joined` only holds its entries.
    pub fn complete<'a>(
        &mut self,
        mut batch: Batch<'a>,
        joined: &'a mut Vec<Vec<u8>>,
    ) -> Result<Batch<'a>, Rejected> {
        if batch.is_notice() {
            return Ok(batch);
        }
        let (mut all, mut places) = (std::mem::take(&mut self.0), Vec::new());
        joined.clear();
        for (tenant, bytes) in std::mem::take(&mut batch.ahead) {
            let parts = all.remove(&tenant).filter(|it| it.sent_bytes == bytes);
            self.0.insert(tenant, parts.ok_or(Rejected::MissingPart(tenant))?);
        }
        for (at, update) in batch.updates.iter().enumerate() {
            let is_packed = || update.kind == UpdateKind::Snapshot && has_packs(update.entries);
            let parts = self.0.remove(&update.tenant).or_else(|| is_packed().then(Ahead::default));
            if let Some(mut parts) = parts {
                parts.add(update.tenant, update.entries)?;
                joined.push(join(Update { entries: &parts.entries, ..*update })?);
                places.push(at);
            }
        }
        let joined: &'a [_] = joined;
        places.into_iter().zip(joined).for_each(|(at, it)| batch.updates[at].entries = it);
        Ok(batch)
    }
}

/// Keeps only the last entry of an object that changed between two parts, or since it was packed. The datapath acts on each entry, and
/// must not see a port here that is elsewhere by now.
fn join(whole: Update) -> Result<Vec<u8>, Rejected> {
    whole.check().map_err(|_| Rejected::Malformed(whole.tenant))?;
    let mut entries = Vec::from_iter(whole.entries());
    let mut by_id = Vec::from_iter(entries.iter().enumerate().map(|(at, it)| (it.id, at)));
    by_id.sort_unstable();
    for pair in by_id.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        entries[pair[0].1].raw = &[];
    }
    entries.retain(|it| !it.is_delete() || whole.kind != UpdateKind::Snapshot);
    let mut out = Vec::with_capacity(whole.entries.len());
    entries.iter().for_each(|entry| out.extend_from_slice(entry.raw));
    Ok(out)
}
