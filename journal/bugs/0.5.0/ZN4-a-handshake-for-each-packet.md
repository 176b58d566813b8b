# Each held packet caused a handshake

- **Found by** an outside study of a run on many machines, which had 5.8 million handshakes.
- **Seen:** 16 pairs of a host and a gateway had about 3,000.
- **Cause:** every packet of a session that was not open got a challenge, and each challenge an answer.
- **Fix:** the packets that a peer sends within 100 ms get one challenge, and one more in case that is lost. That replaces the separate pause for packets that seem late.
- **A first try** allowed one challenge for each peer in 100 ms, and took the case from 3,034 handshakes to 26. But a replayed packet's challenge goes to whoever replayed it, so ten replays a second would have kept a session from ever opening. `replays_of_an_earlier_session_take_no_room_from_the_next` showed that.
  A burst is now known by its sequences, which follow the sender's clock, so a fresh packet is always challenged. With that, and the hosts' turns, the case has 46.
- **Test:** `a_burst_of_first_packets_gets_two_challenges_and_one_answer_lets_all_in`.
- **Cost:** if both challenges or their answers are lost, the next comes with the first packet 100 ms later. The packets are held meanwhile. The session table uses 9 bytes that were spare.
