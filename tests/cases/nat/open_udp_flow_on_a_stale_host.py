#!/usr/bin/env python3
"""h1 hears no relay, and its VM has a UDP flow with the outside. The controls have no cut. With `previous`, all run MG_LAST.

stateless: the VM has a stateless group and source NAT, and its only ingress rule is deleted.
groups:    its stateful group names 17 address groups, and the rule that admitted the caller is deleted.
middlebox: a new route leads the VM's address to a firewall VM, which passes nothing.
"""

import time

from rig.firewall import SERVER, Incomplete, Lab, bound, main, passing, require, rig


def after_edit(lab, guest, edit, is_called):
    far, near = bound(lab.guests.outside, SERVER, 5000), bound(guest, guest.ip, 5000)
    if is_called:
        to = (lab.floating_ip(guest), 5000)
        lab.settle()
        require(far, near, to=to)
    else:
        lab.settle()
    require(near, far)
    near.sendto(b"hello", far.getsockname())
    time.sleep(0.3)
    to = far.recvfrom(100)[1]
    if not passing(far, near, to=to):
        raise Incomplete("no answers to begin with")
    if not rig.CONTROL:
        lab.cloud.deafen("h1", lab.cloud.relays)
    edit()
    time.sleep(6)
    got = passing(far, near, to=to)
    return got, f"6 s later, {got} of the outside's 20 datagrams came"


def stateless():
    lab = Lab(hosts=2)
    group = lab.group(stateful=False)
    rule = lab.rule(group, "udp", remote_ip_prefix=f"{SERVER}/32")
    return after_edit(lab, lab.vm(0, 20, "h1", group), lambda: lab.delete("security_group_rule", rule), False)


def groups():
    lab = Lab(hosts=2)
    group = lab.group(egress=False)
    for n in range(17):
        lab.rule(group, "tcp", 22, remote_address_group_id=lab.make("address_group", addresses=[f"192.0.2.{n}/32"]))
    rule = lab.rule(group, "udp", 5000)
    return after_edit(lab, lab.vm(0, 20, "h1", group), lambda: lab.delete("security_group_rule", rule), True)


def middlebox():
    lab = Lab(hosts=2)
    guest, firewall = lab.vm(1, 20, "h1"), lab.vm(0, 30, "h0", port_security_enabled=False)
    return after_edit(lab, guest, lambda: lab.routes((f"{guest.ip}/32", firewall.ip)), True)


main(stateless=stateless, groups=groups, middlebox=middlebox)
