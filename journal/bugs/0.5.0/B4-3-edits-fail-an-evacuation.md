# B4-3. A member's edits made an evacuation fail

- **Found by:** an outside test of this release's fixes.
- **How it showed:** a member renamed its port 250 times a second, and 13 of 30 evacuations gave up. Release 0.5.0 did not have this.
- **Cause:** [each step now holds only for the port as it was last seen](evacuate-took-a-port-that-had-left.md), any edit changes that, and a step had ten tries.
- **Fix:** a step is tried for 30 s. That makes the failure unlikely, and not impossible. A condition on the binding alone would, but the API has none.
- **Test:** the case B4-3.
