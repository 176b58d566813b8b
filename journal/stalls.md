# A stall is no overload

**The problem.** At the full load on 90 machines, one machine lost up to 2.9 of its cores for seconds. Its agents then dropped 67,830 packets themselves.
On one machine, stalls of 0.1 to 0.6 s, with 40 to 100 ms between them, became 6 to 10 s of silence. With all shedding switched off the silence was 0.6 s.

Two rules judged an agent by how long its packets had waited. A gate was meant to spare an agent that was only slow, but it let through any that used half of its share of the cores.
[An earlier fix](full-cores.md#a-stall-is-no-overload) spared one stall, whose waits then fall. It did not spare four in a row.

## What tells a stall from overload

| measure | why, or why not |
|---|---|
| the wait, on the usual clock | It cannot tell them apart. |
| the wait for a core, from `schedstat` | Not built. It includes stolen time, and a core is really full for a while after each stall. |
| the thread's CPU time while packets wait | Built first. A gateway with 4.4% of a full core needed 7 s to collect 300 ms, so it hardly shed and its queue stood at 1 s. Some kernels also count stolen time in it. |
| **a clock that runs while turns leave packets waiting, where a turn counts for 20 ms at most** | Chosen for a worker's own backlog. A stall is one turn, and the usual wait for a shared core still counts. It needs no system call. |
| the least wait of each interval, as in CoDel | Built for starvation, and dropped. An agent moves its sockets' packets to its own queue in the first turn, so the next turn always looks prompt. |
| **whether the agent is ever on time, 5 ms or more after it has caught up** | Chosen for starvation. On a full core an agent is late every time, and between two stalls it is not. |

Only a backlog on that clock now drops an open connection's packet before it is 1 s old. Starvation sheds new connections only, and none while the agent is on time.
A starved gateway tells its hosts that it is withdrawn while half of the gateways have room, so that they leave it and shed nothing.

I had hoped for one rule in place of the two. They watch different queues: the backlog is behind the fair queue and must spare other tenants, and starvation is before it and cannot.

## Stalls

All runs had four cores of a machine whose load average was 30 to 160, and plain `release` builds. Each figure is one run.
