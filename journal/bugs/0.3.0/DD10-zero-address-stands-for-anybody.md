# DD10. A rule for the zero address counts as one for anybody (open)

- **Found by** an outside test of [CG3's fix](CG3-outside-poses-through-a-middlebox.md). It is older than that.
- **Seen:** a VM admitted an unrouted subnet of its tenant's, and `0.0.0.0/32`. 20 of 20 forged datagrams came, and none without the second rule.
- **Cause:** the checks against posing ask whether the rules admit the unspecified address, and take that for everybody.
- **Open,** and not attempted. Rules and listeners need a question of their own: whether a prefix of length 0 admits. The case DD10 is expected to fail.
