# Hosts that join, and everybody else

**The problem.** With a tenant of 135,000 VMs, 300 hosts that joined a relay delayed its other hosts' changes by 4 to 13 s, which breaks promise 1. No fault was needed:
hosts that got their first VM of that tenant did the same. The relay shared out *sends*, and put joins first. A join was one send of 10 to 24 MB, and up to 42 ms of its one thread.
Real agents took that for silence, left, and joined another relay. The run with [40,000 subscribers](cheaper-batches.md#40000-subscribers) leaves snapshots out, so it could not see this.

## The result

`cargo bench -p meshgate-cli --bench herd`: one relay serves 200 hosts, their tenant is edited every 40 ms, and 300 more hosts arrive. All ran on four cores of a busy machine.
Each figure is the slowest edit of one run, in ms, from the store's answer to the last of the 200. With no herd it was 4 to 19.

| the tenant's VMs | the herd | 0.4.0 | now |
|---|---|---|---|
| 13,500 | starts empty | 120; 98 | 4; 8 |
| | gets its first VM | 147; 141 | 9; 22 |
| | restarts, and lists its objects | 799 | 8; 8 |
| 80,000 | starts empty | 2,692 | 9 |
| | restarts, and lists its objects | 6,334 | 59 |
| 135,000 | starts empty | 5,258; 4,837 | 10; 9; 11 |
| | gets its first VM | 5,514; 4,236 | 11; 9; 9 |
| | starts empty, with agents of 0.4.0 | 4,718; 4,442 | 24; 43; 33 |
| 450,000 | starts empty; gets its first VM | not run | 12; 15 |
| | starts empty, with agents of 0.4.0 | not run | **167** |

No host of a herd now goes without a word for over 1.2 s. Before, it was up to 6.5 s.
The target of 100 ms is missed only for agents of 0.4.0 in the largest tenant that there can be, since they must be sent it in one piece.

**It has a price: the herd itself is served later.** At 135,000 VMs that took 5.7 to 7.2 s, against 4.2 to 5.5. At 13,500 it is 0.3 s either way.
Part of that is the edits, which now go out. Only fewer bytes will shorten it, so packed snapshots are next. A part can carry a packed piece as well as entries.

## The options

| | the others' slowest wait | why not |
|---|---|---|
| Charge a join by its bytes, and still send it whole | 39 to 264 ms in a trial | One send grows with the tenant. A host that gets its first VM hears nothing of its other tenants until its turn. This is what agents of 0.4.0 get. |
| Build the message a step at a time, and write it in slices | not built | It needs no new message. But the last copy is as long as the tenant, and the relay holds a tenant for each host in progress. |
| Send a large tenant's updates in a batch of their own, and let the others run ahead | not built | The agent would hold versions beyond its revision, which the rollback guard, a roll call and the release of addresses all rely on. |
| **Send parts ahead, and let one batch complete them** | the table above | |

**A cursor needs no copy of the tenant.** A relay keeps objects in the order of their last change. One that changes between two parts moves behind the cursor, and comes again.
Deletions come from the tombstones, and if those have been forgotten meanwhile the update starts afresh. The agent keeps only each object's last entry.
I first meant to leave that to "a later entry overrides". But the datapath acts on each entry, and would have made a local port of one that was elsewhere by the end.

**A batch is still all that its agent lacks,** with one exception: a running host goes on without a tenant of which it holds *nothing*. Nothing of that can be out of date or go back.
The relay counts the host as behind until the tenant has come, on its next stream too. This also deleted the batches that 0.4.0 cut at 16 MiB, which did leave versions beyond the revision.

**Those that wait are sent a batch of revision zero.** Relays already sent that to a host which they had yet to admit, so agents of 0.4.0 stay too.

**Reading was a second herd.** A restarted agent lists its objects, and a port's random id takes a word of its own. 300 such hellos cost the relay as much as the snapshots had,
and it read 64 streams in a row. A stream with over 32 KiB to read now waits behind the others, and its agent is told so. Comparing its list is charged like bytes.
One hello is still decoded in one step, which is the 59 ms above. A hello cannot list more than 87,000 such ids, so that does not grow further.
A rebooted host's hello also looked through every tenant, and now uses an index. I did not time these apart.

## Edits, with no cliff

A tenant had 25 fan-outs a second. The 26th waited for the periodic round, so up to 200 ms, while tokens that came meanwhile went to later edits. Now a fan-out that cannot
be afforded begins as soon as it can: [the price](../docs/operating/relay.md#many-edits) is twice what its sends take. With no price at all, a full queue would merge by itself,
but one tenant would take the relay's whole core, and wake each host 130 times a second. I did not measure the price against others.

An edit used to wait in the line of 16 places that spreads a storm of boots. It now passes that, and carries the placement with it.
Leaving the placement out would need a version to be skipped. Unit tests show both changes; with 4,000 hosts on 90 machines at 1,000 changes a second, the p99 apply time was 230 ms.

## Wrong guesses

- That hosts which restart with their config are cheap. At 80,000 VMs they were the worst herd of all.
- My first run against 0.4.0 showed 4.2 s for restarted hosts at 135,000 VMs. The benchmark's own hosts had marked what the older relay sent as outdated, and so got snapshots.
  A real upgrade does that too: every host is sent all its tenants once more, and gets no change while it waits in that line.
- That the order of sends would not matter to the simulator. A seed that was expected to fail [stopped reaching its bug](bugs/0.3.0/K13-repeated-syn.md).
