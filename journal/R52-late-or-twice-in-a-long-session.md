# R52: a session that outlasts a pause let in late packets, and a recording (partly open)

**How it showed.** In tests against the longer sessions of [R23](R23-host-cpu.md). After a pause of 5 s, a packet that spent 10 s on the way was taken.
And a recorded packet was taken again, 71 minutes later, by an agent that had restarted on an older copy of its table.

**Cause.** A sender has no timestamp to echo if traffic goes one way, or if it has only answered one packet. After a pause, the handshake was then all that showed a packet's age.
And a session went on for as long as its peer was heard, used or not. The times of its bursts wrap at 32 bits, so an old burst seemed later than the restart.

**Fix.** A session outlasts 2 s only while its packets have an echo, and never 30 s without a packet.

**Still open.** Within any session, a packet without an echo is taken however late, and so is one whose delay has wrapped at 131 s. No fix has been tried.
Test: `nor_is_one_of_a_one_way_stream_or_one_that_is_minutes_late`, which is expected to fail.

**Test.** `among_many_peers_a_packet_after_a_pause_is_not_taken_seconds_late`, `a_session_that_its_peer_has_kept_alive_for_71_minutes_lets_no_recording_in`.

**Cost.** One-way traffic, and a gateway's probes of a host that has sent it no data, need a handshake after 2 s again. That was not measured alone. At 4,000 hosts [all the fixes together](../docs/performance.md#what-the-fixes-cost) take 7% more CPU per connection than release 0.1.0.
