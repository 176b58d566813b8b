//! `dns_name`, `dns_domain` and `dns_assignment`.

use meshgate_model::dns::{self, MAX_NAME_BYTES, PortName};
use serde_json::{Map, Value, json};

use crate::{
    Cloud, Edit,
    http::{Field, Fields, Result},
    state::Port,
};

/// Without its final dot. Empty for none.
pub fn read_domain(field: Field<'_>) -> Result<String> {
    match field.str()? {
        "" => Ok(String::new()),
        text if !text.ends_with('.') => Err(field.is_not("a FQDN; end it with a dot")),
        text if text.len() > MAX_NAME_BYTES - 2 => {
            Err(field.invalid("It leaves no room for a name"))
        }
        text => dns::parse_name(text).map_err(|why| field.invalid(why)),
    }
}

pub fn show_domain(domain: &str) -> String {
    if domain.is_empty() { String::new() } else { format!("{domain}.") }
}

/// The name, and whether it came with the cloud's domain.
fn read_name(field: Field<'_>, cloud_domain: &str) -> Result<(String, bool)> {
    let text = if field.is_empty() { "" } else { field.str()? };
    if text.is_empty() {
        return Ok(Default::default());
    }
    let name = dns::parse_name(text).map_err(|why| field.invalid(why))?;
    if text.ends_with('.') {
        let outside =
            || field.invalid(format!("A name that ends in a dot must be in {cloud_domain}"));
        return Ok((dns::relative_to(&name, cloud_domain).ok_or_else(outside)?.into(), true));
    }
    if name.len() + cloud_domain.len() + 2 > MAX_NAME_BYTES {
        return Err(
            field.invalid(format!("With {cloud_domain} it exceeds {MAX_NAME_BYTES} characters"))
        );
    }
    Ok((name, false))
}

pub fn assign(edit: &Edit<'_>, port: &mut Port, fields: Fields<'_>) -> Result<()> {
    let mut dns = port.object.dns.take().map(|it| *it).unwrap_or_default();
    if let Some(field) = fields.get("dns_name") {
        (dns.name, dns.was_qualified) = read_name(field, edit.cloud.dns_domain())?;
    }
    fields.assign("dns_domain", &mut dns.domain, read_domain)?;
    let guest = port.detail_mut().guest;
    dns.guest = guest;
    port.object.dns = (dns != PortName { guest, ..PortName::default() }).then(|| dns.into());
    Ok(())
}

pub fn show(cloud: &dyn Cloud, port: &Port, shown: &mut Map<String, Value>) {
    let (none, cloud_domain) = (PortName::default(), cloud.dns_domain());
    let PortName { name, domain, was_qualified, .. } = port.object.dns.as_deref().unwrap_or(&none);
    let qualified = |name: &str| format!("{name}.{cloud_domain}.");
    let given = if *was_qualified { qualified(name) } else { name.clone() };
    let assignment = port.object.fixed_ips.iter().map(|ip| {
        let hostname = if name.is_empty() { dns::name_for(ip.address) } else { given.clone() };
        let fqdn = qualified(if name.is_empty() { &hostname } else { name });
        json!({"fqdn": fqdn, "hostname": hostname, "ip_address": ip.address})
    });
    shown.insert("dns_assignment".into(), assignment.collect());
    shown.insert("dns_domain".into(), show_domain(domain).into());
    shown.insert("dns_name".into(), given.into());
}
