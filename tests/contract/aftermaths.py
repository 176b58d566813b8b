"""What else may happen around a restore: moves that are under way, restarts before the repair, and NAT ports that have changed VMs."""

import time

from cloud import WORK
from incidents import PREVIOUS
from linux import Incomplete, now, wait_for
from lives import empty_store, say
from restores import grow_ranges
from run import RECOVERY_WITH_GAP, episode
from storms import Storm


def talk(run, guest):
    """Open connections of every kind."""
    peer = run.load.teams[0][0]
    run.require(series := run.call_out(guest)[:2] + [run.traffic.start(guest, peer, "tcp"), run.traffic.start(peer, guest, "tcp")])
    return series


def judge(run, promises, stories, within=15):
    for what, series in stories.items():
        run.expect(promises, what, series, within=within, wait=False)
    time.sleep(6)
    run.works(sum(stories.values(), []), within + 1)
    run.excuse(*sum(stories.values(), []))


def bind_where_it_runs(run, guest):
    """The guide: bind it to its host again, or activate the binding if the backup has that as prepared."""
    bindings = {one["host"]: one["status"] for one in run.api.must("GET", f"/ports/{guest.port}/bindings")["bindings"]}
    say(f"{guest.name} runs on {guest.host}, and has {bindings}")
    if bindings.get(guest.host) == "INACTIVE":
        run.api.must("PUT", f"/ports/{guest.port}/bindings/{guest.host}/activate", op="activate", key=guest.name, host=guest.host)
    elif guest.host not in bindings:
        run.guests.bind(guest, guest.host)
    for host in set(bindings) - {guest.host}:
        run.api.insist("DELETE", f"/ports/{guest.port}/bindings/{host}")
    guest.bound = guest.host


@episode(60, hosts=7)
def restore_amid_moves(run):
    """The backup, or the restore, falls between the steps of a live migration. No node fails."""
    cloud, guests = run.cloud, run.guests
    run.recovery = RECOVERY_WITH_GAP
    for host in ("h4", "h5", "h6") * (run.seed % 2):  # so that every host keeps the tenant
        run.guest(host)
    plots = {  # before the backup, before the restore, and just after it
        "was prepared at the backup, and then moved": ("prepare h5", "resume h5, activate h5", ""),
        "was prepared at the backup, and then stayed": ("prepare h5", "call_off h5", ""),
        "was prepared at the backup, and then moved twice": ("prepare h5", "resume h5, activate h5, prepare h6, resume h6, activate h6", ""),
        "had resumed at the backup, and then went back": ("prepare h5, resume h5", "resume h4, call_off h5", ""),
        "moved away and back after the backup": ("", "prepare h5, resume h5, activate h5, prepare h4, resume h4, activate h4", ""),
        "had resumed, unrecorded, at the restore": ("", "prepare h5, resume h5", ""),
        "was prepared at the restore, and stayed": ("", "prepare h5", ""),
        "was prepared at the restore, and resumed just after": ("", "prepare h5", "resume h5"),
    }
    cast = {plot: run.guest("h4") for plot in plots}
    stories = {f"after a restore, a guest that {plot} was bound where it runs": talk(run, guest) for plot, guest in cast.items()}

    def act(number):
        scripts = {cast[plot]: [step.split() for step in acts[number].split(", ") if step] for plot, acts in plots.items()}
        while any(scripts.values()):
            for guest, steps in scripts.items():
                if steps:
                    verb, host = steps.pop(0)
                    getattr(guests, verb.replace("resume", "resume_on"))(guest, host)
            time.sleep(1.5)

    act(0)
    cloud.backup()
    act(1)
    run.require(run.traffic.select())
    cloud.restore(1000)
    time.sleep(1)
    act(2)
    time.sleep(run.random.choice((0, 3)))
    for guest in cast.values():
        bind_where_it_runs(run, guest)
    judge(run, [17, 21], stories)


@episode(60, hosts=8)
def faults_before_the_repair(run):
    """A restore has erased moves. Before the guests are bound where they run, their agents restart, or their old hosts fail."""
    cloud, guests = run.cloud, run.guests
    run.recovery = RECOVERY_WITH_GAP
    for host in cloud.hosts[4:] * (run.seed % 2):  # so that every host keeps the tenant
        run.guest(host)
    plots = {"its agent restarted": ("h4", "h5"), "its old host rebooted": ("h6", "h4"), "its host was cut off over the restore and the repair": ("h4", "h7")}
    cast = {plot: run.guest(old) for plot, (old, _) in plots.items()}
    stories = {f"a restore erased a guest's move, {plot}, and it was bound where it runs": talk(run, guest) for plot, guest in cast.items()}
    cloud.backup()
    for plot, guest in cast.items():
        guests.move(guest, plots[plot][1], "prepared")
    run.require(run.traffic.select())
    cut = cloud.cut("h7", cloud.control)
    cloud.restore(1000)
    time.sleep(3)
    for fault in (cloud.kill("h5"), cloud.reboot("h6")):
        fault.end()
    time.sleep(4)
    for guest in cast.values():
        bind_where_it_runs(run, guest)
    time.sleep(2)
    cut.end()
    judge(run, [5, 17, 21], stories)


@episode(80, hosts=7, hold_down=6)
def restore_over_reused_ports(run):
    """Since the backup, VMs have gone and their NAT ports went to others. After the restore new VMs come, while servers answer the erased ones."""
    cloud, guests, traffic, api = run.cloud, run.guests, run.traffic, run.api
    run.recovery = RECOVERY_WITH_GAP
    grower, leavers = run.guest("h4"), [run.guest("h5") for _ in range(8)]
    cloud.backup()
    for guest in leavers:
        api.must("PUT", f"/ports/{guest.port}", {"port": {"binding:host_id": ""}})
    time.sleep(cloud.hold_down + 4)
    grown = grow_ranges(run, grower)
    erased = [run.guest("h6") for _ in range(4)]
    run.require(answered := [traffic.start(guest, run.outside) for guest in erased for _ in range(4)])
    traffic.stop(*answered)
    event = run.record.add("restore", backup=cloud.backed_up, end=None)
    if run.seed % 2:
        empty_store(cloud, forget=True)
    cloud.command(f"restore {WORK}/backup --replace --epoch 1000 {cloud.store_flags()}")
    event["end"] = now()
    end = now() + cloud.hold_down - 1
    newcomers = [guests.create(run.red, number, "h6") for number in (100, 101)]
    calls = [traffic.start(guest, run.outside, short=True, every=0.1, optional=True) for guest in leavers[:4] + newcomers]
    while now() < end:
        for series in answered + grown[:16]:
            traffic.push(series)
        time.sleep(0.1)
    run.expect([17], "new VMs call out after a restore", calls[-2:], within=20)
    traffic.stop(*calls)
    judge(run, [17, 84], {"a guest has stayed, on ports that the backup may give to another VM": grown})


@episode(200, hosts=4, key_lifetime=4, hold_down=5)
def restore_storm(run):
    """Backups fall amid moves and faults, and so do restores, which are repaired. On odd seeds agents lose files too."""
    cloud, dice = run.cloud, run.random
    run.recovery = RECOVERY_WITH_GAP
    storm, spans = Storm(run, cloud.agents + cloud.relays + cloud.apis[1:], disks=run.seed % 2), {}
    run.guests.share_saved = 0.5
    for number in range(4):
        run.load.begin_moves()
        time.sleep(dice.uniform(1, 3))
        spans[f"backup{number}"] = cloud.backup(f"backup{number}")
        storm.round()
        run.load.end("move_guests")
        storm.store_disk_spoilt = False
        faults = [storm.strike(name) for name in dice.sample(storm.nodes, dice.choice((1, 2, 3)))]
        cloud.backed_up = spans[file := dice.choice(list(spans))]
        cloud.restore(1000 + 10 * number, file)
        early = dice.sample(faults, dice.randint(0, len(faults)))
        time.sleep(dice.choice((0, 1, 4)))
        for fault in early:
            fault.end()
        for guest in run.guests.all:
            bind_where_it_runs(run, guest)
        time.sleep(dice.choice((0, 2)))
        cloud.heal()
        storm.replace_lost_connections()
        if not storm.losses:
            judged = run.traffic.select(lambda one: one.long_tcp)
            run.expect([17, 21], "a restore amid faults was repaired, and no host has lost a file", judged, within=20)
            for one in [one for one in judged if one.answered < now() - 15]:
                run.excuse(one)
                run.traffic.again(one)
        run.works(run.traffic.select(), 8)


def backup_of_previous_release(run):
    """The previous release takes a backup. The cloud is upgraded, but for some hosts, and lives on. Then that backup is restored."""
    cloud, guests = run.cloud, run.guests
    run.recovery = RECOVERY_WITH_GAP
    stayer, mover = run.guest("h4"), run.guest("h4")
    stories = {"a guest stayed through an upgrade and a restore": talk(run, stayer), "a guest moved between an upgrade and a restore": talk(run, mover)}
    span, cloud.bin = cloud.backup(), f"{cloud.project}/bin"
    for name in sorted(cloud.stores, key=cloud.leader().__eq__) + cloud.relays + cloud.apis + cloud.gateways + cloud.hosts[run.seed // 2 % 2 * 2 :]:
        down = cloud.kill(name)
        cloud.nodes[name].bin = cloud.bin
        down.end()
        if not wait_for(lambda: cloud.healthy(name), 30):
            raise Incomplete(f"{name} did not come back")
    time.sleep(3)
    guests.move(mover, "h5", "prepared")
    time.sleep(10)
    run.require(run.traffic.select())
    event = run.record.add("restore", backup=span, end=None)
    if run.seed % 2:
        empty_store(cloud, forget=True)
    cloud.command(f"restore {WORK}/backup --replace --epoch 1000 {cloud.store_flags()}")
    event["end"] = now()
    run.store_recovers([59, 65], "After the previous release's backup was restored")
    bind_where_it_runs(run, mover)
    judge(run, [17, 21, 65, 84], stories, within=20)


if PREVIOUS:
    episode(70, key_lifetime=4, programs=PREVIOUS)(backup_of_previous_release)
