# K9: fragment numbers repeat (partly open)

**Found by** a reading of the gateway's shares of numbers.

**How it showed.** A VM that has used all its numbers towards one server within a minute uses one again. If a router outside has lost a fragment, the server joins two datagrams.

**Cause.** No node can know of that loss. So [the next datagram is dropped always or never](../D8-fragment-numbers.md).

**Fix, for UDP without a checksum.** There the server's program gets the mix, so now it is always: such a datagram's number rests for a minute, although it left whole. IPsec on port 4500 has no checksum either, but checks its own integrity, and is left alone.

**Test.** `the_identification_of_a_datagram_without_a_checksum_rests_although_it_left_whole`.

**Cost.** With 512 numbers, nine such datagrams a second to each server, and a tenant 540 a second by one gateway. A tunnel without checksums that fragments is held to that.

**What remains, and why.** With a checksum, the server's kernel drops all but one mix in 65,536. To exclude that one, the same limit would have to hold for NFS, DNS and every VPN in plain use, where nothing is lost. More numbers only move it.
A gateway also knows only of its own process's datagrams. `no_identification_comes_again_while_a_receiver_may_hold_its_fragments` is expected to fail.

**Not built.** The host could give such a datagram a checksum, and cost it nothing. It would have to hold each first fragment until the last has passed, and firewalls outside drop fragments that come before their first.
