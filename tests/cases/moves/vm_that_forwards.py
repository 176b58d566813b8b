#!/usr/bin/env python3
"""A VM forwards for a neighbour. No flow is lost and no host fails, yet the neighbour's new UDP is dropped.

    back      its port is bound to another host and back, while its guest runs on
    revert    it is stopped, resized to another host, reverted, and started
    twice     it is stopped, cold-migrated twice, and started
    restart   it is stopped and cold-migrated, and that host's agent restarts before it is started
    shelve    it is shelved, and unshelved on another host at once

In the controls the port stays (back, revert) or is cold-migrated once. With `whole`, it waits for the end of the drops.
"""

import sys
import time

from rig.nat import Lab, need, now, rig, sh, wait_for


def case():
    lab, how = Lab(hosts=3), sys.argv[1]
    port = lab.port(fixed_ips=[{"ip_address": "192.168.0.9"}])
    lab.edit_port(port, security_groups=[], port_security_enabled=False)
    forwarder, neighbour = lab.vm("h0", port), lab.vm("h2", lab.port())

    def forward():
        sh(
            f"sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.{forwarder.nics[0].name}.send_redirects=0",
            forwarder.ns,
        )
        need(forwarder.seen_as("udp", 10), "the forwarder has no NAT")

    def arrives(limit):
        talk = neighbour.talk("udp")
        word = f"stream {talk.id}".encode()
        return wait_for(lambda: talk.sock.sendto(word, talk.to) and any(it[1] == word for it in lab.seen), limit, 0.2)

    forward()
    sh("ip route replace default via 192.168.0.9 table 10", neighbour.ns)
    need(arrives(3), "it did not forward at first")
    hosts = {
        "back": ["h1", "h0"],
        "revert": ["h1", "h0"],
        "twice": ["h2", "h1"],
        "restart": ["h1"],
        "shelve": ["", "h1"],
    }[how]
    if how != "back":
        forwarder.stop()
    for host in hosts[-1:] if rig.CONTROL else hosts:
        forwarder.rebind(host)
        time.sleep(1.5)
    if how == "restart" and not rig.CONTROL:
        lab.cloud.kill("h1").end()
        time.sleep(2)
    if how != "back":
        forwarder.boot()
    forwarder.wait_until_active()
    forward()
    began, seen = now(), arrives(220 if "whole" in sys.argv else 8)
    waited = now() - began
    return (
        waited > 5,
        f"after {waited:.1f} s the neighbour's new UDP has arrived: {seen}; {forwarder.host} dropped {lab.drops(forwarder.host)}",
    )


rig.main(case)
