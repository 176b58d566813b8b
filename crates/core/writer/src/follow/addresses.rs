//! Finds the tenants whose records of released addresses are not as they should be.

use std::collections::BTreeSet;

use meshgate_model::TenantId;
use meshgate_neutron::{
    Tenant, former_servers,
    state::{Key, Kind},
};

use crate::{RequestContext, Settings, View, reservations};

/// Whether a tenant has any record that upkeep may have to delete or change.
pub(super) fn keeps_addresses(tenant: &Tenant) -> bool {
    tenant.count(Kind::Reservation) + tenant.count(Kind::FormerServer) > 0
        || tenant.ids(Key::Withheld).next().is_some()
}

impl View {
    /// For what reads only the store.
    pub(crate) fn as_cloud<'a>(&'a self, settings: &'a Settings) -> RequestContext<'a> {
        RequestContext { view: self, settings, random: &|| 0, unix_seconds: 0, base_url: "" }
    }

    /// The tenants that need [`Work::KeepAddresses`](crate::Work::KeepAddresses).
    pub(super) fn with_addresses_to_keep(&self) -> BTreeSet<TenantId> {
        let settings = Settings::default();
        let (cloud, releases) = (self.as_cloud(&settings), &self.releases);
        let has_surplus = |it: &&Tenant| {
            former_servers::void(&cloud, it).next().is_some()
                || reservations::reserved(it).any(|item| reservations::is_wrong(it, releases, item))
                || self.uncontested(it).next().is_some()
        };
        let keepers = self.keeping_addresses.iter().filter_map(|&id| self.tenant(id));
        let unreserved = releases.keys().filter(|key| {
            self.tenant(key.network.tenant).is_some_and(|it| {
                it.has_ties() && reservations::is_wrong(it, releases, (key.network.id, key.held))
            })
        });
        let contesting = self.erased_and_delivered().filter(|key| {
            self.tenant(key.network.tenant)
                .is_some_and(|it| self.contested_by(it, key).next().is_some())
        });
        (keepers.filter(has_surplus).map(Tenant::id))
            .chain(unreserved.chain(contesting).map(|it| it.network.tenant))
            .chain(self.unrecorded_servers().into_iter().map(|it| it.0))
            .collect()
    }
}
