//! A router's way to the outside.

use meshgate_model::Id;
use serde_json::{Value, json};

use super::settle_subnet;
use crate::{
    Caller, Edit, Error,
    http::{Field, Result},
    ranges,
    resources::{
        floating_ips,
        public::{External, Wish},
    },
    state::{PublicAddress, Router},
};

/// Applies `external_gateway_info`. Null or an empty object clears it.
pub fn assign(edit: &mut Edit<'_>, id: Id, caller: &Caller, field: Field<'_>) -> Result<()> {
    if field.value.is_null() || field.value == &json!({}) {
        return clear(edit, id);
    }
    let fields = field.object(&["network_id", "enable_snat", "external_fixed_ips"])?;
    let snat = fields.optional("enable_snat", Field::boolean)?.unwrap_or(true);
    let wishes = fields.optional("external_fixed_ips", |list| list.list(1, read_wish))?;
    let wish = wishes.and_then(|wishes| wishes.first().copied()).unwrap_or_default();
    let external = External::named_by(edit, fields.require("network_id")?)?;
    let held = edit.copy::<Router>(id)?.gateway;
    let address = match held.filter(|&held| external.satisfies(held, wish)) {
        Some(held) => held,
        None => {
            clear(edit, id)?;
            external.claim(edit, caller, id, wish)?
        }
    };
    set(edit, id, Some(address), snat)
}

fn read_wish(field: Field<'_>) -> Result<Wish<'_>> {
    let fields = field.object(&["subnet_id", "ip_address"])?;
    let address = fields.optional("ip_address", Field::ipv4)?;
    Ok(Wish { subnet: fields.given("subnet_id"), address })
}

pub fn clear(edit: &mut Edit<'_>, id: Id) -> Result<()> {
    let Some(held) = edit.copy::<Router>(id)?.gateway else { return Ok(()) };
    if floating_ips::any_names(edit, id) {
        let message = format!(
            "Gateway cannot be updated for router {}, since a gateway to external network {} is \
             required by one or more floating IPs.",
            edit.uuid(id),
            held.network.uuid()
        );
        return Err(Error::conflict("RouterExternalGatewayInUseByFloatingIp", message));
    }
    set(edit, id, None, false)?;
    ranges::gateway_cleared(edit, id);
    edit.claims.release(held.address);
    Ok(())
}

fn set(edit: &mut Edit<'_>, id: Id, gateway: Option<PublicAddress>, snat: bool) -> Result<()> {
    let mut router: Router = edit.copy(id)?;
    let snat_changed = router.object.snat != snat;
    router.gateway = gateway;
    router.object.external = gateway.is_some();
    router.object.snat = snat;
    edit.put(id, router);
    if snat_changed {
        let ips = edit.interfaces(id).flat_map(|(_, port)| &port.object.fixed_ips);
        for subnet in ips.map(|ip| ip.subnet).collect::<Vec<_>>() {
            settle_subnet(edit, subnet)?;
        }
    }
    Ok(())
}

pub fn show(router: &Router) -> Option<Value> {
    let PublicAddress { network, subnet, address } = router.gateway?;
    Some(json!({
        "enable_snat": router.object.snat,
        "external_fixed_ips": [{"subnet_id": subnet.uuid(), "ip_address": address}],
        "network_id": network.uuid(),
    }))
}
