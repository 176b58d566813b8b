# C6: emulated VMs were not protected (partly open)

**How it showed.** With emulated VMs, 63 of 2,000 focused seeds gave a wrong translation.

**Cause.** The rules notice a guest's absence by its new device, and an emulated VM had none. So a return went unseen, any first
DISCOVER counted as a boot, and held frames began a placed stay.

**Fix.** An emulated VM [numbers its runs](../docs/agent.md#emulated-vms-and-an-emulated-outside), and each run is a device under
the same rules as a TAP. The benchmark's and the demo's guests do. For a VM that does not, a fresh round of RARPs shows a return,
a held frame unplaces the stay, and a DISCOVER proves no boot after a loss of state.

The simulator found two flaws in the first attempt: a held frame counted as showing where the guest is now, and a RARP for an
unknown port was dropped while the frames before it were held.

Still open: a VM that neither numbers its runs nor is announced sends exactly what one that never left would.

**Test.** The five `an_emulated_*` in `assumptions.rs` that pass, and the `emulated`, `restless-emulated` and `mixed` seeds.
`an_emulated_vm_that_neither_numbers_its_runs_nor_is_announced_keeps_its_translation` is expected to fail.

**Cost.** 12 bytes on each frame from an emulated VM. Like a VM on a TAP, it waits up to 250 ms for a relay before its first
packet through NAT.
