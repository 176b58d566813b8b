"""Addresses and NAT ports in quarantine, after a release or a restore, while servers go on answering their last user."""

import contextlib
import time

from gateways import public_guest
from limits import (
    ADDRESS,
    answer_late,
    barred,
    call_in,
    call_out,
    during,
    established,
    heals,
    reboot,
    restart,
    resumes,
    steady,
)
from linux import now
from reboots import new_udp
from run import episode

DEFAULT_HOLD_DOWN = 1200


def restore(run, epoch=1000):
    run.cloud.restore(epoch)
    run.cloud.command("wait", check=False)


@contextlib.contextmanager
def default_hold_down(run):
    """The API servers time it, for the gateways too. It would outlast the episode, so it ends with the block."""

    def use(seconds):
        run.cloud.hold_down = seconds
        for server in run.cloud.apis:
            restart(run, server)
        time.sleep(1)

    short = run.cloud.hold_down
    use(DEFAULT_HOLD_DOWN)
    yield
    use(short)


@contextlib.contextmanager
def reach_nobody(run, promises, what, series):
    time.sleep(0.2)  # for any answer that is on its way
    before = sum(one.arrivals for one in series)
    yield
    run.fact(promises, f"late answers that reach any guest, {what}", sum(one.arrivals for one in series) - before, 0)


@episode(40, gateways=2)
def released_address(run):
    """Servers answer a tenant's old router address and floating IP, while another tenant does all it can to get them."""
    api, cloud, guests, traffic = run.api, run.cloud, run.guests, run.traffic
    sheltered, floater = run.guest("h4"), public_guest(run)
    thieves = [run.guest("h5", run.green) for _ in range(2)]
    calls = established(run, call_out(run, sheltered, count=40, every=0.5) + call_out(run, floater, count=40, every=0.5))
    addresses = [calls[0].flows[0].seen_as[0], ADDRESS]
    run.load.end("pass_address_round")
    reds = [guest for guest in guests.all if guest.tenant is run.red]
    run.excuse(*traffic.select(lambda one: one.source in reds or one.target in reds))
    traffic.stop(*calls)
    with default_hold_down(run):
        for held in api.must("GET", "/floatingips", who="red")["floatingips"]:
            guests.release(held["floating_ip_address"])
        api.must("PUT", f"/routers/{run.red.routers.pop()}", {"router": {"external_gateway_info": None}}, "red")
        time.sleep(3)
        with reach_nobody(run, [25, 49], "at released addresses", calls):
            for number in range(16):
                if number == 8:
                    restart(run, *cloud.apis, *cloud.gateways)
                granted = [it for thief, it in zip(thieves, addresses, strict=True) if guests.claim(thief, it)]
                run.fact([49], "released addresses that another tenant gets at once", granted, [])
                answer_late(run, calls, 0.1)
                time.sleep(0.4)


@episode(35, hosts=7, gateways=2)
def restore_without_a_gap(run):
    """One guest is as the backup has it, one goes back to the backup's host, and the backup lacks a third and its address."""
    guests = run.guests
    stayer, mover, thief = run.guest("h4"), run.guest("h5"), run.guest("h6", run.green)
    with default_hold_down(run):
        run.cloud.backup()
        guests.move(mover, "h6", "bound first")
        moved, latecomer = established(run, call_out(run, mover, count=10)), public_guest(run)
        run.excuse(*established(run, call_in(run, latecomer) + call_out(run, latecomer)))
        with steady(run, [84], "a restore leaves a guest unchanged", established(run, call_out(run, stayer, "udp tcp")), 1):
            restore(run)
            guests.add_device(mover, "h5")
            guests.switch_to(mover, "h5")
            series, waiting = new_udp(run, stayer) + moved, new_udp(run, mover)
            resumes(run, [84], "the store was restored, and a guest went back to the backup's host", series, 1)
        with barred(run, [59], run.outside, latecomer, ip=ADDRESS), barred(run, [59], latecomer, run.outside):
            run.fact([51], "an address that a restore erased is granted at once", bool(guests.claim(thief, ADDRESS)), False)
            time.sleep(1)
    resumes(run, [17, 78], "the guest whose table the restore erased opens flows after the quarantine", waiting, run.cloud.hold_down + 3)


@episode(45, gateways=2, hold_down=4)
def restore_gives_ports_to_another(run):
    """Since the backup one guest has lost its NAT ports, and a second has been granted them."""
    loser, user = cast = [run.guest("h4"), run.guest("h5")]
    run.cloud.backup()
    for guest in cast:
        for change in ({"device_id": "another"}, {"binding:host_id": ""}, {"device_id": ""}):
            run.api.must("PUT", f"/ports/{guest.port}", {"port": change})
    time.sleep(8)
    run.guests.bind(user, "h5")
    run.guests.boot(user, "h5")
    udp, tcp = established(run, call_out(run, user, "udp tcp"))
    run.guests.boot(loser, "h4")
    restore(run)
    run.traffic.stop(udp)
    run.excuse(tcp)
    fresh = call_out(run, loser, "udp tcp") + call_out(run, user, "udp tcp")
    with steady(run, [84], "the backup gives a guest's NAT ports to another", fresh, run.cloud.hold_down + 3):
        answer_late(run, [udp], 10)


@episode(60, gateways=2, hold_down=20)
def restore_after_gateways_reboot(run):
    """No gateway remembers what it carried before its reboot. The backup has a guest on ports that were given up before that."""
    cloud, old, gone = run.cloud, run.guest("h4"), run.guest("h5")
    cloud.backup()
    established(run, call_out(run, old, "tcp"))
    run.api.must("DELETE", f"/ports/{gone.port}")
    time.sleep(2)
    reboot(run, *cloud.gateways)
    heals(run)
    restore(run)
    opened = now()
    with steady(run, [84], "a guest that has kept its ports calls out after a restore", call_out(run, old, "udp tcp"), 3):
        run.guests.boot(gone, "h5")
        waiting = call_out(run, gone) + call_out(run, run.guests.create(run.red, 99, "h5"), "udp tcp")
        with steady(run, [79, 84], "NAT ports are in quarantine after a restore", waiting, cloud.hold_down + 3, opened):
            with barred(run, [50, 84], gone, run.outside):
                time.sleep(8)
            run.fact([59], "`status` shows the quarantine", "QUARANTINE" in cloud.command("status", check=False).stdout, True)
            time.sleep(max(0, opened + cloud.hold_down + 6 - now()))


@episode(95, gateways=2)
def restore_returns_address(run):
    """An address has changed tenants since the backup. Gateways run through a restore, are off in one, or reboot after it."""
    cloud, later, stayer = run.cloud, run.guest("h5", run.green), run.guest("h5", run.green)
    public_guest(run)
    time.sleep(1)
    cloud.backup()
    cloud.snapshot("g0")
    run.guests.take_over(later, ADDRESS)
    run.applied()
    late = established(run, call_out(run, later, source_port=8000))  # a port that the earlier owner's rules admit
    series = established(run, call_out(run, stayer, "tcp"))
    run.traffic.stop(*late)

    def nothing_leaks(why):
        with reach_nobody(run, [4, 89], why, late):
            for gateway in cloud.gateways:
                with cloud.routed_by(gateway):
                    answer_late(run, late, 2)

    with default_hold_down(run):
        with during(cloud.reboot("g0")):
            cloud.restore(1000)
        resumes(run, [84], "one gateway has run through a restore", series, 2)
        nothing_leaks("after one gateway was off during a restore")
        for disk in ("old", "empty"):
            reboot(run, "g0", disk=disk)
            resumes(run, [84], f"the other gateway has rebooted on an {disk} disk", series, 2)
            nothing_leaks(f"after a restore and a gateway's reboot on an {disk} disk")
        reboot(run, *cloud.gateways)
        nothing_leaks("after a restore and a reboot of all gateways")
        resumes(run, [84], "a gateway's disk says what it has kept", series, 2)
        with during(*map(cloud.reboot, cloud.gateways)):
            cloud.restore(1010)
        nothing_leaks("after all gateways were off during a restore")
