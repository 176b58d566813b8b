# K15. A virtual IP stayed with a dead host's holder

- **Found by** a review of the project's own documents.
- **Seen:** If the other guest was master already, nothing moved the address.
- **Cause:** Only the holder's host could say that its guest lacks the address.
- **Fix:** After 8 s of silence the rival's host asks the gateways to ask too. If one hears nothing for 2 s, the rival stands in until the holder is back.
- **Test:** `virtual_ips::an_old_master_stands_in_for_a_holder_whose_host_answers_nobody`.
- **Cost:** one new state message, which older agents ignore.
- **Tried or rejected:** A timeout alone: a cut between just those two hosts would then move the address, against a promise.
- **Later:** a cloud without gateways had no witness, so three of the tenant's other hosts are asked there. Beside gateways they are not, since they may share the asker's side of a cut. Test: `without_gateways_another_host_tells_a_dead_holder_from_a_cut`.
- **Remains:** with no gateway and no third host, a dead holder and a cut look alike. The 10 s let an agent restart without moving the address. After three faults, a rival's lost claim still lasts 10 s.
