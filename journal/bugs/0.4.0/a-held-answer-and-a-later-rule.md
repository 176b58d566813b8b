# A held answer arrives after its rule has gone

**What was seen.** `make explore ARGS='--first 9200000 --seeds 500'` on 10e85daf fails. Of 7,000 new seeds, three give the wrong answer `verdict`: 9200360, 6000009200031 and 8000009200222.
One more, 7000009200102, loses a connection to a load balancer. That is within its ceiling, and was not traced.

**What happens.** In each of the three, a server's segment goes to a client on the same host, and is held for 0.26 to 0.53 s. In the one trace that was read, that client was being moved.
The server's rules stop admitting the connection meanwhile, and the segment is then delivered. A receiver used to apply a stale sender's rules again, which is probably why this did not show before [the floor](../../stale-hosts.md).

**Whose fault.** The check says that a packet may pass by any version that its sender had between reading it and sending it on, but applies that only to a client's packets.
With the same rule for a server's, all three seeds are clean. So each segment was allowed by a version that its host had while it held it, and came well within the 3 s of promise 1.

**Decided.** Somebody who wrote neither the check nor the floor read that change. They found the packet to be no wrong answer, and the change looser than it had to be, since no second check stands behind a server's packet.
So it applies only where both VMs are on one host.
