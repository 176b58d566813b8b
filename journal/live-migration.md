# Completing a live migration on the guest's first frame

**The problem.** A move began when Nova called `activate`. The benchmark started its clock at that call
and reported 8 ms. With real Nova and QEMU, four migrations lost 299, 375, 380 and 620 ms, although QEMU
paused for 30 to 50: Nova calls 0.2 to 0.5 s after the guest has resumed. With the store down the call
fails, and the VM had no network until the store came back.

## The choice

QEMU broadcasts a RARP when it resumes a guest. The prepared binding now has its generation from the
start, so the new host can freeze the old one on that frame, as it did on activation.
[docs/datapath.md](../docs/internals/nat-state.md#live-migration) has the rules. Only this design was built; the
options below were weighed by reasoning.

| question | chosen | rejected, and why |
|---|---|---|
| Who makes sure that one host at a time uses the NAT ranges, with no store? | The old host. The new one serves nothing until the old one has answered its freeze, or the store has activated it. | Going on after 500 ms, as other moves do. Then an old host could never be sure that a cancelled move had not run, and would have to ask the new host. That host's death is a common reason for a rollback, and every such rollback would count as lost state. |
| What does a rollback write? | The prepared binding goes into the port's history, marked as abandoned, and the old host gets the next generation. | Just removing it. The store cannot know whether the guest has spoken, and a frozen host stays frozen. |
| How do peers learn the new place? | Every host is sent the prepared binding. A packet or a redirect only says that it has happened. | Believing a packet's generation and address. Nothing would confirm or expire it during an outage, and one forged packet would divert a VM for good. The price is one more placement change for each migration. |
| Should the new host write the activation itself, once it can? | No. | Nova's own call would then get 409. |
| Should a guest that resumes on the old host after all take its port back with no write? | No. Nova's rollback does it. | It needs a third generation, which a late `activate` must in turn outrank. And it could not start for a second, because late frames look the same. |

## Figures

`benchmarks/live-migration` moves a QEMU guest (no KVM) eleven times, with a ping every 4 ms on each
path. It calls `activate` 350 ms after the guest resumes, and the last move has no store. The guest has
a second NIC on a plain Linux bridge as a control: an emulated guest that has just moved is slow until
its code is translated again, on any network.

The table gives the longest silence on the worst of three paths (in the tenant, in by floating IP, out
by source NAT), as the median and range in ms. These are test builds, on a busy shared machine.

| | load average, 32 cores | beyond QEMU's pause | beyond the plain bridge | store down: beyond the pause |
|---|---|---|---|---|
| before (c033b1e) | 196 | 505 (459 to 781) | 434 (388 to 689) | no traffic in the 1.35 s watched |
| after, first run | 25 to 101 | 59 (39 to 97) | 18 (-10 to 38) | 60 |
| after, second run | 104 | 56 (42 to 74) | 8 (-10 to 26) | 58 |
| after, third run | 106 to 209 | 57 (40 to 83) | 10 (2 to 32) | 73 |

So the outage is QEMU's and the guest's own, to within the noise. Measured against QEMU's pause alone,
the goal of 50 ms is missed on this machine, and the plain bridge misses it too. KVM was not available.

## What went wrong

- **Old frames started moves.** The simulator found it three times. A frame from an earlier stay on a host
  was still held there when a move back was prepared, and was taken for the guest's arrival; the VM was
  then cut off until the activation. The first fix looked for that stay in the port's history, which a
  restore erases. Now nothing counts that came before the move was prepared, and only a RARP counts in
  the first second.
- **A rebooted new host lost every connection** of a VM that was prepared to it, because it could not
  know whether it had run that VM before the reboot. The old host knows, and now says so in its answer to
  the copy ahead.
- **That answer can come too late,** or from an old host that is itself waiting for the rebooted one. The
  simulator lost connections that way in 6 of 100,000 seeds. Now the answer to the freeze says whether any
  earlier pull had frozen the port. If none had, and confirmed config showed the move as only prepared, the
  new host cannot have run the VM, and takes the flows. It still counts the state as lost and turns to the
  spare range, because that costs little and needs no further proof.
- **A new host that rebooted during a store outage** forgot the move, and the VM could not be called until it
  spoke. The simulator had been told to leave that fault out. The old host now repeats the news.
- **The new host's config can be older than the old host's,** which an activation had ruled out. It might
  have allocated from a range that the old host had since rested, or cut flows on a range that it had not
  heard of. And a late request by the old host might have released a range in use. These came from
  reasoning, not from the simulator; each has a test.
- **The guest crashed in about one migration of a hundred,** which first looked like lost packets. Comparing
  its memory in both QEMU processes showed 14 pages that QEMU 7.2 had not copied. Our guess is its fast
  path for dirty pages, which it takes only for round memory sizes. With 128 MiB there were 3 crashes in
  about 270 migrations under traffic; with two pages more, none in over 230. The tests use that size.

## What is left

An old host that reboots before the move is recorded does not know that it was frozen, until the new
host's next announcement, within a second. Packets that reach it meanwhile are lost.
