# One busy tenant, and several API servers

**The problem.** On 87 machines at 1,000 changes a second, half of them in one tenant, that tenant's writes waited 0.8 s in the API servers, and the run collapsed.
At Corvale's own rate a tenth of the boots waited 33 ms there. [On one machine](writes.md) a tenant had done 9,000 writes a second through two servers.

One machine hid it, because its round trips take no time. `benchmarks/delayed` now delays every TCP packet of a cluster, and the launcher's example `churn`
sends it writes at random times. With a round trip of 10 ms that varies as the borrowed machines' did, 0.4.0 took 96 ms at the median through one server, and 199 through two.
At 2,000 writes a second one server still took 140 ms, and two took 3.7 s and saved only half.

## Four causes

1. **A turn saved one transaction of 192 records.** Servers that collide take turns, and a turn passes on in two round trips. So a tenant's rate was 192 records in that time, at best.
2. **The turns themselves collided.** A server took its next ticket only after its change was saved, so the next in line never saw it in time, and went on writing. A quarter of all transactions were lost.
3. **Once a transaction had overtaken the one before it, all later ones did.** It was sent again after that one's answer. The next, which had left meanwhile, failed for that reason, and so on for as long as the tenant stayed busy.
   No counter showed this, because only the second attempt was counted.
4. **The window took an uneven network for a queue in the store.** It compared each transaction with nearly the quickest ever seen, and shrank to its least size. Small tenants then waited for it.

## The turns

`writer/tests/writes/contention.rs` runs the real queues against a model of the delays, in which deciding takes no time. Figures are a write's p50 and p99 in the server, in round trips, with two servers.
Two is the least possible. The rate is in writes for each round trip. Commit 7033aced reads each variant from the environment.

| | at 0.4 | at 5 | at 100 | lost transactions and tickets, at 5 |
|---|---|---|---|---|
| one server, for comparison | 2.0, 2.8 | 2.4, 3.6 | 2.5, 3.7 | 0 |
| much like 0.4.0 | 2.2, 9.9 | 4.5, 9.4 | **9.6, 48** | 318 |
| all four changes below | 2.6, 7.7 | 4.0, 6.5 | 4.2, 6.8 | 14 |
| but a turn has one transaction, and not up to six | the same | the same | 7.1, 11.3 | 14 |
| but a busy server's change does not carry its next ticket | 2.5, 7.2 | 4.0, 10.4 | 4.3, 8.4 | 260 |
| but a loser waits for its own answer, although the watch has shown the winner | 2.9, 10.1 | 4.1, 6.6 | 4.2, 8.8 | 11 |
| but a transaction may follow one in flight | 2.2, 6.4 | 4.2, 9.2 | 4.3, 8.7 | 329 |
| all four, and a ticket after one loss and not two | 2.7, 7.8 | 4.0, 6.5 | 4.2, 7.2 | 14 |
| **kept:** a transaction may follow, unless the one in flight has handed the turn on | 2.2, 5.9 | 4.1, 6.5 | 4.2, 7.2 | 13, in a run half as long |

A server counts as busy from three writes in a turn. With one, the conflicts at 0.4 fell by a quarter, but turns that came with nothing to write made every figure worse. Such a turn is passed on by a ticket without a version.
The tickets have 0.4.0's form, and the new uses begin with format 5.

**Not built: sending a tenant's writes to one home server.** It would cost half of them one more round trip, and so reach about 3 and 4.6 where turns reach 4 and 6.5. But servers would need a port and credentials for each other, and a stalled home would
delay all of the tenant's writes. Turns would have to stay for that case. They are what is left between two servers and one.

## The order of transactions

**A wrong turn.** I first let a transaction follow one that still waited for a group commit. It then always overtook, and one server took 68 ms at the median where 0.4.0 took 27. That is how cause 3 came to light.

A transaction that has overtaken is now decided again, together with all that wait, which ends the chain. That gave 32 ms, and showed 55 such transactions a second: of two calls that arrive together, Go runs the later first.
`etcd/order.go` now holds a transaction until the one that it builds on is about to be proposed. That left one a second, and 23 ms. etcd has no hook for that moment, so the file uses the first look at the call's context. If an
upgrade of etcd moves that, the cost is time, and `meshgate_api_transactions_total{outcome="conflict"}` shows it.

A busy tenant's transactions no longer wait for the outbox to keep up, and a contested tenant's stay out of group commits, where each conflict cost all others a second attempt. Those two, and the window, were not timed apart.
The window now follows the best of eight transactions, and its least size grows with the distance.

## Past the limit

A project could have 4,096 writes waiting, for up to 4 s, and each of them then got 503. A burst may still do that. A backlog that stands for half a second is now held to a second's work, of which a project gets half.
In the scheduler's model, at one and a half times the capacity, no write then waits for a second, and as many are saved.

## The result

These are runs of `churn` for 3 s with two servers, on four cores of a shared machine. Times are the caller's p50 and p99 in ms, of which three round trips are the least. The builds took turns.

| | 0.4.0 | now |
|---|---|---|
| 1,000 writes a second, and an uneven round trip of 10 ms: the largest tenant | 215, 544; 176, 528 | 126, 206; 111, 194; 120, 221 |
| the other tenants there | 126, 665; 132, 541 | 87, 219; 84, 201; 83, 214 |
| 200 a second, and 4 ms: the largest tenant | 22, 70; 29, 93 | 21, 54; 21, 53; 18, 47 |
| one server, 2,000 a second, and 4 ms | 44, 91 | 43, 112 |

Six further runs fell in minutes when other work had taken most of these cores. Their medians were 0.9 to 2.5 s for 0.4.0, and 1.8 and 2.7 s now, and some calls failed under both.
Four cores cannot show where the limit now lies: the whole cluster fills them at about 2,000 writes a second. The rest is from the model.

## The sweep, which the fleet found next

With all of the above, `corvale-churn` on 90 machines held its 1,950 writes a second for 16 s, while their median crept from 42 to 83 ms. Then writes stalled for 1.3 s every few seconds, and the burst ended the run.
The example `churn` had not shown that, because it deletes nothing.

etcd's log of slow requests named the cause on one machine. A deleted port leaves two releases, and each server swept all finished ones once a second, in one transaction with a guard for each.
That took 100 to 470 ms for 250 to 1,100 keys on a busy machine, and the store applies nothing else meanwhile. Some sweeps also failed, as one does if any of its addresses is released again, and then the next was larger.
That these were the fleet's stalls too is likely, but its logs could not show it.

A sweep now has 64 keys, two are in flight, and each drops what has changed just before it leaves. Also, a tenant's connections went to the one thread for busy callers once 16 of its writes were waiting, which at this rate is always. That is now 128.
These are alternating runs of `corvale-churn` with 300 boots a second on 12 hosts, on four cores of an overloaded machine. The two changes were not timed apart.

| ms | before | after |
|---|---|---|
| a write's p50 | 296, 248 | 54, 78 |
| its p99 | 959, 1,180 | 213, 263 |
| the longest sweep in the store | 226, 216 | 45, 77 |
