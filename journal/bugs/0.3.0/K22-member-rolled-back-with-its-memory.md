# K22. A machine that is rolled back with its memory (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/fault-model.md#store-member-rolled-back-with-its-memory).
- **Proof:** A and B save a write that C lacks. B goes back to a snapshot of its memory and disk, and A is cut off. B and C now hold the bytes of a history in which B was paused, and that write never saved. They are a majority, and must serve in that history. So they serve in both. A gateway is alike.
- **Test:** `a_machine_that_is_rolled_back_with_its_memory_loses_nothing`, which is expected to fail.
