#!/usr/bin/env python3
"""The ledger beside a fault of one API server. Cases: nobody, retire, moved, after_gap, window, brief."""
import datetime
import time

from rig.services import Incomplete, Lab, main, now, rig, send, sh, spawn, types, wait_for


def billed(lab, server):
    return {it["project"]: it["outside"]["sent_bytes"] for it in lab.usage("by=project", server)["rows"] if it["outside"]["sent_bytes"]}


def nobody():
    """A VM boots on the public network while a0 is cut off from the store for 12 s. It sends long after that."""
    lab = Lab(flags={"api": "--usage-interval-s 5"})
    lab.edit("network", lab.public, shared=True)
    fault = None if rig.CONTROL else lab.cloud.cut("a0", lab.cloud.stores)
    with lab.only("a1"):
        guest = lab.vm("green", types.SimpleNamespace(id=lab.public), "h0")
    sh(f"ip addr flush dev eth0; ip addr add {guest.ip}/22 dev eth0; ip route add default via 198.18.0.1", guest.ns)
    time.sleep(1)
    sent = send(guest, count=1)[0]
    time.sleep(10)
    fault and fault.end()
    if not wait_for(lambda: lab.api.call("GET", f"/ports/{guest.port}", server="a0").ok, 40):
        raise Incomplete("a0 did not catch up")
    time.sleep(6)
    sent += send(guest, count=1000)[0]
    bills = [billed(lab, it) for it in ("a0", "a1")]
    rows = len(lab.usage("project=green")["rows"])
    return bills != [{"green": sent}] * 2, f"green sent {sent} bytes, all but 1000 after a0 had caught up; a0 bills {bills[0]}, and a1 {bills[1]}; a0 has {rows} rows for green"


def retire():
    """A host is evacuated and retired. Its agent is paused for 2 s just then."""
    lab = Lab(flags={"api": "--usage-interval-s 300"})
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    if (left := 300 - (time.time() + 2) % 300) < 15:  # servers read the hosts 2 s before each fifth minute
        time.sleep(left + 3)
    sent = send(guest)[0]
    lab.guests.move(guest, "h1", "prepared")
    lab.applied()
    if not rig.CONTROL:
        fault = lab.cloud.pause("h0")
        spawn(lambda: (time.sleep(2), fault.end()))
    done = lab.cloud.command("retire h0", check=False)
    time.sleep(5)
    bills = [billed(lab, it) for it in ("a0", "a1")]
    return bills != [{"red": sent}] * 2, (f"red sent {sent} bytes; `meshgate retire` exits with {done.returncode}, and says {(done.stdout + done.stderr)[:11]!r}; "
                                          f"a0 bills {bills[0]}, and a1 {bills[1]}; silent hosts: {lab.usage()['silent_hosts']}")


def moved():
    """The operator moves each running server's addresses.sqlite away."""
    lab = Lab()
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    address = lab.floating("red", guest.port)["floating_ip_address"]
    time.sleep(3)
    for server in lab.cloud.apis * (not rig.CONTROL):
        disk = lab.cloud.nodes[server].disk
        sh(f"mkdir {disk}/away; mv {disk}/data/addresses.sqlite* {disk}/away")
    time.sleep(25)
    when, seen = int(time.time()), send(guest, count=5)[1][0]
    time.sleep(6)
    answer = lab.whois(f"{seen} --at {when}")
    text = lab.cloud.command(f"whois {address} --at {when}", check=False).stdout.splitlines()[-1]
    return guest.port not in str(answer), f"a VM sent from {seen} 25 s after the move; certain: {answer['certain']}; `meshgate whois` says: {text[:90]}"


def brief():
    """a0 is down for about 1.2 s, in which a VM gets a floating IP, sends from it and loses it. a1 is down when the operator asks."""
    lab = Lab()
    guest = lab.vm("red", lab.network("red", "172.20.1.0/24", lab.router("red")), "h0")
    floating = lab.floating("red")
    time.sleep(3)
    fault = None if rig.CONTROL else lab.cloud.kill("a0")
    lab.edit("floatingip", floating["id"], "red", "a1", port_id=guest.port)
    time.sleep(0.4)
    when, seen = datetime.datetime.now(datetime.UTC).isoformat(), send(guest, count=50)[1][0]
    lab.edit("floatingip", floating["id"], "red", "a1", port_id=None)
    fault and fault.end()
    time.sleep(8)
    if seen != floating["floating_ip_address"]:
        raise Incomplete("the floating IP was not used")
    lab.cloud.kill("a1")
    answer = lab.whois(f"{seen} --at {when}")
    return answer["certain"] and guest.port not in str(answer), f"a VM sent from {seen}; `meshgate whois` names {len(answer['holders'])} holders; certain: {answer['certain']}"


def after_gap():
    """While a0 is down, a floating IP goes from red to green. Green sends from it as a0 has just come back."""
    lab = Lab()
    red, green = (lab.vm(it, lab.network(it, "172.20.1.0/24", lab.router(it)), "h0") for it in ("red", "green"))
    address = lab.floating("red", red.port)["floating_ip_address"]
    time.sleep(3)
    fault = None if rig.CONTROL else lab.cloud.kill("a0")
    released = now()
    with lab.only("a1"):
        lab.guests.take_over(green, address)
    time.sleep(20)
    fault and fault.end()
    lab.well("a0")
    time.sleep(3)
    when, age, seen = int(time.time()), now() - released, send(green, count=5)[1][0]
    time.sleep(6)
    answer = lab.whois(f"{seen} --at {when}")
    named = [(it["project"], it["since"][11:19], (it["until"] or "")[11:19]) for it in answer["holders"]]
    return [it[0] for it in named] != ["green"], (f"green sent {age:.0f} s after red had released the address, and a1 was up throughout; "
                                                  f"`meshgate whois` at {answer['at'][11:19]} names {named}; certain: {answer['certain']}")


def window():
    """Each server is down once, at different times. In each gap another VM has the floating IP."""
    lab = Lab()
    network = lab.network("red", "172.20.1.0/24", lab.router("red"))
    guests, floating = [lab.vm("red", network, "h0") for _ in range(2)], lab.floating("red")
    time.sleep(3)
    for server, other, guest in zip(("a0", "a1"), ("a1", "a0"), guests, strict=False):
        when = int(time.time()) - 1
        fault = None if rig.CONTROL else lab.cloud.kill(server)
        lab.edit("floatingip", floating["id"], "red", other, port_id=guest.port)
        time.sleep(2)
        if send(guest, count=50)[1][0] != floating["floating_ip_address"]:
            raise Incomplete("the floating IP was not used")
        time.sleep(3)
        lab.edit("floatingip", floating["id"], "red", other, port_id=None)
        fault and fault.end()
        lab.well(server)
        time.sleep(6)
    answer = lab.whois(f"{floating['floating_ip_address']} --at {when - 1} --within 12")
    named = [it.port in str(answer) for it in guests]
    return answer["certain"] and not all(named), f"two VMs had the address within 12 s of the time; `meshgate whois`, with both servers, names {named}; certain: {answer['certain']}"


main(globals())
