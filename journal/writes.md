# Saving a write

A write is the first half of the time to effect. The aim was one store transaction and nothing else,
5,000 writes a second for one tenant, and 10,000 for the fleet. The logic is `crates/core/ledger`.

All figures come from `cargo run --release -p meshgate-launcher --example writes -- DIR 3`: three store
members, two API servers, 90,000 ports, TLS, a key on every write, closed-loop clients, 8 hosts. The
32-core machine was shared with compilers and other clusters, so rates differ by up to a factor of
three between runs. CPU per write is steadier. The tables show one series of alternating runs, each
started at a quieter moment. Outside it, at load averages of 200 to 900, the worst were 3,192
writes/s for one tenant, 2,915 for the fleet (2,273 without convoys), and 22 s to load.

| six runs | writes/s | p50 ms | p99 ms |
|---|---|---|---|
| one client | 336 to 489 | 2.0 to 2.6 | 2.9 to 8.2 |
| one tenant, 256 clients, one server | 4,307 to 12,233 | 19 to 49 | 52 to 251 |
| one tenant, 256 clients, two servers | 4,727 to 10,759 | 21 to 48 | 50 to 127 |
| 3,000 moves at once, connections open | all done in 163 to 417 ms | | |
| the same, each on a new TLS connection | all done in 480 to 2,487 ms | | |
| one client beside admin lists and bulk loads | 241 to 482 | 1.8 to 3.0 | 5.3 to 13.8 |
| 16 clients as the store's leader is killed | slowest write 665 to 988 ms | | |

Loading 3,000 tenants, 90,000 ports and 9,000 floating IPs took 4.9 to 10.5 s. In one run four
writes were not reported saved as the leader died. A server then holds 520 to 690 MiB; with
transparent huge pages off in the allocator it was 340 to 390.

## No read before a write

A server decides against its own copy, which may be stale. The transaction is guarded by the
tenant's version, so a stale success cannot be saved. But a refusal saves nothing, so nothing guards
it, and a stale copy would call a new port missing. Only then does the server ask the store for its
revision, wait for its copy, and decide again. Reading first every time would have been simpler,
and would have put a second round trip to a majority in front of every write.

The copy is made of persistent maps. A reader takes a snapshot and holds no lock, which is why an
admin's list of 90,000 ports barely shows in another tenant's latency.

## Two servers, one busy tenant

The winner of a race for the tenant's version hears first, so it tends to win the next race too.

- **Retry as soon as the copy has caught up.** Simplest.
- **Send each tenant's writes to one home server.** No races. But servers must find each other, and a
  frozen home turns writes into unknowns. Not built.
- **Take turns.** Chosen. After two losses in a row a server writes a ticket to the store. Every
  server sees tickets in the same order and keeps to it. A turn runs out after 100 ms. Safety does not
  depend on any of this, and a server that never loses twice pays nothing.

| one tenant, two servers | with turns | without |
|---|---|---|
| 256 clients: p99 ms | 104, 70, 127, 50, 70, 64 | 530, 489 |
| 256 clients: lost races in 3 s | 56, 23, 84, 18, 12, 28 | 205, 158 |
| 4 clients: p99 ms | 19, 12, 40, 15, 17, 12 | 37, 58 |

"Without" is this code with `LOSSES_BEFORE_TICKET` at `u32::MAX`. In the model, where one server is
always nearer the store, the others then starve for good (`busy_servers_take_turns`).

## Many tenants at once

The first measurement gave one tenant 9,000 writes/s, and the whole fleet only 4,400. I had expected
the opposite. The CPU figures said why: the store spent 550 µs on a write that had its own
transaction, and 140 µs on one that shared. The transaction is the cost, not its keys.

So when four small transactions are in flight, further ones gather and go as one *convoy*. If any
guard in it fails, its members are sent one by one. Below four, nothing waits.

| 3,000 tenants, 256 clients | writes/s | store CPU a write, µs |
|---|---|---|
| a transaction for each tenant | 4,715; 5,010 | 633; 755 |
| convoys beyond 4 in flight (chosen) | 9,983; 11,415 | 344; 338 |
| the same, in the runs without turns, on a busier machine | 4,378; 3,911 | 430; 439 |
| convoys beyond 2 in flight | 3,791; 8,867 | 381; 311 |

Commit 199eaaf reads the number from `API_SLOTS`; a huge one turns convoys off. Two and four cannot be
told apart here. Four leaves more room before a write has to wait.

## Retries

A key's receipt is written in the same transaction as the change, so the version guard covers it.

- **Refusals are recorded too.** My first plan recorded only successes. Then a retry can get 409
  while the first attempt sits in a paused server, which later wakes and succeeds: refused, but applied.
  The price is that trying again after a 409 needs a new key.
- **A receipt holds ids, not the body.** A port's JSON is of the order of 1 KB. At 10,000 writes/s for
  five minutes that is 3 GB. A receipt is about 50 bytes, and a replay shows the resource as it is now.
- **A receipt ages only while the store works,** by each server's own monotonic clock. With wall-clock
  expiry, an outage longer than the lifetime would delete the very receipts that clients are waiting on.

## Can the tests fail?

I broke twelve rules in the ledger, one at a time: refuse from a stale copy, answer a refusal before its
receipt is saved, drop the guard on an address, on the fleet or on the pool, trust one gateway for all, skip the
hold-down, grant after a restore, reuse a range at once, take no turns, put clashing claims in one
convoy, and age receipts through an outage. `cargo test -p meshgate-ledger` caught each.
