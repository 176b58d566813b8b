"""Agents' config disks and runtime folders that are full, read-only or stalled."""

import itertools
import threading
import time
from contextlib import ExitStack, contextmanager, suppress

from live.faults import together
from live.sandbox import sh

from .cloud import ask
from .lab import scenario

PROMISE = 3
FULL = "config disk full or read-only"
_PORTS = itertools.count(7001)


def mount(lab, agent, folder, ext4=False):
    """Moves a folder of an agent to a file system of its own, which only this run can see."""
    image, aside = (folder.with_suffix(suffix) for suffix in (".image", ".aside"))
    with lab.killed(agent):
        folder.rename(aside)
        folder.mkdir()
        if ext4:
            image.touch()
            sh(f"mkfs.ext4 -q -F {image} 16M")
            sh(f"mount -o loop {image} {folder}")
        else:
            sh(f"mount -t tmpfs -o size=256M tmpfs {folder}")
        sh(f"cp -a {aside}/. {folder}")
    lab.heal()


@contextmanager
def full(lab, folder):
    """Another program takes all its room, and soon any that is freed."""
    lab.note(f"{folder} is full")
    is_over = threading.Event()

    def fill():
        for size in (1 << 20, 1 << 10):
            with suppress(OSError):
                while True:
                    filler.write(bytes(size))

    def keep_filling():
        while not is_over.wait(0.01):
            fill()

    with open(folder / "filler", "wb", buffering=0) as filler:
        fill()
        thread = threading.Thread(target=keep_filling, daemon=True)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()
    (folder / "filler").unlink()


@contextmanager
def read_only(lab, folder):
    """As after an I/O error, which does not wait for open files to be closed."""
    lab.note(f"{folder} is read-only")
    sh(f"chattr -R +i {folder}")
    yield
    sh(f"chattr -R -i {folder}")


@contextmanager
def stalled(lab, folder):
    lab.note(f"{folder} is stalled")
    sh(f"fsfreeze --freeze {folder}")
    try:
        yield
    finally:
        sh(f"fsfreeze --unfreeze {folder}")


def grow_config(tenant, guest):
    """More changes than the last block of a log has room for, on the guest's host and on gateways."""
    for _ in range(40):
        guest.claim()
        guest.release()
        tenant.write("DELETE", tenant.allow("tcp", 9000))


def opened_port(lab, guest):
    """Returns a port that a new rule opens, and that rule."""
    port = next(_PORTS)
    lab.probes.serve(guest, guest.address, port)
    return port, guest.tenant.allow("udp", port)


def rule_comes_and_goes(lab, caller, guest, fault):
    port, rule = opened_port(lab, guest)
    lab.expect(f"a new rule applies within 3 s with {fault}", [lab.call(caller, guest, port=port)], 3)
    guest.tenant.write("DELETE", rule)
    time.sleep(PROMISE)
    closed = lab.call(caller, guest, port=port)
    with lab.barring(f"a deleted rule stops applying within 3 s with {fault}", [closed]):
        time.sleep(1)


def reports(lab, agent, gauge, problem, wanted=True):
    """Whether the agent's metrics and `meshgate status` show a problem, after a few seconds at most."""

    def look():
        done = lab.cloud.meshgate("status")
        lines = [line for line in done.stdout.splitlines() if line.startswith("PROBLEM: ")]
        has_line = any(problem in line and agent.name in line for line in lines)
        return [f"\nmeshgate_agent_{gauge} 1\n" in ask(agent, "/metrics")[1], has_line]

    give_up = time.time() + 6
    while (got := look()) != [wanted] * 2 and time.time() < give_up:
        time.sleep(0.2)
    claim = "metrics and status show a failing disk" if wanted else "a mended disk's alert ends"
    lab.read(claim, f"{agent.name}: {problem}", got, [wanted] * 2)


def _disk_refuses_writes(lab, fault, text):
    tenant, host = lab.tenant("a"), lab.hosts[0]
    agents = [host, *lab.gateways]
    for agent in agents:
        mount(lab, agent, agent.disk, ext4=True)
    guest, peer = tenant.boot(host), tenant.boot(lab.hosts[1])
    steady = [lab.call(peer, guest, "tcp"), lab.call_out(guest), lab.call_out(guest, "tcp")]
    lab.established(*steady)
    port, rule = opened_port(lab, guest)
    time.sleep(1)  # Until the disk has that rule.

    with together(fault(lab, agent.disk) for agent in agents):
        grow_config(tenant, guest)
        tenant.write("DELETE", rule)
        time.sleep(PROMISE)
        closed = [lab.call(peer, guest, port=port)]
        with lab.barring("a rule that only the stale disk has does not return", closed):
            lab.restart(*agents)
            lab.expect(f"agents forward after a restart with {text}", steady, 1)
            for agent in agents:
                reports(lab, agent, "config_disk_failed", FULL)
            rule_comes_and_goes(lab, peer, guest, text)
            with lab.killed(*lab.relays):
                lab.restart(*agents)
                lab.expect("so they do without any relay", steady, 1)
            lab.reboot(host)
            fresh = [lab.call(peer, guest), lab.call_out(guest), lab.call_out(guest, "tcp")]
            lab.expect(f"a host forwards after a reboot with {text}", fresh, 2, host.started)

    for agent in agents:
        reports(lab, agent, "config_disk_failed", FULL, wanted=False)
    with lab.store_outage():
        lab.reboot(host)
        claim = "a deleted rule stays deleted over a reboot on the mended disk"
        with lab.barring(claim, [lab.call(peer, guest, port=port)]):
            lab.expect(claim, [lab.call(peer, guest)], 2, host.started)


@scenario(60)
def config_disk_full(lab):
    _disk_refuses_writes(lab, full, "a full disk")


@scenario(60)
def config_disk_read_only(lab):
    _disk_refuses_writes(lab, read_only, "a read-only disk")


@scenario(25)
def stale_config_disk(lab):
    """A host's disk fills, a rule is deleted, and the host reboots with no relay to correct it."""
    tenant, host = lab.tenant("a"), lab.hosts[0]
    mount(lab, host, host.disk, ext4=True)
    guest, peer = tenant.boot(host), tenant.boot(lab.hosts[1])
    port, rule = opened_port(lab, guest)
    time.sleep(1)
    with ExitStack() as filled:
        filled.enter_context(full(lab, host.disk))
        grow_config(tenant, guest)
        tenant.write("DELETE", rule)
        time.sleep(PROMISE)
        with lab.store_outage(), lab.killed(*lab.relays):
            with lab.powered_off(host):
                filled.close()
            closed = [lab.call(peer, guest, port=port)]
            with lab.barring("a stale disk brings no deleted rule back", closed):
                time.sleep(4)


@scenario(45)
def config_disk_stalled(lab):
    tenant, host = lab.tenant("a"), lab.hosts[0]
    agents = [host, *lab.gateways]
    for agent in agents:
        mount(lab, agent, agent.disk, ext4=True)
    guest, peer = tenant.boot(host), tenant.boot(lab.hosts[1])
    steady = lab.established(lab.call(peer, guest), lab.call_out(guest), lab.call_out(guest, "tcp"))

    def works(fault):
        guest.claim()
        lab.expect(f"a new address works within 3 s with {fault}", [lab.call_in(guest)], PROMISE)
        guest.release()
        rule_comes_and_goes(lab, peer, guest, fault)
        for agent in agents:
            lab.read(f"/healthz answers with {fault}", agent.name, ask(agent)[0], 200)
            reports(lab, agent, "config_disk_stalled", "config disk stalled")

    with together(stalled(lab, agent.disk) for agent in agents):
        with lab.expecting("a stalled disk interrupts nothing", steady[:1] + [lab.call_out(peer)], 1):
            works("a stalled disk")
    for agent in agents:
        reports(lab, agent, "config_disk_stalled", "config disk stalled", wanted=False)

    for agent in agents:
        agent.kill()
    with together(stalled(lab, agent.disk) for agent in agents):
        for agent in agents:
            agent.start()
        works("a disk that was stalled at the start")


@scenario(35, api_flags="--hold-down-ms 1000")
def gateway_with_full_disk(lab):
    """An address changes tenants while the disk takes nothing. Then the gateway reboots on it."""
    former, owner = lab.tenant("a").boot(lab.hosts[0]), lab.tenant("b").boot(lab.hosts[1])
    gateway = lab.gateways[0]
    mount(lab, gateway, gateway.disk, ext4=True)
    former.claim()
    address = former.floating
    lab.established(lab.call_in(former))[0].stopped = True
    time.sleep(1)
    # The former owner's host never hears of the release, so it would take the packets.
    with full(lab, gateway.disk), lab.cut(former.machine, "relay"):
        grow_config(owner.tenant, owner)
        former.release()
        give_up = time.time() + 8
        while not owner.claim(address) and time.time() < give_up:
            time.sleep(0.2)
        lab.read("a full disk holds up no address", address, owner.floating, address)
        reports(lab, gateway, "config_disk_failed", FULL)
        lab.cloud.border.force([gateway])
        calls = lab.established(lab.call_in(owner, every=0.01))
        with lab.killed(*lab.relays):
            lab.reboot(gateway)
            lab.expect_wait([gateway], [lab.call_in(owner)])
        lab.expect("the gateway serves the new owner once a relay is back", calls, PROMISE)
        lab.cloud.border.force(None)
    reports(lab, gateway, "config_disk_failed", FULL, wanted=False)


@scenario(40)
def runtime_folder_full(lab):
    """The mapped tables need a page for each new flow, and the log for each few changes."""
    tenant, host = lab.tenant("a"), lab.hosts[0]
    agents = [host, *lab.gateways]
    for agent in agents:
        mount(lab, agent, agent.run)
    guest, peer = tenant.boot(host), tenant.boot(lab.hosts[1])
    probes = lab.established(lab.call(peer, guest, "tcp"), lab.call_out(guest))
    with together(full(lab, agent.run) for agent in agents):
        with lab.expecting("a full /run interrupts nothing", probes, 1):
            grow_config(tenant, peer)
            latecomer = tenant.boot(host)
            calls = [lab.call_out(latecomer, every=0.5) for _ in range(150)]
            lab.expect("new connections work with a full /run", calls, 1)
            rule_comes_and_goes(lab, peer, guest, "a full /run")
        for agent in agents:
            reports(lab, agent, "state_unsaved", "no room in")
    for agent in agents:
        reports(lab, agent, "state_unsaved", "no room in", wanted=False)
    with lab.killed(*lab.relays):
        lab.restart(*agents)
        lab.expect("once /run has room again, a restart loses nothing", probes + calls, 1)
    lab.heal()
    with together(full(lab, agent.run) for agent in agents):
        calls = [lab.call_out(guest, every=0.5) for _ in range(150)]
        time.sleep(1)
        lab.restart(*agents)
        fresh = [lab.call(peer, guest), lab.call_out(guest, "tcp")]
        lab.expect("agents forward after a restart with a full /run", fresh, PROMISE)
