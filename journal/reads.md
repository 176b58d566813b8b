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

With a round trip of 4 ms and 200 reads a second, the caller's median fell from 18, 20 and 23 ms to 11.0, 10.6 and 11.3. About 5 of those are its own way to the server.
On 90 machines at Corvale's load, a read then spent 3.4 ms on the store, where an earlier run on other machines had 13.

## Packets

On the borrowed machines every packet costs, and the new read made three calls where there was one. A call took five packets. gRPC's server measured the path with a ping after nearly each, and the client sent
head and body apart, which also drew an acknowledgement. With fixed windows and `store/etcd/cork.rs`, a small call takes two. These are all packets to and from the members in a second, at 300 reads a second, in one run each.

| 0.4.0 | the new read | and both changes |
|---|---|---|
| 4,662 | 6,536 | 3,718 |

**More relays still cost the leader more.** Each watch is one packet and one acknowledgement for every transaction, so ten watches are about half of the leader's packets. Relays could watch the followers. But every change would then
reach the hosts half a round trip later, and would wait for the stalls of three machines and not of one. That was not built, and not measured.

## Slow members and short stalls

One run on many machines had two elections with no fault. We stopped processes five times in 12 s, beside 100 writes a second, and counted the early elections.

| stopped | for | elections: 0.4.0, and now | the slowest write now, ms |
|---|---|---|---|
| the leader | 200 ms | 0, 0 | 243 |
| the leader | 450 ms | not run, 1 | 440 |
| a follower | 1 s | 0, 0 | 66 |
| the store, the API servers and the relays | 1 s | 0, 0 | 1,134 |

So short stalls caused no election before either, and those two were probably a leader's stalls of over 0.3 s. Until such a stall ends, nothing tells it from a freeze. The timers stayed as they were.
After a freeze the slowest write took 528 and 524 ms, against 551 and 563 under 0.4.0. After a death it took 205 and 177, against 261 and 158.

Two things changed, and only tests show their effect. A client or supervisor no longer counts its own stall against a member, which made it drop sound connections and start its watch again.
And a client whose own way to the leader is slow goes through a follower.

**Not built: moving the leadership from a machine that is only somewhat slower.** In one run the leader shared its machine with a relay, its bare round trips took 8.5 ms where the others' took 3.2, and a transaction took 33.
But that machine was twice as busy, so the slowness would probably have followed the leadership.
