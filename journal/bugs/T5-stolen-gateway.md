# T5: a stolen gateway could speak for any VM, and draw its traffic

**How it showed.** One packet to another gateway, in a VM's name, left from that VM's floating IP. The VM's inbound traffic then went to the thief.

**Cause.** Only hosts checked what a gateway may send.

**Fix.** A gateway refuses data and state messages from a gateway.

**Test.** `a_stolen_gateway_cannot_speak_for_a_vm_to_another_gateway_or_draw_its_traffic`, `a_stolen_gateway_cannot_ask_for_a_vms_flows_and_so_fence_off_its_host`.

**Cost.** None.
