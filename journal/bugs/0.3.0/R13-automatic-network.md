# R13. Two more things of Neutron's are dropped unlisted

- **Found by:** a second outside test of clients and connectors.
- **How it showed:** An automatic network was no longer the project's, and a default of stateless groups was not read.
- **Cause:** Nothing looked for either.
- **Fix:** The first is known by Neutron's fixed names. The second is a loss.
- **Test:** `an_automatic_network_stays_one_and_a_stateless_default_is_a_loss`.
- **Cost:** None.
