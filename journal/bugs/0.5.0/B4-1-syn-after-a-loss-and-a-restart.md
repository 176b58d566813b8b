# B4-1. A repeated SYN left from a second port after a loss and then a restart or a move

- **Found by:** an outside test of this release's fixes.
- **How it showed:** a host lost its tables while a guest's SYN was unanswered. The guest got its term, and its agent restarted, or it moved, before it repeated the SYN. The server saw that SYN from two ports. Release 0.5.0 did not have this.
- **Cause:** since [ZN2](ZN2-first-questions-break-others.md), only a sending guest asks about handshakes. That it had yet to ask was in memory alone.
- **Fix:** a table that lacks its past asks for 30 s after its term began, in whichever process it is. The first attempt asked under every young term, which made a booted guest's first SYN wait, and five tests refused that.
- **Test:** `a_repeated_syn_keeps_its_public_port_although_its_agent_restarts_after_the_loss`, and the cases B4-1a and B4-1b. `a_loss_on_the_old_host_is_a_loss_on_the_new` now waits for its silent gateways on the new host too.
