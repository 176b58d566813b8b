# K26. An old session table lets a packet in twice (open)

- **Found by:** [the model of replays](../../../crates/lab/modelcheck/README.md#replays).
- **How it shows:** see [the known issue](../../../docs/fault-model.md#session-table-rolled-back-in-memory).
- **Proof:** the old table says that the packet was not taken, and the sender's clock that it was sent after the restart. A packet that waited out an ordinary restart shows just the same, and must not be lost.
- **Test:** `a_table_that_is_rolled_back_takes_nothing_twice_although_the_senders_clock_leaps_and_stops`, which is expected to fail.
