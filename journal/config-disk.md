# The config disk is only a cache

## The problem

An outside check with Linux guests found three ways in which the disk under `--config-dir` took traffic down.

- **Full or read-only,** the agent exited at every start, and its VMs were dark. Nova's images usually share that disk.
- **Stalled,** it held every change: a deleted rule still passed after 15 s, and `/healthz` stopped answering. The
  documents said that no change waits for a disk, because the sync was in the background. But the `write` before it
  waits for the file system's journal too.
- **Once full on a gateway,** the log was given up until a restart, so no address was ever reused, and `status` was clean.

The log did two jobs: to outlive the process, which must be done before a change is used, and to outlive the machine,
which nothing but the reuse of addresses needs to wait for.

## Options

The first three were argued, not built.

| option | verdict |
|---|---|
| Queue the batches for a thread that writes the log. | A kill loses the queue, the rollback guard then refuses the log, and a restart without a relay is dark. The queue also grows while the disk stalls. |
| Keep only the unwritten tail in memory. | Least memory. But a restart needs the disk again, and a failed disk makes the tail grow without bound. |
| Leave emulated hosts as they were, with one thread. | The benchmark's changes would still wait for a disk, and its hosts would not be the product. |
| **Keep the whole log in the runtime folder, and copy it to the disk from a thread.** | Kept. A restart needs no disk. The thread holds an offset and no queue, so a stall costs no memory. After a failure it writes a whole new copy, because the kernel may have dropped pages that it could not write. |

What to write next, and what a gateway may confirm, is a pure state machine (`sync/follow/copy.rs`) that the simulator runs too.
A checkpoint now runs after the change is confirmed, and no longer before it is applied.

## What it costs an emulated host

100 agents, each with one port of one tenant, and a rule that comes and goes for 10 s. The figure is the agents' whole CPU time
from `schedstat`, heartbeats included, divided by changes and hosts. The builds took turns on four cores of a busy machine.

| build | µs at 1 change a second | µs at 20 | PSS, KiB | runtime folder, KiB |
|---|---|---|---|---|
| before | 143, 95, 100 | 78, 48, 51 | 274 | 16 |
| a copy every 10 ms, as on a real host | 132, 139, 118 | 79, 85, 72 | 298 | 36 |
| a copy every 5 s | 146, 119, 129 | 59, 53, 56 | 302 | 36 |
| before, in a second series | 125, 112, 116 | 72, 68, 61 | 273 | 16 |
| **every 5 s, and not woken during that pause** | 141, 128, 120 | 68, 73, 66 | 302 | 36 |

So a host that never syncs copies every 5 s. Its promise is the same, since the kernel held its writes back for 30 s anyway.
It costs about 10% more CPU when nearly idle, and the difference under load is within the noise. The memory is real: 28 KiB for the
thread, and the log in a tmpfs, up to twice the config plus a slack that went down from 1 MiB to 256 KiB. It was not measured at 4,000 hosts.

## A stale copy

Within one boot the rollback guard refuses it. After a reboot nothing can, so a host deletes a copy as soon as it fails to keep
it current: a wait for a relay is better than a deleted rule that returns. A gateway does the opposite. Its copy holds every
release that it confirmed, and without it the other gateways might lack a majority after a reboot.

A copy on a read-only or stalled disk cannot be deleted, and is then the same as a [rolled-back one](reboots.md). I weighed
distrusting any disk that is still read-only at boot. But that is also the state of a current disk after a failed check, and its
host would be dark in an outage for nothing.

The note of the last boot has the same flaw with worse results. If it could not be updated, and `/run` is emptied, the agent would
take running guests for newly booted ones. So a note proves a reboot only if it can be written now.

## A full `/run`

The mapped tables are sparse, and the first touch of a page on a full file system is a SIGBUS. Reserving them would cost every
host over 80 MiB, and asking before each touch would put a system call into the datapath. So a signal handler moves the whole table
to anonymous memory at the same address, and a timer moves it back. Moving single pages could run out of mappings. The
file that stays behind is deleted unless a rollback guard judges it, so the next start meets only faults that it already knows.

## What went wrong

- **The new scenario for a full `/run` failed on my first build, for another reason.** After a plain restart, 150 busy UDP flows kept a host dark
  for seconds, and it sent 212,000 renewals. Each gateway's answer woke every held packet of the port, and each of those asked
  again. An answer now wakes only its own flow.
- **The lab's old and empty disks had become harmless,** because the agent restarted from memory. One test noticed. Those
  faults now take the log in the runtime folder too.
- **A process cannot end while one of its threads is stuck in a write.** A start on a stalled disk works, but a restart
  during the stall must wait for the old process. The alert says not to restart.

`tests/promises/scenarios/disks.py` has six scenarios, on file systems of their own. All six fail on the programs from before this change.
