# Balanced UDP flows changed members in the last sweep (open)

**Found by** the simulator, at a0f4608b. None is traced, no fix was attempted, and they may have several causes.

| seed | at 40f59d4d | what is known |
|---|---|---|
| 7000024000208 | fails too | A VM was its flow's member itself. It moved three times in 0.4 s, and the underlay began to lose packets. |
| 7000024003706 | fails too | The client is a VM. |
| 7000024004374 | passes | The client is a VM. |
| 7000024004564 | passes | The client is on the outside, and the last member had a datagram 1 ms before. |
| 7000024005901 | not played | Nothing more. |

Any change to a core draws other runs, so a pass there does not show a regression, or rule one out.

**Test.** `balanced_datagrams_keep_their_member_through_several_faults` is expected to fail.
