#!/usr/bin/env python3
"""A load balancer whose VIP is on the public network is imported without a loss, so it must serve. The control's has a floating IP.

rule: its members' group admits their own subnet, where the amphora was, and the VIP, as the guide asks.
"""

import rig
from rig.octavia import Source


def rule():
    source = Source(has_public_vip=not rig.CONTROL)
    lists = source.neutron.lists
    [ingress] = [it for it in lists["security-group-rules"] if it["direction"] == "ingress"]
    ingress["remote_ip_prefix"] = source.subnet["cidr"]
    vip = lists["lbaas/loadbalancers"][0]["vip_address"]
    source.neutron.add("security-group-rules", "red", security_group_id=source.group, ethertype="IPv4", direction="ingress", remote_ip_prefix=f"{vip}/32")
    done = source.neutron.run(must=False)
    if "unreached_members" in done.stdout + done.stderr:
        return False, "the import lists the members"
    source.boot()
    answer = source.get("/")
    return answer != "pages", f"the import exits with {done.returncode} and lists no loss; the VIP answers {answer}"


rig.play(rule)
