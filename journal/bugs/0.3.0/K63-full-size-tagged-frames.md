# K63. Full-size frames with an 802.1ad tag or two tags are lost, and a late last ACK is not passed

- **Found by** a review of the project's own documents.
- **Seen:** a Linux guest whose NIC has the network's MTU cannot send such a frame: its own kernel says "message too long".
  With 8 bytes more on the guests' NICs, and hosts' devices at 1,500, all three kinds of tag arrived, on one host and between two.
- **Cause:** Linux allows one 802.1Q tag beyond a device's MTU, and no other. The datapath has no such limit.
- **Fix:** none. A host cannot change its guest's NIC.
- **Remains:** a host's TAP that has exactly the network's MTU was not tried, and should refuse them too. No fix was attempted for the last ACK, beyond [those weighed before](../../tcp-tracking.md#the-last-ack). Its expected failure is `a_fin_that_is_repeated_after_20_s_gets_its_last_ack`.
