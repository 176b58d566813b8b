# C6: emulated VMs were not protected (partly open)

**How it showed.** With emulated VMs, 63 of 2,000 focused seeds gave a wrong translation.

**Cause.** The rules notice a guest's absence by its new device, and an emulated VM had none. So a return went unseen, any first
DISCOVER counted as a boot, and held frames began a placed stay.

**Fix.** An emulated VM [numbers its runs](../../docs/operating/agent.md#emulated-vms-and-an-emulated-outside), and each run is a device under
the same rules as a TAP. The benchmark's and the demo's guests do. For a VM that does not, a fresh round of RARPs shows a return,
a held frame unplaces the stay, and a DISCOVER proves no boot after a loss of state.

The simulator found two flaws in the first attempt: a held frame counted as showing where the guest is now, and a RARP for an
unknown port was dropped while the frames before it were held.

**No fix is possible** for a VM that neither numbers its runs nor is announced. Host A and a gateway hear only each other, and A reads a datagram from a socket that it has no flow for.

1. The store is down, and the VM has never left. The socket is new, and promise 5 demands a translation.
2. The VM has been on B, which translated that socket through another gateway, and has come back. Promise 3 forbids a new translation.

A and its gateway have had the same bytes in both. Only the VM's silence meanwhile could hint at 2, and a VM in 1 may be silent as long. If A's gateway has heard of B, or B has reached A, the datagram is dropped.

**Test.** The five `an_emulated_*` in `assumptions.rs` that pass, and the `emulated`, `restless-emulated` and `mixed` seeds.
`an_emulated_vm_that_neither_numbers_its_runs_nor_is_announced_keeps_its_translation` is expected to fail.

**Cost.** 12 bytes on each frame from an emulated VM. Like a VM on a TAP, it waits up to 250 ms for a relay before its first
packet through NAT.
