# The checker took a gateway's blackhole route away too soon

**Found by** CI, where `second_pool` broke row 8 once: 217 packets went round at the border. That is seven datagrams, about one gateway's share, and a second later none did.

**Cause.** The check's, by that count. It adds the guide's blackhole route for a new public subnet, and deletes it once a floating IP works, to try the agents' own routes. But those calls can pass through one gateway while the other is behind. The guide deletes no such route.

**Fix.** It first waits for each agent's own route, for up to 10 s. A gateway that adds none still fails the check.

**Evidence.** It did not happen again by itself in 20 runs, of which ten had the wait, nor was the route ever missing in 70 looks. With one gateway paused for 5 s, all three runs failed in the same way without the wait, and all three passed with it.
