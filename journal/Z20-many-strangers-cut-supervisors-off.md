# Z20: strangers at over 128 addresses closed the handshakes of store members

**How it showed.** With one idle connection from each of 178 addresses at a supervisor's port, the handshakes from a member's address were closed. Kept up, that cuts supervisors off from each other.

**Cause.** The limit of [Y12](Y12-strangers-at-the-side-ports.md) closes the oldest connection of the address with the most. Where every stranger has one, that is a member with two, or any that is slower than 128 new callers.

**Fix.** The first 16 connections from a member's address do not count in that choice. Nor do those from an address that has shown a control certificate.
A metrics port knows nobody. There such a crowd can still close a request that has yet to be answered, and the caller must ask again.

**Test.** `strangers_at_many_addresses_close_no_members_handshake`.

**Cost.** None.
