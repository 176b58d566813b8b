"""One gateway's fault, or all gateways' same fault, must not become an outage or a leak."""

import time
from contextlib import ExitStack

from live.sandbox import SCRATCH

from .cloud import SERVERS, ask
from .lab import scenario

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


def _voucher_goes(lab, disk):
    """Without the store and one relay, only the other gateway can show that one is current."""
    guest = lab.tenant("a").boot(lab.hosts[0])
    guest.claim()
    probes = lab.established(*_out_and_in(lab, guest))
    first, second = lab.gateways
    time.sleep(1)
    with lab.store_outage(), lab.killed(lab.relays[0]):
        lab.reboot(first, disk=disk)
        time.sleep(3)
        with lab.powered_off(second):
            lab.expect("a gateway stays in service when its voucher dies", probes, 1)
            lab.restart(first)
            lab.expect("and when its own agent then restarts", probes, 1)
        lab.expect("the voucher's reboot stops nothing", probes, 1)
        lab.read("the two vouch for each other in turn", disk, _health(lab), [200, 200])
        lab.reboot(first, second)
        lab.expect("a disk that was vouched for counts at the next reboot", probes, 2)


@scenario(45)
def gateway_outlives_voucher(lab):
    _voucher_goes(lab, "intact")


@scenario(45)
def gateway_with_empty_disk_outlives_voucher(lab):
    _voucher_goes(lab, "empty")


@scenario(40, api_flags="--hold-down-ms 1000")
def voucher_is_behind(lab):
    """A gateway confirms a release, comes back with an old disk, and is vouched for by one that lags."""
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
            lab.read("a gateway that lags can vouch", forgetful.name, ask(forgetful)[0], 200)
            lag.close()
            time.sleep(5)
            claim = "no address is reused while a gateway in service lacks its release"
            is_reused = owner.claim(address)
            lab.read(claim, address, is_reused, False)
    while not is_reused and not owner.claim(address):
        time.sleep(0.2)
    lab.expect("it is reused once that gateway has caught up", [lab.call_in(owner)], 3)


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
    for api in lab.cloud.of("api"):  # From here on they have the usual hold-down.
        api.command = api.command.replace("--hold-down-ms 1000", "")
        lab.restart(api)
    time.sleep(1)

    def nothing_leaks(claim):
        with lab.barring(claim, [call]):
            for gateway in lab.gateways:
                lab.cloud.border.force([gateway])
                for _ in range(20):
                    lab.probes.push(call)
                    time.sleep(0.1)
        lab.cloud.border.force(None)

    with lab.powered_off(*lab.gateways):
        lab.restore(SCRATCH / "backup", epoch=1000)
    lab.expect("an unchanged address works after a restore and a reboot", steady, 2)
    nothing_leaks("gateways that were off during a restore bring no tenant another's replies")
    lab.reboot(*lab.gateways)
    lab.expect("an unchanged address works after a restore and a reboot", steady, 2)
    nothing_leaks("nor do gateways that reboot after it")
    for disk in ("old", "empty"):
        lab.reboot(lab.gateways[0], disk=disk)
        lab.expect("the other gateway carries on", steady, 2)
        nothing_leaks(f"nor does one with an {disk} disk")
    # Its hold-down would outlast the test.
    lab.gateways[0].command += " --hold-down-ms 1000"
    lab.restart(lab.gateways[0])
