//! Puts together the updates that a relay has sent in parts.

use std::collections::BTreeMap;

use meshgate_model::TenantId;
use meshgate_wire::stream::{Batch, Entries, Update, UpdateKind};

use super::Rejected;

/// The parts that have come on one stream.
#[derive(Debug, Default)]
pub struct Parts(BTreeMap<TenantId, Vec<u8>>);

impl Parts {
    /// Takes a [`ToAgent::Part`](meshgate_wire::stream::ToAgent::Part).
    pub fn add(&mut self, tenant: TenantId, offset: u64, entries: &[u8]) -> Result<(), Rejected> {
        let earlier = self.0.entry(tenant).or_default();
        if offset == 0 {
            earlier.clear();
        } else if offset != earlier.len() as u64 {
            return Err(Rejected::MissingPart(tenant));
        }
        earlier.extend_from_slice(entries);
        Ok(())
    }

    /// The batch as if it had come in one piece. `joined` only holds its entries.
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
            let parts = all.remove(&tenant).filter(|it| it.len() as u64 == bytes);
            let parts = parts.ok_or(Rejected::MissingPart(tenant))?;
            match batch.updates.binary_search_by_key(&tenant, |update| update.tenant) {
                Ok(at) => {
                    joined.push(join(&parts, &batch.updates[at])?);
                    places.push(at);
                }
                Err(_) => drop(self.0.insert(tenant, parts)),
            }
        }
        let joined: &'a [_] = joined;
        places.into_iter().zip(joined).for_each(|(at, it)| batch.updates[at].entries = it);
        Ok(batch)
    }
}

/// Keeps only the last entry of an object that changed between two parts. The datapath acts on each entry, and
/// must not see a port here that is elsewhere by now.
fn join(parts: &[u8], rest: &Update) -> Result<Vec<u8>, Rejected> {
    let checked = Update { entries: parts, ..*rest }.check().and(rest.check());
    checked.map_err(|_| Rejected::Malformed(rest.tenant))?;
    let mut entries = Vec::from_iter(Entries::new(parts).chain(rest.entries()));
    let mut by_id = Vec::from_iter(entries.iter().enumerate().map(|(at, it)| (it.id, at)));
    by_id.sort_unstable();
    for pair in by_id.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        entries[pair[0].1].raw = &[];
    }
    entries.retain(|it| !it.is_delete() || rest.kind != UpdateKind::Snapshot);
    let mut out = Vec::with_capacity(parts.len() + rest.entries.len());
    entries.iter().for_each(|entry| out.extend_from_slice(entry.raw));
    Ok(out)
}
