"""Reboots, dead machines, lost uplinks and restores."""

import time

from live.sandbox import SCRATCH

from .cloud import ask
from .lab import DNS_PORT, STORE_STARTS, scenario


def new_udp(lab, guest):
    """A query's socket, and one with a fixed port, as WireGuard or SIP has."""
    return [lab.call_out(guest, port=DNS_PORT), lab.call_out(guest, source=("", 51820))]


@scenario(45)
def host_loses_state(lab):
    tenant, (first, second, third) = lab.tenant("a"), lab.hosts
    guest, survivor = tenant.boot(first), tenant.boot(second)
    lab.established(*new_udp(lab, guest))
    streams = lab.established(*(lab.call_out(survivor) for _ in range(10)))

    def works(claim):
        since = guest.wait_until_active()
        lab.expect(claim, [*new_udp(lab, guest), lab.call_out(guest, "tcp")], 1, since)

    with lab.powered_off(first):
        time.sleep(4)  # A port keeps its status for 3 s.
    works("new UDP works within 1 s of ACTIVE after a reboot")

    with lab.powered_off(first):
        guest.bind(third)
        guest.power_on(third)
        works("new UDP works within 1 s of ACTIVE away from a dead host")

    with lab.state_lost(second):
        time.sleep(4)
    since = survivor.wait_until_active()
    claim = "a guest that kept running gets its UDP back within 1 s"
    lab.expect(claim, streams + new_udp(lab, survivor), 1, since)

    survivor.prepare(first)
    time.sleep(1.5)
    streams += lab.established(*(lab.call_out(survivor) for _ in range(10)))
    with lab.killed(second):
        survivor.resume_on(first)
        survivor.activate(first)
        claim = "UDP works within 1 s of a move from a silent host"
        lab.expect(claim, [*streams, lab.call_out(survivor, port=DNS_PORT)], 1)


@scenario(30)
def saved_guest(lab):
    """A guest is saved over its host's reboot, as libvirt-guests does. One gateway is slow.

    QEMU announces it before the agent is ready, so the first frame that the agent sees is IP.
    """
    guest, host = lab.tenant("a").boot(lab.hosts[0]), lab.hosts[0]
    lab.guests[0].power_off()  # The bystander's guest there.
    for gateway in lab.gateways * 2:
        streams = lab.established(*(lab.call_out(guest) for _ in range(5)))
        with lab.killed(host):
            guest.unplug(host)
            host.lose_memory()
            guest.resume_on(host)
        with lab.paused(gateway):
            time.sleep(0.7)
        lab.expect("a saved guest gets its UDP back", streams, 2)


@scenario(30)
def restore(lab):
    tenant, backup = lab.tenant("a"), SCRATCH / "backup"
    stayer, mover = tenant.boot(lab.hosts[0]), tenant.boot(lab.hosts[1])
    thief = lab.tenant("b").boot(lab.hosts[2])
    lab.cloud.on_store(f"backup {backup}")

    mover.bind(lab.hosts[2])
    mover.resume_on(lab.hosts[2])
    moved = lab.established(*(lab.call_out(mover) for _ in range(10)))
    latecomer = tenant.boot(lab.hosts[0])
    latecomer.claim()
    erased = lab.established(lab.call_in(latecomer), lab.call_out(latecomer))
    steady = lab.established(lab.call_out(stayer), lab.call_out(stayer, "tcp"))
    with lab.expecting("a restore does not interrupt an unchanged guest", steady, 1):
        lab.restore(backup, epoch=1000)
        lab.cloud.meshgate("wait")
        mover.resume_on(lab.hosts[1])
        probes = new_udp(lab, stayer) + new_udp(lab, mover) + moved
        lab.expect("UDP works within 1 s of a restore", probes, 1)
    with lab.barring("an address that a restore erased leads to nobody", erased):
        claim = "no address is granted just after a restore"
        lab.read(claim, latecomer.floating, thief.claim(latecomer.floating), False)
        time.sleep(1)


@scenario(25, api_flags="--hold-down-ms 4000")
def restore_gives_ports_to_another(lab):
    """Since the backup one guest has lost its NAT ports, and a second has been granted them."""
    tenant = lab.tenant("a")
    loser, user = tenant.boot(lab.hosts[0]), tenant.boot(lab.hosts[1])
    lab.cloud.on_store(f"backup {SCRATCH}/backup")
    for guest in (loser, user):
        guest.power_off()
        tenant.write("PUT", f"ports/{guest.port}", {"port": {"device_id": "another"}})
        guest.unbind(guest.machine)
        tenant.write("PUT", f"ports/{guest.port}", {"port": {"device_id": ""}})
    time.sleep(8)
    user.bind(user.machine)
    user.power_on(user.machine)
    user.wait_until_active()
    probes = lab.established(lab.call_out(user), lab.call_out(user, "tcp"))
    loser.power_on(loser.machine)
    lab.restore(SCRATCH / "backup", epoch=1000)
    lab.cloud.meshgate("wait")
    # Those connections end. Their server goes on answering them, and no answer may reach the other guest.
    probes[0].paused = True
    fresh = [lab.call_out(guest, protocol) for guest in (loser, user) for protocol in ("udp", "tcp")]
    with lab.expecting("both guests call out once the ports' quarantine is over", fresh, 4 + 3):
        for _ in range(100):
            lab.probes.push(probes[0])
            time.sleep(0.1)


@scenario(35, api_flags="--hold-down-ms 4000")
def restore_after_gateways_reboot(lab):
    """No gateway remembers what it carried before its reboot, but each was serving when the epoch began."""
    tenant = lab.tenant("a")
    old = tenant.boot(lab.hosts[0])
    lab.cloud.on_store(f"backup {SCRATCH}/backup")
    lab.established(lab.call_out(old, "tcp"))
    lab.reboot(*lab.gateways)
    lab.heal()
    lab.restore(SCRATCH / "backup", epoch=1000)
    lab.cloud.meshgate("wait")
    probes = [lab.call_out(old, protocol) for protocol in ("udp", "tcp")]
    with lab.expecting("an old guest calls out just after a restore", probes, 3):
        new = tenant.boot(lab.hosts[1])
        probes = [lab.call_out(new, protocol) for protocol in ("udp", "tcp")]
        lab.expect("a new guest calls out once the ports' quarantine is over", probes, 4 + 3)


@scenario(50, api_flags="--hold-down-ms 20000")
def restore_of_forgotten_ports(lab):
    """The backup has a guest on ports that were given up before the gateways rebooted."""
    tenant = lab.tenant("a")
    _, gone = tenant.boot(lab.hosts[0]), tenant.boot(lab.hosts[1])
    lab.cloud.on_store(f"backup {SCRATCH}/backup")
    tenant.write("DELETE", f"ports/{gone.port}")
    lab.cloud.meshgate("wait")
    time.sleep(2)
    lab.reboot(*lab.gateways)
    lab.heal()
    lab.restore(SCRATCH / "backup", epoch=1000)
    lab.cloud.meshgate("wait")
    gone.power_off()
    gone.power_on(gone.machine)
    early = lab.call_out(gone)
    time.sleep(8)
    lab.read("ports that no gateway has kept carry nothing", gone.name, early.seen_as, None)
    status = lab.cloud.meshgate("status")
    lab.read("status says that ports are in quarantine", "status", "QUARANTINE" in status.stdout, True)
    lab.expect("they carry once their quarantine is over", [lab.call_out(gone)], 12 + 3)


@scenario(20, api_flags="--hold-down-ms 1000")
def restore_returns_address(lab):
    """An address has changed tenants since the backup, and servers still answer the later one."""
    earlier, later = lab.tenant("a").boot(lab.hosts[0]), lab.tenant("b").boot(lab.hosts[1])
    earlier.claim()
    address = earlier.floating
    lab.cloud.on_store(f"backup {SCRATCH}/backup")
    earlier.release()
    while not later.claim(address):
        time.sleep(0.2)
    time.sleep(1)
    (call,) = lab.established(lab.call_out(later, source=("", 5000)))
    call.paused = True
    lab.set_hold_down(1000, 1_200_000)
    lab.restore(SCRATCH / "backup", epoch=1000)
    lab.cloud.meshgate("wait")
    earlier.tenant.allow("udp", 5000)
    with lab.barring("a restore brings no tenant another's replies", [call]):
        for _ in range(20):
            lab.probes.push(call)
            time.sleep(0.1)
    time.sleep(1)
    lab.set_hold_down(1_200_000, 1000)  # It would outlast the test.


@scenario(75, hosts=6)
def gateway_withdraws(lab):
    tenant, border = lab.tenant("a"), lab.cloud.border
    for bystander in lab.guests:  # What the outside repeats to them would show hosts the way.
        bystander.power_off()
    guests = [tenant.boot(host) for host in lab.hosts]
    probes = lab.established(*(lab.call_out(guest) for guest in guests))

    def says_why(gateway, fault):
        status, text = ask(gateway)
        lab.read(
            "/healthz says why a gateway is of no use", fault, [status, bool(text)], [503, True]
        )
        done = lab.cloud.meshgate("status")
        got = [done.returncode, f"PROBLEM: {gateway.name} is out of service: " in done.stdout]
        lab.read("status says why a gateway is of no use", fault, got, [1, True])

    faults = {
        "no route": lambda gateway: gateway.ip("route delete default"),
        "no carrier": lambda gateway: lab.outside.ip(f"link set {gateway.name} down"),
        "TUN down": lambda gateway: gateway.ip("link set meshgate0 down"),
        "no ARP": lambda gateway: lab.outside.ip(f"link set {gateway.name} arp off"),
    }
    for number, (fault, cause) in enumerate(faults.items()):
        gateway, other = lab.gateways[number % 2], lab.gateways[1 - number % 2]
        lab.note(f"{gateway.name}: {fault}")
        cause(gateway)
        border.force([other])
        lab.expect("hosts leave a gateway without an uplink within 1 s", probes, 1)
        says_why(gateway, fault)
        border.mend(gateway)
        border.force(None)
        lab.expect("a gateway returns without a gap", probes, 0.5)

    for gateway, mover in zip(lab.gateways, guests):
        with lab.cut(gateway, "relay"):
            time.sleep(1)
            calls = [lab.call_out(mover) for _ in range(10)]
            lab.established(*calls)
            old = mover.machine
            mover.bind(lab.hosts[-1])
            mover.resume_on(lab.hosts[-1])
            time.sleep(1)
            with lab.killed(old):
                newcomer = tenant.boot(lab.hosts[-2])
                calls += [lab.call_out(newcomer) for _ in range(10)]
                lab.expect("a gateway that is cut from the relays swallows nothing", calls, 1)
                says_why(gateway, "no relay")
        lab.heal()


@scenario(60)
def reboot_in_outage(lab):
    tenant, host = lab.tenant("a"), lab.hosts[0]
    guest, peer = tenant.boot(host), tenant.boot(lab.hosts[1])
    guest.claim()
    rule = tenant.allow("udp", 7001)
    time.sleep(1)
    host.copy_disk()
    tenant.write("DELETE", rule)
    lab.cloud.meshgate("wait")
    time.sleep(1)
    closed = [lab.call(peer, guest, port=7001), lab.call_in(guest, port=7001)]
    steady = lab.established(lab.call_out(peer), lab.call_out(peer, "tcp"))
    sheltered = tenant.boot(host)
    time.sleep(1)

    def reboot_host(claim, *others, disk="intact"):
        lab.reboot(host, *others, disk=disk)
        probes = [lab.call(peer, guest), lab.call_in(guest), *new_udp(lab, sheltered)]
        probes += [lab.call(guest, peer, "tcp"), lab.call_out(sheltered, "tcp")]
        lab.expect(claim, probes, 2, host.started)

    with lab.store_outage(), lab.barring("a deleted rule does not return with a reboot", closed):
        reboot_host("a host forwards within 2 s of a reboot without the store")
        reboot_host("so does one with an old disk", disk="old")
        reboot_host("so does one with an empty disk", disk="empty")
        lab.reboot(*lab.gateways)
        lab.expect("gateways forward within 2 s of a reboot without the store", steady, 2)
        reboot_host("so do a host and all gateways together", *lab.gateways)
        with lab.killed(lab.relays[0]):
            lab.reboot(host, *lab.gateways)
            calls = [lab.call(peer, guest), lab.call(guest, peer), lab.call_in(guest)]
            lab.expect_wait([host, *lab.gateways], calls)
    calls = [lab.call(peer, guest), lab.call_in(guest), lab.call_out(guest)]
    lab.expect("they forward within 2 s of the store's return", calls + steady, STORE_STARTS + 2)


@scenario(60, gateways=3, api_flags="--hold-down-ms 1000")
def gateway_with_old_disk(lab):
    """Its config has an address with the former owner, and the outside sends everything to it."""
    former, owner = lab.tenant("a").boot(lab.hosts[0]), lab.tenant("b").boot(lab.hosts[1])
    stale, *others = lab.gateways
    former.claim()
    address = former.floating
    lab.established(lab.call_in(former))[0].stopped = True
    time.sleep(1)
    stale.copy_disk()
    # The former owner's host never hears of the release, so it would take the packets.
    with lab.cut(former.machine, "relay"):
        former.release()
        while not owner.claim(address):
            time.sleep(0.2)
        probes = lab.established(*(lab.call_in(owner, every=0.01) for _ in range(3)))
        time.sleep(1)
        lab.cloud.border.force([stale])
        with lab.store_outage():
            lab.reboot(stale, disk="old")
            lab.expect("a gateway with an old disk catches up from the relays", probes, 2)
            with lab.killed(*lab.relays):
                lab.reboot(stale, disk="old")
                time.sleep(3)
                with lab.powered_off(*others):
                    time.sleep(3)
                time.sleep(3)
                with lab.powered_off(others[0], disk="empty"), lab.killed(others[1]):
                    pass
                time.sleep(3)
                claim = "a gateway whose log is behind stays out of service"
                lab.read(claim, stale.name, ask(stale)[0], 503)
    lab.heal()
    lab.expect("it serves again once the store is back", probes, 3)


def _member_stays_dead(lab, dead):
    """A rebooted disk may be old, and a dead member may hold what it has lost. So it must wait."""
    victims = lab.random.sample(lab.members, len(lab.members))
    for rebooted in (victims[-1:], victims[-2:-1], victims[dead:]):
        with lab.powered_off(*victims[:dead]):
            lab.expect("writes go on beside a dead member", [None], 5)
            lab.reboot(*rebooted)
            time.sleep(3)
            for member in rebooted:
                status, text = ask(member)
                advice = status, f"meshgate force-start --member {member.address}" in text
                claim = "a reboot beside a dead member waits, and says how to go on"
                lab.read(claim, member.name, list(advice), [503, True])
        lab.expect("writes resume within 5 s of the dead member's return", [None], 5)
        lab.heal()


@scenario(75)
def dead_member(lab):
    _member_stays_dead(lab, 1)


@scenario(75, members=5)
def two_dead_members(lab):
    _member_stays_dead(lab, 2)


@scenario(40)
def relays_restart(lab):
    """A small form of what the benchmarks do at 4,000 hosts."""
    tenant = lab.tenant("a")
    guests = [tenant.boot(host) for host in lab.hosts]
    network = tenant.api.create("network")["id"]
    tenant.api.create("subnet", network_id=network, cidr="10.2.0.0/16", ip_version=4)
    port = {"project_id": tenant.name, "network_id": network, "binding:host_id": "host-0"}

    def calls(number):
        for guest in guests:
            lab.probes.serve(guest, guest.address, number)
        return [lab.call(a, b, port=number) for a, b in zip(guests, guests[1:] + guests)]

    with lab.killed(*lab.relays):
        for _ in range(20):
            tenant.write("POST", "ports?fields=id", {"ports": [port] * 100})
        tenant.allow("udp", 7001)
    lab.expect("a backlog is applied within 3 s of the relays' return", calls(7001), 3)

    with lab.powered_off(lab.hosts[0]):
        tenant.allow("udp", 7002)
    with lab.expecting("a rebooted host catches up within 3 s amid elections", calls(7002), 3):
        for _ in range(4):
            with lab.paused_leader():
                time.sleep(1.5)
