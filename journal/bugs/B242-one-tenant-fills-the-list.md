# B242: one tenant's losses kept rebooted gateways from every tenant

**How it showed.** In an attack on [B151](B151-long-lists.md). One tenant lost 5,000 forwarded ports while a gateway was away. That came back without a relay, on an intact disk, and did without every address of the cloud.

**Cause.** A full list replaced its oldest entries by one for every address, whoever had filled it.

**Fix.** Each entry names its tenant. In a full list, the tenant with the most has its older half replaced by one entry for that tenant alone. The entry for every address is left for when no tenant has two.

**Tests.** `tenants_that_lose_very_many_ports_take_no_address_from_another`, `the_tenant_that_fills_it_pays_alone`, `a_tenant_that_churns_fills_no_list_beyond_its_limit_and_concerns_no_other`.

**Cost.** `given_up` has the optional field `tenant`, of about 10 bytes. A gateway that lacks losses still looks through them for each packet, until a relay is back.

**Attacked.** Only by reading: a wider entry sorts after all that it replaces, and covers them. The random runs fill no list.
