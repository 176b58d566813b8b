# K10: a power cut of the site brought a deleted rule back (partly open)

**How it showed.** The episode `power_cut_after_a_deletion`. A host had applied a rule's deletion, and `/wait` was done. All lost power within half a second, and the agents came back first.
The host was at the version before, and delivered 62 packets.

**Cause.** The copy of the config log was synced twice a second, and no change waited for it. Every witness had lost the same half second.

**Fix.** Every agent syncs at once after a batch that takes a permission away. An agent with real devices does so for every change, and waits for that before it uses or confirms it.
At first it waited only for revocations, and in the episode `power_cuts` a host's version still went back.
Holding back only the confirmation would still let the rule end and then return.

The wait ends after 125 ms, or 250 ms for a revocation, takes half of the host's time at most, and is skipped on a failed or stalled disk. A deleted rule that goes on passing while a disk hangs would be worse
([config-disk](../config-disk.md)). Such a disk is an [old one](R2-old-gateway-disks.md) after a power cut. Emulated agents do not wait, since their packets would.

**Two more ways.** Both showed on real processes, on ext4 with delayed syncs.

- At first gateways did not wait. With its host cut off, a floating IP was deleted, every gateway applied that, and after the power cut it answered again. They now wait as hosts do. Relays mark no such deletion as a revocation, so it gets the shorter wait.
- One tenant's 170 rule changes a second used up the wait on disks that took 30 ms, and another's deleted rule came back. A tenant whose revocation has outrun the disk now gets only the shorter wait, until it pauses for a second.

**Still open.** That tenant's own revocations can be used before they are synced, and so can anyone's on a disk that is too slow. Test: `revocations_that_outrun_the_disk_are_synced_before_they_are_used`, which is expected to fail.

**Test.** `a_change_is_not_used_before_it_is_on_the_disk`, `every_agent_with_real_devices_waits_for_its_disk` and `one_tenants_churn_does_not_use_up_anothers_wait` failed before. `a_revocation_is_synced_at_once_and_waits_for_that` and `no_disk_holds_back_a_run_of_revocations_for_long` guard the rule.

**Cost.** One `fdatasync` for each batch of changes on a host or gateway. It delays that change and those behind it, but no packet.
The version of an emulated agent can still go back by half a second of other changes ([Rb](Rb-old-host-disk.md)).

**Attacked.** Thousands of tenants that revoke in turn built no backlog. A churn that had just begun did take another's wait: [B3](B3-churn-that-has-just-begun.md).
