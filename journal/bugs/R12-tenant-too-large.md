# R12: a tenant of over 192 MiB was withdrawn from its hosts in silence

**How it showed.** Found by reading. An admin could make one, being exempt from quotas.

**Cause.** Relays withhold a tenant that might not fit in one message, and the API knew no such limit.

**Fix.** The API refuses any request that takes a project beyond 160 MiB, with 409, also an admin's. Deleting and
moving ports still work. A project that release 0.1.0 let grow beyond that is now sent too: an agent says in its hello that it takes
messages of up to 4 GiB, which is all that their length can say.

**Test.** `not_even_an_admin_makes_a_project_too_large_for_the_relays`, `a_tenant_of_over_192_mib_is_withheld_only_from_an_agent_that_could_not_take_it`.
No real agent was run with such a tenant.

**Cost.** A `store_mib` above 160 has no effect. One optional field in a hello.

**Broken again.** The first try refused moves too, so a full project could keep its hosts from being emptied. The test now moves a VM.

**Attacked.** In one trial an agent's log took a batch of 300 MiB through a checkpoint, a restart and a reboot. A full project can still take a port down and remove its groups. An update that also named a host escaped the limit: [B5](B5-any-update-passed-for-a-move.md).
