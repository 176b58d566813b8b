#!/usr/bin/env python3
"""The ledger under ordinary faults. Cases: nobody, reboot, clock, fresh, cut."""
import json
import os  # noqa: F401
import shutil  # noqa: F401
import sys
import time

from rig.plain import Incomplete, Lab, clear_of_a_reading, now, rig, send_out, sh


def billed(lab, server, query="by=project"):
    return {it["project"]: it["outside"]["sent_bytes"] for it in lab.usage(query, server)["rows"] if it["outside"]["sent_bytes"]}


def start(**more):
    lab = Lab(ledger=True, **more)
    network = lab.network("red", "172.20.1.0/24", lab.router("red"))
    return lab, network


def nobody():
    """A VM on a shared network is deleted while one API server restarts."""
    lab, network = start()
    lab.api.must("PUT", f"/networks/{network.id}", {"network": {"shared": True}})
    clear_of_a_reading(25)
    guest = lab.vm("green", network, "h0")
    sent = send_out(guest)
    fault = None if rig.CONTROL else lab.cloud.kill("a0")
    lab.delete(guest)
    time.sleep(0.5)
    fault and fault.end()
    lab.well("a0")
    time.sleep(2)
    bills = [billed(lab, it) for it in ("a0", "a1")]
    return bills != [{"green": sent}] * 2, f"green sent {sent} bytes; a0 bills {bills[0]}, and a1 {bills[1]}"


def stop_unit(lab, host):
    """What `meshgate run host` does at each stop, with this cloud's folders. With --version, its agent ends at once."""
    node = lab.cloud.nodes[host]
    lab.cloud.stop(host)
    folder = f"{node.home}/machine"
    sh(f"""set -e; mkdir -p {folder}/host/credentials {folder}/run/meshgate-host {folder}/var/lib
        cp {rig.PROJECT}/deploy/meshgate.env {folder}
        ln -sfn {node.memory}/runtime {folder}/run/meshgate-host/runtime
        ln -sfn {node.disk}/data {folder}/var/lib/meshgate-host
        unshare --net --mount sh -c 'mount --bind {node.home}/boot_id /proc/sys/kernel/random/boot_id &&
            {rig.PROJECT}/bin/meshgate run host --config-dir {folder} --root {folder} -- --version'""")


def reboot():
    """A host is rebooted by systemd, and its agent restarts once before the next reading."""
    lab, network = start()
    guest = lab.vm("red", network, "h0")
    clear_of_a_reading(25)
    sent = send_out(guest)
    stop_unit(lab, "h0")
    lab.cloud.reboot("h0").end()
    lab.well("h0")
    time.sleep(1)
    if not rig.CONTROL:
        stop_unit(lab, "h0")
        lab.cloud.start("h0")
        lab.well("h0")
    time.sleep(3)
    bills = [billed(lab, it) for it in ("a0", "a1")]
    return bills != [{"red": sent}] * 2, f"red sent {sent} bytes; a0 bills {bills[0]}, and a1 {bills[1]}; silent hosts: {lab.usage()['silent_hosts']}"


def clock():
    """One API server runs for 8 s with its time of day two years ahead."""
    lab, network = start(flags={"api": "--usage-interval-s 5"})
    guest = lab.vm("red", network, "h0")
    address = lab.floating("red", guest.port)["floating_ip_address"]
    lab.applied()
    sent, when = send_out(guest), int(time.time())
    time.sleep(2)
    lab.delete(guest)

    def answers():
        whois = lab.api.must("GET", f"/meshgate/v1/whois?address={address}&at={when}", server="a0")
        return billed(lab, "a0"), lab.usage()["counted_since"], guest.port in json.dumps(whois), whois["certain"]

    time.sleep(2)
    before = answers()
    if before[0] != {"red": sent} or not before[2]:
        raise Incomplete(f"before the fault: {before}")
    lab.cloud.reboot("h0").end()  # so that the host no longer has the counts, as for any earlier month
    lab.well("h0")
    for offset in (None if rig.CONTROL else "+2y", None):
        lab.cloud.nodes["a0"].clock = offset
        lab.restart("a0")
        time.sleep(8)
    after = answers()
    recent = lab.api.must("GET", f"/meshgate/v1/whois?address={address}&at={int(time.time()) - 3}", server="a0")["certain"]
    return after != before or not recent, (f"(bill, counted_since, whois names the port, certain) was {before}, and is {after} once the clock is right again; "
                                           f"whois is certain of 3 s ago: {recent}")


def fresh():
    """An API server comes back with an empty folder. A VM that has sent before goes on sending."""
    lab, network = start()
    guest = lab.vm("red", network, "h0")
    clear_of_a_reading(45)
    if not rig.CONTROL:
        send_out(guest, 5)
    time.sleep(2)
    fault = lab.cloud.reboot("a0", "empty")
    fault.end()
    lab.well("a0")
    time.sleep(15)
    began = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    sent = send_out(guest)
    answer, bill = lab.usage(), billed(lab, "a0")
    return answer["counted_since"] < began and bill != {"red": sent}, (
        f"red sent {sent} bytes from {began}; a0 has counted since {answer['counted_since']}, bills {bill}, and has the silent hosts {answer['silent_hosts']}")


def cut():
    """One API server is cut off from the store for a few seconds, as a floating IP goes to another VM."""
    lab, network = start()
    old, new = (lab.vm("red", network, "h0") for _ in range(2))
    floating = lab.floating("red", old.port)
    time.sleep(3)
    if not rig.CONTROL:
        lab.cloud.cut("a0", lab.cloud.stores)
    lab.api.must("PUT", f"/floatingips/{floating['id']}", {"floatingip": {"port_id": new.port}}, "red", server="a1")
    moved, wrong = now(), []
    while now() < moved + 9:
        age, answer = now() - moved, lab.cloud.command(f"whois {floating['floating_ip_address']} --json", check=False).stdout
        if json.loads(answer)["certain"] and new.port not in answer:
            wrong.append(round(age, 1))
        time.sleep(0.1)
    return bool(wrong), f"`meshgate whois`, with both servers, was certain of the old holder alone {wrong[:1] + wrong[-1:]} s after the move"


rig.main(globals()[sys.argv[1]])
