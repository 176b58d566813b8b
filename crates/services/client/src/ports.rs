//! Finding ports, and moving them the way Nova does.

use std::net::IpAddr;

use serde::Deserialize;
use serde_json::{Value, json};
use uuid::Uuid;

use crate::{Client, Error, Reply, Request};

/// The parts of a port that tools need.
#[derive(Clone, Debug, Deserialize)]
#[allow(missing_docs, reason = "each field is Neutron's of that name")]
pub struct Port {
    pub id: Uuid,
    pub name: String,
    pub project_id: String,
    pub network_id: String,
    pub mac_address: String,
    pub status: String,
    #[serde(default)]
    pub device_owner: String,
    pub fixed_ips: Vec<FixedIp>,
    #[serde(default)]
    pub revision_number: u64,
    #[serde(rename = "binding:host_id", default)]
    host: Option<String>,
    #[serde(rename = "binding:vnic_type", default)]
    vnic_type: Option<String>,
}

/// One of a port's addresses.
#[derive(Clone, Debug, Deserialize)]
pub struct FixedIp {
    /// The address.
    pub ip_address: IpAddr,
}

impl Port {
    /// The host that it is bound to. Only an admin is told.
    pub fn host(&self) -> Option<&str> {
        self.host.as_deref().filter(|host| !host.is_empty())
    }

    /// Whether the caller was told where it is bound, or that it is not.
    pub fn shows_host(&self) -> bool {
        self.host.is_some()
    }

    /// Whether it belongs to one of Nova's servers.
    pub fn is_novas(&self) -> bool {
        self.device_owner.starts_with("compute:")
    }

    /// Whether its packets pass no agent, as those of an SR-IOV function.
    pub fn is_hardware(&self) -> bool {
        self.vnic_type.as_deref().is_some_and(|it| it != "normal")
    }

    /// Whether it says that it moves with a trunk's parent, as any port may.
    pub fn is_subport(&self) -> bool {
        self.device_owner == "trunk:subport"
    }

    /// Whether it is a load balancer's proxy, which never moves.
    pub fn is_proxy(&self) -> bool {
        self.device_owner == "Octavia:proxy"
    }

    /// Its first address.
    pub fn address(&self) -> Option<IpAddr> {
        self.fixed_ips.first().map(|fixed| fixed.ip_address)
    }

    /// Its name, or without one its id.
    pub fn label(&self) -> String {
        if self.name.is_empty() { self.id.to_string() } else { self.name.clone() }
    }
}

impl Client {
    /// The port with this id.
    pub async fn port(&self, id: Uuid) -> Result<Port, Error> {
        self.call(Request::get(format!("/v2.0/ports/{id}"))).await?.field("port")
    }

    /// The ports whose `field` has this value.
    pub async fn ports_with(&self, field: &str, value: &str) -> Result<Vec<Port>, Error> {
        let query =
            form_urlencoded::Serializer::new(String::new()).append_pair(field, value).finish();
        self.call(Request::get(format!("/v2.0/ports?{query}"))).await?.field("ports")
    }

    /// The floating IP that leads to a port.
    pub async fn floating_ip_of(&self, port: Uuid) -> Result<Option<IpAddr>, Error> {
        let reply = self.call(Request::get(format!("/v2.0/floatingips?port_id={port}"))).await?;
        let found: Value = reply.field("floatingips")?;
        Ok(found[0]["floating_ip_address"].as_str().and_then(|address| address.parse().ok()))
    }

    /// Makes an inactive binding, so that `host` loads the tenant and copies the port's flows.
    /// With `if_revision`, it is refused if the port has changed since that.
    pub async fn prepare_binding(
        &self,
        port: Uuid,
        host: &str,
        if_revision: Option<u64>,
    ) -> Result<Reply, Error> {
        let request = Request::post(
            format!("/v2.0/ports/{port}/bindings"),
            &json!({"binding": {"host": host}}),
        );
        self.call(Request { if_revision, ..request }).await
    }

    /// Moves the port to the host of a prepared binding.
    pub async fn activate_binding(
        &self,
        port: Uuid,
        host: &str,
        if_revision: Option<u64>,
    ) -> Result<Reply, Error> {
        let request =
            Request::put(format!("/v2.0/ports/{port}/bindings/{host}/activate"), &json!({}));
        self.call(Request { if_revision, ..request }).await
    }

    /// Removes the binding that a move left behind.
    pub async fn delete_binding(&self, port: Uuid, host: &str) -> Result<Reply, Error> {
        self.call(Request::delete(format!("/v2.0/ports/{port}/bindings/{host}"))).await
    }
}
