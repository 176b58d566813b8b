# K48. Seconds of silence, and reconnections, on a crowded machine (open)

- **Found by:** the project's benchmarks, among 4,000 agents on 32 cores.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#seconds-of-silence-on-a-crowded-machine). One run also had 2,014 reconnections.
- **Fix:** none was attempted.
- **Test:** none.

`boot-storm` was run once at a tenth of its size: 400 hosts, built without the release's settings, on 7 cores of a machine whose load was over 100. The run was invalid, since its own generator was 0.9 s late.

- It had 225 reconnections, with no fault and no election. The logs of the whole run, with its set-up, give the reasons: 484 `Silent`, 303 `Called`, 228 `Returning` and 1 `NoRelay`.
  So agents leave a relay that has been quiet for 1.3 s, or that another finds behind, and the way back counts again. A lack of CPU is enough for that. Whether it caused the 2,014 is not known.
- Agents dropped 112 packets as `overdue`, and the longest gap of a standing connection was 1.2 s. That fits [the guess](../../figures-0.3.0.md#the-broken-connection) that an agent was kept from running. No silence of 3 s was seen.
