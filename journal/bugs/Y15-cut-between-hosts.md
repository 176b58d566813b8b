# Y15: `status` did not see a cut between two hosts

**How it showed.** The underlay dropped what one host sent to another. Both reached their relays and gateways, and `status` exited with 0.

**Cause.** Hosts reported nothing about each other.

**Fix.** A host that has sent VMs' packets to another for over a second, and heard nothing from it, sends a probe with every further 0.6 s of them. After three in vain it names that host among its warnings,
until it hears it or has sent it nothing for 5 s. `status` then names the pair. It leaves out a host that is not connected, which it names anyway, and one of 0.1.0, which answers no probe.
Hosts that exchange no packets are not tested: no VM is harmed, and 4,000 hosts make 8 million pairs.

**Test.** `status_names_a_host_that_does_not_reach_another`, `a_host_names_another_only_while_it_sends_there_and_no_probe_is_answered`.

**Cost.** Two hosts whose packets all go one way exchange a probe and its answer every 1.2 s or so. Each packet touches a table of 768 bytes. Two optional fields. `status` can go on failing for 7 s after such a fault.
