"""A directed episode for a shared network: two projects' guests on a third's, while API servers die and hosts go stale."""

import itertools
import threading
import time
import types

from dual_stack import PORT, Mail
from linux import wait_for
from run import episode
from segments import repeating


def mapped(guest):
    """Its IPv4 address, as Mail's sockets take it."""
    return f"::ffff:{guest.ip}"


def lodge(run, tenant, group, number, host):
    """A guest of `tenant` on blue's network. Only an admin may choose its address there."""
    admin = types.SimpleNamespace(name="admin", networks=run.blue.networks, group=group)
    guest = run.guests.create(admin, number, host, project_id=run.api.must("GET", f"/routers/{tenant.router}")["router"]["project_id"])
    run.guests.wait_until_active(guest)
    return guest


@episode(60)
def shared_network(run):
    """A project's rules on another's network follow their source, whoever dies, and admit nobody else."""
    api, cloud = run.api, run.cloud
    api.must("PUT", f"/networks/{run.blue.networks[0]}", {"network": {"shared": True}})
    reds, greens = (api.create(name, "security_group", name="lodgers")["id"] for name in ("red", "green"))
    api.create("red", "security_group_rule", security_group_id=reds, direction="ingress", remote_group_id=reds)
    red, red_too = lodge(run, run.red, reds, 230, "h4"), lodge(run, run.red, reds, 231, "h5")
    green, at_home = lodge(run, run.green, greens, 232, "h5"), run.guest("h4", run.red, 231)
    mail = Mail([red, red_too, green, at_home])
    own = [(red, mapped(red_too), red_too), (red_too, mapped(red), red)]
    intruder, welcome = (green, mapped(red), None), (green, mapped(red), red)

    def admit_green():
        rule = api.create("red", "security_group_rule", security_group_id=reds, direction="ingress", protocol="udp",
                          port_range_min=PORT, port_range_max=PORT, remote_ip_prefix=f"{green.ip}/32")
        run.fact([3], "a rule of a guest project admits another's VM within 3 s", mail.arrive([welcome], 3), True)
        return f"/security-group-rules/{rule['id']}"

    def green_is_kept_out():
        time.sleep(3)
        mail.arrive([intruder], 0.5)

    with repeating(lambda: [mail.send(*letter) for letter in [*own, (red_too, mapped(green), None)]], 0.02):
        for server, fail in itertools.product(cloud.apis[:2], (cloud.kill, cloud.pause)):
            path = admit_green()
            deletion = threading.Thread(target=api.call, args=("DELETE", path), kwargs={"who": "red", "server": server, "timeout": 2})
            deletion.start()
            time.sleep(run.random.uniform(0.002, 0.02))
            fault = fail(server)
            deletion.join()
            other = next(it for it in cloud.apis if it != server)
            # A deletion that was saved is not sent again, so only the other server's own upkeep can pass it on.
            if api.call("GET", path, who="red", server=other).status != 404:
                run.fact([1], "the deletion at another server", api.call("DELETE", path, who="red", server=other).status, 204, 404)
            green_is_kept_out()
            fault.end()
            wait_for(lambda server=server: cloud.healthy(server), 30)

        for host, how in (("h0", "prepared"), ("h4", "resumed first")):
            run.guests.move(red, host, how)
            run.fact([4], f"a project's guests reach each other after a move that was {how}", mail.arrive(own, 4), True)
            mail.arrive([intruder], 0.3)

        path = admit_green()
        stale = cloud.cut("h5", cloud.relays)
        api.must("DELETE", path, who="red")
        green_is_kept_out()
        stale.end()

        cloud.backup()
        admit_green()
        cloud.restore(1000)
        run.store_recovers([17], "After the restore")
        run.applied()
        green_is_kept_out()
        run.fact([4], "they reach each other after a restore", mail.arrive(own, 4), True)
    run.fact([3, 4], f"of {len(mail.meant)} datagrams, those that reached a guest that did not admit them, or one twice", mail.wrong(), [])
