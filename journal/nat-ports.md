# NAT ports, as real software meets them

Source NAT worked against our own emulated guests. Linux found four faults. The tests and measurements here
are in `crates/cli/tests/linux/nat.rs`.

## A port that the server still has in TIME_WAIT

**The problem.** A closed port was free after 1.5 s, but a server that closes first keeps it for 60 s. It
answers the next SYN with a bare ACK of the old connection, and expects a reset. Our guard against
[late segments](flow-table.md) dropped that ACK, so connections hung from the 513th on.

| option | |
|---|---|
| Rest each port for 60 s or more, as the large clouds do | 512 ports would allow 8 connections a second in a store outage, and closed flows would fill the table. |
| The host sends the reset itself | The guest repeats its SYN only after 1 s. |
| **Deliver the bare ACK** | Linux resets, and repeats its SYN within milliseconds. No data passes before the server's SYN, which is stricter than before. |

Ports are also taken in turn for each destination, and a VM grows until a round takes 60 s. That needs no record
of closed flows: 16 cursors for each VM count what they hand out. We first stopped that growth at 4,096 ports, and
now stop at 65,536. Only a VM that opens over 8 connections a second to one server grows at all, and its project's
quota still applies. At `--scale 0.02`, one run each, on a busy machine:

| growth for rest | `nat.toml`: SYNs that met TIME_WAIT | its requests for ranges | `corvale.toml`: requests (overloaded runs) |
|---|---|---|---|
| none | | | 14 |
| up to 4,096 ports | 2,508 | 28 | 19 |
| **up to 65,536** | 390 | 27 | |

20,000 connections at 200 a second for each cell, all side by side on four cores, with a load average of 65 to 90.
Each cell is *hung for 20 s* / *took over 1 s*. Linux's NAT had 512 ports.

| who closes, timestamps | before (stopped early) | 512 ports, store down | growing | Linux's NAT |
|---|---|---|---|---|
| server, on | 41 of 544 hung | 0 / 0 | 0 / 0 | 1 / 1,983 |
| server, off | 41 of 543 hung | 0 / 0 | 0 / 0 | 0 / 4 |
| client, on | 0 of 1,000 | 0 / 0 | 0 / 0 | 0 / 0 |
| client, off | 0 of 1,000 | 0 / 0 | 0 / 0 | 0 / 2 |

**An earlier run was worse.** With the store down 9% took over 1 s, whoever closed, against 2 to 11% for Linux on the
same starved machine. We put that down to bursts after each stall using up 512 ports within their 1.5 s. So a VM
that can get no more ports now takes a cleanly closed one after 250 ms (27feb2c).

**A server with `tcp_rfc1337` ignores the reset.** Once it has challenged a second SYN, the next one tries another
port. At first we moved on after mere silence. In an overloaded `nat.toml` one SYN then never got an answer, probably
because it left each port before the answer came (mended in 714f8a2).

With 512 ports and the store down, of about 2,000 connections that such a server closed, the figures were 4 / 702
with timestamps and 11 / 721 without. Linux had 15 / 314 (of 1,489) and 0 / 0. So without timestamps we are worse
there. Linux remembers each closed connection for two minutes, and we believe that it picks a port whose old numbers
are lower. We rely on growth instead, which needs the store.

**One lost reset looks just like such a server.** Those figures were taken with a shortcut, `skip_retry`: after its first
change of port, a SYN left each further port at the first challenge. Against an ordinary server it then left every port
just as its reset had freed it, and got through only where its sequence number happened to be high enough. A review
found that with `workloads/nat-hang.toml`. We removed the shortcut, so every port now gets the same two tries.

| | with the shortcut | **without** | Linux's NAT |
|---|---|---|---|
| `nat-hang.toml`, two runs: of 52,000 connections, no answer for 10 s | 14 and 12 | 0 and 0 | |
| `tcp_rfc1337`, 512 ports, store down, timestamps on: hung for 20 s | 12 of 1,671 | 21 of 790 | 16 of 1,824; 18 of 1,545 |
| the same, timestamps off | 16 of 1,364 | 18 of 910 | 0 of 2,000, twice |

The `tcp_rfc1337` rows are one run each of `a_server_that_ignores_resets_beside_linuxs_nat`, which stops soon after ten
have hung. **That case is now two to four times worse,** because a SYN tries half as many ports. We accept that. It needs a
setting that is not Linux's default, and a VM whose ranges cannot grow, whereas any network loses packets. Giving only every
other port its second try should halve the cost. We did not build it, because it would be an exception to an exception.

## UDP's timers and mapping

Every UDP flow ended after 30 s, and RFC 4787 asks for two minutes. Giving that to all would take six times the
flows and ports for DNS, which is most UDP. Linux and AWS keep the short timer for any single exchange, but then a
STUN binding or a late second answer is lost. So an answered flow gets 180 s, unless it is one exchange with port 53
or 123. The witness notes which flows are streams, so a lost table blocks a DNS tuple for only 30 s.

For one public port per socket, hashing the socket into the ranges needs no state, but changes whenever they grow.
Reserving a port for each socket would turn 512 ports per destination into 512 in all. We keep an index from socket
to port, rebuilt from the flows, and treat it as a preference. coturn's `turnutils_natdiscovery` now reports an
endpoint-independent mapping, and two guests behind NAT reach each other. New sockets get random ports; a fixed
stride had made a resolver's next port easy to guess.

Random ports also exposed a gap in [recovery](recovery.md), in 2 of 20,000 simulated runs. A new host reused a port
that a silent old host had given to a flow that no gateway ever saw, and a gateway that was behind sent the reply to
the old host. A gateway now follows the host that asks for its record.

## DNS without the store

512 ports held for 30 s are 17 queries a second. At 40 a second, a real guest lost its 518th.

| option | |
|---|---|
| 1,400 ports for each VM | 2.4 times the public addresses. |
| A 10 s timer for DNS, always | It ends flows early on every VM to help a few in an outage, and allows only 48 a second. |
| Keep the displaced flow as a block | Linux picks source ports at random, so by our estimate 2.5% of queries would meet a block. |
| **Take the quietest finished exchange, only when no more ports come** | No more addresses. A socket that asks again after 5 s of silence may get another port. |

In virtual time, 144,000 queries in an hour all succeed, and so do 70 a second; 100 a second do not. A real guest
with the store killed sent 12,000 in 326 s and lost none. The busy machine kept it to 37 a second.

Only ports 53 and 123 yield. One-shot UDP to any other port now holds its port for 180 s, so its ceiling in an
outage fell from 17 a second to 2.7, unless the VM had grown before. That is the price of RFC 4787.

## Fragments

Two VMs behind one address used the same IP identification, and the server joined their fragments into one
datagram. Hosts share no state, and neither do gateways, so the numbers must be divided in advance.

| option | |
|---|---|
| Reassemble at the gateway, as Linux does | State and buffers on gateways, and each would still choose numbers alone. |
| A counter on the host, within the VM's port range | The best spacing, but a host does not know who shares a port forward's address. |
| **The gateway maps the number into the VM's share** (RFC 7597) | No state, any order, any gateway, and hairpins too. |

A VM then has 512 numbers instead of 65,536. Consecutive ones stay distinct, but two of its own sockets collide
more often, and only the UDP checksum tells. A port forward's share moves when the address gains or loses a
forward, so datagrams that are in flight at that moment are not protected.
