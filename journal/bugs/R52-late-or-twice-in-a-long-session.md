# R52: a session that outlasts a pause let in late packets, and a recording (partly open)

**How it showed.** In tests against the longer sessions of [R23](R23-host-cpu.md). After a pause of 5 s, a packet that spent 10 s on the way was taken.
And a recorded packet was taken again, 71 minutes later, by an agent that had restarted on an older copy of its table.

**Cause.** A sender has no timestamp to echo if traffic goes one way, or if it has only answered one packet. After a pause, the handshake was then all that showed a packet's age.
And a session went on for as long as its peer was heard, used or not. The times of its bursts wrap at 32 bits, so an old burst seemed later than the restart.

**Fix.** A session outlasts 2 s only while its packets have an echo, and never 30 s without a packet.

**Late within a session.** A packet without an echo was still taken however late, and so was one whose delay had wrapped at 131 s. The receiver now also goes by when packets came:

- A data packet is `too_old` once a later packet came 2 to 4 s before it.
- A sender ends a session after 2 s, or 30 s if it has an echo. So data without an echo after a silence of 4 s, or any packet after one of 60 s, draws a new challenge.
  The answer lets in only the last second's packets, so a stream that resumes after an outage loses none.
- A stream that has no echo after 2 s is sent a timestamp, which lasts for 15 minutes.

Dropping the doubted packet instead of holding it was tried first, and lost the first packet after an outage. Tests: `nor_is_one_of_a_one_way_stream_or_one_that_is_minutes_late`, and `tests/host/held_back.rs`.

**Still open.** The underlay can let held packets go one by one, so that no silence is long enough, and lose what the receiver says in reply. A stream's first packets have no echo either if its path takes seconds from the start.
And release 0.1.0 ends no session, so its packets are judged by their echo alone. A limit on a session's life would bound all but that, at a handshake a minute for each pair.
Test: `nor_are_packets_late_that_the_underlay_lets_go_one_by_one`, which is expected to fail.

**Test.** `among_many_peers_a_packet_after_a_pause_is_not_taken_seconds_late`, `a_session_that_its_peer_has_kept_alive_for_71_minutes_lets_no_recording_in`.

**Cost.** One-way traffic, and a gateway's probes of a host that has sent it no data, need a handshake after 2 s again. That was not measured alone. At 4,000 hosts [all the fixes together](../figures-0.2.0.md#what-the-fixes-cost) take 7% more CPU per connection than release 0.1.0.
The later fix adds 30 bytes for each peer to `sessions.table`, and one of the earlier layout is emptied. It costs a packet and a handshake every 15 minutes for a one-way stream, and a handshake after such a silence.
That holds packets for a round trip, and loses those before the sender's last four bursts. Its CPU time was not measured. The wire format is the same.
A one-way stream now loses a round trip's packets when either clock has stood still, as other streams did. An agent that was paused for a minute sends a challenge for each control packet that has waited.
See also [B60](B60-late-answer.md) and [B61](B61-copy-ends-a-session.md).
