# Web load balancers, tried from the outside

- **Found by** a tester who wrote none of the feature, before its release. The cases are `WO1` to `WO12` in [tests/cases](../../../tests/cases/README.md), on real processes with HAProxy and Linux guests.
- **Method:** the manual gave the promises, and the code gave hints where to look. Each case below was seen to fail. All but WO4d were played again on mended programs, and so were the cases that had held.

## What did not hold

| case | seen | now |
|---|---|---|
| WO1 | A guest of a shared network gave its floating IP to its own proxy's port. That was saved, and its copy was refused for ever. The guest's edits of its group then got 504, and the operator's `wait` got 503. | mended |
| WO2 | A VM whose address pair covered a proxy's address called the member through a hidden port of the VIP, past `allowed_cidrs`. It worked only within one project. | mended |
| WO3 | A new listener on port 33000 took such a hidden port. Six of six open connections to port 80 got the new listener's member, and WebSockets hung. | mended |
| WO4a | A connection was idle for 35 s after its members were replaced. Its next request hung for 20 s, and got no answer. | mended |
| WO4b | 30 s after a policy was deleted, a long request and a WebSocket to its pool were cut. | mended |
| WO4c | A load balancer in `ERROR` answered 503 once its members had been replaced for 30 s. | mended |
| WO4d | The mending of WO4a brought this one. After `client_authentication` is set to `OPTIONAL`, each idle connection's next request got 503. | mended, by the supervisor's own test. The case has not been played since. `MANDATORY` still answers such a request with 503 |
| WO5 | `meshgate proxies 0` ended four of eight running requests, and others hung for 15 to 20 s. | mended. An admin's failover still does that, as the manual says |
| WO6 | A header or a cookie that was sent twice, once padded until the search gave up, got round a `REJECT` policy. | mended |
| WO7 | Three regular expressions were accepted, which HAProxy then refused. | mended |

WO3 and WO4a to WO4c had one cause: the way to a member followed the newest config and a clock, while older processes still used it.

## What held

- **Reach:** clients of both IP versions from the outside, from two subnets and from the member itself; `allowed_cidrs`, `connection_limit` and members' groups; public VIPs; a guest's load balancer on a shared network. A proxy can call only its VIP.
- **Keys:** a secret that cannot be read is refused in each of 90 forms of request. A deleted one harms no proxy that has it. No key was in a file outside the proxies' folders, backups included, and no log had one in PEM.
- **Edits:** 16 of a load balancer and 9 around it failed no request under load. 100 listeners that share 2,000 members are served.
- **Faults:** moves of members and clients, and outages of 14 s of each part of the control plane, broke no request and no WebSocket. The load balancer recovered from a host that was cut off or rebooted, a frozen HAProxy, and three restores.
- **The last release:** the feature is refused beside a host of 0.4.0. `check-rollback` names its records, and a rollback works once they are gone.
- **Text:** 20 odd values in rules, URLs and monitors, the tutorial, and the manual's `openstack loadbalancer` recipes.

## Seen and left

- A load balancer that is left with one proxy, because its subnet is full, is `ACTIVE`, and `status` says that all is well. It gets the second once an address is free.
- Without Keystone, an admin's request for another project has its secret checked in the admin's own project, although the proxies read it in the other.
- The PROXY header of a public VIP names its address of 100.127.0.0/16 as the destination.

## Not tried

Barbican was a stand-in that lets anybody read, so the cases show who asks for a secret, and not that Barbican refuses another project's. Zones, containers, Terraform and heavy load were not tried.
