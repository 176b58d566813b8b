# O6. The gateway's unit cut off machines that were left out of the pool

- **Found by:** an outside test of the operator's tools.
- **How it showed:** no VM reached such a machine.
- **Cause:** the unit routed all of `PUBLIC_POOL` to the agent.
- **Fix:** it routes nothing. The agent routes the allocation pools.
- **Test:** `tests/cases/operations/machine_in_the_public_range.py`, which runs the lines of the unit.
- **Cost:** none.
