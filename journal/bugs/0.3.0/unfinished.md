# Untraced seeds

| seed | at | what happens |
|---|---|---|
| 5000000000033 | cbfe930c | The first packet that was held for a handshake is lost, after both agents restarted in an outage. |
| 5000000002051 | 6ba3df88 | A ping is lost. |
| 7000009501657 | about fe6eab50 | A datagram is lost. |

A sweep of 2,000 balancer seeds with a limit on every TCP listener, which the simulator does not draw by itself, lost a connection in 5. The usual ceiling is 2.
Seeds 7000015000777, 7000015000884 and 7000015001348 of that sweep are not traced. In an earlier one, 7000009500281 passed a limit, and was not played again after CF2's fix.
