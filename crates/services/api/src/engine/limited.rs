//! Which projects have lately met a quota or a rate on this server, for `status`.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::TenantId;
use meshgate_neutron::Response;
use meshgate_wire::operator::LimitedProject;
use meshgate_writer::View;
use parking_lot::Mutex;
use serde_json::Value;

/// A project is listed until this long after its last refusal.
const MEMORY: Duration = Duration::from_secs(60);
/// Further ones are not listed.
const MAX_PROJECTS: usize = 32;

#[derive(Default)]
pub struct Limited(Mutex<BTreeMap<TenantId, Refusals>>);

#[derive(Default)]
struct Refusals {
    count: u64,
    last_at: Duration,
    last_body: Vec<u8>,
}

impl Limited {
    /// Takes the answer to any write.
    pub fn note(&self, payer: TenantId, response: &Response, now: Duration) {
        let is_quota = || error_field(&response.body, "type") == "OverQuota";
        if !(response.status == 429 || response.status == 409 && is_quota()) {
            return;
        }
        let mut all = self.0.lock();
        all.retain(|_, it| now < it.last_at + MEMORY);
        if all.len() < MAX_PROJECTS || all.contains_key(&payer) {
            let refusals = all.entry(payer).or_default();
            (refusals.count, refusals.last_at) = (refusals.count + 1, now);
            refusals.last_body.clone_from(&response.body);
        }
    }

    pub fn list(&self, view: &View, now: Duration) -> Vec<LimitedProject> {
        let show = |(&payer, refusals): (&TenantId, &Refusals)| LimitedProject {
            project: view.tenant(payer).map_or(payer.to_string(), |it| it.head().project.clone()),
            refused_writes: refusals.count,
            reason: error_field(&refusals.last_body, "message"),
        };
        self.0.lock().iter().filter(|(_, it)| now < it.last_at + MEMORY).map(show).collect()
    }
}

fn error_field(body: &[u8], name: &str) -> String {
    let body: Value = serde_json::from_slice(body).unwrap_or_default();
    body["NeutronError"][name].as_str().unwrap_or_default().to_owned()
}
