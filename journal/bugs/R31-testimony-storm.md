# R31: without current config, 4,000 hosts sent the gateways 256,000 packets a second

**How it showed.** As part of [R30](R30-late-hosts-probed-harder.md). A host that was 1.3 s late with its config, if only for lack of CPU, added to the load that made it late.

**Cause.** Since R2's fix, such a host tells every gateway what it knows, four times a second, in case one is back on an old disk that does not list it. That grows with the square of the fleet.

**Fix.** With more than eight gateways the gap grows, to 1.75 s with 16. Hosts then begin 2.8 to 4.3 s into an outage, each at its own time, so a failover causes none of it.
A rebooted gateway waits as much longer, and so still hears every host twice before it forwards.

**Test.** `a_large_fleet_does_not_swamp_its_gateways_and_a_rebooted_one_waits_for_every_host`.

**Cost.** With 16 gateways, one that has only disks to go by returns after 4.4 s, and not 1.4.

**Broken again.** A gateway counts the gateways on its own disk. If the fleet had since grown beyond eight, a host that the disk did not list could give its veto 3 s after the gateway had begun to forward.
Now hosts count only the *founders*: gateways that were enrolled before the first tenant, which a bit of their id shows. Every disk with a public address lists those, so no gateway waits less than hosts take.
Making every gateway wait the longest was rejected: it adds 3 s to each power cut of a small cloud.

Test: `a_gateway_whose_old_disk_lists_few_gateways_waits_for_the_hosts_of_a_grown_fleet`, `only_gateways_from_before_the_first_tenant_are_founders`.

Cost: a fleet that has grown, or that release 0.1.0 enrolled, tells at the full rate while it has no current config. With 4,000 hosts that is 16,000 small packets a second for each gateway,
which matters only where they all share one machine. An epoch has 4 million ids for agents, and not 8.
