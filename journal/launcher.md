# Running 4,000 processes from one command

The lab starts every agent as its own process. It must start them in seconds, leave none behind,
work on 1,000 machines that share no disk, and inject faults without root.

Figures are from a 32-core machine that other builds and benchmarks kept busy (load 60 to 100).
Memory is steady there; times are noisy. Where there is no figure, the choice was by reasoning.

## Linking the agent

Every page that the dynamic loader relocates is private to one process, 4,000 times over.
`meshgate up --hosts 500`, three runs of each, alternately; medians over the idle hosts:

| | PSS, KiB | page tables, KiB | CPU in its first seconds, ms | `up`, s |
|---|---|---|---|---|
| dynamic, position-independent | 361-362 | 60 | 4.1-4.4 | 1.3-1.7 |
| static, fixed address | 215 | 52 | 3.4-3.8 | 1.3-1.8 |

Static saves 154 KiB an agent, 600 MiB a fleet. I expected `up` to be faster too, and it is not
measurably. The price is that the agent's code is not at a random address. `make build
AGENT_FLAGS=` gives the ordinary kind.

With 4,000 hosts, `up` took 6.3 and 7.1 s, until every agent had its certificate, was registered
and followed a relay. `down` took 1.0 s.

## Leaving nothing behind

A parent-death signal was the plan. It has three faults. It fires when the *thread* that started
the child ends. It does not reach grandchildren. And setting it needs code between fork and exec,
which is `unsafe` and makes Rust fork, copying the page tables of a large benchmark 4,000 times.

Instead all processes join one process group, and a three-line shell reads a pipe from the launcher.
When the pipe closes, for any reason, it kills the group and removes the agents' files. A test kills
the launcher while a host and a keeper are stopped, and finds nothing left.

## No shared disk

Each machine derives the layout from the list of machines, and both certificate authorities from one
secret. That is why certificates are Ed25519: its keys come straight from a seed, and its signatures
are deterministic, so every machine makes the same authority byte for byte. `ring` cannot make a
P-256 key from a seed. etcd and the OpenStack client both accept it.

Clusters on one machine each take a random 127.x.y.z address and the same ports. Searching for free
ports would race; an abstract Unix socket named after the address does not, and dies with its holder.

## Cutting off the control plane without root

A cut must silence both directions and reset nothing.

| option | why not |
|---|---|
| nftables, or network namespaces | need root, or user namespaces that containers often forbid |
| a drop filter on the victim's sockets, through `pidfd_getfd` | a new connection works until the next scan finds it |
| a plain TCP pass-through in front of each process | silences calls to the victim, but not from it: all of etcd's peers dial the same address |
| **a pass-through that ends TLS** | chosen: the caller's certificate says who it is, on any machine |

It is used only when a workload cuts a store member, relay or API server, because it adds two TLS
hops to each write. One difference from a real partition: a cut-off process can still complete
a handshake, though no data follows. What was sent during the cut arrives when it ends, as TCP's
retransmissions would.

An agent is cut off through its admin socket. One that restarted during a cut was at first told
again as soon as that socket opened, and I took the gap to be harmless. On a loaded machine it reached
a relay first in 4 of 7 runs of the test. It now starts cut off, by a flag.

## Counting CPU

`/proc/PID/stat` counts in 10 ms ticks. An idle agent has used 4 ms, which shows as 0, so a fleet's
sum would miss up to 40 s. The launcher reads each process's CPU clock, in nanoseconds, and reads
it once more just before a kill.

## Priorities

In real life the store, API servers and relays have their own machines. Here they would queue behind
4,000 agents. As root they run at nice -10; otherwise the agents run at nice 10. This flatters a
one-machine run compared with equal priorities, and is meant to.

## A wrong alarm

The first demo showed 948 ms for a new rule, beside 7 ms for a new router gateway. The cause was the
guest: smoltcp sends one ARP request a second, even after an answer. With the guest's clock skipping
that silence, the rule takes 5 ms.
