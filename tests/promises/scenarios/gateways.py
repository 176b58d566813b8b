"""One gateway's fault, or all gateways' same fault, must not become an outage or a leak."""

import time
from contextlib import ExitStack

from live.sandbox import SCRATCH

from .cloud import SERVERS, ask
from .lab import STORE_STARTS, scenario

FLOWS = 20


def _out_and_in(lab, guest):
    """Enough flows that the border router sends some through each gateway."""
    return [call(guest) for call in (lab.call_out, lab.call_in) for _ in range(FLOWS)]


def _health(lab):
    return [ask(gateway)[0] for gateway in lab.gateways]


@scenario(50)
def gateway_loses_underlay(lab):
    tenant = lab.tenant("a")
    guest = tenant.boot(lab.hosts[0])
    guest.claim()
    probes = lab.established(*_out_and_in(lab, guest))
    first, second = lab.gateways

    for gateway, roles in ((first, ("relay", "host", "gateway")), (second, ("host",))):
        with lab.cut(gateway, *roles):
            lab.expect("a gateway that loses the underlay withdraws within 1 s", probes, 1)
            wanted = [503 if other is gateway else 200 for other in lab.gateways]
            lab.read("only the gateway that is cut off withdraws", roles, _health(lab), wanted)
        lab.expect("it returns without a gap", probes, 0.5)
        lab.heal()

    with lab.cut(first, "relay", "gateway"):
        time.sleep(1)
        newcomer = tenant.boot(lab.hosts[1])
        calls = [lab.call_out(newcomer) for _ in range(FLOWS)]
        lab.expect("a gateway that reaches only the hosts swallows nothing", calls, 1)
    lab.heal()

    # To the first gateway this looks like the last case, but for what the hosts can tell it.
    with lab.killed(second, *lab.relays):
        time.sleep(2)
        lab.read("the last gateway stays without a control plane", first.name, ask(first)[0], 200)


@scenario(25)
def gateways_lose_default_route(lab):
    """The servers stand for peering partners, to which each gateway has a route of its own."""
    guest = lab.tenant("a").boot(lab.hosts[0])
    guest.claim()
    for number, gateway in enumerate(lab.gateways):
        gateway.ip(f"route add {SERVERS[0]} via 172.31.{number}.1")
    probes = lab.established(*_out_and_in(lab, guest))
    with lab.expecting("peers are reached while no gateway has a default route", probes, 1):
        for gateway in lab.gateways:
            gateway.ip("route delete default")
        time.sleep(1)
        for _ in range(10):
            lab.read("if all gateways are equally bad, all stay", "no route", _health(lab), [200] * 2)
            time.sleep(0.2)
        lab.cloud.border.mend(lab.gateways[1])
        time.sleep(1)
        lab.read("one leaves when another recovers", "no route", _health(lab), [503, 200])
        lab.cloud.border.mend(lab.gateways[0])


def _reboot_beside_dead_relay(lab, disk):
    """Without the store and one relay, nobody can show that a gateway is current. Its peer may not."""
    guest = lab.tenant("a").boot(lab.hosts[0])
    guest.claim()
    probes = lab.established(*_out_and_in(lab, guest))
    first, second = lab.gateways
    time.sleep(1)
    with lab.store_outage(), lab.killed(lab.relays[0]):
        lab.reboot(first, disk=disk)
        lab.expect("the other gateway carries on", probes, 1)
        lab.read("the one that has rebooted waits", disk, _health(lab), [503, 200])
        lab.restart(first, second)
        lab.expect("a restart does not stop the other", probes, 1)
        lab.read("a restart does not end the wait", disk, _health(lab), [503, 200])
        lab.reboot(second)
        lab.expect_wait(lab.gateways, [lab.call_in(guest) for _ in range(FLOWS)])
    lab.expect("both serve once the store is back", probes, STORE_STARTS + 2)


@scenario(45)
def gateway_reboots_beside_dead_relay(lab):
    _reboot_beside_dead_relay(lab, "intact")


@scenario(45)
def empty_gateway_beside_dead_relay(lab):
    _reboot_beside_dead_relay(lab, "empty")


@scenario(40, api_flags="--hold-down-ms 1000")
def old_gateway_beside_lagging_one(lab):
    """A gateway confirms a release, comes back with an old disk, and hears only one that lags."""
    former, owner = lab.tenant("a").boot(lab.hosts[0]), lab.tenant("b").boot(lab.hosts[1])
    forgetful, lagging = lab.gateways
    former.claim()
    address = former.floating
    lab.established(lab.call_in(former))[0].stopped = True
    with lab.cut(former.machine, "relay"), ExitStack() as lag:
        lag.enter_context(lab.cut(lagging, "relay"))
        time.sleep(1.5)  # The bystander goes on writing, so the copy must be the later of the two.
        forgetful.copy_disk()
        former.release()
        time.sleep(2)
        with lab.cut(forgetful, "relay"):
            lab.reboot(forgetful, disk="old")
            time.sleep(3)
            claim = "no address is reused while a gateway in service lacks its release"
            lab.read(claim, address, owner.claim(address), False)
            lag.close()
            give_up = time.time() + 8
            while not (is_reused := owner.claim(address)) and time.time() < give_up:
                time.sleep(0.2)
            lab.read("it is reused once each gateway has confirmed that", address, is_reused, True)
            lab.cloud.border.force([forgetful])
            lab.expect_wait([forgetful], [lab.call_in(owner)] if is_reused else [])
            lab.cloud.border.force(None)
    while not is_reused and not owner.claim(address):
        time.sleep(0.2)
    lab.expect("the new owner is reached once that gateway has caught up", [lab.call_in(owner)], 3)


@scenario(90, api_flags="--hold-down-ms 1000")
def restore_then_gateways_reboot(lab):
    """An address has changed tenants since the backup, and servers still answer the later one."""
    earlier, later = lab.tenant("a").boot(lab.hosts[0]), lab.tenant("b").boot(lab.hosts[1])
    stayer = later.tenant.boot(lab.hosts[2])
    earlier.claim()
    earlier.tenant.allow("udp", 5000)
    address = earlier.floating
    time.sleep(1)
    lab.cloud.on_store(f"backup {SCRATCH}/backup")
    lab.gateways[0].copy_disk()
    earlier.release()
    while not later.claim(address):
        time.sleep(0.2)
    time.sleep(1)
    (call,) = lab.established(lab.call_out(later, source=("", 5000)))
    steady = lab.established(lab.call_out(stayer, "tcp"))
    call.paused = True
    lab.set_hold_down(1000, 1_200_000)

    def nothing_leaks(claim):
        with lab.barring(claim, [call]):
            for gateway in lab.gateways:
                lab.cloud.border.force([gateway])
                for _ in range(20):
                    lab.probes.push(call)
                    time.sleep(0.1)
        lab.cloud.border.force(None)

    with lab.powered_off(lab.gateways[0]):
        lab.restore(SCRATCH / "backup", epoch=1000)
    lab.expect("the gateway that ran through the restore carries on", steady, 2)
    nothing_leaks("a gateway that was off during a restore brings no tenant another's replies")
    for disk in ("old", "empty"):
        lab.reboot(lab.gateways[0], disk=disk)
        lab.expect("the other gateway carries on", steady, 2)
        nothing_leaks(f"nor does one with an {disk} disk")
    lab.reboot(*lab.gateways)
    nothing_leaks("nor do gateways that reboot after it")
    lab.expect("a gateway whose disk says what it has kept carries that", steady, 2)
    with lab.powered_off(*lab.gateways):
        lab.restore(SCRATCH / "backup", epoch=1010)
    nothing_leaks("nor do gateways that were all off during a restore")
    lab.set_hold_down(1_200_000, 1000)  # It would outlast the test.
