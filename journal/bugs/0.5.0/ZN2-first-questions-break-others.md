# Lost tables' first questions broke other hosts' connections

- **Found by** an outside study of why a returning zone failed a run on many machines.
- **Seen:** 30 hosts with 12,000 ports came back with empty disks, beside gateways that had a twentieth of a core. Nearly all open connections of the other hosts broke.
- **Cause:** each port's question about unfinished handshakes left at once for every gateway, without taking a turn, so that its answer would beat the term.
- **Fix:**
  - That exception is gone. Only a guest that sends can repeat a SYN, so an idle port no longer asks at all. A SYN waits for the answer ([KN41](KN41-syn-before-the-report.md)).
  - One message has the questions of up to 14 ports of a tenant, and one answer all their empty reports. A gateway says in each report that it reads those. After a turn without an answer the host asks about one port again, so a gateway can be rolled back.
  - Ports whose guests are sending get every other turn.

| one run each | open connections that broke | longest gap |
|---|---|---|
| before | 97 | 6.4 s |
| with [ZN3](ZN3-questions-before-open-flows.md), [ZN4](ZN4-a-handshake-for-each-packet.md) and [ZN1](ZN1-terms-one-at-a-time.md) | 78 | 3.7 s |
| with this too | 0 | 2.2 s |

- **Tests:** `idle_ports_that_have_lost_their_tables_ask_about_no_handshake_and_share_their_messages`, and those of `ports/recovery/turns.rs`.
- **Cost:** two new messages, and a field in each report.
- **What remains:** a message has one tenant's key, so a host whose VMs all have different tenants gains nothing by sharing. The gap of 2.2 s is not traced. Those gateways also apply 12,000 new terms in that time.
