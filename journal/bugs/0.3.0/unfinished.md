# Untraced seeds

| seed | at | what happens |
|---|---|---|
| 5000000000033 | cbfe930c | The first packet that was held for a handshake is lost, after both agents restarted in an outage. |
| 5000000002051 | 6ba3df88 | A ping is lost. |
| 24000353 | a0f4608b | A TCP connection does not open. `an_ordinary_seed_loses_no_connection_to_its_faults` is expected to fail. |

A sweep of 2,000 balancer seeds with a limit on every TCP listener, which the simulator does not draw by itself, lost a connection in 5. The usual ceiling is 2.
Three of those seeds were played again. In 7000015000777, a member's port was unbound for 1 ms, so its connection came back as a cut one, to a full limit.
7000015001348, and 7000009500281 of an earlier sweep, show that [a moved member loses its room](moved-member-loses-its-room.md).
In 7000015000884, a VM's new UDP flow through NAT waits beside a gateway that has lost its record. Why its host lacked flows is not traced.

The simulator excuses any stream from a member's own address. Without that excuse, and with those limits, 7000015000799, 7000015001315 and 7000015001746 fail among 1,800 seeds. They look like a lost flow beside a deleted member, and are not traced.
