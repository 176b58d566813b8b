# A restore ended connections from ports 512 to 1023

- **Found by** three outside tests: of the packet's way (VC2), of the operator's tools (OP6), and of the promises (PR3).
- **Seen:** a VM made its first call from a reserved port after the backup, as an NFS mount does. After the restore that connection got no answer, and another VM was given its ports.
- **Cause:** reserved ranges have 8 ports, and were added to code that assumes blocks of 64 from 1024 on. The host asked for 960 to 1023, and the API server found no block there.
- **Fix:** `nat_block_of` in `model` says which block a port is in. The host's count of flows, its request, and the API server's check all use it.
- **The same elsewhere:** a resting reserved range counted its neighbours' flows, and so was never released. A deleted floating IP rested no reserved port. Both are mended.
- **Tests:** `connections_on_reserved_ports_that_a_restore_erased_go_on`, `after_a_restore_each_vm_gets_back_its_reserved_ports_and_no_other_vms`, `a_resting_range_of_reserved_ports_is_released_beside_one_that_is_in_use`, and the case `reserved_ports_through_a_restore`.
- **Cost:** none. A host of 0.5.0 still asks for all 64 ports, and now gets those that are free.
