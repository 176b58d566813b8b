# Unfinished fixes, and untraced seeds

These commits are in the history, but their changes are not in the tree. The full tests have not run on them.

| commit | is meant to mend |
|---|---|
| 43a9ee17, 63c58956 | K56, a gateway that loses large frames |

| seed | at | what happens |
|---|---|---|
| 5000000000033 | cbfe930c | The first packet that was held for a handshake is lost, after both agents restarted in an outage. |
| 5000000002051 | 6ba3df88 | A ping is lost. |
| 7000009501657 | about fe6eab50 | A datagram is lost. |
