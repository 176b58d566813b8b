# The largest edits

## The problem

A stress test had one member add and remove a route of a router that had 4,000, within every quota and rate. Another
project's rule then took 7 to 10 s to reach its host, against a promise of 3 s, and agents left their relays 60 times.

The API limits a project's edits by their bytes. That is fair only while everybody's work grows with those bytes. The relay asked
whether an edit had lost a route with `contains`, for each old route: 17 to 22 ms for an edit, on the one core that all tenants share.

## Options

| option | result |
|---|---|
| Count any change of routes as a loss, without comparing | Not built. Adding a route would then have receivers check stale senders for nothing. |
| Charge a router's edit by the square of its routes | Not built. It would keep the waste and make tenants pay for it. |
| Compare by sets, and decode each side once | Chosen. The other project waited 0.21 s at worst, the same as beside a router of 10 routes. |

The comparison moved to `model/effect.rs`, where a match has no wildcard. It used to end in `_ => false`, and was never asked about a creation. So a
new kind of object, such as a deny list, would have compiled and skipped the checks on stale senders. Creating an object of an unknown kind now counts as a loss.

## Looking for more

I read what each role does for one change, and wrote `benchmarks/largest-edits.py`. It fills each list to its limit, edits it through two API servers for 5 s,
and times another project's change meanwhile. The cluster had four cores of a busy machine. Shares are of one core.

| found | by | before | after, by that change alone |
|---|---|---|---|
| routes on a relay | the stress test | 79, 83 and 88% of a relay; waits of 4.9, 1.7 and 1.3 s | 13, 14 and 14%; 0.14, 0.19 and 0.18 s |
| A relay searched a change's addresses in a list, for each of 64 wants of each host. | reading | 103 ms for 200 ports of 32 addresses and 99 hosts, against 4 ms without wants | under four times that without wants, which a test checks |
| An edit of a port with 1,024 forwards was charged as its common part, 100 bytes. Gateways take in all 30 KB again. | the benchmark | 24% of a gateway over 30 s | 6%. In the first 5 s, which the burst covers, 15 to 17% against 23 to 24%. |
| A refused route edit copied and sorted 4,096 routes, and counted as no work. | reading | no limit but 20,000 requests a second | about 550 a second on each server, by the count of steps |

The last one gains nothing that the benchmark shows: one client for each server sent 2,600 to 3,800 in 5 s either way, for about 60% of a core. It only bounds more clients.
A step of such a copy takes about three times the 200 ns that a step should.

Charging the forwards has a price. A client that makes 1,024 forwards on one port, one request each, sends 15 MB in all, so by the rates it needs at least 15 s.

The other cases hurt nobody: a port's 64 groups, 32 addresses and 32 pairs; 9,900 rules in a group; 1,000 VMs that share NAT addresses; 999 interfaces; and a network of 9,000 ports.
The longest wait was 0.55 s, while source NAT was switched off and on for 9,000 VMs.

## What I guessed wrong

- I expected the gateway's search for left-over NAT ranges to be quadratic on a crowded address. It stayed at 4 to 5% of a core.
- I tried releasing a port's forwards from the end of the gateway's sorted list: 0.77 ms for an edit became 0.62. But the tenant chooses their order, so I dropped it and counted the bytes.

Not measured: a host compiles a group's rules again at the first packet after an edit. The benchmark sends no packets. That work is done in the tenant's own turn at the CPU.
