# How long a public address rests, and who pays for it

[public-addresses](public-addresses.md) made sure that no gateway still routes an address to its old
owner when it gets a new one. It forgot the other end. An outside server knows nothing of a release,
and goes on answering. With the hold-down of one second, a second tenant that asked for the address
by name and called the same server read **200 of the first tenant's 200 UDP replies**. A new VM of the
same tenant, which got the deleted VM's NAT range, read 62 of 200. Both are now 0
(`crates/cli/tests/linux/addresses.rs`, with Linux sockets at both ends).

## How long

| what can still arrive | for how long |
|---|---|
| a UDP reply that a NAT would still accept | 180 s |
| a Linux server's retransmissions (`tcp_retries2` = 15) | measured: the last came after 818 s, and it gave up after 939 s |
| a TCP keepalive | after 2 hours, but Linux puts no data in it |
| data that an idle TCP server sends of its own accord | at any time |

The default is 20 minutes: the retransmissions, and four minutes for the server to begin them. No rest
covers the last row, so that is left to conntrack, which gives no data to a flow that has only sent its SYN.

A NAT range stays inside its tenant, and rests for 4 minutes. The full 20 would cost five times the
addresses: a tenant that replaces 10 VMs a second has 24 addresses' worth of ranges resting at 4 minutes,
and would have 119. Conntrack keeps an old TCP connection from a new one, so only UDP's time matters.

## Which clock

- **Store the time of the release.** A restart loses nothing. But one server whose clock jumps ahead
  frees every address at once, and a restored backup has only old times.
- **Count on each server's monotonic clock, from the gateways' confirmation.** Chosen. A restart begins
  a rest again, which is safe, and the first server to finish writes the result for the others.

I nearly kept the old structure, a queue of every change since the oldest that still rests. When it
passes 524,288 entries it is merged, and all of them get the newest revision. With one second that
happened only while a gateway was down. With 20 minutes it would happen above 437 writes a second,
again and again, and no rest would ever end. The hold-down now keeps 64 snapshots of what was confirmed.

## After a restore

The restored store does not know which addresses were used since its backup. An API server that
lived through the restore knows most of them, but cannot prove that it saw the last writes. So all
addresses rest, and for 20 minutes nobody gets a new one. Ranges are granted as soon as the gateways
have confirmed the restore, since otherwise no VM that boots would reach the outside.

At first, an address that the backup gives to one tenant, and that another has had since, went back at
once. Nothing in a restored store can say which addresses those are, and resting them all would cut the
whole cloud off for 20 minutes. But gateways keep running through a restore, and see the address change
tenants. So each gateway remembers every address's last user, and carries nothing for such an address
until its hold-down is over. That memory did not outlast a reboot, which was
[mended later](vouching.md#a-restore-and-then-a-reboot). A NAT range still
goes back at once, inside its tenant.

## One quota

A long rest makes releasing an address a way to waste it, and routers took addresses for NAT that no
quota counted. On a /26, 25 VMs that each asked for the most ports took all 61. With `floatingip=0`
they now get 10, and with a quota larger than the pool 31; after the VMs are deleted all but the
router's own come back without any request (`crates/core/ledger/tests/writes/hold_down.rs`).

- **Let `floatingip` be the one quota.** Every client can set it. But in Neutron a quota of 0 still
  allows a router, and operators rely on that.
- **A separate quota with a fixed default.** `openstack quota set` cannot name it, so an operator who
  raised `--floating-ips` would see nothing change. And 50 addresses are 5,000 VMs, when the port quota is 10,000.
- **A separate quota that follows `floatingip` unless it is set, plus one address for 64 running VMs.** Chosen.

I first lowered the default of `floatingip` from 1,000 to Neutron's 50. That was still nearly all of a
/26, and too few for a project of our own client tests on a /15. The default is 1,000 again, and a project
whose quota nobody has set stops at half of the pool: 127 of a /24.

A tenant gets a free address in preference to its own resting one, because a floating IP that comes
straight back brings one VM's replies to the next. It gets its own once it is at its quota, or has as
many as are free. So churn by one tenant ties up at most half of a pool.

A router that gives up its address and takes it back would have dealt the same ports to other VMs.
The ports that were taken are therefore retired as one record, and rest like any range.
