#!/usr/bin/env python3
"""A shop has a public listener, and one that admits only the staff. After the backup it gains a member, and renews its certificate.

It deletes the old secret, and the store is restored. So its proxies keep the last config that worked.
The tenant then adds a member to the staff's pool, which no public request may reach. Control: the old secret is still there.
"""

import collections
import ssl
import time

import rig
from rig import clients
from rig.web import CONTROL, LBAAS, OWNER, Site, http, https, pool

import webs


def case():
    site = Site(hosts=3, marked="h1 h2")
    network, old = site.network(OWNER, "10.7.0.0/24", site.edge), site.barbican.certify("shop.example")
    first, second, staff = (site.member(network, "h0", name) for name in ("first", "second", "staff"))
    made = site.tree(network, https(pool(first), old), http(pool(name="staff"), 8080, allowed_cidrs=["10.7.0.0/24"]))
    pools = {it["name"]: it["id"] for it in site.api.must("GET", f"{LBAAS}/pools")["pools"]}
    listener = site.api.must("GET", f"{LBAAS}/listeners?protocol_port=443")["listeners"][0]["id"]
    new, trust = site.barbican.certify("shop.example"), ssl.create_default_context(cafile=old.pem)
    trust.load_verify_locations(new.pem)

    def visit():
        answers = [webs.Browser("outside", made["public"], trust, limit=1.5).get("/") for _ in range(20)]
        return dict(collections.Counter(it.body.split()[0] if it.status == 200 else it.status for it in answers))

    site.cloud.backup()
    site.edit(made, "POST", f"pools/{pools['pages']}/members", member={"address": second.ip, "protocol_port": 8080})
    site.edit(made, "PUT", f"listeners/{listener}", listener={"default_tls_container_ref": new.reference})
    if not CONTROL:
        del site.barbican.secrets[old.reference.rsplit("/", 1)[1]]
    before = visit()
    site.cloud.restore(1000)
    if not clients.wait_for(lambda: site.api.call("GET", "/networks").ok, 30):
        raise clients.Incomplete("the epoch did not open")
    time.sleep(5)
    restored = visit()
    site.api.must("POST", f"{LBAAS}/pools/{pools['staff']}/members", {"member": {"address": staff.ip, "protocol_port": 8080}}, OWNER)
    time.sleep(5)
    after = visit()
    is_wrong = any("staff" in str(it) for it in after)
    return is_wrong, f"the outside got {before}, after the restore {restored}, and after the staff's member came {after}; it is {webs.status(site.api, made['id'])}"


rig.main(case)
