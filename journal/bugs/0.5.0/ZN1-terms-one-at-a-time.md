# Terms came at a few hundred for each round trip

- **Found by** an outside study of why a returning zone failed a run on many machines.
- **Seen:** hosts came back with empty disks, and their VMs opened nothing to the outside for about 50 s. On one machine, with the store 150 ms away, 7,500 terms took 10 s.
- **Cause:** each term was a write of its own, with a place in the backlog, and a server had 128 of those under way. They went in the order of their ports, so a VM that was sending waited behind idle ones.
- **A first try** (64a12141) raised that to 256, which is as many as the backlog allows beside tenants' own writes.
- **Fix:** `Work::Terms` is one write for up to 1,024 of a tenant's ports. Each tenant has one under way, and all together 4,096 terms. A host marks the request of a port whose packets it has to hold or drop, and those go first, even beyond the 4,096.

| at a round trip of 150 ms | all 7,500 terms take |
|---|---|
| 0.5.0 | 10 s |
| 256 at once | 5 s |
| in bulk, before hosts marked any | 1 s |
| with the marks too | 1 s |

- **Tests:** `hundreds_of_terms_share_one_transaction_and_no_port`, and `terms_go_by_the_thousand_and_first_to_vms_that_are_sending`.
- **Cost:** a tenant's own write may wait behind one such transaction, and a gateway applies it in one step.
- **What remains:** each tenant still needs a transaction, and 256 are under way at most. The marks' gain needs a larger run to show.
