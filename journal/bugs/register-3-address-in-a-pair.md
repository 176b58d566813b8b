# Register item 3: a port inside another's address pair read `ACTIVE` too early

**How it showed.** [By reading](../active.md), and then in the test. Hosts that lacked the new port sent its packets to the pair's port, and had no reason to ask.

**Cause.** A placement waited for a tenant's other hosts only if its address had lately been another VM's own.

**Fix.** A relay counts each tenant's pairs by prefix. An address that a VM takes from one counts as vacated, so all the tenant's hosts are served at once and waited for.

**Test.** `it_waits_for_hosts_that_would_send_its_address_to_another_ports_pair` failed before.

**Cost.** Such a boot waits for all connected hosts of its tenant. So does one in a pair that is as wide as its subnet, needlessly. A pair for `0.0.0.0/0` does not count.
