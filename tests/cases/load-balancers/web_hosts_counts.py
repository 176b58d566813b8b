"""capacity: two hosts take three proxies each. One project asks one API server for 5 web load balancers at once, just after another project's bulk request. Control: 1 s apart.
marked_again: a host is taken out, and marked again 6 s later, while clients call. Control: 1 s later, while it still listens.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from rig.web import CONTROL, LBAAS, OWNER, Crowd, Site, http, now, play, pool


def capacity():
    site = Site(hosts=2)
    network = site.network(OWNER, "10.7.0.0/24", site.edge)
    site.cloud.command("proxies 3 h0 h1")
    site.api.must("PUT", f"{LBAAS}/quotas/{OWNER}", {"quota": {"loadbalancer": -1}})

    def ask(nth):
        time.sleep(1 if CONTROL else 0.01 * nth)
        body = {"loadbalancer": {"vip_subnet_id": network.subnet, "listeners": [http(pool())]}}
        return site.api.call("POST", f"{LBAAS}/loadbalancers", body, OWNER, "a0")

    most = []
    while len(most) < (5 if CONTROL else 12) and max(most, default=0) <= 3:
        site.api.call("POST", "/ports?fields=id", {"ports": [{"network_id": site.api.create("blue", "network")["id"]}] * 2000}, "admin", "a1")
        with ThreadPoolExecutor(1 if CONTROL else 5) as clients:
            made = [it.body["loadbalancer"]["id"] for it in clients.map(ask, range(5)) if it.ok]
        hosts = collections.Counter(it["binding:host_id"] for it in site.api.must("GET", "/ports?device_owner=Octavia:proxy")["ports"])
        most.append(max(hosts.values()))
        for balancer in made:
            site.api.must("DELETE", f"{LBAAS}/loadbalancers/{balancer}?cascade=true", who=OWNER)
        time.sleep(1)
    return max(most) > 3, f"in each round, a host that takes 3 proxies was given {most}"


def marked_again():
    site = Site(hosts=4, marked="h1 h2")
    network = site.network(OWNER, "10.7.0.0/24", site.edge)
    made = site.tree(network, http(pool(site.member(network, "h0", "web"))))
    site.cloud.command("proxies 200 h3")
    crowd, marks = Crowd("outside", made["public"], keeps=(False,) * 24), []
    for _ in range(8):
        site.cloud.command("proxies 0 h1")
        time.sleep(1 if CONTROL else 6)
        site.cloud.command("proxies 200 h1")
        marks.append(now())
        time.sleep(8 if CONTROL else 3)
    record = crowd.take()
    failures = [(round(min((began - it for it in marks), key=abs), 2), it.status or it.body[:22]) for began, _, it in record if it.status != 200]
    return failures, f"{len(failures)} of {len(record)} requests failed, so many seconds from the nearest mark: {sorted({it[0] for it in failures})[:20]}, with { {it[1] for it in failures} }"


play(capacity, marked_again)
