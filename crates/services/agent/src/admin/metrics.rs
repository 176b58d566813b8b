//! `/metrics` in Prometheus's text format.

use std::fmt::Display;

use meshgate_wire::admin::Counters;

pub fn render(all: &Counters) -> String {
    let single = |key: &str, name: &str, kind, value: &dyn Display| {
        heading(key, name, kind) + &format!("meshgate_agent_{name} {value}\n")
    };
    let totals =
        all.counters.iter().map(|(key, n)| single(key, &format!("{key}_total"), "counter", n));
    let levels = all.gauges.iter().map(|(key, level)| match key.strip_suffix("_ms") {
        Some(name) => single(key, &format!("{name}_seconds"), "gauge", &(*level as f64 / 1000.0)),
        None => single(key, key, "gauge", level),
    });
    let drops = (all.drops.iter()).map(|(reason, count)| {
        format!("meshgate_agent_drops_total{{reason=\"{reason}\"}} {count}\n")
    });
    totals.chain(levels).chain([heading("drops", "drops_total", "counter")]).chain(drops).collect()
}

fn heading(key: &str, name: &str, kind: &str) -> String {
    format!("# HELP meshgate_agent_{name} {}\n# TYPE meshgate_agent_{name} {kind}\n", help(key))
}

/// A test has `promtool` check that no metric is left without one.
fn help(key: &str) -> &'static str {
    match key {
        "behind_hints_sent" => "Times that another host was told that its config is old",
        "record_renewals_sent" => {
            "Times that a gateway was told that the outside is keeping a flow alive"
        }
        "config_confirmed" => "1 if the config is known to be no older than before the last reboot",
        "connected" => "1 while a relay serves this agent",
        "control_received_bytes" => "Bytes of config and heartbeats from relays",
        "control_rejected" => "Messages from relays that were malformed or out of order",
        "devices_attached" => "Ports here that have their TAP device",
        "devices_missing" => "Ports here whose TAP device has not been found",
        "drops" => "Packets dropped, by reason",
        "flow_capacity" => "The most flows that the table can hold",
        "flow_tables_refused" => "Times that the flow table was found old, empty or damaged",
        "flows" => "Live flows",
        "flows_opened" => "Flows opened",
        "flows_recovered" => "Lost flows that a gateway's record gave back",
        "gateway_probes_sent" => "Probes sent for want of proof that a gateway can be reached",
        "migrations_completed" => "Moves to this host that have stopped waiting for flows",
        "moves_started_by_guests" => {
            "Moves to this host that began when the guest spoke here, before any activation"
        }
        "migrations_overdue" => "Moves to this host that went on without word from the old one",
        "healthy" => "1 while /healthz answers 200",
        "held" => "Packets that waited for config, a move or a first fragment",
        "held_packets" => "Packets that are waiting now",
        "inbound" => "Packets sent on from the outside to a host",
        "known_ports" => "Ports in this agent's config",
        "local_ports" => "Ports that are active on this host",
        "nat_flows" => "Live flows that use source NAT",
        "nat_ports" => "Source NAT ports that this host's VMs may use",
        "nat_record_flows" => "Translated flows in the record that hosts may ask for",
        "nat_record_overflows" => "Flows that the record had no room for",
        "outbound" => "Packets sent on from a host to the outside",
        "redirected" => "Packets passed on to a VM's new host",
        "probes_answered" => "Probes from hosts that were answered",
        "public_claims" => "Floating IPs, port forwardings and NAT ranges known",
        "range_asks_sent" => "Requests to grow, rotate or release NAT ranges",
        "relay_stale_ms" => "How old the relay last said that its copy is",
        "revision" => "The store revision held, within its epoch",
        "state_messages_sent" => "Messages about the flows of moving VMs",
        "tenants" => "Tenants held",
        "tunnel_received" => "Datagrams from other agents",
        "tunnel_sent" => "Tenants' packets sent to other agents",
        "hairpinned" => "Packets from a VM to a public address of this cloud",
        "underlay_sent" => "Datagrams of every kind sent to other agents",
        "underlay_sent_bytes" => "Bytes of those datagrams",
        "vm_received" => "Frames from VMs",
        "vm_sent" => "Frames given to VMs",
        "wants_sent" => "Requests to the relay for config that a packet waits for",
        _ => "",
    }
}
