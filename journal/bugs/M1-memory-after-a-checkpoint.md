# M1: a host kept the memory that rewriting its config log had taken

**How it showed.** In a soak of 30 minutes a host's agent grew from 1.2 to 2.0 MiB. Most of that came in one step, at about 20 minutes.
With more churn the step came after 2 minutes, and another after 4.

**Cause.** A log is rewritten once it has grown by its first size and 256 KiB. Merging it takes several times its size for a moment, and glibc kept that in the heap.
This was bounded by the largest rewrite.

**Fix.** The agent gives free pages back after a rewrite, as it did after a large batch.

**Test.** `rewriting_the_log_leaves_no_memory_behind`. Four rewrites left 1,716 KiB, and now leave 36.

**Cost.** One `malloc_trim` for each rewrite.

**Attacked.** In a unit test of 60,000 changes: a host and a gateway with 20,000 ports, a log that could not be replaced, and eleven editions of a small one. With one heap, as in an emulated agent, under 150 KiB stayed.
A thread with a heap of its own, as a real agent's control thread has, kept 1.6 to 3.6 MiB: glibc does not trim the top of such a heap.

**Second fix.** From its first rewrite on, an agent has glibc trim any heap that has 128 KiB free at its top. The test now has 20,000 ports, and runs with both kinds of heap.
A thread's own kept 3,236 KiB, and now keeps 240. The cost is a system call when a heap shrinks or grows again by that much.

**What else grows.** `no_agent_grows_with_the_vms_that_it_has_seen` counts the heap of real hosts and gateways, while each minute a VM is replaced and another moves.
The hosts held the same number of bytes after 4, 24 and 96 hours. The gateways did not: see [M2](M2-released-ports-pile-up.md). That test has one tenant, and leaves out the agent's I/O.

`soak.toml` was run on 20 hosts with 50 writes a second, on a busy machine. After 19 minutes a host's anonymous memory was 2,088 KiB before these fixes, and 1,258 after. A gateway's was 8.3 MiB, and 4.8 after.
That still rose, by about 75 KiB a minute while 17 projects a minute were founded. Most of that was [B163](B163-emptied-projects.md). That run had one late change, while the simulator shared its four cores.
An API server's stepped up by 20 MiB after four minutes, and then stayed level for 19. The step was not traced. The full soak was not repeated.

Some things grow slowly by design. A project that has ever written keeps its head and keyring in the store, and so an entry in every API server, relay and gateway.
A gateway remembers the last tenant of each public address, so the pool bounds that.

**The second fix, attacked.** Only through its test: see [the review](../promise-checks.md#the-tests-that-changed-with-b250-and-m1s-second-fix).
