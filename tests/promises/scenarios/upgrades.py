"""A rolling upgrade and its rollback, as docs/operating/upgrade.md describes them."""

import time

from live.sandbox import SCRATCH

from .lab import scenario

ORDER = ("store", "relay", "api", "gateway", "host")


@scenario(120, starts_earlier=True)
def rolling_upgrade(lab):
    """Without --earlier-bin both releases are the same, and this is a rolling restart."""
    tenant, cloud = lab.tenant("a"), lab.cloud
    guest, peer = tenant.boot(lab.hosts[0]), tenant.boot(lab.hosts[1])
    guest.claim()
    inside, datagrams = lab.call(peer, guest, "tcp"), [lab.call_in(guest), lab.call_out(peer)]
    steady = [inside, *datagrams]
    lab.established(*steady, lab.call_out(peer, "tcp"))
    machines = [machine for role in ORDER for machine in cloud.of(role)]
    steps = [(machine, cloud.earlier, cloud.programs) for machine in machines]
    steps += [(machine, cloud.programs, cloud.earlier) for machine in reversed(machines)]

    for port, (machine, before, after) in enumerate(steps, 7001):
        # Release 0.2.0 treats a later flow table as lost, so a host's rollback ends its TCP connections.
        loses_table = before != after == cloud.earlier and machine in lab.hosts[:2]
        steady = datagrams if loses_table else [inside, *datagrams]
        with lab.expecting("connections go on through an upgrade and a rollback", steady, 2):
            with lab.killed(machine):
                machine.command = machine.command.replace(f"{before}/", f"{after}/")
            lab.heal()
            lab.probes.serve(guest, guest.address, port)
            tenant.allow("udp", port)
            opened = [lab.call(peer, guest, port=port)]
            with lab.expecting("a change takes effect between two releases", opened, 3):
                time.sleep(4)
        if loses_table:
            inside = lab.call(peer, guest, "tcp")
            lab.established(inside)


@scenario(90, starts_earlier=True, api_flags="--hold-down-ms 1000")
def upgrade_after_restore(lab):
    """A cloud that was once restored stays open and reuses addresses while gateways of both releases run."""
    cloud, backup = lab.cloud, SCRATCH / "backup"
    former, owner = lab.tenant("a").boot(lab.hosts[0]), lab.tenant("b").boot(lab.hosts[1])
    former.claim()
    for gateway in lab.gateways:
        gateway.command += " --hold-down-ms 1000"
    cloud.on_store(f"backup {backup}")
    lab.restore(backup, epoch=1000)
    time.sleep(5)

    for machine in [machine for role in ORDER for machine in cloud.of(role)]:
        with lab.killed(machine):
            machine.command = machine.command.replace(f"{cloud.earlier}/", f"{cloud.programs}/")
        lab.heal()
        if machine.role == "gateway":
            address, give_up = former.floating, time.time() + 10
            former.release()
            while not (is_reused := owner.claim(address)) and time.time() < give_up:
                time.sleep(0.2)
            lab.read("an address is reused during an upgrade", address, is_reused, True)
            former, owner = owner, former

    call = lab.established(lab.call_in(former))
    with lab.store_outage(), lab.killed(*cloud.of("relay")):
        with lab.killed(*lab.gateways):
            pass
        lab.expect("a restored cloud's gateways restart without the control plane", call, 2)
