# A stream that every node has lost gets a new port (open)

**Found by** the promise checker, in `migration_storm_with_gateways` with seed 7311, once that waited long enough. It is what remains of [K37](K37-stream-beside-a-dead-gateway.md).

**How it showed.** Two streams were dropped for 198 s, and then left from other public ports. That breaks rows 5, 7 and 16. It repeats with that seed.

**Cause.** One of two gateways reboots. Half a second after its start, the other reboots and the guests' host loses its run folder. All three keep flows only in memory, so nobody has these.

**It is no regression.** 0.3.0 loses the same streams at the same moment, and passes only because its `status` names no wait, so that the episode ends after 95 s.
With a pause of 200 s after the second round, it gives two second translations too.

## A failed attempt

103877f8 shut out each unknown UDP socket that sent during the wait, if two gateways were silent or had a gap. It stayed shut out until it paused for its idle time.

The episode then passed with that seed, and so did `a_stream_that_every_node_has_lost_gets_no_second_translation`. But `with_a_gap_in_the_record_a_running_guest_waits_one_idle_time_however_often_it_tries` failed,
and so did the new `a_socket_that_opens_while_its_table_waits_is_served_after_the_wait`. A VPN or a log shipper on a fixed port would never have worked again, even one that began after the loss.
Those do not mind a new port, so that is worse than the bug, and it was undone. It was not complete either: a second loss forgets which sockets are shut out.

## Why no fix keeps every promise

In one history a socket is answered, and then its host and the gateways lose everything. In another the same faults come first, and the socket opens just after them.
From then on every node's memory and every packet are the same. Row 7 forbids a new port in the first for as long as the socket sends. Rows 17 and 78 demand one in the second, after 193 s.
Only the old port would satisfy both, and nobody knows it.

## Weighed, and not built

| way | why not |
|---|---|
| Copy a stream again when a gateway comes back | It had half a second here, and the episode also strikes all three at once. |
| Keep the gateways' record on disk, as a hint | It misses young flows, and the episode also empties disks. |
| Draw the port from a hash of the socket | Sockets collide, a later term does not know the range, and a resolver's port would be fixed. |
