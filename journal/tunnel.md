# Authenticating the tunnel

Anyone on the underlay can send UDP to an agent. A forged or replayed packet must not be obeyed, and
addresses are reused while some hosts are stale.

## The tag

[Encryption](encryption.md) has since replaced this tag, and the header is no longer Geneve.

A host speaks for dozens of tenants and a gateway for thousands, each with its own key. So a key
schedule would be cold memory on every packet. Nanoseconds for 88 bytes of header and a payload, best
of seven, on a busy machine:

| | 64 bytes | 500 | 1,500 |
|---|---|---|---|
| **SipHash-1-3** | **47** | 164 | 429 |
| SipHash-2-4 | 86 | 299 | 792 |
| AEGIS-128L MAC | 91 | 128 | 200 |
| AES-GMAC from ring, key prepared | 134 | 344 | 815 |
| BLAKE3 | 221 | 649 | 1,642 |

I expected AES-GMAC to win, and it was among the slowest.

Most of Corvale's packets are handshakes and short requests, where SipHash-1-3 is fastest. It is also
plain Rust and needs no nonce. AEGIS would halve the 23% that the tag takes of a bulk transfer, but bulk
is past its goal already. SipHash-1-3 has a thinner margin than 2-4, with no attack known on it as a MAC.
The choice is one function, behind the format byte.

The tag covers the receiver's id, which is not sent. A stale host that sends to a reused address
makes a packet that the new owner cannot open.

## Replays

| option | why not |
|---|---|
| a timestamp | it needs clocks that agree, and lets copies through within its margin |
| one counter for each sender | a receiver sees it jump by thousands, so a small window is useless |
| a window for each tenant and sender | a cache miss more, and up to 90,000 entries on a gateway |
| **a counter and a 64-packet window for each pair of agents** | chosen: 32 bytes a peer |

The table is a mapped file, so a restart opens no gap for replays.

My first version started each life's counters from the wall clock. Reading it again, I saw the flaw:
replace a machine with one whose clock is an hour behind, and its peers refuse it for an hour. A host
with one tenant's secret could also have silenced any pair for good, with the highest sequence.

Now sequences wrap, and a receiver answers a packet from before its window with "go on from here". The
answer is authenticated, no longer than its cause, and can only move a counter forwards. A slow clock
costs what was sent to each peer in one round trip.

## The header's size

Eight 64-bit fields make 88 bytes, and a tenant's MTU 1370. Shorter fields would have needed ids
that can be reused, and the isolation rule rests on ids that cannot. The origin's address is left out of a
packet that is passed on: it would cost every packet 26 bytes, and nothing needs it.

## What testing found

- **Fuzzing** (`crates/lab/fuzz`) found one bug, after 83 s. A router's ICMP error about a packet with
  under eight bytes of payload was refused by our own parser. After the fix, 3.5 million inputs found
  nothing. The input is kept as a test.
- **A VM could reach its host.** With a hypervisor's TAP the agent uses a packet socket, which copies frames
  and cannot keep them from the host's kernel. A test sent UDP from a guest to a socket on its host.
  A filter that the agent installs would leave a gap before it attaches, so `deploy/taps.nft` drops by
  device name. The test now checks both sides of that. A review then pointed out that a reload of the firewall
  removes those rules unnoticed. So the agent also puts a `tc` filter on each device that it attaches to, and each
  layer covers the other's gap. The filter is classic BPF: `matchall` and `gact` were missing from the test kernel, and
  eBPF needs a further capability. It lets RARP pass, because the agent's watch for RARPs sits behind `tc`.
