//! Read-only lists that are worked out for each request, and not stored.

use serde_json::{Value, json};

use super::Extension;
use crate::{Caller, Cloud, http::Result};

/// `serve` gives a listing its filters and `fields`.
#[derive(Debug)]
pub struct Listing {
    /// What follows `/v2.0/`.
    pub path: &'static str,
    /// What wraps the list.
    pub plural: &'static str,
    pub extensions: &'static [Extension],
    /// All that this caller may see.
    pub rows: fn(&dyn Cloud, &Caller) -> Result<Vec<Value>>,
}

/// `openstack project cleanup` fails unless it can ask here about VPNs.
pub static SERVICE_PROVIDERS: Listing = Listing {
    path: "service-providers",
    plural: "service_providers",
    extensions: &[("service-type", "The list of service providers")],
    rows: |_, _| {
        Ok(vec![json!({"service_type": "L3_ROUTER_NAT", "name": "meshgate", "default": true})])
    },
};
