# A load balancer served through a router that was down

- **Seen:** a member that no direct call reached still answered at the VIP, if its router or that router's interface was down. It was a known issue.
- **Cause:** a balanced packet goes straight to its member's host, and passes no router. [Taking the member's port away in the store](../0.3.0/FB1-member-of-a-router-that-was-down.md) had caused two worse bugs.
- **Fix:** the member's host refuses a flow if routers join its subnet to the VIP's and none of them forwards. It fails the member's monitor for the same reason, so the other members get the connections. Nothing is stored.
- **A member that names its subnet** needs no router, and still does without one. If it has one, that must be up: a host cannot tell how the member was made, and the guest's answers go to that router anyway.
- **Tests:** `balancers/routers.rs`, and the cases EB3c and FB4.
