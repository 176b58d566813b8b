# The simulator took a dead guest for a flow's member

- **Found by** the simulator, seed 7000021001901.
- **Seen:** It reported that a flow of datagrams had changed members.
- **Cause:** The check was wrong. The only earlier datagram was written to the device of a guest that had been booted elsewhere 1 ms before, so no guest got it, and that boot may end a flow.
- **Fix:** A boot excuses a change unless the member's guest has *read* a datagram of the flow since. Before, it was enough that one was written.
- **Test:** that seed. The seeds 7000021001382 and 7000021002640 had real causes, and have tests of their own.
