"""Restores and forced starts as they come in life: long after the backup, under traffic, and with agents that do not hear of them."""

import subprocess
import time

from cloud import WORK
from linux import Incomplete, now, wait_for
from run import RECOVERY_WITH_GAP, episode
from storms import Storm

ADDRESS = "198.18.3.100"
START_OF_2026 = 1767225600
WRITERS = ("write_ledger", "count_up", "open_and_close_gates", "pass_address_round")


def grow_ranges(run, guest):
    """Fills the guest's first NAT range, and returns connections that it opened afterwards."""
    crowd = [run.traffic.start(guest, run.outside, short=True, every=0.02, optional=True) for _ in range(4)]
    time.sleep(5)
    run.traffic.stop(*crowd)
    run.require(series := [run.traffic.start(guest, run.outside, protocol, every=0.5) for protocol in ("udp",) * 16 + ("tcp",) * 4])
    return series


def steal(run, host, guest):
    """The host runs on out of the operator's reach, and is retired."""
    run.require([proof := run.traffic.start(guest, run.load.teams[0][1])])
    run.traffic.stop(proof)
    run.cloud.cut(host, run.cloud.control)
    run.cloud.retire(host, "--force")


def wipe_store(run):
    """The control machines are rebuilt, so relays and API servers forget what they have seen."""
    cloud = run.cloud
    for fault in [cloud.reboot(name, "empty") for name in cloud.stores] + [cloud.kill(name) for name in cloud.relays + cloud.apis]:
        fault.end()
    if not wait_for(lambda: all(cloud.healthy(name) for name in cloud.stores), 60):
        raise Incomplete("the empty store did not start")


def call_owner(run, owner):
    """From now on the address is that guest's, and whoever else gets these packets is a wrong receiver."""
    return [run.traffic.start(run.outside, owner, ip=ADDRESS, short=True, every=0.05)]


@episode(60, hosts=9, later=("h7", "h8"), key_lifetime=4, hold_down=8)
def restore_of_old_backup(run):
    """Since the backup, ranges have grown, keys have rotated, hosts have joined and guests have moved. One host misses the restore."""
    cloud, guests, traffic = run.cloud, run.guests, run.traffic
    busy, moved, unheard = run.guest("h4"), run.guest("h4"), run.guest("h6")
    cloud.backup()
    cloud.join("h7")
    grown, moving = grow_ranges(run, busy), run.call_out(moved)
    for host, how in (("h5", "prepared"), ("h7", "bound first")):
        guests.move(moved, host, how)
    staying = run.call_out(unheard)[:2] + [traffic.start(unheard, run.load.teams[0][0], protocol) for protocol in ("udp", "tcp")]
    run.require(staying + moving)
    time.sleep(8)
    cut = cloud.cut("h6", cloud.control)
    run.fact([59], "a restore without --replace into a store that is not empty succeeds",
             cloud.command(f"restore {WORK}/backup --epoch 999 {cloud.store_flags()}", check=False).returncode == 0, False)
    cloud.restore(1000)
    cloud.enrol("h7")  # which is harmless if the restore has kept it
    guests.bind(moved, "h7")
    run.expect([84], "a guest's ranges had grown since the backup", grown, within=8, wait=False)
    run.expect([17, 21], "a guest had moved twice since the backup, and was bound again where it runs", moving, within=15, wait=False)
    run.expect([28, 96], "a host misses a restore that comes after rotations", staying, within=5, hold=6, wait=False)
    cloud.join("h8")
    newcomer = guests.create(run.red, 99, "h8")
    run.expect([59, 79], "a guest boots on a host that joined after the restore", [traffic.start(newcomer, run.outside, short=True, every=0.02)], within=15)
    time.sleep(8)
    cut.end()
    run.excuse(*[one for one in grown + moving if one.long_tcp])


def restore_over_another_fleet(run, wiped):
    cloud, guests, traffic = run.cloud, run.guests, run.traffic
    run.recovery = RECOVERY_WITH_GAP
    former, later = run.guest("h4", run.red, 20), run.guest("h4", run.green, 20)
    loot = {"h5": run.guest("h5", run.red, 21), "h6": run.guest("h4", run.red, 22)}
    guests.take_over(former, ADDRESS)
    time.sleep(1)
    cloud.backup()
    cloud.join("h6", "h7", "g3")
    guests.move(loot["h6"], "h6", "bound first")
    guests.move(later, "h7", "bound first")
    guests.take_over(later, ADDRESS)
    run.require(calls := call_owner(run, later))
    traffic.stop(*calls)
    for host, guest in loot.items():
        steal(run, host, guest)
    time.sleep(8)

    if wiped:
        event = run.record.add("restore", backup=cloud.backed_up, end=None)
        faults = []
        wipe_store(run)
        for _ in range(10):
            reply = run.api.call("GET", "/ports", who="nova")
            run.fact([15, 20], "a wiped store tells Nova that there are no ports", reply.ok and not reply.body["ports"], False)
            time.sleep(0.5)
        cloud.command(f"restore {WORK}/backup --replace --epoch 1000 {cloud.rebuild_flags()}")
        event["end"] = now()
        run.store_recovers([59], "After a restore into a wiped store")
    else:
        faults = [cloud.cut(name, cloud.control) for name in ("h7", "g3")]
        cloud.restore(1000)
        run.epoch_is_closed("beside a cut-off gateway that the backup lacks", ["g3"], cloud.hold_down)
        run.let_epoch_open(faults)
    time.sleep(3.5 + cloud.hold_down)
    thefts = [traffic.start(guest, target, never=[63]) for guest in loot.values() for target in (run.load.teams[0][1], run.outside)]
    calls = call_owner(run, former)
    run.expect([], "a host that joined after the backup may not have heard of the restore", calls, hold=8)
    traffic.stop(*thefts)
    for host in loot:
        cloud.stop(host)
    for fault in faults:
        fault.end()
    run.expect([17, 59], "every agent can follow the restore, which gave the address back", calls, within=30)


@episode(100, hosts=8, gateways=4, later=("h6", "h7", "g3"), key_lifetime=4)
def restore_over_new_fleet(run):
    """Since the backup, hosts were stolen and retired, and an address went to another tenant on a new host and gateway. Those are cut off."""
    restore_over_another_fleet(run, wiped=False)


@episode(100, hosts=8, gateways=4, later=("h6", "h7", "g3"), key_lifetime=4)
def restore_into_wiped_store(run):
    """The same, but every store disk is lost. Only the operator's list says that there is a new host and gateway, and no stolen ones."""
    restore_over_another_fleet(run, wiped=True)


@episode(60, short=True)
def restore_beside_cut_off_gateway(run):
    """A restore takes an address back while a gateway hears no relay. The epoch opens when that gateway is back, or else retired."""
    cloud, guests, traffic = run.cloud, run.guests, run.traffic
    former, later = run.guest("h4", run.red, 20), run.guest("h5", run.green, 20)
    guests.take_over(former, ADDRESS)
    cloud.backup()
    for epoch, ending in ((1000, "is back"), (1010, "is retired")):
        guests.take_over(later, ADDRESS)
        run.require(calls := call_owner(run, later))
        traffic.stop(*calls)
        cut = cloud.cut("g2", cloud.control)
        run.expect([61, 90], "a gateway hears no relay", hold=2)
        cloud.restore(epoch)
        run.expect([28, 84], "a restore waits for a gateway", hold=3 * cloud.hold_down, wait=False)
        run.epoch_is_closed("beside a cut-off gateway", ["g2"], 3 * cloud.hold_down)
        if ending == "is retired":
            cloud.stop("g2")
            cloud.retire("g2")
        cut.end()
        run.fact([17, 59], f"writes resume within 10 s once the gateway {ending}", run.writes_work(10), True)
        run.expect([17, 59], f"the gateway {ending}, and the restore gave the address back", calls := call_owner(run, former), within=cloud.hold_down + 8, hold=2)
        traffic.stop(*calls)


@episode(70, hosts=4)
def wiped_store_stays_closed(run):
    """Every store disk is lost, and so is all that the relays and API servers knew. Nothing but a restore with the fleet opens the store."""
    cloud, api = run.cloud, run.api
    cloud.backup()
    event = run.record.add("restore", backup=cloud.backed_up, end=None)
    wipe_store(run)
    run.expect([10, 28], "the store is empty", hold=10, wait=False)
    time.sleep(2)
    enrolled = cloud.command(f"enrol h9 --role host --tunnel 10.0.4.99:6081 --out {WORK}/h9", check=False)
    run.fact([20, 59], "a wiped store enrols a host", enrolled.returncode == 0, False)
    for _ in range(5):
        time.sleep(1)
        for method, body in (("GET", None), ("POST", {"network": {}})):
            run.fact([15, 20, 59], f"a wiped store's answer to a {method}", api.call(method, "/networks", body).status, 503)
    for command in (f"restore {WORK}/backup --epoch 999", "new-epoch --epoch 999"):
        run.fact([59, 89], f"{command.split()[0]} opens a wiped store without the fleet", cloud.command(f"{command} {cloud.store_flags()}", check=False).returncode == 0, False)
    cloud.command(f"restore {WORK}/backup --epoch 1000 {cloud.rebuild_flags()}")
    event["end"] = now()
    run.store_recovers([17, 59], "After a restore into a wiped store")


@episode(90, hosts=4)
def restore_races_a_write(run):
    """A restore without --replace waits for its minute, and meanwhile an operator writes to the empty store."""
    cloud = run.cloud
    run.load.end(*WRITERS, "read_ledger")
    cloud.backup()
    event = run.record.add("restore", backup=cloud.backed_up, end=None)
    wipe_store(run)
    wait_for(lambda: run.api.call("GET", "/meshgate/v1/hosts").ok, 10)
    wait_for(lambda: time.time() % 60 < 52, 10)
    restore = subprocess.Popen(f"{cloud.bin}/meshgate restore {WORK}/backup {cloud.rebuild_flags()}".split())
    time.sleep(2)
    if not wait_for(lambda: run.api.call("POST", "/networks", {"network": {"name": "raced"}}).ok, 5, 0.5):
        print("the write was refused", flush=True)
    elif restore.wait(90) == 0:
        run.fact([1, 20], "a write that was saved during a restore without --replace is still there",
                 bool(run.api.must("GET", "/networks?name=raced")["networks"]), True)
    else:
        run.fact([20, 59], "networks after a restore that was refused", len(run.api.must("GET", "/networks")["networks"]), 1)
    if restore.wait(90):
        cloud.command(f"restore {WORK}/backup --replace --epoch {int(time.time() - START_OF_2026) // 60 + 2} {cloud.rebuild_flags()}")
    event["end"] = now()
    for name in WRITERS:
        run.load.begin(name)
    run.load.begin("read_ledger", "a0")
    time.sleep(6)


@episode(70)
def forced_start_on_lagging_disk(run):
    """One member misses a new rule and an address's new owner. The other disks are lost, and the operator does as the guide says."""
    cloud, guests, traffic = run.cloud, run.guests, run.traffic
    former, later = run.guest("h4", run.red, 20), run.guest("h5", run.green, 20)
    guests.take_over(former, ADDRESS)
    time.sleep(3)
    began = now() - 2  # it has all that was saved by then
    lagging = cloud.reboot("s0")
    lagged = (began, now())
    guests.take_over(later, ADDRESS)
    gate = run.load.gate(former, run.load.teams[0][0], "ingress")
    gate.open()
    run.require(gate.probes + (calls := call_owner(run, later)))
    traffic.stop(*gate.probes, *calls)
    lost = [cloud.reboot(name, "empty") for name in ("s1", "s2")]
    for fault in [cloud.kill(name) for name in cloud.relays + cloud.apis] + [lagging]:
        fault.end()
    wait_for(lambda: "force-start" in cloud.health("s0")[1], 20)
    event = run.record.add("restore", backup=lagged, end=None)
    cloud.command(f"force-start --alone --member {cloud.nodes['s0'].ip}:2379 --credentials {WORK}/s0/keys/credentials {cloud.fleet_flag()}")
    event["end"] = now()
    for fault in lost:
        fault.end()
    run.store_recovers([17], "After a forced start", within=120)
    run.fact([59], "the lagging disk has the rule", run.api.insist("GET", f"/security-group-rules/{gate.rule}").ok, False)
    for number in range(40):  # so that the tenant's count of changes passes the one that its hosts hold
        run.api.must("PUT", f"/security-groups/{run.red.group}", {"security_group": {"description": str(number)}}, "red")
    time.sleep(3.5)
    traffic.start(former, run.load.teams[0][0], port=gate.port, short=True, never=[12, 16, 24])
    run.expect([17], "a forced start gave the address back", call_owner(run, former), within=15, hold=5)


@episode(90, hosts=4, key_lifetime=4, hold_down=15)
def restore_after_many_moves(run):
    """Since the backup all guests have moved about, and some were unbound and booted anew. Nodes fail during the restore. No file is lost."""
    cloud, guests = run.cloud, run.guests
    run.recovery = RECOVERY_WITH_GAP
    cloud.backup()
    for team in run.load.teams:
        run.api.must("PUT", f"/ports/{team[1].port}", {"port": {"binding:host_id": ""}})
        guests.bind(team[1], host := run.random.choice(cloud.hosts))
        guests.boot(team[1], host)
    run.load.begin_moves()
    time.sleep(15)
    run.load.end("move_guests")
    run.require(run.traffic.select())
    storm = Storm(run, cloud.hosts + cloud.relays, disks=False)
    faults = [storm.strike(name) for name in run.random.sample(storm.nodes, 2)]
    cloud.restore(1000)
    time.sleep(2)
    for fault in faults:
        fault.end()
    for guest in guests.all:
        guests.bind(guest, guest.host)
    run.expect([17, 59], "after a restore every guest was bound where it runs", run.traffic.select(lambda one: one.short and one.protocol == "tcp"),
               within=10 + cloud.hold_down)
    run.load.begin_moves()
    time.sleep(10)
