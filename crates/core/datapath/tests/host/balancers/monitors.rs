//! Health checks, and the leases that choosers go by.

use std::collections::BTreeSet;

use meshgate_model::Monitor;

use super::*;

/// A TCP monitor checks every second. Two failures take a member out, and one success brings it back.
pub(super) struct Monitored {
    pub site: Site,
    /// The members whose port is closed.
    pub closed: BTreeSet<usize>,
    /// This member answers its checks only once it is no longer named here.
    hung: Option<usize>,
}

impl Monitored {
    pub fn new(members: usize, closed: impl IntoIterator<Item = usize>) -> Self {
        let mut site = Site::new(false, members);
        site.world.diverts =
            |to, frame| to != Party::Outside && frame[34..36] >= 60_000_u16.to_be_bytes()[..];
        let monitor = Monitor {
            pool: site.pool,
            up: true,
            protocol: 6,
            delay_s: 1,
            timeout_s: 1,
            rise: 1,
            fall: 2,
            ..Default::default()
        };
        site.world.edit(|cloud| cloud.add(0, Object::Monitor(monitor)));
        site.world.store_down = true;
        let mut monitored = Self { site, closed: closed.into_iter().collect(), hung: None };
        monitored.wait(100);
        monitored
    }

    pub fn edit_monitor(&mut self, edit: impl Fn(&mut Monitor)) {
        self.site.world.edit(|cloud| {
            for object in cloud.objects(TenantId(1)).values_mut() {
                if let Object::Monitor(monitor) = object {
                    edit(monitor);
                }
            }
        });
    }

    /// Its second member is a backup.
    pub fn with_backup() -> Self {
        let mut it = Self::new(2, []);
        it.site.edit_member(1, |member| member.is_backup = true);
        it
    }

    /// The guests answer their checks meanwhile.
    pub fn wait(&mut self, millis: u64) {
        let Site { world, members, .. } = &mut self.site;
        for _ in 0..millis / 10 {
            world.wait(10);
            world
                .gateways
                .iter_mut()
                .for_each(|it| it.gateway.on_timer(world.now, &mut it.outputs));
            for (to, frame) in std::mem::take(&mut world.diverted) {
                if self.hung.is_some_and(|at| to == members[at].1.into()) {
                    world.diverted.push((to, frame));
                    continue;
                }
                let check = Packet::parse([&frame[14..]]);
                let is_closed = self.closed.iter().any(|&at| to == members[at].1.into());
                if let Kind::Tcp(flags, sequence, _) = &check.kind
                    && flags == "S"
                {
                    let answer =
                        Kind::tcp(if is_closed { "AR" } else { "SA" }, 7, sequence.wrapping_add(1));
                    world.inject(to, &check.reply(answer).bytes());
                }
            }
            world.settle();
        }
    }

    /// Each caller sends so many SYNs. Gives how many each member gets within that time.
    fn syns(&mut self, count: usize, millis: u64) -> Vec<usize> {
        self.site.world.arrived.clear();
        for (from, to) in self.site.callers().repeat(count) {
            let syn = self.site.world.packet(from, to, Kind::tcp("S", 1, 0));
            self.site.world.inject(from, &syn.bytes());
            self.site.world.settle();
        }
        self.wait(millis);
        let Site { world, members, .. } = &self.site;
        members
            .iter()
            .map(|it| world.arrived.iter().filter(|(to, ..)| *to == it.1.into()).count())
            .collect()
    }
}

#[test]
fn a_failed_member_gets_no_connection_after_its_monitors_time_and_comes_back() {
    let mut it = Monitored::new(2, []);
    assert!(!it.syns(10, 0).contains(&0));
    it.closed.insert(0);
    (0..21).for_each(|_| _ = it.syns(2, 100));
    assert_eq!(it.syns(10, 0), [0, 20]);
    it.closed.clear();
    it.wait(1_200);
    assert!(!it.syns(10, 0).contains(&0));
}

#[test]
fn a_host_that_lacks_a_tighter_monitor_gives_no_lease_by_the_last_one() {
    let mut it = Monitored::new(2, []);
    it.edit_monitor(|monitor| monitor.delay_s = 60);
    it.wait(2_000);
    it.site.world.cut(0, true);
    it.edit_monitor(|monitor| monitor.delay_s = 1);
    assert!(!it.syns(10, 100).contains(&0));
    it.site.world.cut(0, false);
    it.closed.insert(0);
    it.wait(4_000);
    assert_eq!(it.syns(10, 100), [0, 20]);
}

#[test]
fn a_member_that_a_first_check_has_brought_back_is_soon_used() {
    let mut it = Monitored::new(1, [0]);
    it.edit_monitor(|monitor| (monitor.delay_s, monitor.rise) = (30, 3));
    it.wait(2_000);
    assert_eq!(it.syns(1, 100), [0]);
    it.closed.clear();
    it.site.world.store_down = false;
    it.site.world.restart(0, Disk::Kept);
    it.wait(2_000);
    assert_eq!(it.syns(1, 100), [2]);
}

#[test]
fn a_dead_host_costs_a_quiet_chooser_a_short_wait_and_a_busy_one_none() {
    for is_busy in [false, true] {
        let mut it = Monitored::new(2, []);
        it.syns(10, 0);
        it.site.world.hosts[0].host = None;
        (0..21).for_each(|_| _ = it.syns(if is_busy { 5 } else { 0 }, 100));
        assert_eq!(it.syns(10, if is_busy { 0 } else { 250 }), [0, 20], "{is_busy}");
    }
}

#[test]
fn a_first_connection_finds_the_one_healthy_member_of_a_hundred() {
    let mut it = Monitored::new(100, (0..100).filter(|&at| at != 77));
    assert_eq!(it.syns(1, 0)[77], 2);
}

#[test]
fn an_idle_pool_sends_nothing_between_agents() {
    let mut it = Monitored::new(3, []);
    it.syns(5, 3_000);
    it.site.world.capture.clear();
    it.wait(5_000);
    assert!(
        it.site.world.capture.iter().all(|it| it.open().0.tenant == TenantId::FLEET)
            && it.site.world.count("health_checks") >= 3 * 8
    );
}

#[test]
fn a_member_is_checked_afresh_after_a_restart_and_on_its_new_host() {
    let mut it = Monitored::new(1, []);
    it.site.world.store_down = false;
    it.site.world.restart(0, Disk::Kept);
    assert_eq!(it.syns(1, 20), [2]);
    it.site.world.move_to(it.site.members[0].1, HOSTS - 1);
    it.wait(3_000);
    assert_eq!(it.syns(1, 20), [2]);
    it.closed.insert(0);
    it.wait(2_200);
    assert_eq!(it.syns(1, 20), [0]);
}

#[test]
fn a_chooser_that_has_missed_a_monitors_deletion_goes_on() {
    let mut it = Monitored::new(1, []);
    let world = &mut it.site.world;
    world.cut(HOSTS - 1, true);
    world.gateways.iter_mut().for_each(|it| it.is_cut = true);
    world
        .edit(|cloud| cloud.objects(TenantId(1)).retain(|_, it| !matches!(it, Object::Monitor(_))));
    it.wait(3_000);
    assert_eq!(it.syns(1, 0), [2]);
}

#[test]
fn a_gateway_that_has_missed_a_members_recovery_leaves_it_its_datagrams() {
    let mut it = Monitored::new(2, [0]);
    it.syns(10, 0);
    it.site.world.connect(Party::Outside, PUBLIC, UDP).unwrap();
    it.closed.clear();
    it.wait(1_200);
    let world = &mut it.site.world;
    for _ in 0..20 {
        let datagram = world.packet(Party::Outside, PUBLIC, Kind::Udp);
        world.arrived.clear();
        world.gateways[0].take_from_outside(&datagram.bytes(), world.now);
        assert_eq!(world.arrival().unwrap(), world.send(Party::Outside, &datagram).unwrap());
    }
}

#[test]
fn a_member_that_comes_back_to_its_host_at_once_is_checked_anew() {
    let mut monitored = Monitored::new(1, []);
    monitored.closed.insert(0);
    for host in [1, 0] {
        monitored.site.world.move_to(monitored.site.members[0].1, host);
        monitored.wait(50);
    }
    assert!(monitored.site.world.connect(Party::Outside, PUBLIC, TCP).is_none());
}

#[test]
fn a_repeated_syn_goes_to_no_member_that_has_failed_since_the_first() {
    let mut monitored = Monitored::new(1, []);
    let Site { world, client, .. } = &mut monitored.site;
    let (client, syn) = (*client, world.packet(*client, VIP, Kind::tcp("S", 1, 0)));
    assert!(world.send(client, &syn).is_some());
    monitored.closed.insert(0);
    monitored.wait(3_000);
    assert_eq!(monitored.site.world.send(client, &syn), None);
}

#[test]
fn a_late_verdict_on_a_members_last_port_gives_its_next_no_lease() {
    let mut monitored = Monitored::new(2, [1]);
    let site = &mut monitored.site;
    site.edit_member(1, |it| it.weight = 0);
    site.world.network = Box::new(|it| (usize::from(it.from != 0), false));
    let syn = site.world.packet(Party::Outside, PUBLIC, Kind::tcp("S", 1, 0));
    assert_eq!(site.world.send(Party::Outside, &syn), None);
    let at = site.world.capture.iter().rposition(|it| it.from == 0).unwrap();
    let (verdict, next) = (site.world.capture.remove(at), site.members[1].1);
    let address = site.world.cloud.address(next).into();
    site.edit_member(0, |it| {
        (it.port, it.address, it.protocol_port) = (Some(next.id), address, 81)
    });
    site.world.receive(verdict);
    assert_eq!(site.world.arrival(), None);
}

#[test]
fn a_host_that_has_lost_its_table_awaits_no_list_from_a_member_that_is_out() {
    let mut it = Monitored::new(2, []);
    let Site { world, client, .. } = &mut it.site;
    world.hosts[0].kill();
    world.store_down = false;
    world.restart(HOSTS - 1, Disk::Empty);
    let datagram = world.packet(*client, VIP, Kind::Udp);
    world.inject(*client, &datagram.bytes());
    it.wait(400);
    assert_eq!(it.site.world.arrival().unwrap().0, it.site.members[1].1.into());
}

#[test]
fn a_restarted_gateway_waits_for_no_answer_from_a_member_that_is_out() {
    let mut it = Monitored::new(2, []);
    let world = &mut it.site.world;
    world.hosts[0].kill();
    world.gateways[0].restart_with_record(world.now);
    world.publish();
    for _ in 0..10 {
        let datagram = world.packet(Party::Outside, PUBLIC, Kind::Udp);
        world.gateways[0].take_from_outside(&datagram.bytes(), world.now);
    }
    it.wait(300);
    let got = Vec::from_iter(it.site.world.arrived.iter().map(|it| it.0));
    assert_eq!(got, [it.site.members[1].1.into(); 10]);
}

#[test]
fn a_check_that_a_restarted_agent_has_no_device_for_is_no_failure() {
    for millis in [30, 1_200] {
        let mut it = Monitored::new(1, []);
        it.edit_monitor(|monitor| (monitor.delay_s, monitor.rise) = (5, 3));
        let world = &mut it.site.world;
        world.hosts[0].restart(Disk::Kept, world.now);
        world.hosts[0].hypervisor.has_news = false;
        world.wait(millis);
        world.diverted.clear();
        world.hosts[0].hypervisor.has_news = true;
        it.wait(1_500);
        assert_eq!(it.syns(1, 20), [2], "{millis}");
    }
}

#[test]
fn a_member_whose_vm_is_stopped_is_reported_as_failed() {
    let mut it = Monitored::new(1, []);
    it.hung = Some(0);
    it.site.world.hosts[0].hypervisor.end(it.site.members[0].1);
    it.site.world.restart(0, Disk::Kept);
    it.wait(3_100);
    assert!(!it.site.world.lost_ask.unwrap().health.unwrap().is_healthy);
}

#[test]
fn a_backup_gets_no_connection_once_the_member_is_back() {
    for is_host_dead in [false, true] {
        let mut it = Monitored::with_backup();
        match is_host_dead {
            true => it.site.world.hosts[0].kill(),
            false => _ = it.closed.insert(0),
        }
        it.wait(3_000);
        assert_eq!(it.syns(1, 300), [0, 2]);
        it.closed.clear();
        it.site.world.restart(0, Disk::Kept);
        it.wait(3_000);
        assert_eq!(it.syns(1, 20), [2, 0], "{is_host_dead}");
    }
}

#[test]
fn a_timeout_over_the_delay_does_not_slow_the_checks() {
    let mut it = Monitored::with_backup();
    it.edit_monitor(|monitor| (monitor.delay_s, monitor.timeout_s, monitor.fall) = (2, 5, 3));
    it.wait(100);
    it.hung = Some(0);
    (0..111).for_each(|_| _ = it.syns(1, 100));
    assert_eq!(it.syns(1, 20), [0, 2]);
}

#[test]
fn a_backup_gets_no_connection_during_a_healthy_members_slow_first_check() {
    for restarts in [false, true] {
        let mut it = Monitored::with_backup();
        it.site.edit_member(0, |member| member.is_healthy = Some(true));
        it.hung = Some(0);
        match restarts {
            true => it.site.world.restart(0, Disk::Kept),
            false => it.edit_monitor(|monitor| monitor.delay_s = 2),
        }
        assert_eq!(it.syns(1, 600)[1], 0, "{restarts}");
        it.hung = None;
        it.wait(20);
        assert_eq!(it.site.world.arrived.len(), 2, "they have waited");
    }
}

#[test]
fn a_host_that_returns_with_a_stopped_or_hung_vm_stops_no_other_member() {
    for is_stopped in [true, false] {
        let mut it = if is_stopped { Monitored::with_backup() } else { Monitored::new(2, []) };
        it.edit_monitor(|monitor| (monitor.delay_s, monitor.timeout_s) = (10, 10));
        it.wait(100);
        it.hung = Some(0);
        if is_stopped {
            it.site.world.hosts[0].hypervisor.end(it.site.members[0].1);
        }
        it.site.world.restart(0, Disk::Kept);
        assert_eq!(it.syns(10, 300), [0, 20], "{is_stopped}");
    }
}

#[test]
fn after_a_pause_a_backups_connection_waits_only_once_for_all_dead_hosts() {
    let mut it = Monitored::new(150, []);
    (2..150).step_by(3).for_each(|at| it.site.edit_member(at, |member| member.is_backup = true));
    (0..2).for_each(|host| it.site.world.hosts[host].kill());
    (0..60).for_each(|_| _ = it.syns(1, 100));
    for _ in 0..2 {
        it.wait(3_000);
        assert_eq!(it.syns(1, 300).iter().sum::<usize>(), 2);
    }
}

#[test]
fn an_edit_of_a_monitor_keeps_the_failures_so_far() {
    let mut it = Monitored::with_backup();
    it.edit_monitor(|monitor| (monitor.delay_s, monitor.fall) = (5, 3));
    it.wait(1_100);
    it.closed.insert(0);
    it.wait(12_000);
    it.edit_monitor(|monitor| monitor.rise = 2);
    it.wait(4_100);
    assert_eq!(it.syns(1, 20), [0, 2]);
}

#[test]
fn a_member_that_answers_only_every_third_check_does_not_come_back() {
    let mut it = Monitored::new(1, [0]);
    it.edit_monitor(|monitor| (monitor.timeout_s, monitor.rise, monitor.fall) = (5, 3, 3));
    it.closed.clear();
    for _ in 0..5 {
        it.hung = Some(0);
        it.wait(3_000);
        let checks = &mut it.site.world.diverted;
        checks.drain(..checks.len() - 1);
        it.hung = None;
        it.wait(10);
    }
    assert_eq!(it.syns(1, 0), [0]);
}

#[test]
fn a_member_on_a_cut_off_host_serves_until_its_own_rule_goes() {
    let mut it = Monitored::new(2, []);
    let other = it.site.world.vm(1, "10.0.1.9");
    it.site.world.cut(0, true);
    it.site.world.cloud.is_in_grace = true;
    it.site.world.edit(|cloud| cloud.port(other).binding = None);
    it.wait(5_000);
    let Site { world, client, .. } = &mut it.site;
    let opened = |world: &mut World| {
        [((*client).into(), VIP), (Party::Outside, PUBLIC)]
            .map(|(from, to)| (0..20).filter(|_| world.connect(from, to, TCP).is_some()).count())
    };
    assert_eq!(opened(world), [20; 2]);
    world.cloud.is_in_grace = false;
    world.edit(|cloud| cloud.delete(Cloud::INGRESS));
    assert_eq!(opened(world), [0; 2]);
}
