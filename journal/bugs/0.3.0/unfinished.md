# Untraced seeds

| seed | at | what happens |
|---|---|---|
| 5000000000033 | cbfe930c | The first packet that was held for a handshake is lost, after both agents restarted in an outage. |
| 5000000002051 | 6ba3df88 | A ping is lost. |
| 7000009501657 | about fe6eab50 | A datagram is lost. |

A sweep of 2,000 balancer seeds with a limit on every TCP listener, which the simulator does not draw by itself, lost a connection in 5. The usual ceiling is 2.
Three of those seeds were played again. In 7000015000777, a member's port was unbound for 1 ms, so its connection came back as a cut one, to a full limit.
7000015001348, and 7000009500281 of an earlier sweep, show that [a moved member loses its room](moved-member-loses-its-room.md).
In 7000015000884, a VM's new UDP flow through NAT waits beside a gateway that has lost its record. Why its host lacked flows is not traced.
