# K57: Nova gets no plug beside a leftover binding (open)

**Found by** a test of [an earlier fix](../O5-repeated-plug.md). [The known issues](../../../docs/known-issues.md#nova-times-out-beside-a-leftover-binding) say how it shows.

**Why no fix is safe.** In one history a VM starts, a move is prepared, and Nova waits for the new host. In the other a binding is left over, the VM starts, and Nova waits for the old host. Once the API servers have restarted and the agent
has lost both copies of its note, the store, the device and every folder are the same in both. An event names no host, so the plug that the second history needs makes Nova move the VM in the first, perhaps to a host without an agent.

**Weighed, and not built.**

- Taking a binding that is 10 minutes older than the device for a leftover. That compares two machines' times of day, so one wrong clock would cause the wrong plug. A failed start can be repeated, and a VM that was moved into the dark has lost its connections.
- Asking Nova for the server's task. The answer can be out of date when the event arrives, and the account would need further rights.
- A third copy of the note in the store, which a server saves once a host lists the device after the move was prepared. That would be safe, and would cover an agent that loses both copies beside a running VM, for two more writes in each move.
  It does nothing if the agent was down for both the move and the start, where the proof above stands. It was not attempted.

**Test.** `a_vm_beside_a_leftover_binding_gets_its_plug_although_its_agent_loses_its_note_too`, which is expected to fail.
