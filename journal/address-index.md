# The index that every host built in the same second

**The problem.** At 70bddfae `corvale` failed on a quiet 32-core machine at 20,000 connections a second, where a608fe2 had passed. Nobody had
run it while the bugs were being fixed. Nearly all failed first tries fell in one second, the 14th or 15th, and the hosts' profile for that
second was page faults and B-tree searches under `OnceCell::try_init`.

A packet that a VM passes on for another may have any source address, and remote groups must be judged by that address. The fix for that
kept a B-tree from address to port class, and built it when a packet first needed it, so that most tenants would never pay. In `corvale` the
largest tenant has 13,500 ports and is on all 4,000 hosts. Its first static route made them all build it at once. The wrong guess was that
lazy means cheap: it moved work in proportion to the tenant onto one packet.

| option | for | against |
|---|---|---|
| Build the B-tree as ports come | no stall | every host pays its memory and a second insertion for each port, in every tenant |
| Hash the existing index by address alone, and not by network and address | no second index at all | a tenant with one address on 1,000 networks makes every lookup of it walk 1,000 rows |
| **The same, with four rows to an address; further ones go into the B-trees that extra addresses use** | no stall, and no long chain | one more B-tree lookup when a port is put or removed; that tree is nearly always empty |

Only the last was measured here. `corvale` at 4,000 hosts and 20,000 connections a second, alternately on one 32-core EPYC, with a statically
linked agent of the `release` profile. The two commits differ in nothing else.

| commit | time to effect: p50, p99, ms | first try | µs a connection | result |
|---|---|---|---|---|
| 1126a9b1 | p99 not kept | 97.90% | 1,043 | **failed:** 17 changes late, 58 connections broken |
| 2d0cf7b6 | 38, 271 | 100% | 985 | passed |
| 1126a9b1 | 32, 709 | 98.84% | 934 | **failed:** 8 changes late |
| 2d0cf7b6 | 28, 240 | 100% | 917 | passed |
| 1126a9b1 | 30, 508 | 99.04% | 884 | **failed** |
| 2d0cf7b6 | 20, 240 | 100% | 845 | passed |

The machine got faster from run to run, so the CPU figures show no gain. What is left of the p99 is boots (median 129 to 151 ms), which wait
for a relay's confirmation before their first packet through NAT.
