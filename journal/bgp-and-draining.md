# BGP, draining and zones

## The problem

A gateway gave a MED at `/med`, and no router had ever used it. A review then tried what an operator would build: BIRD with a static route by the TUN device.
That healed a kill in 0.3 s, but a frozen agent stayed announced, and 10 of 16 flows were dead for as long as it lasted. A planned stop lost 0.15 to 0.35 s
of every flow even with the route withdrawn first, because hosts learnt of it only from the silence.
[The operator's page](../docs/operating/bgp.md#what-each-event-loses) has today's figures. Only the chosen options were built; the others lost on paper.

## From the agent to the daemon

| option | against it |
|---|---|
| The agent writes kernel routes. | A frozen agent cannot remove them. |
| The same, and systemd's watchdog kills it. | A machine that stalls for a second loses its process too, and all gateways may stall on one large change. |
| The agent speaks BFD to the daemon. | Another protocol to write, and it carries no MED. |
| A script rewrites the daemon's configuration. | It reloads whatever the operator is just editing, and its last word stands when it dies. |
| **A second process asks the agent, and writes a kernel table.** | One more unit. |

The second process points its routes at a TUN device that it holds, so the kernel removes them however it ends. Killing it lost no packet.
BIRD runs on the gateways because it can learn any kernel table in both families.

Silence has two steps. After 0.3 s the MED is 400, which already moves the traffic, and only after 1.5 s are the routes removed. With one step, a stall of all agents
would withdraw the whole cloud. A freeze now costs the worst flow 0.37 to 0.48 s. A closed socket skips the 0.3 s, so a kill costs 0.11 to 0.16 s.

## A drain is a preference

The first design made a drain one more reason to withdraw. That needed a place among all the comparisons between gateways, so that a drained one returns when
the others fail, and it would have flapped whenever their reports were late. Instead a drain is a field in the store. It adds 25 to the MED, which is less than any doubt adds,
and hosts give the gateway their last rank. Zones need the same ranks, so they came almost free.

A host used to forget everything when its list of gateways changed, and hold its packets for a probe. With a dead first choice that is 60 ms, which can overflow the queue.
For a change of ranks it now goes on with the old gateway until a better one has replied.

Ranks exposed an old habit. A host without fresh proof probes two *other* gateways, and moves to the one that replies, so a long UDP flow wandered over all of them.
It would have wandered to drained ones too. A reply from a worse rank now makes the host probe its own gateway, and give that 50 ms. So a failover to another zone takes 50 ms longer.

## A stop is a withdrawal

SIGTERM must work without the store, so it uses the notice that hosts of the last release already obey. The wait cannot end at the first quiet moment: a host that has sent
nothing has not been told, and trusts its gateway for up to 2.2 s. Telling every host at once would save those seconds, for a probe from each idle one. Waiting is simpler.

## The border router's own gap

The test of a rolling restart once lost 8 of 8,640 datagrams. One drain of eight then lost 7, all IPv6, and the border's kernel counted exactly 7 `Ip6OutNoRoutes`.
FRR 8.4 changes an IPv6 route's next hops by deleting the route and adding it again, twice for each restart of a gateway. With `zebra --v6-rr-semantics` it replaces the route,
and six runs lost nothing. The guide and the test's border now have that flag.

## An upgrade from 0.2.0

`make upgrade-bgp` counts [each step's loss](../docs/operating/bgp.md#what-an-upgrade-loses). Its first version restarted the control plane and the hosts on their old programs,
and printed plausible figures. Only its last assertion, that `status` no longer says `UPGRADING`, showed that.

Replacing the static /15 by the announcer's 31 prefixes lost 5 to 48 datagrams in 3 of 9 runs. We did not trace it. Our guess is the border's `aggregate-address`:
the first longer prefix makes FRR's own /15, a blackhole, which wins over the gateways' before the other prefixes are in its kernel.
