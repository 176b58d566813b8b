#!/usr/bin/env python3
"""The agents' TCP listener.

crowd: strangers with so many addresses hold 300 connections at each agent. A host that loses its relays must still be carried in time.
reach: no VM gets a connection to it.
chain: a carried host's carriers die, pause and lose their own relays, while rules come and go.
"""

import os
import socket
import ssl
import time

from rig.steady_flows import (
    ARGUMENTS,
    LAST,
    Lab,
    Pump,
    bound,
    calls,
    main,
    metric,
    now,
    restart,
    rig,
    sh,
    spawn,
    wait_for,
)


def timely(lab, pump, group, client, server, port):
    """How long a new rule took to admit, and its deletion to refuse."""
    flow = pump.udp("rule", client, server, port)
    rule, made = lab.rule(group, "udp", port), now()
    wait_for(lambda: flow.got, 8)
    opened = now() - made
    time.sleep(0.4)
    lab.delete("security_group_rule", rule)
    deleted = now()
    wait_for(lambda: now() - flow.last() > 1 and now() > deleted + 1, 8)
    flow.is_paused = True
    assert not flow.strays, "it got another flow's messages"
    return round(opened, 2), round(max(0, flow.last() - deleted), 2)


def set_up(hosts=2):
    lab, pump = Lab(hosts=hosts, stores=1), Pump(tick=0.02)
    group = lab.group()
    lab.rule(group, "udp", 4000)
    a, b = lab.vm(0, 20, "h0"), lab.vm(0, 21, "h1", group)
    steady = pump.udp("steady", a, b, 4000)
    pump.require()
    return lab, pump, group, a, b, steady


def crowd():
    lab, pump, group, a, b, steady = set_up()
    cloud, held = lab.cloud, {}
    count = int(ARGUMENTS[1])
    sources = [f"10.0.{20 + n // 200}.{1 + n % 200}" for n in range(count)]
    sh("ip -batch -", "bystander", stdin="".join(f"addr add {it}/16 dev eth0\n" for it in sources))
    files = lambda name: len(os.listdir(f"/proc/{cloud.nodes[name].process.pid}/fd"))  # noqa: E731

    def stranger_is_served():
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        try:
            with bound(lab.guests.bystander, sources[0], 0, socket.SOCK_STREAM) as sock:
                sock.connect((cloud.nodes["g0"].ip, 6081))
                sock.recv(1)  # The greeting.
                with context.wrap_socket(sock) as tls:
                    tls.sendall(bytes(64))
                    return tls.recv(100)
        except OSError as error:
            print("a stranger gets", repr(error))

    def is_open(sock):
        try:
            return sock.recv(1) != b""
        except OSError as error:
            return isinstance(error, BlockingIOError)

    def call_all():
        while True:
            for key in [(n, name) for n in range(300) for name in ("g0", "h0")]:
                if key not in held or not is_open(held[key]):
                    held[key] = sock = bound(lab.guests.bystander, sources[key[0] % count], 0, socket.SOCK_STREAM)
                    sock.setblocking(False)
                    sock.connect_ex((cloud.nodes[key[1]].ip, 6081))
            time.sleep(0.02)

    served = stranger_is_served()
    if not rig.CONTROL:
        spawn(call_all)
    time.sleep(3)
    start, times, most = now(), [], {}
    cloud.cut("h1", cloud.relays)
    for n in range(4):
        times.append(timely(lab, pump, group, a, b, 5000 + n))
        most = {it: max(most.get(it, 0), files(it)) for it in ["g0", "h0", *cloud.relays]}
    gap, carried = steady.gap(start, now() - 0.3), metric(cloud, "h1", "agent_carried ")
    is_broken = served or max(map(max, times)) > 3 or gap > 1.5 or max(most.values()) > 1500
    return is_broken, f"rules took {times} s, a steady flow's longest gap was {gap} s, carried is {carried}; open files: {most}"


def reach():
    lab, pump, group, a, b, steady = set_up()
    cloud = lab.cloud
    lab.floating_ip(b)
    bare = lab.vm(0, 22, "h0", port_security_enabled=False)
    targets = [cloud.nodes[it].ip for it in cloud.agents] + ["192.168.0.1", "192.168.0.2", "198.18.0.1"]
    got = [(vm.name, to) for vm in (a, b, bare) for to in targets if calls(vm, vm.ip, (to, 6081), 1)]
    # Straight at its own host's kernel.
    mac = sh(f"ip -br link show tap{bare.port[:11]}", "h0").split()[2]
    sh(f"ip route add {cloud.nodes['h0'].ip} dev eth0; ip neighbour replace {cloud.nodes['h0'].ip} lladdr {mac} dev eth0", bare.ns)
    got += ["by its device"] * calls(bare, bare.ip, (cloud.nodes["h0"].ip, 6081), 1)
    works = calls(lab.guests.bystander, lab.guests.bystander.ip, (cloud.nodes["h0"].ip, 6081), 1)
    return bool(got) or not works, f"VMs reached {got}; the underlay opened {works} of 1; g0 dropped {lab.drops('g0')}"


def chain():
    lab, pump, group, a, b, steady = set_up(hosts=3)
    cloud = lab.cloud
    lab.vm(0, 22, "h2")
    for name in ARGUMENTS[1:]:
        restart(cloud, name, LAST)
    carriers = lambda: [it for it in ("g0", "h0", "h2") if metric(cloud, it, "carried_streams")]  # noqa: E731
    start, times, ports = now(), {}, iter(range(5000, 6000))
    step = lambda name: times.update({name: timely(lab, pump, group, a, b, next(ports))}) or print(name, times[name], flush=True)  # noqa: E731
    cloud.cut("h1", cloud.relays)
    step("cut")
    for kind, do in (("kill", cloud.kill), ("pause", cloud.pause), ("cut", lambda it: cloud.cut(it, cloud.relays))):
        for name in [it for it in carriers() if it != "h0"][:1]:
            fault = do(name)
            step(f"{kind} {name}")
            fault.end()
            time.sleep(2)
    for name in cloud.relays:
        fault = cloud.pause(name)
        step(f"pause {name}")
        fault.end()
    cloud.cut("h1", ["g0"])
    cloud.cut("h0", [*cloud.relays, "g0"])
    step("only h2 carries")
    gap = steady.gap(start, now() - 0.3)
    restart(cloud, "h1")
    step("restart")
    cloud.backup()
    lab.rule(group, "udp", 4500)
    undone = pump.udp("undone", a, b, 4500)
    pump.require(undone)
    cloud.restore(1000)
    restored = now()
    time.sleep(8)
    times["restore"] = (round(max(0, undone.last() - restored), 2), steady.gap(restored, now() - 0.3))
    return max(map(max, times.values())) > 3 or gap > 1.5, f"rules took {times}; a steady flow's longest gap was {gap} s"


main(crowd=crowd, reach=reach, chain=chain)
