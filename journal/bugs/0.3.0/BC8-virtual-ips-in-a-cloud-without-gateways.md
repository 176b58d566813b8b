# BC8 and BC9. A virtual IP left a live holder, or stayed with a dead one

- **Found by** an outside test of the fixes to virtual IPs.
- **Seen:** with two masters, the address went to the old one for 0.25 s if the holder's host was cut off from one witness (BC8). It stayed with a dead holder if three more hosts had died (BC9).
- **Cause:** [K15's fix](K15-dead-holder.md). A witness reported only silence, so one was enough. That was so for gateways too. And the witnesses were always the same three hosts.
- **Fix:** a witness that hears the holder says so within a round, which starts the 8 s again. Silence takes 2 s to report. Hosts are asked in panels of 16, spread over the tenant's, and the panel changes every 3 s.
- **Test:** `one_witness_that_hears_the_holder_outweighs_those_that_do_not`, `every_host_is_a_witness_in_turn`, and the cases BC8 and BC9.
- **Cost:** one new state message, which older agents neither send nor read.
- **Remains:** a holder that no witness of one panel hears counts as cut off, even if another host hears it.
