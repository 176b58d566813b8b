# N4: a guest that sent from a MAC of its own was never seen to run

**Found by** an outside test of NAT.

**How it showed.** A guest without port security had its NIC in a bridge. After an attachment or a lost run folder it never got NAT.

**Cause.** Only frames from the port's MAC or a pair's counted as the guest's, so its table asked for no term.

**Fix.** `link_of_guest` is the one test. Without port security, it also takes a packet or ARP from one of the port's fixed IPs. A move begins by the same test, which had left out even a pair's MAC.

**Test.** `a_guest_that_sends_from_a_mac_of_its_own_gets_its_nat_back`.

**Cost.** None for a frame from the port's MAC.

**Not taken.** Counting any source: the datapath does not know the device's own MAC, and the host's kernel could then start a move.
