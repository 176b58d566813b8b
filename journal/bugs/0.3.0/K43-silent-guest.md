# K43: a silent guest is not found after both hosts lose their state (open)

**Found by** the simulator. Nothing was built this time, because no right answer is possible sooner.

Both hosts have a process for the guest, and neither has a record. In one history the guest runs on the new host and the old copy is paused. In another the migration is under way, or has fallen back.
A guest that sends nothing and answers no probe leaves the same bytes in both. Delivering to both copies breaks promise 4, and a paused one would read the packet later.
The wait ends at the guest's first frame or at the activation. `a_silent_guest_that_answers_no_probe_is_found` is expected to fail.

**Checked again.** Could the hypervisor tell? Its hook reports a process's start, and no later state, and an agent has no way to ask. A carrier is the same for a paused process. Sending the caller's own packet to one copy as the probe is a wrong delivery in the other history.
So the proof holds for what a host can see. Its guest has to ignore ARP for its own address too, and then no neighbour on a real network could call it either.
