# A4: small refused writes block moves

**How it showed.** On a network with 64,000 full pools, 32 refused requests of 4 KB kept a move waiting for 40 s.
Deleting a group that 10,000 rules name was another way.

**Cause.** Nothing counted the work of deciding a write. A refusal cost nothing and never ended a batch.

**Fix.** A tenant's maps count every look-up and copy, so no loop can be overlooked. A queue pauses after 150,000 such
steps, and takes in moves. A project's members are charged for them whatever the answer, and one bulk request is given
up at 2.5 million. After costly work, a tenant's writes leave the main threads for 10 s. Subnets with room have an index,
and deleting a group edits each other group once.

**Test.** `writes/work.rs`.

**Cost.** A few more look-ups for each port. A project that is over its work gets 429 for deletions too, for a second or
so. One single write is bounded only by its project's quotas.

**Broken again.** With 100 routers on a subnet and 32 addresses on each VM, one `add_router_interface` took 310,000 steps for each VM, which comes to about 20 s for
300 VMs. A port was settled once for each of its addresses, and each time walked every router for each address. Now each port and each subnet is looked at once.
Test: `joining_a_router_to_a_subnet_costs_no_more_for_the_other_routers_there`.
