# K63. Full-size frames with an 802.1ad tag or two tags are lost, and a late last ACK is not passed

- **Found by** a review of the project's own documents.
- **Seen:** a Linux guest whose NIC has the network's MTU cannot send such a frame: its own kernel says "message too long".
  With 8 bytes more on the guests' NICs, and hosts' devices at 1,500, all three kinds of tag arrived, on one host and between two.
- **Cause:** Linux allows one 802.1Q tag beyond a device's MTU, and no other. The datapath has no such limit.
- **No fix is possible** for the tags. The hypervisor sets both the TAP's MTU and the NIC's, and a guest's kernel sends no such frame at the network's MTU. Dropping a tag would put the frame into another VLAN.
  The expected failure is `a_full_size_frame_with_two_tags_arrives`, where the receiver's TAP has exactly the network's MTU.
- **A failed attempt** at the last ACK, in 53c29539: closed flows were kept for 120 s, and not 15. The FIN after 102 s then passed.
  But a VM with one connection a second got 128 NAT ports, and not 64 (`ranges_grow_until_a_port_rests_a_minute_but_not_past_one_address`). Public ports are scarcer than a peer's socket in `LAST_ACK`, so it was taken back.
  [Other options](../../tcp-tracking.md#the-last-ack) were weighed before. The expected failure is `the_last_fin_that_linux_repeats_gets_its_ack`.
