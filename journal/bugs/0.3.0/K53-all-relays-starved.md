# K53. Changes are late while every relay is starved or hung (open)

- **Found by:** the project's own tests.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#all-relays-starved-or-hung).
- **Cause:** a relay that hangs and says that it is starved looks like one that is working off a crowd. Racing streams to all would multiply the handshakes that starve them.
- **Fix:** not attempted. It takes a fault in each of three or more relays. The wait can outlast those faults by 33 s, which is a bug.
- **Test:** three in `sync/tests/race.rs`, which are expected to fail.
