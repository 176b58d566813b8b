"""Each worker of a host caches verdicts for up to 250 ms. None may outlive what it rests on, even by that long."""

import re
import time

from limits import ADDRESS, call, call_out
from linux import Incomplete, now, sh, wait_for
from run import episode
from traffic import CLOSED_PORT, ECHO_PORT

HOSTS = ("h4", "h5")
BUSY = {"protocols": "udp udp tcp", "every": 0.02, "optional": True}


class Cuts:
    def __init__(self, run):
        self.run = run

    def repeated(self):
        pages = [self.run.cloud.health(host, 10, "/metrics")[1] for host in HOSTS]
        return sum(int(count) for page in pages for count in re.findall(r"^meshgate_\w*verdicts_repeated\w* (\d+)$", page, re.M))

    def warm(self, series):
        self.run.require(series)
        before = self.repeated()
        if not wait_for(lambda: self.repeated() > before + 20, 20, 0.1):
            raise Incomplete("a control failed: no verdict came from a cache")

    def by(self, what, series, method, path, body=None, who="red", **tags):
        """No request may arrive that was sent after both hosts said that they had this write."""
        run = self.run
        self.warm(series)
        write = run.api.insist(method, path, body, who, **tags)
        if not write.ok or not wait_for(lambda: all(run.guests.has_applied(host, write) for host in HOSTS), 20, 0.002):
            raise Incomplete(f"the hosts did not get this: {what}; the call got {write.status}")
        since, start = now(), len(run.record.events)
        flows = {flow.number: flow for one in series for flow in one.flows}
        time.sleep(0.5)
        run.traffic.stop(*series)
        sent = [flows[it["flow"]].sent[it["n"]] for it in run.record.events[start:] if it["e"] == "rx" and it["flow"] in flows]
        late = [round(when - since, 3) for when in sent if when > since]
        run.fact([16, 71, 211], f"seconds after both hosts had it, at which packets were sent that still passed: {what}", late, [])


@episode(60, flags={"host": "--workers 4"})
def cached_verdicts(run):
    """Whatever a busy flow rests on is taken away, between two hosts and within one. Then both its ends move."""
    api, guests, red, cuts = run.api, run.guests, run.red, Cuts(run)
    friends, trusting = (api.create("red", "security_group", name=name)["id"] for name in ("friends", "trusting"))
    sender, router = guests.create(red, 60, "h4", subnet=1), f"/routers/{red.router}"
    run.guest("h5")  # so that it keeps the tenant

    def edit(guest, **port):
        return "PUT", f"/ports/{guest.port}", {"port": port}

    def rule(group=trusting, direction="ingress", **more):
        return "/security-group-rules/" + api.create("red", "security_group_rule", security_group_id=group, direction=direction, **more)["id"]

    for host, routed in (("h5", "192.168.77.1"), ("h4", "192.168.77.2")):
        receiver = run.guest(host)

        def knock(receiver=receiver):
            return call(run, sender, receiver, port=CLOSED_PORT, **BUSY)

        api.must(*edit(receiver, security_groups=[red.group, trusting]), "red")
        path = rule()
        cuts.by("an ingress rule is deleted", knock(), "DELETE", path)
        path = rule()
        cuts.by("the receiver leaves the group", knock(), *edit(receiver, security_groups=[red.group]))
        api.must("DELETE", path, who="red")

        api.must(*edit(receiver, security_groups=[red.group, trusting]), "red")
        api.must(*edit(sender, security_groups=[red.group, friends]), "red")
        path = rule(remote_group_id=friends)
        cuts.by("the sender leaves the remote group", knock(), *edit(sender, security_groups=[red.group]))
        api.must("DELETE", path, who="red")

        prefixes = {"addresses": [f"{sender.ip}/32"]}
        listed = api.create("red", "address_group", **prefixes)["id"]
        path = rule(remote_address_group_id=listed)
        cuts.by("the sender leaves the address group", knock(), "PUT", f"/address-groups/{listed}/remove_addresses", prefixes)
        api.must("DELETE", path, who="red")

        run.traffic.serve(receiver, 8000)
        path = rule(red.group, "egress", protocol="udp", port_range_min=8000, port_range_max=8000)
        cuts.by("an egress rule is deleted", call(run, sender, receiver, port=8000, **BUSY | {"protocols": "udp udp"}), "DELETE", path)

        sh(f"ip addr add {routed}/32 dev eth0", receiver.ns)
        run.traffic.serve(receiver, ECHO_PORT, tcp=True, ip=routed)
        pair, route = [{"ip_address": routed}], [{"destination": "192.168.77.0/24", "nexthop": receiver.ip}]
        api.must(*edit(receiver, allowed_address_pairs=pair), "red")
        api.must("PUT", router, {"router": {"routes": route}}, "red")
        cuts.by("a route is removed", call(run, sender, receiver, ip=routed, **BUSY), "PUT", router, {"router": {"routes": []}})

        guests.take_over(receiver, ADDRESS)
        held = api.must("GET", f"/floatingips?floating_ip_address={ADDRESS}")["floatingips"][0]["id"]
        both_ways = call(run, run.outside, receiver, ip=ADDRESS, **BUSY) + call_out(run, receiver, **BUSY | {"protocols": "tcp"})
        cuts.by("a floating IP is released", both_ways, "DELETE", f"/floatingips/{held}", op="release", key=ADDRESS)

        both_ways = call(run, sender, receiver, **BUSY) + call(run, receiver, sender, **BUSY)
        cuts.by("a port is set down", both_ways, *edit(receiver, admin_state_up=False))
        api.must(*edit(receiver, admin_state_up=True), "red")
        both_ways = call(run, sender, receiver, **BUSY) + call(run, receiver, sender, **BUSY) + call_out(run, receiver, **BUSY)
        cuts.by("a port is deleted", both_ways, "DELETE", f"/ports/{receiver.port}")

    # The usual judges would see a second copy, a second translation, or a verdict that still leads to the old host.
    receiver = run.guest("h5")
    busy = call(run, sender, receiver, **BUSY) + call(run, receiver, sender, **BUSY) + call_out(run, sender, **BUSY)
    for how in ("prepared", "bound first", "resumed first", "called off"):
        for guest in (sender, receiver):
            cuts.warm(busy)
            guests.move(guest, next(host for host in HOSTS if host != guest.host), how)
            run.expect([80, 82, 211], f"a move, {how}", busy)
    run.traffic.stop(*busy)
