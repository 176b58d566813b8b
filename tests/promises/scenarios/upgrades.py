"""A rolling upgrade and its rollback, as docs/operating/install.md describes them."""

import time

from .lab import scenario

ORDER = ("store", "relay", "api", "gateway", "host")


@scenario(120, starts_earlier=True)
def rolling_upgrade(lab):
    """Without --earlier-bin both releases are the same, and this is a rolling restart."""
    tenant, cloud = lab.tenant("a"), lab.cloud
    guest, peer = tenant.boot(lab.hosts[0]), tenant.boot(lab.hosts[1])
    guest.claim()
    steady = [lab.call(peer, guest, "tcp"), lab.call_in(guest), lab.call_out(peer)]
    lab.established(*steady, lab.call_out(peer, "tcp"))
    machines = [machine for role in ORDER for machine in cloud.of(role)]
    steps = [(machine, cloud.earlier, cloud.programs) for machine in machines]
    steps += [(machine, cloud.programs, cloud.earlier) for machine in reversed(machines)]

    for port, (machine, before, after) in enumerate(steps, 7001):
        with lab.expecting("connections go on through an upgrade and a rollback", steady, 2):
            with lab.killed(machine):
                machine.command = machine.command.replace(f"{before}/", f"{after}/")
            lab.heal()
            lab.probes.serve(guest, guest.address, port)
            tenant.allow("udp", port)
            opened = [lab.call(peer, guest, port=port)]
            with lab.expecting("a change takes effect between two releases", opened, 3):
                time.sleep(4)
