# R11: a VM called `dev` hid the DNSSEC record of `.dev`

**Found by** an outside test of the connectors.

**How it showed.** `dig dev. DS` got an empty, unsigned answer throughout the project.

**Cause.** A port's bare name answered for every type.

**Fix.** DS, DNSKEY, NS and SOA of a single label go to the forwarders. Other types stay local, so that ports' names do not leave the host.

**Test.** `a_guest_resolves_its_own_tenants_ports_and_no_others_also_with_the_store_down`, and the case R11.
