# CD8. An agent's restart cut off a provider network that was in doubt

- **Found by:** an outside test of the fix for [B1](B1-restore-gives-a-vlan-back.md#after-a-lost-store).
- **How it showed:** after a new epoch beside a dead host, a running VM lost its network at its agent's restart.
- **Cause:** only the last epoch's records said that this host had carried the network, and a checkpoint of the log dropped them.
- **Fix:** while a tenant has a network in doubt, a checkpoint keeps its last state without one too.
- **Test:** `a_checkpoint_keeps_what_a_host_had_before_a_network_fell_into_doubt`, and the case CD8.
- **Cost:** the log holds such a tenant twice.
