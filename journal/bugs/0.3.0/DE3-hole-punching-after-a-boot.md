# DE3: hole punching failed after a boot on another host

**Found by** an outside test of [K8's fix](K8-old-stream-after-an-evacuation.md#when-the-gateways-have-lost-it-too), whose regression it was.

**How it showed.** For 192 s, 20 of 20 sockets left from another public port towards a peer whose datagram had come first.

**Cause.** That datagram was noted as an old stream, and the socket then avoided its own port.

**Fix.** Only a socket without a public port avoids such streams.

**Test.** `a_booted_guests_socket_keeps_its_port_towards_a_peer_that_has_punched_first`, and the case DE3.

**Cost.** A socket that has drawn an old port towards one server can still get another's old stream. That has the bytes of a punch.
