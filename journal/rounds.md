# What 1,000 changes a second cost relays and hosts

**The problem.** At that rate [each relay](runs/0.5.0/after-churn.md) used 0.7 of a core for its 500 hosts, and its link was so busy that a bare round trip to it took 15 ms, against 3 elsewhere. Every boot crosses that link three times.
Hosts were woken about 150 times a second each.

## Rounds

Large tenants could wake every host 50 times a second, which is 25,000 sends for a relay. They also took turns at that budget, although a batch carries all that its host lacks.
So the tenant that is on every host waited for the others' turns, and then paid for their hosts again.

Now all that wait go in one round, which pays for each host once: 90 µs, or 45 ms for 500 hosts. That is 11,000 sends a second at most. The price is a wait of up to 45 ms for an edit, once there are more than 22 a second.
In `the_edits_of_many_large_tenants_share_their_rounds`, fifteen tenants' edits each arrive within two ticks, and under the old rule they did not.

An edit was also priced by all the bytes of its transaction. A revocation that was saved with 500 boots cost 87 ms, and with 1,500 it was left to the periodic round. Those boots are sent in any case, so only the edit's own bytes count now.

**Not built: packing a round's entries.** A boot takes about 70 bytes for each host, so the burst is 70 MB a second for each relay. [Packs](packs.md) would cut that to a fraction. But each host would then spend more on unpacking than it saves on decrypting, and the links were short of packets and not of bytes.

**Not built: pricing a round by the time that its sends take.** The relay's own time is a third of the price. What was short was the link behind its socket, which the relay cannot see.

## The config log

A host logs about 50 kB a second of the largest tenant, and rewrites its log whenever that has doubled. All hosts log the same changes, so all did it at the same change, on the thread that applies changes, and then each wrote and synced its whole log.
I found that by reading, after the p99 of edits had stayed far above their median.

The merge now runs on a thread of its own, while the log goes on growing. Each host begins it at its own point, between 1.5 and 1.9 times the last size, and waits for it only at twice that size. So the log's limit is as it was, and it is rewritten about 40% more often.

## What a host does for a change

In a profile of 40 hosts at 600 writes a second, a third of their time went to packets, a quarter to taking in batches, and 7% to listing their devices. Entering the entries into the tables was 6%. No one function had more than that.
Open flows are judged again only at their next packet, so applying a change does not walk them.
