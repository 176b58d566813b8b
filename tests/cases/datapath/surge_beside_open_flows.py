#!/usr/bin/env python3
"""LM4: in a surge of a VM's own new connections, its host drops open flows' packets, and sheds no new one.

A VM has 200 open UDP flows, with 5 exchanges a second each. It then opens 7,500 flows a second to three other VMs, and each
of those gets 20 datagrams back, or more if the host can deliver all that. The host has two workers. Run it on 8 quiet cores.

    surge_beside_open_flows.py [control] [workers=N]     the control opens a fifth as many
"""
import time

from rig.crowds import PORT, PORTS, Counters, Crowd, Incomplete, flows, option, rig, serve, world


def case():
    it = world(hosts=5, gateways=1, flags={"host": "--poll-us 0"})
    for name in it.cloud.hosts:
        it.cloud.nodes[name].flags = f"--workers {option('workers', 2) if name == 'h0' else 1}"
        it.cloud.kill(name).end()
    vm, quiet, *servers = (it.guests.create(it.red, 20 + at, name) for at, name in enumerate(it.cloud.hosts))
    it.guests.wait_until_active(vm, quiet, *servers)
    for server in quiet, *servers:
        serve(server.ns)
    crowd = Crowd(vm.ns, "udp", 200, 200, ip=quiet.ip).settle()
    for answers in 20, 30, 45:
        surges = [flows(vm.ns, "surge", server.ip, PORT, PORTS, 500 if rig.CONTROL else 2500, answers) for server in servers]
        time.sleep(3)
        counters = Counters(it.cloud, "h0")
        crowd.look()
        time.sleep(6)
        seen, host = crowd.look(), counters.news()["h0"]
        print(seen, host)
        late, shed, lost = host.get("overdue", 0), host.get("overloaded", 0), 1 - seen["answers"] / seen["sent"]
        if rig.CONTROL or shed > 1000 or late + host.get("queue_full", 0) > host["tunnel_received"] / 4:
            evidence = f"the host dropped {late} packets as overdue, opened {host.get('flows_opened', 0)} flows and shed {shed}"
            return lost > 0.05, f"the open flows lost {lost:.0%} of their answers; {evidence}"
        for surge in surges:
            surge.kill()
    raise Incomplete("the host was not overloaded")


rig.main(case)
