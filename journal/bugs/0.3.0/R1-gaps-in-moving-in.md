# R1: switched VMs and those on Neutron did not reach each other

**Found by** an outside test of the connectors.

**How it showed.** Halfway through a switch-over, neither reached the other's floating IP.

**Cause.** A gateway turned every packet for the public range round, and dropped every packet from it, whether that address had been switched or not. Nothing recorded a switch-over.

**The fix that was taken back** (cba0fbfa). The import marks each router behind which Neutron runs a VM, and gateways take its addresses for the outside's. The API servers take the mark away once one of its VMs is active here, for good.

**A failed attempt** (7175e5b4) did only that, and the case still failed. The gateway's machine routes the whole pool into the TUN device, so those packets came straight back. Now a rule sends what comes from that device to the next hop (`net/way_out.rs`).
A route for each address would have made a loop with the border router whenever it was stale.

**Weighed.** Marking every imported router, or passing every address without a running VM. The outside could then forge the addresses of an idle project for ever.

**Why it was taken back.** An outside test of it found [a leak](CG1-amphora-keeps-a-router-on-neutron.md), and the old bug only drops. It also missed a router whose VMs are all on subports, and `import --undo` of one project ([CG4](CG4-routers-that-the-import-did-not-mark.md)).

**Test.** The case R1, which is expected to fail.

**Its cost.** While a router is marked, the outside can forge its addresses, as it could under Neutron. If all its VMs stop between the last import and their switch-over, that lasts until one starts, or until the next import.

**Left.** Addresses that are not a router's or a floating IP's are not covered: those of ports on the public network itself, and routed IPv6.
