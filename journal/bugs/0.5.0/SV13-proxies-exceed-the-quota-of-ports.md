# New proxies exceeded the quota of ports

- **Found by** an outside test of what projects share.
- **Seen:** a project at its quota of 4 had 5 ports once the operator added a third zone.
- **Cause:** upkeep enforced no quota.
- **Fix:** a further proxy needs room in that quota, in which the proxies that are leaving do not count. No quota stops the replacement of a balancer's first two. `status` shows the refusal as `LIMITED`.
- **Tests:** `a_quota_of_ports_stops_a_further_proxy_but_no_replacement`, and the review's case SV13.
- **Cost:** a project exceeds its quota for as long as a proxy drains.
