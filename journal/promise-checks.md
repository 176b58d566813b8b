# Checking the promises from outside

The checker in `tests/promises` was written from the documents alone. [docs/promises.md](../docs/promises.md) says what
it checks now. This entry keeps what its earlier runs found, and the reviews of fault tests that were changed.

## Results

**At commit `2455a3c`, seed 1 passed all the episodes' checks and all 25 scenarios,** at a load average of 15 to 40 on
32 cores. The slowest change took 1.7 s of its 3. Seeds 2 and 3 were not run there. The simulator is not clean: see
[the known gaps](../docs/promises.md#known-gaps).

At `89890a2` the same seed had failed in two places, with no wrong answer:

- `reboot_in_outage`: a guest that spoke before its rebooted host's agent had attached did not count as booted. That
  was fixed in the agent, and the scenario was not changed.
- One of 150 Linux streams stalled for 15 s, after one gateway was cut off and then the other was killed. The cause is
  not known, and nothing was changed for it; it may be the outside server's own back-off.

Twice in earlier storms, at `5476635` and `fb988c7` and under a load average of over 100, **an agent that had been
paused did not go on** until it was restarted. About 4,000 further pauses did not reproduce that. Both times, another
agent was killed within 3 ms of the pause.

At commit `c073688`, before there were scenarios, seeds 1, 2 and 3 each passed all 22 checks.
The slowest change took 1.7 s of its 3. The counts further down are from an earlier run.

At commit `e4b1024`, with seeds 1, 2 and 3 on a busy machine, all 22 checks passed and each caught
its forgery. So **all five promises were kept** under the load and faults below. The slowest change
took 1.7 s of its 3. Each run had 40 writes end in 504, an unknown outcome; none began 3 s or more
into an outage of the store and ended within it.

Earlier runs broke promises. The system was fixed; those checks were not changed.

| promise | broken at | how | fixed by |
|---|---|---|---|
| 3 | `959037e`, seeds 2 to 4 | A host that lost both disk and rollback guard gave running UDP flows new public ports. | `04e714e` |
| 3 | `5476635`, `saved_guest` | A guest that was saved over a reboot counted as booted, and got second translations. | `a03daa7` |
| 2 | `02efb23`, `restore_returns_address` | A restore gave an address back to an earlier tenant, with the later one's replies. | `16d226a` |
| 5 | `959037e`, seeds 2 to 4; `79db7af`, seeds 1 to 3 | About one call in six, well into an outage, got 504 and not a refusal. | `105e881` and `e4b1024` |

No episode here has a host lose its rollback guard while its relay is behind the store. The simulator
covers that; see [the datapath](../docs/datapath.md) for the rule.

## Review of the changed fault tests

A fault test may change only if it was wrong or a documented rule changed, and someone else must check
that it is still as strict. Two reviewers who wrote none of the changes have done so.

| commits | what was read |
|---|---|
| `c033b1e` to `467e52f` | The simulator, the benchmark's oracle and verdict, the crates' fault tests, `tests/clients` and `tests/mutants`. |
| `467e52f` to `fd88d53` | The same, and `tests/promises` and `tests/machines`. Commits that only rename were compared token by token. |

Both switched the simulator's new excuses off to see what they hide. The benchmark and `tests/promises` were
only read. The second review found that every mutant and planted bug still applies, but did not run them.
At `2455a3c`, `make planted` caught all 20 planted bugs, and its controls passed. The other mutants have not been run as a
whole since the datapath was reshaped.

Most changes are as strict as before, or follow a changed rule. These did not, and are **mended**:

- The simulator took a gap in a port's earlier bindings to mean that its VM was gone. With a
  planted bug that drops those bindings, 100 of 100 seeds passed; now 86 fail. That excuse, and the one
  for replaced NAT ranges, now need a client's request that can cause them.
- Later it excused every connection whose NAT range had been taken away, for any reason. With a planted bug that takes
  back a range in use, its audit failed in 2 of 150 seeds; now in 57. The range must have gone with the router's gateway.
- After a reboot in a store outage, no new connection through NAT had to work. Now they must,
  unless a gateway has rebooted too or the store was restored.
- A move between two hosts that had ever rebooted could lose connections. Now one must have rebooted during that move.
- An agent could come back from a damaged disk with any newer config. Now it must once have had that version.
- The test with a stand-in for Nova had lost its check for stray events, and a datapath test its check that a stream resumes.

These are **open**. The first three are [known gaps](../docs/promises.md#known-gaps).

- **Promise 2.** The simulator used to roll back any rebooted gateway's log, and now does so to one
  gateway only. With all rolled back at once and no control plane, a gateway served a NAT range that had
  been granted again in 5 of 600 seeds. No packet was seen to reach another tenant.
- **Promise 3.** The simulator lets a VM lose its connections if a host that a move was ever prepared
  to reboots. That is wider than [the documented limit](../docs/datapath.md#live-migration).
- **Promise 5.** In a store outage the simulator does not reboot the second host of a move that is not yet
  recorded, nor a gateway that lacks the last change when no relay is left. It cuts the power only once that change is on disk.
- The storms of `tests/promises` with gateway restarts or restores require no UDP to the outside to work
  afterwards. The documents excuse it only if the gateways' record has a gap. A second translation still fails them.
- The benchmark calls a workload with no traffic and no changes valid, even if it has faults.
