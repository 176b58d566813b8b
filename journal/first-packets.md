# A first packet without a handshake

**The problem.** A receiver held a new session's packets until their sender had answered a challenge, since only that showed that no earlier process had taken
them. Sessions ended after 2 s, or 30 s among many peers. At 4,000 hosts that was 20,000 handshake packets a second beside 142,000 of data, and a round trip
more for nearly every VM's first packet. The rules had grown a case for each bug: bursts, tickets, lapses, doubts and a record of arrivals. The replay window was
64 packets, which two receive queues overrun.

## The options

| option | a first contact | what is wrong with it |
|---|---|---|
| Sessions that never end | one round trip | After a peer's reboot each former sender loses its first packet, however long ago they last spoke. To let it in, one must trust that the sender's clock has not stood still. |
| The wall clock in each packet | free | A clock that is set back lets a recording in. |
| A starting agent greets every peer | free | 16 million handshakes at a fleet's start. |
| The receiver trusts its saved windows | one round trip | [An old copy](bugs/T20-runtime-folder-from-a-copy.md) lets a recording in, and a reboot leaves none. |
| **The store's revision as the salt** | free while the store is written | An idle or dead store leaves the handshake. |

Only the last was built. Without a write, any proof that a packet is newer than a reboot rests on somebody's clock, so the handshake cannot go altogether.

The header has no room for a revision, and a new layout would need each sender to know a stranger's release. The salt needs only to be unique, and a revision that is
later than the sender's own start is. Release 0.2.0 takes the "dated" bit for another lane, and so works as before.

**A sequence is now also a time.** That lets the receiver judge a packet's age, and what was sent since its restart, by itself. It replaced the bursts, tickets, lapses and
arrivals, and closed two known issues: packets that the underlay let go one by one came late, and a stale echo dropped packets after a reboot.
A bitmap cannot follow such leaps, so the window became a list of holes. That costs nothing for packets in order, and takes a packet that 130,000 have overtaken.

## What it costs

The model found no history in which a packet is taken twice, but for one that it was built to show. A dated session needs no answer, so after a restart the
sender knows nothing of the process before. The two witnesses are then the table and the sender's clock. If the table is overwritten in place by an old copy *and* that
clock stands still over the restart, a recording passes. The earlier rules needed a clock that both stood still and gained. The alternative was to lose the
first packet of every new session for a second after each restart.
