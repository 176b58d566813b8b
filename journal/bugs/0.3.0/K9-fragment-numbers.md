# K9: fragment numbers repeat (open)

**Found by** a reading of the gateway's shares of numbers. Nothing was built this time. [The proof](../D8-fragment-numbers.md) was checked again, without its comparison with Linux.

A VM has used all its numbers towards one server within a minute. No node can know whether a router outside has lost a fragment. So its next datagram is dropped always or never.
Always would hold a VM with 512 numbers to nine fragmented datagrams a second, which breaks NFS and VPNs in plain use. To do so only for UDP without a checksum would hit IPsec in UDP, which checks its own integrity.
More numbers only move the limit. `no_identification_comes_again_while_a_receiver_may_hold_its_fragments` is expected to fail.
