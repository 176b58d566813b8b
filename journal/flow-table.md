# Connection state that survives SIGKILL, and knows when it has not

**The problem.** A flow must be recorded before its first packet leaves, survive a kill at any
instruction, and never be trusted from an old or torn copy.

## A digest, not a counter

The plan was a rising counter in a witness outside the data folder. A counter catches a copy that is
wholly old. It misses one whose header is new and one of whose pages is not, and a missing UDP flow
then comes back with another translation. So the witness holds the XOR of a hash of every record.
Adding or removing a flow costs two more stores. During one, either digest is accepted.
The [simulator](simulator.md) showed that it must cover the words that change in place too.

The table is `AtomicU64` words, so stores reach memory in program order. A property test copies both
files before every single store, starts on each copy, and compares with a plain map.

Each port's custody (which binding's flows are here, and the freeze) is in the witness too. So a lost
disk cannot unfreeze a port, and a first start is told from a loss without guessing: a port that had
no translated flow has lost nothing.

## Blocking the lost tuples, not all UDP

The design said: after a loss, drop all UDP and ICMP through NAT for one idle timeout. We built that
(2409321). `workloads/restarts.toml --scale 0.04` then counted **257 `wrongly_dropped`**, new DNS
requests on hosts that had come back with an empty or old disk. The rule and the benchmark
could not both be met.

| option | |
|---|---|
| excuse those drops in the oracle | hides 30 s without DNS on every VM of the host |
| a Bloom filter of tuples in the witness | false positives still fail connections; must be sent in a handoff |
| the tuples themselves in the witness | 16 bytes a slot; exact |

We took the last (bea496d). After a loss each kept tuple becomes an ordinary flow that blocks, so it
moves and expires like any other. The witness keeps no translation, so nothing unconfirmed is ever
resumed. The same workload then had **0 violations**. The blanket rule remains for a handoff whose old
host is silent, where no tuples are known.

## What else the benchmark found

- **A flooder stayed locked out for 30 s after its flood** (`hostile.toml`: 3 `wrongly_dropped`).
  Its half-open quota was full of its own dead SYNs. Now a new SYN replaces one that is 2 s old
  (12f4e05). Towards a VM, an old handshake is always replaced, or a flood would lock out its victim's
  honest callers.
- **A late segment reached the next user of a NAT port.** On a starved machine packets were 2 s
  late, and a closed port is free after 1.5 s: 13 `mistranslated` in two runs. A longer wait would
  only move the limit, and costs ports. Instead a flow keeps the high half of its first sequence
  number, and until it has sent 128 KiB it refuses acknowledgements of what it never sent (ba9f799). With random
  sequence numbers a stray still passes 3 times in 65,536, and the VM's TCP then discards it.

## The clock stops

If an agent is down or paused for longer than the UDP timeout, its VMs' streams would expire and be
translated anew. So the host's clock resumes from the witness after a restart. A pause looks like
idleness, so while translated datagram flows exist the host wakes every 8 s, and a much later wake-up
is not counted. This was found by reading, not by a run.
