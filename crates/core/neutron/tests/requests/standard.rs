//! What every resource shares: bulk creation, revisions, tags and quotas.

use serde_json::json;

use crate::harness::{Api, column};

#[test]
fn a_bulk_request_is_all_or_nothing() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let twin = json!({"network_id": network, "mac_address": "02:00:00:00:00:01"});
    api.refused("POST ports", json!({"ports": [twin, twin]}), 409, "MacAddressInUse");
    assert_eq!(api.get("ports")["ports"], json!([]));
    let reply = api.ok("POST networks", json!({"networks": [{"name": "a"}, {"name": "b"}]}));
    assert_eq!(column(&reply["networks"], "name"), json!(["a", "b"]));
}

#[test]
fn a_kind_is_refused_until_every_process_supports_it() {
    let mut api = Api::new();
    api.cloud.old_format = Some(meshgate_model::Format(0));
    api.refused("POST networks", json!({"network": {}}), 409, "'networks' needs format 1");
    api.sign_in("admin").refused("POST networks", json!({"network": {}}), 409, "upgraded host-7");
    api.sign_in("alice").refused("POST networks", json!({"network": {}}), 409, "`meshgate status`");
    api.cloud.old_format = None;
    api.create("network", json!({}));
}

#[test]
fn if_match_guards_against_a_lost_update() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    api.if_match = Some("revision_number=1");
    assert_eq!(api.set("network", &network, json!({"name": "first"}))["revision_number"], 2);
    let second = json!({"network": {"name": "second"}});
    api.refused(&format!("PUT networks/{network}"), second, 412, "RevisionNumberConstraintFailed");
    api.refused(&format!("DELETE networks/{network}"), json!(null), 412, "revision_number is 2");
    api.if_match = Some("2");
    api.refused(&format!("DELETE networks/{network}"), json!(null), 400, "If-Match");
}

#[test]
fn tags_are_a_set() {
    let mut api = Api::new();
    let tags = format!("networks/{}/tags", api.create("network", json!({})));
    api.ok(&format!("PUT {tags}"), json!({"tags": ["b", "c"]}));
    api.ok(&format!("PUT {tags}/a%20z"), json!(null));
    api.ok(&format!("POST {tags}"), json!({"tags": ["b"]}));
    api.delete(&format!("{tags}/c"));
    assert_eq!(api.get(&tags), json!({"tags": ["a z", "b"]}));
    api.refused(&format!("GET {tags}/c"), json!(null), 404, "TagNotFound");
}

#[test]
fn a_quota_stops_only_what_adds_to_it() {
    let mut api = Api::new();
    let limit = json!({"quota": {"network": 1}});
    api.refused("PUT quotas/alice", limit.clone(), 403, "admin");
    api.refused("GET quotas/bob", json!(null), 403, "admin");
    api.sign_in("admin").ok("PUT quotas/alice", limit);
    api.sign_in("alice").refused("POST networks", json!({"networks": [{}, {}]}), 409, "OverQuota");
    let network = api.create("network", json!({}));
    api.sign_in("admin").ok("PUT quotas/alice", json!({"quota": {"network": 0}}));
    let usage = json!({"limit": 0, "used": 1, "reserved": 0});
    assert_eq!(api.sign_in("alice").get("quotas/alice/details.json")["quota"]["network"], usage);
    api.port(&network);
    api.sign_in("admin").delete("quotas/alice");
    api.sign_in("alice").create("network", json!({}));
}

/// An access rule for `networks/*` would allow that path.
#[test]
fn a_format_in_place_of_an_id_lists_nothing() {
    let mut api = Api::new();
    api.create("network", json!({}));
    assert_eq!(api.get("networks.json"), api.get("networks"));
    api.refused("GET networks/.json", json!(null), 404, "NetworkNotFound");
}
