//! What Nova is told, and when.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{Generation, Host, HostId, ObjectRef};
use meshgate_neutron::state::Port;
use meshgate_wire::stream::{Device, Devices, Progress, Starts};
use meshgate_writer::{
    Delivery,
    EventName::{self, *},
    Notifier, Work,
};
use serde_json::{Value, json};

use crate::rig::*;

const SERVER: &str = "0b1f4f4e-5d0c-4a57-9c5e-3f1f6a8f2d10";
const NOTHING: [EventName; 0] = [];

/// One of Nova's ports on `host-0`, and the notifier of API server 0.
struct Vm {
    rig: Rig,
    notifier: Notifier,
    network: String,
    port: ObjectRef,
    path: String,
    /// What each host remembers from one list of devices to the next.
    starts: BTreeMap<HostId, Starts>,
}

impl Vm {
    fn bound() -> Self {
        let mut rig = Rig::new("198.18.0.0/24");
        let (network, _) = rig.routed_network("a");
        let port = ObjectRef::from_uuid(rig.vm(&network).parse().unwrap()).unwrap();
        let path = format!("ports/{}", port.uuid());
        let (notifier, starts) = (Notifier::new(0, 0), BTreeMap::new());
        let mut vm = Self { rig, notifier, network, port, path, starts };
        vm.edit(json!({"device_id": SERVER, "device_owner": "compute:nova"}));
        vm.report("host-0", None);
        vm
    }

    fn running() -> Self {
        let mut vm = Self::bound();
        vm.report("host-0", Some((1, true)));
        assert_eq!(vm.told(), [Plugged]);
        vm
    }

    fn edit(&mut self, fields: Value) {
        self.rig.call("admin", "PUT", &self.path, json!({"port": fields}));
    }

    /// Every host has every change, and this one has a TAP with this index and carrier.
    fn report(&mut self, host: &str, tap: Option<(u32, bool)>) {
        self.report_sighting(host, tap, None);
    }

    fn report_sighting(
        &mut self,
        host: &str,
        tap: Option<(u32, bool)>,
        has_guest_during: Option<Generation>,
    ) {
        let (host, port) = (self.rig.agent(host), self.port);
        let placement = self.record().object.placement();
        let tap = tap.map(|(ifindex, carrier)| Device {
            port,
            ifindex,
            carrier,
            since: 1000,
            has_guest_during,
            ..Device::default()
        });
        let list = self.starts.entry(host).or_default().list([(port, placement, tap)]);
        let (presence, devices) = (vec![(host, true)], vec![(host, list)]);
        let applied = self.rig.store.revision;
        self.progress(Progress { applied, presence, devices, ..Progress::default() });
    }

    fn progress(&mut self, progress: Progress) {
        self.rig.feed(0);
        self.rig.servers[0].cache.on_progress(0, &progress, self.rig.now);
    }

    /// The events that are due, to which Nova gives this answer.
    fn answer(&mut self, status: Option<u16>) -> Vec<(EventName, Delivery)> {
        self.rig.feed(0);
        let (notifier, now) = (&mut self.notifier, self.rig.now);
        notifier.observe(self.rig.servers[0].cache.view(), now);
        let due = notifier.due(9, now);
        due.iter().map(|event| (event.name, notifier.on_answer(event, status, now))).collect()
    }

    fn told(&mut self) -> Vec<EventName> {
        let told = self.answer(Some(200)).into_iter().map(|(name, _)| name).collect();
        self.notifier.cleanup().iter().for_each(|cleanup| drop(self.rig.store.commit(cleanup)));
        told
    }

    fn restart(&mut self, unix_seconds: u64) {
        self.rig.servers[0] = self.rig.boot(0);
        self.notifier = Notifier::new(77, unix_seconds);
    }

    fn record(&mut self) -> Port {
        self.rig.feed(0);
        let tenant = self.rig.servers[0].cache.view().tenant(self.port.tenant).unwrap();
        tenant.get::<Port>(self.port.id).unwrap().clone()
    }

    /// The status of a request about one binding.
    fn on_binding(&mut self, method: &str, rest: &str) -> u16 {
        let path = format!("{}/bindings/{rest}", self.path);
        self.rig.run(0, write("admin", method, &path, Value::Null, None)).response.status
    }

    fn prepare(&mut self, host: &str) -> Option<Generation> {
        let bindings = format!("{}/bindings", self.path);
        self.rig.call("admin", "POST", &bindings, json!({"binding": {"host": host}}));
        self.record().object.prepared.map(|it| it.generation)
    }

    /// Its guest has gone to `host-1`, and Nova has not said so.
    fn moved() -> Self {
        let mut vm = Self::running();
        let during = vm.prepare("host-1");
        vm.report_sighting("host-1", Some((1, true)), during);
        vm.report("host-0", None);
        vm
    }

    /// Its host after this long, and whether a move is still prepared.
    fn after(&mut self, seconds: u32) -> (String, bool) {
        for _ in 0..seconds {
            self.rig.keep_up();
            self.rig.pass(1_000);
            self.progress(Progress { applied: self.rig.store.revision, ..Progress::default() });
        }
        let port = self.record();
        assert_eq!(port.object.binding.unwrap().host.id, self.rig.agent(&port.active.host));
        (port.active.host, port.object.prepared.is_some())
    }

    fn add_floating_ip(&mut self) -> String {
        let floating = json!({"floating_network_id": self.rig.public, "port_id": self.port.uuid()});
        self.rig.create("a", "floatingip", floating)
    }

    fn saved_events(&self) -> usize {
        self.rig.store.snapshot().globals.iter().filter(|(key, _)| key.starts_with("nova/")).count()
    }
}

#[test]
fn nova_hears_of_each_device_that_a_vm_takes_or_leaves() {
    let mut vm = Vm::bound();
    for (tap, events) in [
        (None, &[][..]),
        (Some((1, false)), &[]),
        (Some((1, true)), &[Plugged]),
        (Some((1, true)), &[]),
        // A rebuild, so quick that no report shows the port without a device.
        (Some((2, true)), &[Plugged]),
        (Some((2, false)), &[Unplugged]),
        (None, &[]),
    ] {
        vm.report("host-0", tap);
        assert_eq!(vm.told(), events, "{tap:?}");
    }
    assert_eq!(vm.saved_events(), 0);
}

#[test]
fn a_move_is_announced_once_its_old_host_knows_of_it_and_its_new_host_has_the_device() {
    let mut vm = Vm::running();
    let bindings = format!("{}/bindings", vm.path);
    vm.rig.call("admin", "POST", &bindings, json!({"binding": {"host": "host-1"}}));
    vm.report("host-1", None);
    assert_eq!(vm.told(), NOTHING);
    vm.report("host-1", Some((1, false)));
    assert_eq!(vm.told(), NOTHING, "the old host has yet to hear of the move");
    vm.report("host-0", Some((1, true)));
    assert_eq!(vm.told(), [Plugged]);

    vm.edit(json!({"binding:profile": {"migrating_to": "host-1"}}));
    assert_eq!(vm.told(), [Plugged], "no host needs that edit");
    vm.report("host-1", Some((1, true)));
    assert_eq!(vm.told(), NOTHING);

    vm.rig.call("admin", "PUT", &format!("{bindings}/host-1/activate"), json!({}));
    assert_eq!(vm.told(), NOTHING);
    vm.report("host-0", None);
    assert_eq!(vm.told(), NOTHING);
    vm.report("host-1", Some((1, true)));
    assert_eq!(vm.told(), [Plugged]);
}

#[test]
fn a_host_that_is_out_of_touch_for_a_while_causes_events_only_for_what_changed() {
    for (tap, events) in [(Some((1, true)), &[][..]), (None, &[Unplugged])] {
        let mut vm = Vm::running();
        let presence = vec![(vm.rig.agent("host-0"), false)];
        vm.progress(Progress { presence, ..Progress::default() });
        assert_eq!(vm.told(), NOTHING);
        vm.report("host-0", tap);
        assert_eq!(vm.told(), events);
    }
}

#[test]
fn a_server_that_starts_repeats_only_the_recent_plugs() {
    for (unix_seconds, events) in [(1300, &[Plugged][..]), (9000, &[])] {
        let mut vm = Vm::running();
        vm.restart(unix_seconds);
        assert_eq!(vm.told(), NOTHING);
        vm.report("host-0", Some((1, true)));
        assert_eq!(vm.told(), events);
        vm.report("host-0", None);
        assert_eq!(vm.told(), [Unplugged]);
    }
}

#[test]
fn nova_hears_of_changes_to_what_it_caches() {
    let mut vm = Vm::running();
    let floating = vm.add_floating_ip();
    assert_eq!(vm.told(), [Changed]);
    vm.rig.call("a", "DELETE", &format!("floatingips/{floating}"), Value::Null);
    assert_eq!(vm.told(), [Changed]);
    vm.edit(json!({"fixed_ips": [{"ip_address": "10.9.9.9"}]}));
    assert_eq!(vm.told(), [Changed]);
    vm.edit(json!({"name": "other"}));
    assert_eq!((vm.told(), vm.saved_events()), (vec![], 0));
}

#[test]
fn nova_hears_of_a_port_of_hardware_as_soon_as_it_is_bound() {
    let mut vm = Vm::running();
    vm.progress(Progress { format: meshgate_model::Format::FIFTH, ..Progress::default() });
    let flat = json!({"provider:network_type": "flat", "provider:physical_network": "cable", "port_security_enabled": false});
    let network = vm.rig.make("admin", "network", flat);
    let mut port = json!({"network_id": network, "binding:vnic_type": "direct", "device_id": SERVER, "device_owner": "compute:nova"});
    vm.path = format!("ports/{}", vm.rig.make("admin", "port", port.clone()));
    assert_eq!(vm.told(), NOTHING);
    vm.edit(json!({"binding:host_id": "node"}));
    assert_eq!(vm.told(), [Plugged]);
    vm.edit(json!({"binding:host_id": "node", "name": "other"}));
    assert_eq!(vm.told(), NOTHING);
    let bindings = format!("{}/bindings", vm.path);
    vm.rig.call("admin", "POST", &bindings, json!({"binding": {"host": "next"}}));
    assert_eq!(vm.told(), [Plugged]);
    vm.edit(json!({"binding:host_id": ""}));
    assert_eq!(vm.told(), [Unplugged]);
    let subnet = json!({"network_id": network, "cidr": "192.0.2.0/24", "ip_version": 4});
    let subnet = vm.rig.make("admin", "subnet", subnet);
    vm.edit(json!({"binding:host_id": "node"}));
    vm.edit(json!({"fixed_ips": [{"subnet_id": subnet}]}));
    assert_eq!(vm.told(), [Plugged, Changed], "an edit has replaced the plug");
    port["binding:host_id"] = json!("node");
    vm.rig.make("admin", "port", port);
    assert_eq!((vm.told(), vm.saved_events()), (vec![Plugged], 0));
}

#[test]
fn a_deletion_outlives_the_server_that_saved_it() {
    let mut vm = Vm::running();
    vm.rig.call("a", "DELETE", &vm.path, Value::Null);
    vm.restart(9000);
    assert_eq!(vm.told(), NOTHING);
    vm.rig.pass(2000);
    assert_eq!((vm.told(), vm.saved_events()), (vec![Deleted], 0));
}

#[test]
fn cleaning_up_after_one_event_spares_a_later_one() {
    let mut vm = Vm::running();
    vm.add_floating_ip();
    assert_eq!(vm.answer(Some(200)), [(Changed, Delivery::Sent)]);
    let late = vm.notifier.cleanup().unwrap();
    vm.rig.call("a", "DELETE", &vm.path, Value::Null);
    vm.rig.store.commit(&late);
    assert_eq!(vm.told(), [Deleted]);
}

#[test]
fn without_a_nova_saved_events_expire() {
    let mut vm = Vm::bound();
    vm.add_floating_ip();
    for (wait, left) in [(3500, 1), (200, 0)] {
        vm.rig.feed(0);
        vm.rig.now += Duration::from_secs(wait);
        vm.rig.pass(50);
        vm.rig.keep_up();
        assert_eq!(vm.saved_events(), left);
    }
}

#[test]
fn an_event_is_repeated_until_nova_takes_it_or_has_no_use_for_it() {
    let mut vm = Vm::bound();
    for (status, delivery) in [
        (None, Delivery::Failed),
        (Some(503), Delivery::Failed),
        (Some(403), Delivery::Refused),
        (Some(404), Delivery::Refused),
        (Some(422), Delivery::Refused),
        (Some(200), Delivery::Sent),
    ] {
        vm.rig.now += Duration::from_secs(16);
        vm.report("host-0", Some((1, true)));
        assert_eq!(vm.answer(status), [(Plugged, delivery)]);
        assert_eq!(vm.told(), NOTHING);
    }
    vm.report("host-0", None);
    assert_eq!(vm.answer(Some(404)), [(Unplugged, Delivery::Obsolete)]);
}

#[test]
fn one_tenants_backlog_delays_neither_a_boot_nor_another_tenant() {
    let mut vm = Vm::bound();
    let (other, _) = vm.rig.routed_network("b");
    for (project, network, ports) in [("a", vm.network.clone(), 20), ("b", other, 20)] {
        for _ in 0..ports {
            let port =
                json!({"network_id": network, "device_id": SERVER, "device_owner": "compute:x"});
            let port = vm.rig.create(project, "port", port);
            vm.rig.call(project, "DELETE", &format!("ports/{port}"), Value::Null);
        }
    }
    vm.report("host-0", Some((1, true)));
    vm.notifier.observe(vm.rig.servers[0].cache.view(), vm.rig.now);
    let due = vm.notifier.due(3, vm.rig.now);
    assert_eq!(due[0].name, Plugged);
    assert_ne!(due[1].port.tenant, due[2].port.tenant);
}

/// The sweep deletes 1,000 a second at most, and a member can cause several times as many.
#[test]
fn a_tenant_cannot_save_more_events_than_its_limit() {
    let mut vm = Vm::bound();
    let network = vm.rig.create("b", "network", json!({}));
    let port = json!({"network_id": network, "device_id": SERVER, "device_owner": "compute:x"});
    for _ in 0..13 {
        let ports = vm.rig.call("b", "POST", "ports", json!({"ports": vec![&port; 1000]}));
        let delete = |port: &Value| {
            let path = format!("ports/{}", port["id"].as_str().unwrap());
            vm.rig.submit(0, write("b", "DELETE", &path, Value::Null, None))
        };
        let last = ports.as_array().unwrap().iter().map(delete).last().unwrap();
        vm.rig.finish(0, last);
        vm.rig.feed(0);
        vm.rig.pass(500);
    }
    assert!(vm.saved_events() <= 11_000, "{} are saved", vm.saved_events());
}

#[test]
fn a_port_that_gets_its_server_and_is_deleted_in_one_batch_saves_its_event() {
    let mut vm = Vm::bound();
    let network = vm.rig.create("b", "network", json!({}));
    let path = format!("ports/{}", vm.rig.create("b", "port", json!({"network_id": network})));
    let server = json!({"port": {"device_id": SERVER, "device_owner": "compute:x"}});
    vm.rig.submit(0, write("b", "PUT", &path, server, None));
    vm.rig.call("b", "DELETE", &path, Value::Null);
    vm.rig.feed(0);
    assert_eq!(vm.saved_events(), 1);
}

#[test]
fn an_import_that_deletes_a_port_does_not_have_nova_unplug_it() {
    let mut vm = Vm::bound();
    vm.rig.confirm(&GATEWAYS);
    vm.progress(Progress {
        format: meshgate_model::Formats::SUPPORTED.newest,
        ..Progress::default()
    });
    let [network, port] = [1, 2].map(|it| format!("00000000-0000-4000-8000-00000000000{it}"));
    let attributes = json!({"id": port, "network_id": network, "device_id": SERVER, "device_owner": "compute:nova"});
    for step in [
        json!({"put": {"kind": "networks", "attributes": {"id": network}}}),
        json!({"put": {"kind": "ports", "attributes": attributes}}),
        json!({"delete": port}),
    ] {
        assert_eq!(vm.rig.run(0, import("b", "b", json!([step]))).response.status, 204);
    }
    assert_eq!(vm.told(), NOTHING);
}

#[test]
fn no_plug_of_the_old_host_is_sent_while_a_move_waits_for_its_new_one() {
    let causes: [fn(&mut Vm); 3] = [
        |vm| {
            vm.prepare("host-1");
            vm.restart(1_000);
        },
        |vm| {
            vm.report("host-0", Some((2, true)));
            assert_eq!(vm.answer(None), [(Plugged, Delivery::Failed)]);
            vm.prepare("host-1");
            vm.rig.pass(2_000);
        },
        |vm| {
            vm.prepare("host-1");
            vm.edit(json!({"admin_state_up": false}));
            vm.told();
            vm.edit(json!({"admin_state_up": true}));
        },
    ];
    for (number, cause) in causes.into_iter().enumerate() {
        let mut vm = Vm::running();
        cause(&mut vm);
        vm.report("host-0", Some((1 + u32::from(number == 1), true)));
        assert!(!vm.told().contains(&Plugged), "case {number}");
        // A hard reboot beside a binding that was left over still gets its event.
        vm.report("host-0", Some((3, true)));
        assert_eq!(vm.told(), [Plugged], "case {number}");
    }
}

#[test]
fn a_move_that_nova_never_activates_is_recorded_and_nova_may_still_end_it_either_way() {
    for (method, rest, status, host) in
        [("PUT", "host-1/activate", 200, "host-1"), ("DELETE", "host-1", 204, "host-0")]
    {
        let mut vm = Vm::moved();
        let prepared = vm.record().object.prepared;
        assert_eq!(vm.after(10), ("host-0".into(), true));
        assert_eq!(vm.after(10), ("host-1".into(), false));
        assert_eq!(vm.record().object.binding, prepared);
        assert_eq!(vm.on_binding(method, rest), status);
        assert_eq!(vm.after(1), (host.into(), false));
        assert!(!vm.record().object.detail.unwrap().previous.is_empty());
    }
}

#[test]
fn preparing_the_next_move_does_not_call_off_one_that_has_happened() {
    for next in ["host-0", "third"] {
        let mut vm = Vm::moved();
        let like = vm.rig.servers[0].cache.view().host("host-0").unwrap().1.clone();
        let third = Host { name: "third".into(), tunnel: "10.9.9.9:6081".parse().unwrap(), ..like };
        vm.rig.run(0, plain(Work::Enrol(vec![third])));
        let prepared = vm.record().object.prepared;
        vm.prepare(next);
        assert_eq!(vm.record().object.binding, prepared);
        assert_eq!(vm.after(1), ("host-1".into(), true));
    }
}

#[test]
fn a_move_whose_guest_has_fallen_back_is_called_off_and_one_under_way_is_left_alone() {
    let mut vm = Vm::running();
    let during = vm.prepare("host-1");
    vm.report_sighting("host-1", Some((1, true)), during);
    assert_eq!(vm.after(30), ("host-0".into(), true), "both hypervisors still hold it");
    vm.report_sighting("host-0", Some((1, true)), during);
    assert_eq!(vm.after(1), ("host-0".into(), false));

    // What was said of that move ends no later one.
    vm.prepare("host-1");
    assert_eq!(vm.after(30), ("host-0".into(), true));
}

#[test]
fn a_move_to_a_host_that_is_gone_is_named_and_ends_when_the_port_is_bound_where_it_is() {
    let mut vm = Vm::running();
    vm.prepare("host-1");
    let now = vm.record().common.updated_at;
    let stuck = |later| vm.rig.servers[0].cache.view().stuck_moves(now + later).count();
    assert_eq!([stuck(60), stuck(300)], [0, 1]);
    vm.edit(json!({"binding:host_id": "host-0"}));
    assert_eq!(vm.after(0), ("host-0".into(), false));
}

#[test]
fn a_server_that_hears_no_relay_calls_off_no_move() {
    let mut vm = Vm::moved();
    vm.rig.servers[0].cache.on_link_lost(0);
    vm.rig.pass(20_000);
    vm.edit(json!({"binding:host_id": "host-0"}));
    assert!(vm.record().object.prepared.is_some());
}

#[test]
fn a_server_that_hears_no_relay_calls_no_running_vm_down() {
    let mut vm = Vm::running();
    vm.rig.servers[0].cache.on_link_lost(0);
    vm.rig.pass(20_000);
    assert_eq!(vm.rig.get("admin", &vm.path)["status"], "N/A");
    assert_eq!(vm.rig.get("admin", "agents?alive=false"), json!([]));
}

#[test]
fn a_server_that_hears_only_another_relay_calls_no_running_vm_down() {
    let mut vm = Vm::running();
    vm.rig.servers[0].cache.on_progress(1, &Progress::default(), vm.rig.now);
    vm.rig.servers[0].cache.on_link_lost(0);
    vm.rig.pass(20_000);
    assert_eq!(vm.rig.get("admin", &vm.path)["status"], "N/A");
}

#[test]
fn a_server_that_hears_only_another_relay_calls_off_no_move() {
    let mut vm = Vm::moved();
    vm.rig.servers[0].cache.on_progress(1, &Progress::default(), vm.rig.now);
    vm.rig.servers[0].cache.on_link_lost(0);
    vm.rig.pass(20_000);
    vm.edit(json!({"binding:host_id": "host-0"}));
    assert!(vm.record().object.prepared.is_some());
}

/// The server misses a relay, and sees `host` leave the one that it hears.
fn leave(vm: &mut Vm, host: &str, nobody_hears_more: bool) {
    vm.rig.servers[0].cache.expect_relays(2);
    for is_here in [true, false] {
        let presence = vec![(vm.rig.agent(host), is_here)];
        vm.progress(Progress { presence, nobody_hears_more, ..Progress::default() });
    }
    vm.rig.pass(20_000);
}

#[test]
fn a_host_that_leaves_for_a_relay_which_the_server_misses_is_not_called_down() {
    for (is_relay_dead, status) in [(false, "N/A"), (true, "DOWN")] {
        let mut vm = Vm::running();
        leave(&mut vm, "host-0", is_relay_dead);
        assert_eq!(vm.rig.get("admin", &vm.path)["status"], status);
    }
}

#[test]
fn a_server_that_starts_with_its_relays_calls_no_port_down_until_hosts_have_had_time_to_return() {
    let mut vm = Vm::running();
    vm.restart(0);
    vm.rig.servers[0].cache.expect_relays(1);
    let host = vm.rig.agent("host-0");
    for (presence, pause) in [(vec![], 2_000), (vec![(host, true)], 900)] {
        vm.progress(Progress { presence, ..Progress::default() });
        vm.rig.pass(pause);
        assert_eq!(vm.rig.get("admin", &vm.path)["status"], "N/A");
    }
    vm.rig.pass(100);
    assert_eq!(vm.rig.get("admin", &vm.path)["status"], "DOWN");
}

#[test]
fn a_move_to_a_host_that_has_left_is_called_off_only_if_nobody_hears_the_missing_relay() {
    for is_relay_dead in [false, true] {
        let mut vm = Vm::running();
        vm.prepare("host-1");
        leave(&mut vm, "host-1", is_relay_dead);
        vm.edit(json!({"binding:host_id": "host-0"}));
        assert_eq!(vm.record().object.prepared.is_none(), is_relay_dead);
    }
}

#[test]
fn a_move_that_has_happened_is_not_called_off_beside_a_relay_that_nobody_hears() {
    let mut vm = Vm::moved();
    leave(&mut vm, "host-1", true);
    vm.edit(json!({"binding:host_id": "host-0"}));
    assert!(vm.record().object.prepared.is_some());
}

/// The new host is dead, and the guest is off.
#[test]
fn a_move_to_a_dead_host_is_called_off_beside_a_dead_relay_although_the_guest_is_off() {
    let mut vm = Vm::running();
    vm.prepare("host-1");
    vm.report("host-0", None);
    leave(&mut vm, "host-1", true);
    vm.edit(json!({"binding:host_id": "host-0"}));
    let prepared = vm.record().object.prepared;
    meshgate_testkit::expect_failure("a-move-stays-prepared-beside-a-missing-relay", || {
        assert!(prepared.is_none())
    });
}

/// The relay that it hears has no other server, and so says that nobody hears more.
#[test]
fn a_host_that_leaves_for_a_server_which_shares_no_relay_with_this_one_is_not_called_down() {
    let mut vm = Vm::running();
    leave(&mut vm, "host-0", true);
    let status = vm.rig.get("admin", &vm.path)["status"].take();
    meshgate_testkit::expect_failure("api-servers-that-share-no-relay", || {
        assert_ne!(status, "DOWN")
    });
}

/// Each server sends each plug, so one that has fallen behind must not send it late.
#[test]
fn a_server_that_was_behind_sends_no_plug_from_before_the_move() {
    // Its link to the relays was down while the VM booted, or was rebooted.
    for mut vm in [Vm::bound(), Vm::running()] {
        vm.told();
        let presence = vec![(vm.rig.agent("host-0"), false)];
        vm.progress(Progress { presence, ..Progress::default() });
        vm.prepare("host-1");
        vm.told();
        vm.report("host-0", Some((2, true)));
        assert_eq!(vm.told(), NOTHING);
    }

    // It was frozen, and takes in the reboot and the move at one go.
    let mut vm = Vm::running();
    vm.report("host-0", Some((2, true)));
    vm.prepare("host-1");
    vm.report("host-0", Some((2, true)));
    assert_eq!(vm.told(), NOTHING);

    // It has a plug to repeat, and only the host has told it of the move.
    let mut vm = Vm::bound();
    vm.report("host-0", Some((1, true)));
    assert_eq!(vm.answer(None), [(Plugged, Delivery::Failed)]);
    let (host, now) = (vm.rig.agent("host-0"), vm.rig.now + Duration::from_secs(1));
    let cache = &mut vm.rig.servers[0].cache;
    let device = *cache.view().devices(host).unwrap().get(vm.port).unwrap();
    let placement = cache.view().version(vm.port.tenant).next(device.placement.epoch());
    let list = vm.starts.entry(host).or_default().list([(vm.port, placement, Some(device))]);
    let devices = vec![(host, list)];
    cache.on_progress(0, &Progress { devices, ..Progress::default() }, now);
    vm.notifier.observe(cache.view(), now);
    assert_eq!(vm.notifier.due(9, now), []);
}

#[test]
fn a_vm_that_is_started_beside_a_leftover_binding_gets_its_plug() {
    let mut vm = Vm::bound();
    vm.prepare("host-1");
    vm.report("host-0", None);
    vm.told();
    vm.report("host-0", Some((1, true)));
    assert_eq!(vm.told(), [Plugged]);
}

#[test]
fn deleting_the_old_binding_of_a_move_that_has_happened_records_it() {
    let mut vm = Vm::moved();
    let prepared = vm.record().object.prepared;
    assert_eq!(vm.on_binding("DELETE", "host-0"), 204);
    assert_eq!(vm.record().object.binding, prepared);
    assert_eq!(vm.on_binding("PUT", "host-1/activate"), 200);
}

#[test]
fn deleting_an_unclaimed_binding_never_leads_to_the_host_of_another_move() {
    let mut vm = Vm::moved();
    let like = vm.rig.servers[0].cache.view().host("host-0").unwrap().1.clone();
    let third = Host { name: "third".into(), tunnel: "10.9.9.9:6081".parse().unwrap(), ..like };
    vm.rig.run(0, plain(Work::Enrol(vec![third])));
    let during = vm.prepare("third");
    vm.report_sighting("host-1", Some((1, true)), during);
    assert_eq!(vm.after(1), ("host-1".into(), false));
    assert_eq!(vm.on_binding("DELETE", "host-1"), 204);
    assert_eq!(vm.record().active.host, "");
}

#[test]
fn an_old_host_that_has_forgotten_a_move_ends_it_only_if_the_new_one_has_no_device() {
    for is_gone in [true, false] {
        let mut vm = Vm::running();
        let back_to = vm.prepare("host-1").map(|it| Generation(it.0 + 1));
        vm.report("host-1", Some((1, false)));
        vm.report_sighting("host-0", Some((1, true)), back_to);
        assert_eq!(vm.after(30), ("host-0".into(), true));
        if is_gone {
            let presence = vec![(vm.rig.agent("host-1"), false)];
            vm.progress(Progress { presence, ..Progress::default() });
            assert_eq!(vm.after(1), ("host-0".into(), true), "its agent may be restarting");
        } else {
            vm.report("host-1", None);
        }
        assert_eq!(vm.after(5), ("host-0".into(), false));
    }
}

#[test]
fn a_server_that_starts_repeats_the_plug_of_a_vm_that_was_started_beside_a_leftover_binding() {
    for is_started_after in [true, false] {
        let mut vm = Vm::bound();
        let (host, port) = (vm.rig.agent("host-0"), vm.port);
        let tap = Device { port, ifindex: 1, carrier: true, since: 1000, ..Device::default() };
        let mut starts = Starts::default();
        starts.list([(port, vm.record().object.placement(), (!is_started_after).then_some(tap))]);
        vm.prepare("host-1");
        let placement = vm.record().object.placement();
        starts.list([(port, placement, (!is_started_after).then_some(tap))]);
        starts.list([(port, placement, Some(tap))]);

        vm.restart(1_000);
        let devices = vec![(host, starts.list([(port, placement, Some(tap))]))];
        let (presence, applied) = (vec![(host, true)], vm.rig.store.revision);
        vm.progress(Progress { applied, presence, devices, ..Progress::default() });
        assert_eq!(vm.told().contains(&Plugged), is_started_after);
    }
}

/// What Nova is told of a VM that is started beside a leftover binding, while the API servers and its agent restart.
fn told_after_restarts(keeps_note: bool) -> Vec<EventName> {
    let mut vm = Vm::bound();
    vm.prepare("host-1");
    let (host, port) = (vm.rig.agent("host-0"), vm.port);
    let placement = vm.record().object.placement();
    let mut starts = Starts::default();
    starts.list([(port, placement, None)]);
    let note = starts.to_bytes();
    let mut starts = Starts::from_bytes(&note[..note.len() - usize::from(!keeps_note)]);
    vm.restart(1_000);
    let tap = Device { port, ifindex: 1, carrier: true, since: 1000, ..Device::default() };
    let devices = vec![(host, starts.list([(port, placement, Some(tap))]))];
    let (presence, applied) = (vec![(host, true)], vm.rig.store.revision);
    vm.progress(Progress { applied, presence, devices, ..Progress::default() });
    vm.told()
}

#[test]
fn a_vm_beside_a_leftover_binding_gets_its_plug_although_its_agent_restarts_too() {
    assert_eq!(told_after_restarts(true), [Plugged]);
}

#[test]
fn a_vm_beside_a_leftover_binding_gets_its_plug_although_its_agent_loses_its_note_too() {
    let told = told_after_restarts(false);
    meshgate_testkit::expect_failure("nova-times-out-beside-a-leftover-binding", || {
        assert_eq!(told, [Plugged])
    });
}

#[test]
fn an_old_host_that_loses_its_state_does_not_end_a_move_that_has_yet_to_begin() {
    let mut vm = Vm::running();
    vm.report("host-1", None);
    let back_to = vm.prepare("host-1").map(|it| Generation(it.0 + 1));
    vm.report_sighting("host-0", Some((1, true)), back_to);
    assert_eq!(vm.after(200), ("host-0".into(), true));
    assert_eq!(vm.after(120), ("host-0".into(), false), "Nova has given up by now");
}

#[test]
fn a_move_that_was_called_off_behind_novas_back_still_holds_back_the_old_hosts_plug() {
    let mut vm = Vm::running();
    let back_to = vm.prepare("host-1").map(|it| Generation(it.0 + 1));
    vm.report_sighting("host-0", Some((1, true)), back_to);
    assert_eq!(vm.after(5), ("host-0".into(), false));
    assert_eq!(vm.told(), NOTHING);
    // Nova still waits for the plug of a host that has no agent.
    vm.restart(1_000);
    vm.report("host-0", Some((1, true)));
    assert_eq!(vm.told(), NOTHING);
    vm.report("host-0", Some((2, true)));
    assert_eq!(vm.told(), [Plugged], "it has been started anew");
}

#[test]
fn a_move_that_has_begun_is_ended_at_once_for_a_guest_that_fell_back() {
    for loses_server in [false, true] {
        let mut vm = Vm::running();
        vm.report("host-1", None);
        let back_to = vm.prepare("host-1").map(|it| Generation(it.0 + 1));
        if loses_server {
            vm.restart(1_000);
        } else {
            vm.report("host-1", Some((1, true)));
        }
        vm.report("host-1", None);
        vm.report_sighting("host-0", Some((1, true)), back_to);
        assert_eq!(vm.after(5), ("host-0".into(), false), "{loses_server}");
    }
}

#[test]
fn a_move_that_is_tried_again_after_a_call_off_gets_only_the_new_hosts_plug() {
    let mut vm = Vm::running();
    let back_to = vm.prepare("host-1").map(|it| Generation(it.0 + 1));
    vm.report_sighting("host-0", Some((1, true)), back_to);
    assert_eq!(vm.after(5), ("host-0".into(), false));
    vm.rig.call(
        "admin",
        "DELETE",
        &format!("ports/{}/bindings/host-1", vm.port.uuid()),
        json!(null),
    );
    vm.prepare("host-1");
    vm.restart(1_000);
    vm.report("host-0", Some((1, true)));
    assert_eq!(vm.told(), NOTHING);
    vm.report("host-1", Some((1, false)));
    assert_eq!(vm.told(), [Plugged]);
}

#[test]
fn a_hypervisor_without_the_hook_gets_no_new_binding_and_keeps_those_that_it_has() {
    let set_hook_missing = |vm: &mut Vm, host| {
        let (host, mut list) = (vm.rig.agent(host), Devices::default());
        list.hook_missing = true;
        let (presence, devices) = (vec![(host, true)], vec![(host, list)]);
        vm.progress(Progress { presence, devices, ..Progress::default() });
    };
    let mut vm = Vm::running();
    set_hook_missing(&mut vm, "host-1");
    for (method, path, body) in [
        ("POST", format!("{}/bindings", vm.path), json!({"binding": {"host": "host-1"}})),
        ("PUT", vm.path.clone(), json!({"port": {"binding:host_id": "host-1"}})),
    ] {
        let refusal = vm.rig.run(0, write("admin", method, &path, body, None)).response;
        assert_eq!(refusal.status, 409);
        assert!(String::from_utf8_lossy(&refusal.body).contains("libvirt on host-1 runs without"));
    }

    vm.report("host-1", None);
    vm.prepare("host-1");
    ["host-0", "host-1"].into_iter().for_each(|host| set_hook_missing(&mut vm, host));
    assert_eq!(vm.on_binding("PUT", "host-1/activate"), 200);
    vm.edit(json!({"binding:host_id": "host-1"}));
    let back = json!({"port": {"binding:host_id": "host-0"}});
    assert_eq!(vm.rig.run(0, write("admin", "PUT", &vm.path, back, None)).response.status, 409);
}

#[test]
fn a_late_answer_ends_no_event_that_came_after_its_own() {
    let mut vm = Vm::bound();
    vm.report("host-0", Some((1, true)));
    vm.notifier.observe(vm.rig.servers[0].cache.view(), vm.rig.now);
    let first = vm.notifier.due(1, vm.rig.now)[0];
    vm.report("host-0", Some((2, true)));
    vm.notifier.observe(vm.rig.servers[0].cache.view(), vm.rig.now);
    vm.notifier.on_answer(&first, Some(200), vm.rig.now);
    assert_eq!(vm.told(), [Plugged]);
}

/// Nova says that of every server while the account lacks a role.
#[test]
fn a_404_makes_no_deletion_obsolete_while_its_server_runs() {
    let mut vm = Vm::running();
    let port =
        json!({"network_id": vm.network, "device_id": SERVER, "device_owner": "compute:nova"});
    for (is_stopped, delivery) in [(false, Delivery::Refused), (true, Delivery::Obsolete)] {
        let second = vm.rig.create("a", "port", port.clone());
        if is_stopped {
            vm.report("host-0", None);
        }
        vm.rig.now += Duration::from_secs(16);
        assert_eq!(vm.told().contains(&EventName::Deleted), is_stopped);
        vm.rig.call("a", "DELETE", &format!("ports/{second}"), Value::Null);
        assert_eq!(vm.answer(Some(404)), [(EventName::Deleted, delivery)]);
    }
}

#[test]
fn a_network_that_comes_up_plugs_its_running_ports_again() {
    let mut vm = Vm::running();
    let path = format!("networks/{}", vm.network);
    let steps = [
        (json!({"admin_state_up": false}), &[][..]),
        (json!({"admin_state_up": true}), &[Plugged]),
        (json!({"name": "other"}), &[]),
    ];
    for (edit, expected) in steps {
        vm.rig.call("admin", "PUT", &path, json!({"network": edit}));
        vm.report("host-0", Some((1, true)));
        assert_eq!(vm.told(), expected);
    }
}
