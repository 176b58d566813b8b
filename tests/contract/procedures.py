"""The recovery procedures of docs/operating/install.md, to the letter, and restores that are disturbed."""

import os
import re
import shutil
import signal
import subprocess
import time
import uuid

from cloud import POOL, WORK, Fault
from episodes import names_of_networks
from guests import Tenant
from lives import empty_store, hosts_agree, say
from linux import now, sh, wait_for
from restores import WRITERS
from run import RECOVERY_WITH_GAP, episode


def pause_writers(run):
    run.load.end(*WRITERS)


def resume_writers(run):
    for name in WRITERS:
        run.load.begin(name)
    time.sleep(5)


def guests_notice_nothing(run, promises, what):
    """No guest has moved, so from now until `over` is called, every connection must go on."""
    event = run.record.add("expect", promises=promises, why=what, series=[one.name for one in run.traffic.select()], within=5, until=now(), quiet=False)
    return lambda: event.update(until=now())


def force_start(cloud, name, flags=""):
    return cloud.command(f"force-start --member {cloud.nodes[name].ip}:2379 --credentials {WORK}/{name}/keys/credentials {cloud.fleet_flag()} {flags}")


def store_is_closed(run, what):
    for server in run.cloud.apis:
        run.fact([15, 20, 33], f"a read from {what}", run.api.call("GET", "/ports", who="nova", server=server).status, 503, 0)


@episode(80, hosts=4, key_lifetime=4)
def guide_member_gone_for_good(run):
    """A member is gone, and the other two reboot. They are forced, on current disks, so nothing may be lost. Later an empty third comes."""
    cloud = run.cloud
    over = guests_notice_nothing(run, [10, 28, 84], "a member was forced to start")
    gone = cloud.reboot("s0", "empty")
    run.writes_work(10)
    time.sleep(3)
    for fault in [cloud.reboot(name) for name in ("s1", "s2")]:
        fault.end()
    for name in ("s1", "s2"):
        if wait_for(lambda: "force-start" in cloud.health(name)[1], 10):
            force_start(cloud, name)
    run.fact([17], "writes resume within 70 s of force-start", run.writes_work(70), True)
    time.sleep(8)
    gone.end()
    run.store_recovers([17, 55], "After an empty replacement was started")
    time.sleep(8)
    over()


@episode(110, hosts=4, key_lifetime=4)
def guide_last_disk(run):
    """`force-start --alone` on a disk that has everything. The others come back empty, or against the guide with their disks."""
    cloud = run.cloud
    over = guests_notice_nothing(run, [10, 28, 84], "the store was rebuilt from one disk")
    for disk in run.random.sample(("empty", "intact"), 2):
        pause_writers(run)
        time.sleep(2)
        last, *others = run.random.sample(cloud.stores, 3)
        lost = [cloud.reboot(name, disk) for name in others]
        cloud.reboot(last).end()
        wait_for(lambda: "force-start" in cloud.health(last)[1], 20)
        run.record.add("alone", node=last)
        force_start(cloud, last, "--alone")
        run.fact([17], "writes resume within 70 s of force-start --alone", run.writes_work(70), True)
        resume_writers(run)
        if rebooted := run.random.random() < 0.5:
            cloud.reboot(last).end()
        for fault in lost:
            fault.end()
        if rebooted and wait_for(lambda: "most disks are empty" in cloud.health(last)[1], 5):  # its one disk may be old
            force_start(cloud, last, "--alone")
        run.store_recovers([17, 55], f"After the dropped members came back on {disk} disks", within=90)
    over()


@episode(150, hosts=4, key_lifetime=4)
def guide_all_disks(run):
    """All disks are lost, twice, and one backup is restored without `--epoch`. Later a member has its disk of the first store again."""
    cloud = run.cloud
    over = guests_notice_nothing(run, [10, 28, 84], "all store disks were lost and restored")
    span = cloud.backup()
    for forget in (False, True):
        time.sleep(8)
        if not forget:
            cloud.snapshot("s0")
        event = run.record.add("restore", backup=span, end=None)
        empty_store(cloud, forget)
        time.sleep(2)
        store_is_closed(run, "a wiped store")
        cloud.command(f"restore {WORK}/backup {cloud.rebuild_flags()}")
        event["end"] = now()
        run.store_recovers([59], "After a restore into a wiped store")
        run.fact([52], "the exit status of `meshgate wait` after a restore", cloud.command("wait", check=False).returncode, 0)
    time.sleep(5)
    for fault in [cloud.reboot(name, "old" if name == "s0" else "intact") for name in cloud.stores]:
        fault.end()
    run.store_recovers([17, 55], "After a power cut, with one disk from an earlier store")
    hosts_agree(run, cloud.hosts)
    over()


@episode(70, hosts=4, key_lifetime=4)
def guide_no_backup(run):
    """All disks are lost with no backup. A new tenant gets the addresses of the old ones, whose guests run on. One host hears of it late."""
    api, cloud, guests, load = run.api, run.cloud, run.guests, run.load
    time.sleep(8)
    pause_writers(run)
    old_ids = {call["tenant"] for call in list(run.record.events) if "tenant" in call}
    event = run.record.add("restore", backup=(0, 0), end=None)
    late = cloud.cut("h1", cloud.control)
    empty_store(cloud, forget=run.seed % 2)
    run.expect([10, 28], "the store is empty", hold=5)
    run.excuse(*run.traffic.select())
    cloud.command(f"new-epoch --epoch 1000 {cloud.rebuild_flags()}")
    wait_for(lambda: api.call("GET", "/networks").ok, 20)
    event["end"] = now()
    guests.public = api.create("admin", "network", **{"router:external": True})["id"]
    api.create("admin", "subnet", network_id=guests.public, cidr=POOL, ip_version=4, enable_dhcp=False)
    load.network = api.create("ledger", "network")["id"]
    api.create("ledger", "subnet", network_id=load.network, cidr="10.128.0.0/20", ip_version=4)
    run.store_recovers([17], "After a new epoch in an empty store")
    load.begin("write_ledger")
    time.sleep(8)
    late.end()
    time.sleep(cloud.hold_down)
    guests.tenants = [tenant := Tenant(api, "spare", guests.public)]
    load.teams = [team := [guests.create(tenant, 11 + i, host) for i, host in enumerate(cloud.hosts)]]
    new_ids = {call["tenant"] for call in list(run.record.events) if call.get("op") == "bind" and "tenant" in call and call["t"] > event["end"]}
    run.fact([31], "earlier tenants whose id the new one has", sorted(old_ids & new_ids), [])
    series = [run.traffic.start(guest, target, protocol, short=True) for guest in team[1:] for target in (team[0], run.outside) for protocol in ("udp", "tcp")]
    run.expect([17, 79], "new guests have booted after a new epoch in an empty store", series, within=20, hold=8)


@episode(110, hosts=4, key_lifetime=4)
def guide_store_went_back(run):
    """All disks are rolled back. The store must close, until the operator restores it or begins a new epoch."""
    cloud = run.cloud
    over = guests_notice_nothing(run, [10, 28, 84], "all store disks were rolled back")
    span, began = cloud.backup(), now() - 2
    frozen = [cloud.pause(name) for name in cloud.stores]
    for name in cloud.stores:
        cloud.snapshot(name)
    copied = (began, now())
    for fault in frozen:
        fault.end()
    time.sleep(12)
    restores = run.seed % 2
    rolled_back = [cloud.reboot(name, "old") for name in cloud.stores]
    rolled_back += [cloud.kill(name) for name in (cloud.relays + cloud.apis) * (run.seed // 2 % 2)]
    event = run.record.add("restore", backup=span if restores else copied, end=None)
    for fault in rolled_back:
        fault.end()
    for _ in range(20):
        store_is_closed(run, "a store that has gone back")
        time.sleep(0.5)
    cloud.command(f"{f'restore {WORK}/backup --replace' if restores else 'new-epoch'} {cloud.rebuild_flags()}")
    event["end"] = now()
    run.store_recovers([17, 59], "After a store that had gone back was opened")
    time.sleep(10)
    hosts_agree(run, cloud.hosts)
    over()


@episode(70, hosts=5, key_lifetime=4)
def guide_new_secret(run):
    """The secret is replaced. Hosts forward throughout, and the thief's certificates open nothing afterwards."""
    cloud = run.cloud
    over = guests_notice_nothing(run, [10, 28, 64, 96], "the secret was replaced")
    shutil.copytree(f"{WORK}/s0/keys/credentials", f"{WORK}/loot")
    sh(f"echo {uuid.uuid4().hex}{uuid.uuid4().hex} > {WORK}/secret")
    stopped = [cloud.kill(name) for name in cloud.apis + cloud.relays + cloud.stores]
    unheard = {name: Fault(cloud, "cut", name, lambda: None, others=cloud.control, way="by its certificate") for name in cloud.agents}
    for name in cloud.control:
        cloud.enrol(name)
    for fault in stopped:
        fault.end()
    run.store_recovers([17], "After the secret was replaced")
    stolen = cloud.command(f"backup {WORK}/stolen --store {cloud.addresses(cloud.stores, 2379)} --store-credentials {WORK}/loot", check=False)
    run.fact([57], "a certificate under the old secret reads the store", stolen.returncode == 0, False)
    for name in run.random.sample(cloud.agents, len(cloud.agents)):
        cloud.enrol(name)
        cloud.kill(name).end()
        unheard[name].end()
        time.sleep(2)
    time.sleep(10)
    run.fact([17], "`meshgate status` succeeds within 20 s", wait_for(lambda: cloud.command("status", check=False).returncode == 0, 20, 1), True)
    over()


@episode(70, key_lifetime=4)
def guide_names_used_again(run):
    """A host is evacuated, retired and enrolled again, and so is a gateway. A restore then brings back a backup from before."""
    cloud, guests = run.cloud, run.guests
    run.recovery = RECOVERY_WITH_GAP
    guest = run.guest("h4")
    series = run.call_out(guest)
    span = cloud.backup()
    guests.move(guest, "h5", "prepared")
    run.require(series)
    for name in ("h4", "g2"):
        down = cloud.kill(name)
        cloud.retire(name)
        cloud.enrol(name)
        down.end()
        run.fact([17], f"{name} is healthy within 30 s of its second enrolment", wait_for(lambda: cloud.healthy(name), 30), True)
    guests.move(guest, "h4", "prepared")
    run.expect([21, 80], "a guest moved to a host whose name was used again", series, within=8, hold=5)
    wiped = run.seed % 2
    event = run.record.add("restore", backup=span, end=None)
    unknown = [Fault(cloud, "cut", name, lambda: None, others=cloud.control, way="by being unknown") for name in ("h4", "g2") * wiped]
    if wiped:
        empty_store(cloud, forget=True)
    cloud.command(f"restore {WORK}/backup --replace --epoch 1000 {cloud.rebuild_flags() if wiped else cloud.store_flags()}")
    event["end"] = now()
    time.sleep(5)
    for fault in unknown:
        name = fault.event["node"]
        cloud.enrol(name)
        fault.end()
    run.store_recovers([59], "After a restore")
    guests.bind(guest, "h4")
    run.expect([17, 21], "a restore brought back a binding to a host's earlier self", [one for one in series if not one.short], within=20)
    run.excuse(*[one for one in series if not one.short])
    run.fact([17], "all agents are healthy within 30 s", wait_for(lambda: all(cloud.healthy(name) for name in cloud.agents), 30), True)
    say(cloud.command("status --all", check=False).stdout)


@episode(80, hosts=4)
def disturbed_restores(run):
    """Restores are killed, paused, raced by another, or lose the store's leader. Each takes effect whole or not at all, and says which."""
    cloud, api, dice = run.cloud, run.api, run.random
    over = guests_notice_nothing(run, [28, 84], "restores were disturbed")
    network = api.create("admin", "network", project_id="ballast")["id"]
    api.must("POST", "/ports?fields=id", {"ports": [{"network_id": network}] * 5000})
    backups, epochs = {}, iter(range(1000, 2000, 10))
    pause_writers(run)
    for file in ("one", "two"):
        api.create("spare", "network", name=file)
        backups[file] = (cloud.backup(file), names_of_networks(run))

    def begin(file, epoch):
        return subprocess.Popen(f"{cloud.bin}/meshgate restore {WORK}/{file} --replace --epoch {epoch} {cloud.store_flags()}".split())

    took = 0.5
    for how in ["nothing"] + dice.sample(["kill", "interrupt", "pause", "race", "kill leader", "pause leader"] * 2, 12):
        api.create("spare", "network", name=f"before {how} {now()}")
        before, leader, epoch = names_of_networks(run), cloud.leader(), next(epochs)
        event, began = run.record.add("restore", backup=backups["one"][0], end=None), now()
        running = {"one": begin("one", epoch)} | ({"two": begin("two", epoch)} if how == "race" else {})
        time.sleep(dice.uniform(0.1, 1) * took * (how != "nothing"))
        if how in ("kill", "interrupt", "pause"):
            running["one"].send_signal({"kill": signal.SIGKILL, "interrupt": signal.SIGINT, "pause": signal.SIGSTOP}[how])
        if how == "pause":  # another overtakes it
            running["two"] = begin("two", epoch + 5)
            running["two"].wait(90)
            running["one"].send_signal(signal.SIGCONT)
        if "leader" in how:
            fault = (cloud.kill if "kill" in how else cloud.pause)(leader)
            time.sleep(3)
            fault.end()
        statuses = {file: process.wait(90) for file, process in running.items()}
        took = now() - began if how == "nothing" else took
        time.sleep(1)
        event["end"] = now()
        run.store_recovers([17, 59], f"After a restore ({how})")
        say(f"restore, {how}: {statuses}")
        succeeded = [file for file, status in statuses.items() if status == 0]
        allowed = [backups[succeeded[-1]][1]] if succeeded else [before] + [backups["one"][1]] * (statuses["one"] < 0 or how == "interrupt")
        run.fact([20, 59], f"the networks after restores that ended with {statuses} ({how})", after := names_of_networks(run), *allowed)
        run.fact([59], "two restores into one epoch both succeed", how == "race" and len(succeeded) == 2, False)
        run.fact([59], "the ballast after a restore", len(api.must("GET", f"/ports?network_id={network}&fields=id")["ports"]), 5000)
        if after == before:
            run.record.events.remove(event)
    resume_writers(run)
    over()


@episode(70, hosts=4)
def damaged_member(run):
    """While a member is down, the names of saved ports change in its database. It returns, and another member dies."""
    cloud = run.cloud
    mark = "precious-data"
    for number in range(20):
        run.api.create("spare", "network", name=f"{mark}-{number}")
    names = names_of_networks(run)
    for fail in (cloud.kill, cloud.reboot):
        down = fail(victim := run.random.choice(cloud.stores))
        down.event["disk"] = "damaged"
        time.sleep(1)
        for folder, _, files in os.walk(f"{cloud.nodes[victim].disk}/data"):
            if "db" in files:
                with open(f"{folder}/db", "r+b") as file:
                    for found in re.finditer(mark.encode(), file.read()):
                        file.seek(found.start())
                        file.write(b"P")
        down.end()
        other = cloud.kill(run.random.choice([name for name in cloud.stores if name != victim]))
        for fault in [cloud.kill(name) for name in cloud.apis + cloud.relays]:
            fault.end()
        for _ in range(16):
            if (reply := run.api.call("GET", "/networks?project_id=spare")).ok:
                run.fact([15, 18, 55], "saved names, after a member's database was damaged", sorted(n["name"] for n in reply.body["networks"]), names)
            time.sleep(0.5)
        other.end()
        run.store_recovers([17, 55], "After a member's database was damaged", within=90)
        time.sleep(8)
