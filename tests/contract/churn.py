"""Episodes with hundreds of changes a second: in a storm of faults, and through power cuts."""

import collections
import functools
import itertools
import random
import time

from api import Api
from history import ended, saved
from limits import call, call_out
from linux import Incomplete, now, wait_for
from power import Disks
from run import RECOVERY_WITH_GAP, episode
from storms import Storm

RATE, SHORT_RATE = 400, 60  # changes a second, in all
WRITERS = 16
TALKS_WITHIN = 1.5  # seconds from ACTIVE, as in `bad_requests`
FINDS_A_RELAY = 2
STATUS_LAGS = 3  # seconds for which a port keeps its status after its host has left
ANCHORS, NEWCOMERS = "h4", "h5"  # the second has a tenant only while a new guest runs there


class BalancedApi(Api):
    """Avoids a server with a fault, as a load balancer would. Otherwise all writers would soon wait for the paused one."""

    def call(self, *call, server=None, **options):
        ill = {fault.event["node"] for fault in list(self.cloud.faults)}
        sound = [name for name in self.cloud.apis if name not in ill]
        return super().call(*call, server=server or random.choice(sound or self.cloud.apis), **options)


class Churn:
    """Makes and deletes ports and rules in the guests' own networks and groups, half of them in one tenant."""

    def __init__(self, run):
        self.run, self.load, self.api = run, run.load, BalancedApi(run.cloud)
        self.rate, self.rule_ports = SHORT_RATE if run.short else RATE, itertools.cycle(range(10000, 60000))
        self.rules = {tenant: self.listed_rules(tenant) for tenant in run.guests.tenants}
        self.anchors, self.projects = [run.guest(ANCHORS, tenant, 100) for tenant in run.guests.tenants], {}
        for tenant in run.guests.tenants:  # so that each port changes what a rule means
            rule = run.api.create(tenant.name, "security_group_rule", security_group_id=tenant.group, direction="ingress", description="churn",
                                  protocol="tcp", port_range_min=9000, port_range_max=9000, remote_group_id=tenant.group)
            self.rules[tenant].add(rule["id"])
            self.projects[tenant] = rule["project_id"]

    def begin(self):
        run, load = self.run, self.load
        load.end("read_ledger")
        load.reader, self.began = "admin", now()
        for server in run.cloud.apis:
            load.begin("read_ledger", server)
        for tenant in (run.red, run.red, run.green, run.blue) * (WRITERS // 4):
            load.begin("write", tenant, owner=self)
        for _ in range(1 if run.short else 3):
            load.begin("close_busy_gates", owner=self)

    def end(self, least_seconds):
        """The rate is judged over the seconds in which the store saved anything, but over no fewer than `least_seconds`."""
        run = self.run
        self.load.end("write", "close_busy_gates")
        for tenant, rules in self.rules.items():
            listed = self.listed_rules(tenant)
            run.fact([1, 15, 20], f"saved rules that {tenant.name} lacks, and others that it has", [sorted(rules - listed), sorted(listed - rules)], [[], []])
        writes = [it for it in list(run.record.events) if it["e"] == "call" and it["t"] > self.began and it["end"] and "version" in it and saved(it)]
        seconds = collections.Counter(int(it["end"]) for it in writes)
        print(f"{len(writes)} changes in {len(seconds)} s, and {max(seconds.values())} in the busiest second", flush=True)
        if len(writes) < self.rate / 4 * max(len(seconds), least_seconds) and not run.short:
            raise Incomplete(f"a control failed: only {len(writes)} changes were saved in {len(seconds)} s")

    def listed_rules(self, tenant):
        return {rule["id"] for rule in self.api.must("GET", "/security-group-rules?description=churn", who=tenant.name)["security_group_rules"]}

    def write(self, dice, tenant):
        """Each writer keeps a few ports and rules. So a freed address goes to another port, and mostly another host, at once."""
        insist, ports, rules, due = functools.partial(self.api.insist, book=tenant.name), [], [], now()
        while True:
            if dice.random() < 0.6:
                if len(ports) > 3:
                    port = ports.pop(dice.randrange(len(ports)))
                    insist("DELETE", f"/ports/{port['id']}", who=tenant.name, op="delete", names=[port["name"]])
                else:
                    ports += self.load.write_entry(
                        1, insist, "admin", network_id=dice.choice(tenant.networks), project_id=self.projects[tenant],
                        security_groups=[tenant.group], **{"binding:host_id": dice.choice([*self.load.hosts, ANCHORS])},
                    )
            elif len(rules) > 3:
                rule = rules.pop(dice.randrange(len(rules)))
                self.api.must("DELETE", f"/security-group-rules/{rule}", who=tenant.name, op="rule")
                self.rules[tenant].remove(rule)
            else:
                port = next(self.rule_ports)
                rules.append(self.api.create(
                    tenant.name, "security_group_rule", {"op": "rule"}, security_group_id=tenant.group, description="churn",
                    direction=dice.choice(("ingress", "egress")), protocol="udp", port_range_min=port, port_range_max=port,
                )["id"])
                self.rules[tenant].add(rules[-1])
            due = max(due + WRITERS / self.rate, now() - 1)
            yield max(0, due - now())

    def close_busy_gates(self, dice):
        """As the usual load's, but with packets so close together that their verdict is cached."""
        while True:
            source, target = dice.sample(dice.choice(self.load.teams + self.load.teams[:1])[:3], 2)
            gate = self.load.gate(source, target, dice.choice(("ingress", "egress")), every=0.08)
            gate.open()
            time.sleep(dice.uniform(0.5, 1.5))
            gate.close()
            for series in gate.probes:
                series.until = now() + 6
            yield dice.uniform(0.5, 1.5)

    def boot_guests(self, dice):
        """One guest after another boots, must talk once it is ACTIVE, and is deleted."""
        run = self.run
        for number in range(101, 250):  # above the writers' addresses
            anchor = dice.choice(self.anchors + self.anchors[:1])
            guest = run.guests.create(anchor.tenant, number, NEWCOMERS)
            is_active = wait_for(lambda guest=guest: run.guests.status(guest) == "ACTIVE", 60)
            run.timely([17, 48], "a new guest is ACTIVE within 60 s", is_active, True)
            since, inside = now(), call(run, guest, anchor, "udp tcp") + call(run, anchor, guest, "udp tcp")
            outside = call_out(run, guest, "udp tcp")
            run.excuse(*inside, *outside)
            run.works(inside + outside, TALKS_WITHIN + FINDS_A_RELAY + 0.5)
            self.expect_talk(inside, since, [])
            self.expect_talk(outside, since, run.cloud.gateways)
            run.guests.note_router_addresses()
            run.guests.delete(guest)
            yield 0.3

    def expect_talk(self, series, since, gateways):
        """Unless a fault has lately befallen an agent that they need, or more than one store member or relay."""
        cloud = self.run.cloud
        ill = {it["node"] for it in list(self.run.record.events) if it["e"] == "fault" and ended(it) > since - STATUS_LAGS}
        if not ill & {ANCHORS, NEWCOMERS, *gateways} and len(ill & {*cloud.stores}) <= 1 and len(ill & {*cloud.relays}) <= 1:
            within = TALKS_WITHIN + FINDS_A_RELAY * bool(ill & {*cloud.stores, *cloud.relays})
            self.run.record.add("expect", t=since, promises=[48], why="the port has just turned ACTIVE", series=[one.name for one in series], within=within, until=since)


@episode(125, key_lifetime=4, flags={"host": "--workers 3"})
def churn_storm(run):
    """Any node is killed, paused or cut off while tenants change as fast as they can, and guests boot and move."""
    churn = Churn(run)
    churn.begin()
    run.load.begin("boot_guests", owner=churn)
    run.expect([3, 100], "tenants change as fast as they can", hold=5)
    Storm(run, run.cloud.control + run.cloud.agents, disks=False).play(80)
    run.load.end("boot_guests")
    churn.end(now() - churn.began)


@episode(130, hosts=5)
def churn_through_power_cuts(run):
    """The site loses power amid those changes. The store's leader stays dead, and one of the other two members lags."""
    cloud = run.cloud
    run.recovery = RECOVERY_WITH_GAP
    disks, churn = Disks(run, cloud.stores + cloud.agents), Churn(run)
    churn.begin()
    for gives_up in (False, True):
        time.sleep(run.random.uniform(6, 9))
        dead = cloud.leader()
        lagging, current = run.random.sample([name for name in cloud.stores if name != dead], 2)
        lag = cloud.cut(lagging)
        time.sleep(run.random.uniform(2, 4))
        faults = disks.cut_power(cloud.control + cloud.agents)
        lag.end()
        for fault in run.random.sample(faults, len(faults)):
            if fault.event["node"] != dead:
                fault.end()
        member = cloud.nodes[current]
        wait_for(lambda member=member: "meshgate give-up" in cloud.health(member.name)[1], 20)
        run.fact([18, 56], "a write is saved by two members that have rebooted", bool(run.load.write_entry(1, run.api.call)), False)
        if gives_up:
            done = cloud.command(f"give-up {dead} --member {member.ip}:2379 --credentials {member.home}/keys/credentials", check=False)
            run.timely([56], "the exit status of `give-up`", done.returncode, 0)
            run.timely([56], "writes resume within 20 s of `give-up`", run.writes_work(20), True)
            run.expect([56], f"the site has had a power cut, {lagging} lags, and {dead} is given up", within=30, hold=3)
        cloud.heal()
        run.store_recovers([1, 17, 20, 56], "After the dead member returned")
    time.sleep(5)
    churn.end(2 * (6 + 2) + 5)  # the shortest sleeps above, in which the store has a majority
