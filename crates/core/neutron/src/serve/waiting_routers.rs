//! A router may have its gateway on a network without a subnet. As in Neutron, the first subnet then gives it an address.

use serde_json::json;
use uuid::Uuid;

use super::{Request, route::Route};
use crate::{
    Caller, Cloud, Role, directory,
    resources::public,
    state::{Key, Kind, Router, Subnet},
};

impl Request {
    /// Whether this write, if it succeeds, must be followed by [`for_waiting_routers`](Self::for_waiting_routers).
    pub fn may_add_public_subnets(&self) -> bool {
        self.caller.is_admin()
            && matches!(self.route, Route::Collection(of, _) if of.kind == Kind::Subnet)
    }

    /// The writes that set each gateway again which has no address on the network of this new subnet.
    /// Each is its own project's, so that project's quota holds.
    pub fn for_waiting_routers(cloud: &dyn Cloud, subnet: Uuid) -> Vec<Self> {
        let network = directory::locate(cloud, &subnet.to_string()).and_then(|at| {
            let owner = cloud.tenant(at.tenant).filter(|it| public::is_external(it, at.id))?;
            Some(owner.object_ref(owner.get::<Subnet>(at.id)?.object.network))
        });
        let Some(network) = network else { return Vec::new() };
        let mut writes = Vec::<Self>::new();
        for tenant in cloud.tenants() {
            let routers = tenant.find::<Router>(Key::PartOf(network));
            for (id, router) in routers.filter(|it| it.1.ipv6_address.is_none()) {
                let snat = router.ipv6_gateway.map(|it| it.enable_snat);
                let gateway = json!({"network_id": cloud.uuid(network), "enable_snat": snat});
                let body = json!({"router": {"external_gateway_info": gateway}}).to_string();
                let caller = Caller { project: tenant.head().project.clone(), role: Role::Member };
                let path = format!("/v2.0/routers/{}", tenant.uuid(id));
                let unchanged = format!("revision_number={}", router.common.revision);
                writes.extend(Self::parse(
                    caller,
                    "PUT",
                    &path,
                    "",
                    body.as_bytes(),
                    Some(&unchanged),
                ));
            }
        }
        writes.retain_mut(|it| it.resolve(cloud, None));
        writes
    }
}
