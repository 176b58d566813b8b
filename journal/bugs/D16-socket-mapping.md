# D16: a socket got another public port for each destination

**How it showed.** After its range was given back, a UDP socket had four ports towards four servers, so STUN failed.

**Cause.** The index kept the port of the socket's first flow for as long as any of its flows was in the table, though that port
could not be used.

**Fix.** The index counts flows for each of a socket's ports, up to four, and a new flow takes the oldest that the VM still has. A
port on a resting or spare range counts too, so lost state or a restore no longer changes it.

**Test.** `a_socket_has_one_public_port_again_after_its_range_was_given_back`.

**Cost.** 16 more bytes for each UDP socket.
