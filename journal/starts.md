# Starts of relays and API servers: a cheaper read, and no checkpoint

**The problem.** At a million ports a relay took 25 to 29 s to start, and an API server 39 to 53. Each cost the store's members over a minute of CPU, so 80 relays that start together would
keep the store busy for a long time. A relay that read the store again also built its copy on the thread that sends heartbeats. The targets were 3 s and 8 s.

[A later look](size.md#starts) found a start that could begin again for ever, and has newer figures.

## The result

`benchmarks/growth/run.py starts`, with 2.8 million keys in a database of 850 MiB. The new process and all three members shared four cores of a busy virtual machine.
One tenant lacks some of its floating IPs, since that growth met an unknown outcome and did not yet ask again. It sent no idempotency keys either, so the store held no saved replies.
The store's CPU includes its own comparisons of the members, which took up to a core meanwhile. An API server also waits 4 s for agents, since nearly all are absent here, but it builds its copy in that time.

| each figure is one run | relay: s; its CPU; the store's | API server: s; its CPU; the store's |
|---|---|---|
| before | 29.4; 11.9; 70 | 52.7; 34.8; 112 |
| a listing, and all cores; beside a compiler | 19.7; 23.6; not read | 23.9; 39.6; not read |
| and a smaller set of keys, sorting by numbers, and maps built from sorted entries; beside a compiler | 7.3; 11.2; 8.4 | 15.7; 29.8; 17.3 |
| the same, again | 5.3; 9.7; 7.2 | 10.8; 24.3; 11.4 |
| with the [lists' catalog](lists.md), which an API server also builds on all cores | 8.0; 11.8; 9.2 | 26.8; 47.5; 28.7 |
| the same, again | 5.7; 7.2; 8.4 | 17.4; 33.4; 8.7 |
| and again | 7.8; 9.3; 9.1 | 15.3; 31.7; 7.9 |

**Both targets are missed on four shared cores.** At best a relay's start takes 16 s of CPU with the store's, so four cores need 4 s, and an API server's 40 s need 10.
I did not run it with the store on other machines, as in a real cloud. The relay's own share would then take 1.8 s of four cores, and the API server's 8, if nothing waited.

## What changed

**A member lists its database in that file's own order** (`etcd/listing.go`). For each key of a range, etcd searches its index, searches the database, and decodes and encodes the entry.
A listing goes through the file from the newest revision to the oldest, and copies the first entry of each key as it is. Going backwards is what makes a compaction harmless:
that deletes the oldest entries first, so a listing never sees a put without the deletion that followed it. Each page has its own read transaction, so a slow reader holds nothing open.

**The second member sends only a hash.** A reader still believes no single member, but it no longer takes in everything twice. If the hashes differ, or a member cannot list,
the reader goes on with ranges as before. So the rules for damaged members have not changed, and a stock etcd or one of 0.4.0 still serves.

**Tenants are decoded and built on all cores,** the largest first. The threads end with the work. In a pool they would stay idle, and the allocator would never again use what others free in their pages.
A relay does all of it beside its fan-out, which then swaps the copies in one step.

## Why there is no checkpoint

A checkpoint would save reading, but not building, and it must be confirmed by the store all the same. It was not built. From the figures above it would save the store's 7 s of CPU and perhaps 2 of the reader's,
which on these four cores might just meet the relay's target, but not the API server's. With the store on its own machines, it would save little more than the time that a listing takes.

Against that, it needs a folder on each relay and keeps every tenant's keys there. It must be told from an old disk, another cloud's file, and a store that has gone back and used the same revisions again.
The store keeps minutes of history, and a full one only seconds, so a checkpoint would often be too old to watch from. It would then need a second way to catch up, tenant by tenant.
And it does nothing for a new machine, or after a restore, which is when every relay reads at once. The cheaper read serves all of those.

## Wrong guesses, and what is left

- That the store's cost was mostly in counting the rest of a range for each page. Slices that follow the data would have mended only that, and left two searches for each key.
- The first listing kept a set of all keys seen. That set was a fifth of the member's time. Below the last finished compaction no key has two entries, so those need no place in it.
- Sorting entries by their keys waited for memory, about 3 s in each start. They are now sorted by the numbers in their keys.
- The largest single cost that is left is the kernel's clearing of fresh pages: a third of a relay's CPU. A relay decodes every record before it encodes any, and so peaks at 2.5 GiB to keep 1.0.
  Building each tenant straight from its raw entries would save most of that. But the feed would then learn of a record that it cannot decode only from its reader.
- An API server's profile is flat. About a sixth of its building is on one thread, and the catalog raises its peak from 5.0 GiB to 6.6.
- A relay still takes in the global keys, of which it uses two.
