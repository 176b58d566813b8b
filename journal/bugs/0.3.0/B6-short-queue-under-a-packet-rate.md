# B6. TCP got a fraction of a low packet rate

- **Found by** an outside test of the core.
- **Seen:** Under `max_kpps` 1, a guest with BBR got 16 to 31% of the limit.
- **Cause:** Only the bit rate gave the queue its length, so this one held 10 packets.
- **Fix:** A queue also holds 384 packets, within the same 10 to 100 ms. That guest now gets 100%.
- **Test:** `a_low_packet_rate_has_as_long_a_queue_as_a_low_bit_rate`, and the case B6.
