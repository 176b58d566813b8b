//! Everything loses power, and one of three store members stays dead.

use std::{
    collections::BTreeMap,
    fs,
    net::{Ipv4Addr, UdpSocket},
    path::PathBuf,
    process::Command,
    time::Duration,
};

use meshgate_client::Request;
use meshgate_launcher::Silence;
use meshgate_testkit::Receive;
use serde_json::{Value, json};

use crate::{
    cloud::{AGENTS, Cloud, SERVER},
    eventually,
    guest::Guest,
    reboots::{Log, gauge, power_off, saved_log},
    recovery::flag,
    tenant::{OPEN_PORT, Tenant, id},
};

const MEMBERS: [&str; 3] = ["store-0", "store-1", "store-2"];
const SERVERS: [&str; 4] = ["relay-0", "relay-1", "api-0", "api-1"];
const CLOSING_PORT: u16 = 7;

/// Two guests on different hosts, and a rule that admits [`CLOSING_PORT`].
struct Site {
    guests: [Guest; 2],
    rule: String,
    off: Vec<&'static str>,
    silences: BTreeMap<&'static str, Silence>,
    /// For members that start from now on.
    member_flags: &'static [&'static str],
    cloud: Cloud,
}

impl Site {
    fn start() -> Option<Self> {
        let cloud = Cloud::start_with(&["--store-replicas", "3"])?;
        let tenant = Tenant::new(&cloud, "a");
        let places = [("10.1.0.10", "host-0"), ("10.2.0.10", "host-1")];
        let guests = places.map(|(address, host)| tenant.boot(&cloud, address, host));
        let rule = json!({
            "security_group_id": tenant.group, "direction": "ingress", "protocol": "udp",
            "port_range_min": CLOSING_PORT, "port_range_max": CLOSING_PORT,
        });
        let rule = tenant.create(&cloud, "security_group_rule", rule);
        let rule = format!("/v2.0/security-group-rules/{}", id(&rule));
        let site = Self {
            guests,
            rule,
            off: Vec::new(),
            silences: BTreeMap::new(),
            member_flags: &[],
            cloud,
        };
        eventually("the rule admits", || site.passes(CLOSING_PORT));
        Some(site)
    }

    fn passes(&self, port: u16) -> bool {
        let bind = |port| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port));
        let [server, caller] = &self.guests;
        // Another test's child can hold a closed socket until it has started.
        let mut receiver = None;
        eventually("the port is free", || {
            receiver = server.inside(|| bind(port).ok());
            receiver.is_some()
        });
        let (receiver, sender) = (receiver.unwrap(), caller.inside(|| bind(0).unwrap()));
        receiver.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        (0..10).any(|_| {
            sender.send_to(b"hello", (server.address(), port)).unwrap();
            receiver.receive(&mut [0; 8]).is_ok()
        })
    }

    fn delete_rule(&self) {
        self.cloud.call(Request::delete(&self.rule));
        self.cloud.settle();
    }

    /// The guests run on, so that they need no DHCP to send.
    fn switch_off(&mut self, name: &'static str) {
        if self.off.contains(&name) {
            return;
        }
        self.off.push(name);
        if AGENTS.contains(&name) {
            saved_log(&self.cloud, name);
            return power_off(&mut self.cloud, name, Log::Kept);
        }
        self.cloud.kill(name);
        if MEMBERS.contains(&name) {
            let lock = fs::File::open(format!("{}/lock", flag(&self.cloud, name, "--dir")));
            lock.unwrap().lock().unwrap();
            fs::remove_dir_all(flag(&self.cloud, name, "--runtime-dir")).unwrap();
            let members = flag(&self.cloud, name, "--members");
            let address =
                members.split(',').find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
            self.silences.insert(name, Silence::at(address.unwrap().parse().unwrap()).unwrap());
        }
    }

    fn cut_power(&mut self) {
        MEMBERS.into_iter().chain(SERVERS).chain(AGENTS).for_each(|it| self.switch_off(it));
    }

    fn switch_on_all_but(&mut self, dead: &[&str]) {
        for name in self.off.extract_if(.., |it| !dead.contains(it)) {
            let flags = self.silences.remove(name).map_or(&[][..], |_| self.member_flags);
            self.cloud.restart_adding(name, |word| word, flags);
        }
    }

    /// Switches it off, and returns a function that puts its disk back to what it is now.
    fn take_image(&mut self, name: &'static str) -> impl Fn() + use<> {
        self.switch_off(name);
        let (dir, image) = (flag(&self.cloud, name, "--dir"), self.cloud.dir.path().join(name));
        let image = format!("{}.image", image.display());
        let copy = |from: &str, to: &str| {
            assert!(Command::new("cp").args(["-a", from, to]).status().unwrap().success());
        };
        copy(&dir, &image);
        move || {
            fs::remove_dir_all(&dir).unwrap();
            copy(&image, &dir);
        }
    }

    fn log(&self, name: &str) -> String {
        let path = self.cloud.dir.path().join(format!("logs/{name}-again.log"));
        fs::read_to_string(path).unwrap_or_default()
    }

    fn await_words(&self, name: &str, words: &str) {
        eventually(&format!("{name} says: {words}"), || self.log(name).contains(words));
    }

    fn await_traffic_without_the_rule(&self) {
        eventually("what is allowed gets through", || {
            let is_open = self.passes(OPEN_PORT);
            assert!(!self.passes(CLOSING_PORT), "the deleted rule is back");
            is_open
        });
    }

    /// Every write so far is there, and a new one reaches every agent in the first epoch.
    fn await_writes(&self) {
        let network = json!({"network": {"project_id": self.guests[0].port["project_id"]}});
        let write = || self.cloud.try_call(Request::post("/v2.0/networks", &network));
        eventually("writes are taken", || write().is_ok());
        self.cloud.settle();
        assert!(self.cloud.try_call(Request::get(&self.rule)).unwrap_err().contains("404"));
        self.await_traffic_without_the_rule();
        assert!(MEMBERS.iter().all(|it| !self.log(it).contains("epoch")));
    }

    fn give_up(&self, name: &str) -> (bool, String) {
        let members = flag(&self.cloud, "api-0", "--store");
        let credentials = flag(&self.cloud, "api-0", "--store-credentials");
        let mut command = Command::new(env!("CARGO_BIN_EXE_meshgate"));
        command.args(["give-up", name, "--member", members.split(',').next().unwrap()]);
        let output = command.args(["--credentials", &credentials]).output().unwrap();
        (output.status.success(), String::from_utf8_lossy(&output.stderr).into_owned())
    }
}

#[test]
fn with_the_word_in_advance_vms_talk_after_each_power_cut_beside_a_dead_member() {
    let Some(mut site) = Site::start() else { return };
    site.member_flags = &["--auto-give-up"];
    // So only one of the two that return has the deletion.
    site.switch_off("store-1");
    site.delete_rule();
    for dead in [&["store-2"][..], &["store-2", "relay-1", "api-1", "gateway-1"]] {
        site.cut_power();
        let ports: [Value; 2] = site.guests.each_ref().map(|it| it.port.clone());
        site.guests = ports.map(Guest::new);
        site.switch_on_all_but(dead);
        for guest in &site.guests {
            guest.add_booted_tap();
            guest.configure(&guest.device());
        }
        site.await_traffic_without_the_rule();
        eventually("a gateway serves", || gauge(&site.cloud, "gateway-0", "healthy") == 1);
        site.guests[0].exchange(SERVER, &site.cloud.internet);
        site.await_writes();
    }
    site.switch_on_all_but(&[]);
    site.await_writes();
}

#[test]
fn with_the_word_in_advance_vms_talk_although_one_member_has_kept_its_power() {
    let Some(mut site) = Site::start() else { return };
    site.member_flags = &["--auto-give-up"];
    site.switch_off("store-1");
    site.delete_rule();
    ["store-2"].into_iter().chain(SERVERS).chain(AGENTS).for_each(|it| site.switch_off(it));
    site.switch_on_all_but(&["store-2"]);
    site.await_traffic_without_the_rule();
    site.switch_on_all_but(&[]);
    site.await_writes();
}

#[test]
fn by_default_nothing_is_served_beside_a_dead_member_until_one_command_is_given() {
    let Some(mut site) = Site::start() else { return };
    let roll_back = site.take_image("store-0");
    site.switch_on_all_but(&[]);
    site.delete_rule();
    site.await_words("store-0", "serving");
    // With that one off, this write and all before it are on the other two.
    site.switch_off("store-0");
    site.await_writes();
    site.cut_power();
    roll_back();
    site.switch_on_all_but(&["store-2"]);
    site.await_words("store-0", "meshgate give-up store-2 --member");
    let says_so = || {
        site.cloud
            .try_call(Request::get("/meshgate/v1/status"))
            .is_ok_and(|it| it.to_string().contains("meshgate give-up store-2 --member"))
    };
    eventually("the status gives the command", says_so);
    (0..8).for_each(|_| assert!(!site.passes(CLOSING_PORT) && !site.passes(OPEN_PORT)));
    assert!(MEMBERS[..2].iter().all(|it| !site.log(it).contains("starting etcd")));

    assert!(site.give_up("store-1").1.contains("store-1 answers"));
    // On a busy machine the command may stop waiting before the log has been read, or before the election.
    eventually("the word is taken", || {
        let (has_leader, said) = site.give_up("store-2");
        has_leader || said.contains("no leader has been elected yet")
    });
    site.await_writes();
    site.switch_on_all_but(&[]);
    site.await_words("store-2", "serving");
}

/// Both hosts and one gateway have old disks too, and the API servers empty ones. So only the other gateway knows of the deletion.
#[test]
fn an_old_disk_beside_a_lagging_one_is_noticed_and_the_third_member_brings_the_write_back() {
    let Some(mut site) = Site::start() else { return };
    let roll_back = site.take_image("store-0");
    site.switch_on_all_but(&[]);
    site.await_words("store-0", "serving");
    let old = ["host-0", "host-1", "gateway-0"].map(|it| (it, saved_log(&site.cloud, it)));
    site.switch_off("store-1");
    site.delete_rule();
    site.cut_power();
    roll_back();
    for server in &SERVERS[2..] {
        let log = PathBuf::from(flag(&site.cloud, server, "--audit-log"));
        let beside = fs::read_dir(log.parent().unwrap()).unwrap().flatten();
        let notes =
            beside.filter(|it| it.file_name().to_string_lossy().starts_with(".meshgate-api-"));
        notes.for_each(|it| fs::remove_dir_all(it.path()).unwrap());
    }
    for (agent, log) in &old {
        fs::write(format!("{}/config.log", flag(&site.cloud, agent, "--dir")), log).unwrap();
    }
    site.switch_on_all_but(&["store-2", "host-2"]);
    site.await_words("store-0", "gateway-1 holds writes that the remaining members lack");
    (0..8).for_each(|_| assert!(!site.passes(CLOSING_PORT) && !site.passes(OPEN_PORT)));
    eventually("the word is refused", || {
        site.give_up("store-2").1.contains("one of their disks is old")
    });

    site.switch_on_all_but(&[]);
    site.await_writes();
}
