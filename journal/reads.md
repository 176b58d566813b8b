# A read in one round trip

**The problem.** On 93 machines with a round trip of 4 ms, a read took 10 ms in the API server, and a transaction 8. Every boot polls for `ACTIVE`.

The server asked the leader, and the leader asked its followers whether it still led. etcd has only one such question under way, so a read also waited half a round trip for the one before. That makes 2.5.

| option | round trips | |
|---|---|---|
| Answer from the server's copy under a lease | 0 | A paused machine's clock may stand still with it, and it would then answer from the past. |
| etcd's own lease for the leader | 1 | The same. |
| Several of etcd's questions at once | 2 | It needs a fork of etcd. |
| **Ask the leader and its followers at once** | 1 | Chosen. `store/client/quorum.rs` has the argument, which is Raft's own. |

[An earlier entry](round-trips.md#what-was-removed) had turned this down, because it restates a rule of Raft outside etcd. It came to 60 lines on each side. Three things needed care:

- The term in etcd's answers is that of its last applied entry. A member that has just voted still shows the old one, so `etcd/reads.go` asks Raft itself.
- A new leader may not know what was committed before it. It answers only once it has applied an entry of its own term.
- Such a read succeeds while all disks hang. It is right, but a write would then be sent and get 504, where it could have got 503. So the feed still confirms itself through etcd's own read,
  five times a second, and the quick one is used only while that works.

While callers overlap, a server begins a read at most once in a millisecond, so the store's work for polls has a limit.
