#!/usr/bin/env python3
"""One API server's time of day is wrong for some seconds. In the controls it only restarts as often."""

import json
import time

import rig
from rig import play, services
from rig.services import hour, set_clock


def two_projects(lab):
    return [lab.vm(it, lab.network(it, "172.20.1.0/24", lab.router(it)), "h0") for it in ("red", "green")]


def release(lab, floating):
    lab.api.must("DELETE", f"/floatingips/{floating['id']}")
    time.sleep(5)


def grant(lab, address, green):
    lab.floating("admin", green.port, project_id="green", floating_ip_address=address)
    lab.applied()


def verdict(lab, address, at, before):
    after = lab.whois(f"{address} --at {int(at)}")
    shown = [(it["certain"], [holder["project"] for holder in it["holders"]]) for it in (before, after)]
    evidence = f"red sent from {address}; of that time whois said (certain, projects) {shown[0]}, and now says {shown[1]}"
    return shown[1][0] and shown[1][1] != ["red"], evidence


def begin():
    lab = services.Lab(hosts=1)
    red, green = two_projects(lab)
    floating = lab.floating("red", red.port)
    lab.applied()
    return lab, red, green, floating, floating["floating_ip_address"]


def abuse(lab, guest, address):
    time.sleep(8)
    at = time.time()
    if services.send(guest, count=5)[1][0] != address:
        raise services.Incomplete("a guest did not send from its floating IP")
    time.sleep(7)
    return at, lab.whois(f"{address} --at {int(at)}")


def backdated():
    """Green gets red's former address while the clock is 40 s slow."""
    lab, red, green, floating, address = begin()
    time.sleep(15)
    at, before = abuse(lab, red, address)
    release(lab, floating)
    set_clock(lab, "a0", 0 if rig.CONTROL else -40)
    time.sleep(2)
    grant(lab, address, green)
    time.sleep(2)
    set_clock(lab, "a0", 0)
    time.sleep(5)
    return verdict(lab, address, at, before)


def postdated():
    """The address changes projects while the clock is an hour fast."""
    lab, _, green, floating, address = begin()
    time.sleep(5)
    set_clock(lab, "a0", 0 if rig.CONTROL else 3600)
    time.sleep(3)
    release(lab, floating)
    grant(lab, address, green)
    at, _ = abuse(lab, green, address)
    time.sleep(5)
    set_clock(lab, "a0", 0)
    time.sleep(5)
    shown = lab.whois(f"{address} --at {int(at)}")
    certain, projects = shown["certain"], [it["project"] for it in shown["holders"]]
    return certain and projects != ["green"], f"green sent from {address}; of that time whois names {projects}, certain: {certain}"


def redated():
    """The server was once down for a minute. Much later its clock is 45 s slow, while nothing changes."""
    lab, red, green, floating, address = begin()
    down = lab.cloud.kill("a0")
    time.sleep(60)
    down.end()
    lab.well("a0")
    time.sleep(15)
    at, before = abuse(lab, red, address)
    release(lab, floating)
    grant(lab, address, green)
    time.sleep(10)
    set_clock(lab, "a0", 0 if rig.CONTROL else -45)
    time.sleep(4)
    set_clock(lab, "a0", 0)
    time.sleep(5)
    return verdict(lab, address, at, before)


def moved_bill():
    """The billing server was once down for a minute. Early in an hour its clock is 45 s slow for one reading.

    Its time zone, so to speak, is chosen so that an hour ends during the case.
    """
    lab = services.Lab(hosts=1, flags={"api": "--usage-interval-s 5"})
    red = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    down = lab.cloud.kill("a0")
    time.sleep(60)
    down.end()
    end = (time.time() + 10) // 3600 * 3600 + 3600
    ahead = int(end - time.time() - 8)
    set_clock(lab, "a0", ahead)
    time.sleep(max(0, end + 4 - ahead - time.time()))

    def bill(period):
        usage = json.loads(lab.cloud.command(f"usage {period} --json").stdout)
        return sum(it["outside"]["sent_bytes"] for it in usage["rows"]), usage["gaps"] + usage["silent_hosts"]

    periods = f"--from {hour(end - 1)} --to {hour(end)}", f"--from {hour(end)}"
    billed = bill(periods[0])[0]
    sent = services.send(red)[0]
    before = bill(periods[1])[0]
    set_clock(lab, "a0", ahead - 45 * (not rig.CONTROL))
    time.sleep(6)
    set_clock(lab, "a0", ahead)
    time.sleep(6)
    (old, _), (new, warnings) = map(bill, periods)
    evidence = f"red sent {sent} bytes in the new hour, whose bill showed {before}, and now shows {new} with the warnings {warnings}"
    return new != sent, f"{evidence}; the hour before was billed with {billed}, and now has {old}"


play(backdated, postdated, redated, moved_bill)
