# K53. Changes are late while every relay is starved or hung (open)

- **Found by:** the project's own tests.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#all-relays-starved-or-hung).
- **Cause:** a relay that hangs and says that it is starved looks like one that is working off a crowd. Racing streams to all would multiply the handshakes that starve them.
- **Fix:** none is in the tree. The wait can outlast those faults by 33 s, which is a bug.
- **Test:** three in `sync/tests/race.rs`, which are expected to fail.

These were tried in 9319b41b, on `race.rs` and `crowd.rs`. The three tests took 26.0, 12.3 and 5.9 s before, against a promise of 3.

| attempt | those three | what it broke |
|---|---|---|
| Dial the next starved relay although one has connected | passes; 10.7; 5.8 | An agent opens 31 streams a minute where 16 are allowed, and one other race takes 3.5 s. |
| The same, and dial again at each change from starved to well | passes; 10.7; 5.0 | The same. |
| A relay says that no handshake waits, and a stream of 0.9 s is then dialled again | passes; 3.7; passes | A sound relay that is 400 ms away takes 6.2 s. |
| The same after 1.4 s | passes; 3.7; passes | Nothing in those files. |
| The same, with probes every 0.4 s | all pass | Starved relays that answer late get 377 handshakes where 240 are allowed. |

Without such a word no fix is possible for the second test: a relay that is still starved answers as it did while it hung, so only a new stream to each every 2 s could find it, which is the storm that `crowd.rs` forbids.

The fourth row is the one to finish. Only the agent's side was built, against relays whose word is always true. A real relay must also count its kernel's backlog and the hellos that it has not read. And a whole fleet would hear "nothing waits" from a starved relay at once, which one agent's test cannot judge.
