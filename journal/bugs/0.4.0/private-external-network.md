# Any project reached the floating IPs of an external network that it could not see

- **Found by** a review that tried the product as an operator would.
- **Seen:** an external network with the range 172.16.1.0/24 was kept for one project. Another project called a floating IP there, and connected. The range was also announced by BGP.
- **Cause:** a gateway turned round every packet for one of the cloud's public addresses, before it checked for private ranges. It knew nothing of RBAC policies.
- **Fix:** the pass that ends each write lists a network's users in its subnets, and upkeep does so for a store of 0.4.0. A gateway checks each VM's packet against that list by its destination's subnet, so floating IPs, forwarded ports, load balancers, routers, VMs and IPv6 need no rules of their own.
- **Tests:** `gateway/tests/restricted.rs`, and `gateways_are_told_who_may_use_an_external_network_also_after_an_upgrade`.

## What had to be decided

- **Answers.** A plain check of the sender would also drop the answers to that network's own calls. Hosts already mark a packet whose flow its peer has opened, and such a packet passes. So does one for a NAT range, and a later fragment, because the receiver's host takes those only for a flow that it has.
- **Whose packet it is.** A VM on a shared network is in the owner's tenant, and the owner of the public network usually owns the private one too. So the port's project counts, and not its tenant.
- **A kept network with a public range.** The Internet reaches it, and other projects now do not. To let them would skip any filter that the operator has at the border. To send their packets by way of the border, gateways would have to take the cloud's own addresses as sources from the outside, which anybody can forge. So they are dropped. Such a range is still announced.
- **A private range that every project may use** is still announced. Many clouds have one, behind a NAT at the border.

While no external network is kept for some projects, the check is one look at an empty set.
