# Encrypting the tunnel, and shutting out a stolen host

A security review reproduced three things. Anyone on the underlay could read every packet. `meshgate retire` shut nobody out, because
a tenant's key was shared and never changed. And one packet from a stolen host could freeze a VM, or take its floating IP, for good.
[docs/tunnel.md](../docs/internals/tunnel.md) describes the result. It replaces the tag of [the earlier entry](tunnel.md).

## Who shares a key

With 4,000 hosts, most packets go to a peer that the agent has not met lately. So first contact is the common case, and it must
work without the store. Only the last of these was built. The other figures are arithmetic.

| option | first contact | config for each host | a stolen host |
|---|---|---|---|
| a key for each tenant, as before | free | 16 bytes a tenant | reads and forges all of its tenants' traffic |
| a handshake, as in WireGuard | a round trip, and several Diffie-Hellman operations | a public key for each peer | has only its own pairs |
| relays derive a key for each pair | one lookup | 64 KB, sent again at each rotation | has only its own pairs |
| **Blom's scheme** | 32 field multiplications and one SHA-256 | 512 bytes | has only its own pairs, unless 32 are stolen |

The threshold of 32 is the price. The tenant's secret is mixed in as well, so past it we are back at the first row and no worse.

## The cipher

Both were built: bda8883 has AES-128-GCM from ring behind a feature, and 953d555 removes it. These are nanoseconds through
the whole datapath, from `cargo bench -p meshgate-datapath --bench host`. There were two runs each, **on a busy machine**.

| | SipHash tag, no encryption (dcd6af6) | **AEGIS-128L** | AES-128-GCM |
|---|---|---|---|
| a SYN, sender and receiver together | 1,552; 1,622 | 1,101; 1,553 | 1,683; 1,753 |
| 1,280 bytes, the same | 2,072; 2,554 | 1,292; 1,161 | 2,033; 2,304 |
| a packet to any of 4,000 peers, so that its key is made first | 631; 691 | 1,052; 1,062 | 1,642; 2,053 |

First contact costs about 0.4 µs with AEGIS, and over 1 µs with GCM, which has to make round keys and the powers of its hash key.
With cold caches a packet took 10 to 44 µs under all three, and the noise hid any difference.

## What the main job pays

`corvale.toml` with 4,000 hosts on one machine, at 35,000 connections per second for 42 s. The runs alternated, in this order.

| | cores stolen by the hypervisor | µs per connection | time to effect: median, p99 | first try | agent: PSS, RSS | config bytes per change and host |
|---|---|---|---|---|---|---|
| before | 5.9 | 907 | the run collapsed | 23% | 3.25, 8.17 | 59 |
| encrypted | 3.0 | 698 | 54, 545 | 99.960% | 3.00, 8.63 | 61 |
| before | 1.2 | 664 | 18, 100 | 100% | 2.95, 7.85 | 61 |
| **encrypted** | 0.04 | **647** | 20, **106** | 99.996% | 2.97, 8.60 | 61 |
| **before** | 0.07 | **653** | 18, **110** | 99.9999% | 3.06, 7.96 | 61 |
| encrypted, keys rotating without pause | 0.1, with the next | 668 | 27, 143 | 99.987% | 3.02, 8.64 | 65 |
| encrypted | | 682 | 25, 151 | 99.992% | 2.97, 8.60 | 61 |

The calmest pair shows no cost. The last run was 4% dearer, and its p99 much worse, so these few runs cannot rule out a cost of 5%.
First try was a little lower in every encrypted run, and I did not find why. RSS grows by 0.7 MiB of shared code, since the AEGIS
library links all its variants. With rotation (`--set fleet.key_lifetime_s=1`) the run passed, and 23 packets met a missing key, against
15 to 26 without: the benchmark's own forgeries change those bits too.

## Rotation

Each step waits for the agents' confirmations, because Cilium lost packets by using keys before all nodes had them. My first rule
wanted 30 s without any agent absent. An independent check restarted one agent every 20 s, and nothing rotated until it stopped. Now
the 30 s count from the first moment at which all have confirmed.

## Lasting damage

An agent has to believe a peer with newer config, or every move would wait for the slowest relay.

| option | why not |
|---|---|
| obey a freeze only once config shows it | it delays every move, and fails just when a host is cut off |
| limit how far ahead a peer may be | a small lie is as permanent as a large one |
| forget what an agent said when it is retired | a host that is down meanwhile never learns of that |
| **undo what 10 s of current config do not bear out** | chosen: one rule for freezes, placements and gateways' fences |

The danger is to undo something true. The simulator now fails if that happens, and it did not in 8,000 seeds with the wait cut to 2.5 s.

## A copy that arrives after a reboot

The independent check also repeated packets across a reboot, and they were delivered twice. The simulator could not see it, since it keeps
replay windows through every fault. A challenge at every first contact would add a round trip to most connections. So an agent that has lost
its windows uses the echo that packets already carry to prove their age. In the first version a rebooted host and gateway each dropped the
other's first packets, and `reboot_in_outage` took 2.2 s of its 2. Now an agent answers probes with a timestamp during its first 3 s, and
that scenario passed in the one run since.

## Certificates

Renewal by the relays would put a signing key on the machines that face every host, so the operator renews. Expiry by the wall clock
alone would let one wrong clock, or a long outage, cut hosts off. A process therefore takes the earlier of its clock and the time at which
its own certificate was issued. etcd cannot be told to do that, so the store's certificates do not expire.
