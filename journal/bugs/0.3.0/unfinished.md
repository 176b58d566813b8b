# Untraced seeds

| seed | at | what happens |
|---|---|---|
| 5000000000033 | cbfe930c | The first packet that was held for a handshake is lost, after both agents restarted in an outage. |
| 5000000002051 | 6ba3df88 | A ping is lost. |
| 7000009501657 | about fe6eab50 | A datagram is lost. |
