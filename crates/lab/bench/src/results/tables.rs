//! Compares what is in each agent's tables at the end with what the API lists.

use std::collections::BTreeMap;

use meshgate_guests::Findings;
use meshgate_launcher::{ProcessId, Role};
use meshgate_model::TenantId;
use meshgate_wire::digest::Digests;
use serde::{Deserialize, Serialize};

/// What some agents hold. Those that agree share an entry, so it is small while all is well.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HeldTables {
    /// By tenant, whether they are gateways, and contents: how many agents, and one's name.
    held: BTreeMap<(TenantId, bool, Digests), (u64, String)>,
    pub agents: u64,
}

impl HeldTables {
    pub fn new(answers: Vec<(ProcessId, Vec<(TenantId, Digests)>)>) -> Self {
        let mut all = Self { agents: answers.len() as u64, ..Self::default() };
        for (agent, tenants) in answers {
            for (tenant, digests) in tenants {
                let key = (tenant, agent.role == Role::Gateway, digests);
                all.held.entry(key).or_insert_with(|| (0, agent.to_string())).0 += 1;
            }
        }
        all
    }

    pub fn merge(&mut self, other: Self) {
        self.agents += other.agents;
        for (key, (count, name)) in other.held {
            self.held.entry(key).or_insert((0, name)).0 += count;
        }
    }

    /// One for each agent and tenant.
    pub fn wrong(&self, stored: &BTreeMap<TenantId, Digests>) -> Findings {
        let mut found = Findings::default();
        for (&(tenant, is_gateway, held), (count, name)) in &self.held {
            let stored = stored.get(&tenant).copied().unwrap_or_default();
            let differs = [
                ("floating IPs", is_gateway && held.floating_ips != stored.floating_ips),
                ("IPv6 prefixes", is_gateway && held.prefixes != stored.prefixes),
                ("ports", !is_gateway && held.ports != stored.ports),
                ("rules", !is_gateway && held.rules != stored.rules),
                ("routes", !is_gateway && held.routes != stored.routes),
            ];
            let tables: Vec<_> = differs.iter().filter(|it| it.1).map(|it| it.0).collect();
            if !tables.is_empty() {
                let (tables, others) = (tables.join(" and "), count - 1);
                let example = format!(
                    "{name} and {others} others hold other {tables} of tenant {tenant} than the store"
                );
                found.merge(Findings { count: *count, examples: vec![example] });
            }
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_role_is_compared_on_its_own_tables() {
        let (tenant, stored) =
            (TenantId(7), Digests { ports: 1, rules: 2, routes: 3, floating_ips: 4, prefixes: 5 });
        let wrong = |role: Role, held| {
            HeldTables::new(vec![(role.at(0), vec![(tenant, held)])])
                .wrong(&[(tenant, stored)].into())
                .count
        };
        assert_eq!(wrong(Role::Host, Digests { floating_ips: 0, ..stored }), 0);
        assert_eq!(
            wrong(Role::Gateway, Digests { floating_ips: 4, prefixes: 5, ..Digests::default() }),
            0
        );
        assert_eq!(wrong(Role::Gateway, Digests { prefixes: 0, ..stored }), 1);
        assert_eq!(wrong(Role::Host, Digests { routes: 0, ..stored }), 1);
        assert_eq!(wrong(Role::Gateway, Digests { floating_ips: 0, ..stored }), 1);
    }
}
