# N64: a VM that booted just after a restore could wait 3.1 s for NAT

**How it showed.** The scenario `restore_after_gateways_reboot` was late in 6 of 12 runs on a busy machine. The new VM's host dropped 58 packets as `nat_exhausted`, and 27 in the other runs.

**Cause.** Nothing is granted until the gateways have the restore on disk, which takes about 1.5 s. The host doubled its pauses, and so asked at 1.5 s and then only at 3.1 s.

**Fix.** From 800 ms on, the pause grows by 200 ms. It ends at 2 s, as before.

**Test.** `a_vm_that_gets_no_range_at_first_has_one_a_second_after_it_could` failed before.

**Cost.** Two more requests in the first 10 s, for a port that gets no answer.
