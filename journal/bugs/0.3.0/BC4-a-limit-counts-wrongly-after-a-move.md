# BC4. A limit counts wrongly after a move

- **Found by** an outside test of the fixes to limits, and by the simulator.
- **Seen:** [The known issues](../../../docs/known-issues.md#a-limit-counts-wrongly-after-a-move) say how it shows. It is open.
- **Cause,** as read in the code: BC4 is a regression of a35ad291: a port without a guest awaits flows that do not exist, and they count as open.
  The limit is passed in seed 7000000003336 at c8ef42ae, where a member's count falls from 1 to 0 during moves. So it is in 7000009501438, 7000009501841 and 7000009501982, about at fe6eab50. A fix was not attempted.
- **Test:** the case BC4.
