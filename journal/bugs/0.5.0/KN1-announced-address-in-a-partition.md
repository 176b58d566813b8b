# One partition delivered a project's packets to another

- **Found by** a reading of the known limits of stale hosts, and then shown on real processes.
- **Seen:** a host was cut off together with one gateway, or one relay. Red's port there was deleted, and blue's guest elsewhere announced its address. Blue's VM on the cut-off host called it, and red's VM got 30 of 30 datagrams.
- **Cause:** only the API knew that a released address is withheld, and an announcement needs no request. A fence on the cut-off host was to cover for that, but it took one stale gateway or relay for an outage. No fence can tell the two apart.
- **Fix:** the current hosts now keep the address and the MAC, so the stale one needs no guess.
  - While a release is in the store, it has a `Reservation`, which hosts take for an unbound port of the former project. The write that releases saves it. Upkeep compares the two each second, which covers restores and older API servers.
  - A restore sets a bound port down if another project has had its address since the backup. Upkeep lifts that once the other's hosts have confirmed.
  - A subnet's free addresses count as the network owner's. A guest project's wide pair could otherwise take one at a stale host just as the API gave it to a third project. This also keeps a guest project's VM from posing as a physical machine (KN18).
  - The address of a pair stays in its project while that pair's port is down or unbound.
- **Tests:** `writer/tests/writes/kept_addresses.rs`, `a_guest_project_announces_only_what_it_has_reserved`, `a_pairs_address_stays_in_its_project_while_its_port_is_down`, and the cases KN1a, KN1b, V9b and BA8c.
- **Cost:** beside another project's port with a pair or without port security, a port's deletion writes one more record for each address and MAC, and upkeep deletes those a second or two later. A guest project must reserve an address with a port before its VM can announce it. `check-rollback` lists reservations and withheld ports, since an earlier release would never end them.
- **A wrong guess** was that the former project may as well go on holding the address. The simulator showed a host that kept a reservation after its end, and so let that project's guest announce the next project's address. A guest project's reservation is now nobody's, unless one of its ports has a pair for that address.
- **What remains:** a store that was lost wholly cannot name the erased ports. After any restore, an erased port's reservation comes about a second after the epoch. At a stale host, the network's owner can still announce an address that has just been given to a guest. A restored load balancer is served although its VIP is contested.

## The designs that were weighed

None of these was built.

| design | why not |
|---|---|
| A new kind of object. | Hosts of 0.4.0 and 0.5.0 would ignore it, and so let their guests announce the address all through an upgrade. Their relays would also take each one for a revocation. |
| An unbound port with a pair for the address, which could never hide a real port. | Hosts index only the pairs of ports that are bound and up. |
| A reservation for every release on a shared network. | Every host of the tenant would get two more changes for each deletion, although most such networks have no guest that can announce. A rollback would nearly always leave some behind. |
| A list in the network's object. | Beside a dead host it grows without bound, and each deletion would send all of it. |
