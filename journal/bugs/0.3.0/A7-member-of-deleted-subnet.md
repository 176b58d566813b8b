# A7. A member stays tied to a deleted subnet (also L11)

- **Found by:** an outside test of the API, and one of balancers.
- **How it showed:** Its subnet was made again, and it never got a connection again.
- **Cause:** The subnet was chosen once, at creation. A batch dropped a known member's `subnet_id`.
- **Fix:** The pass that ends every write ([A3](A3-vip-loses-its-subnet.md)) parts members from a deleted subnet, and looks again when a port gets their address or a router an interface. A batch takes the new `subnet_id`. Refusing the deletion would have let a guest pin the owner's subnet.
- **Test:** `a_member_finds_its_subnet_when_that_is_made_again`.
- **Cost:** None.
