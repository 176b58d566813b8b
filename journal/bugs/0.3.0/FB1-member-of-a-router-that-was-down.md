# FB1 to FB4. A member behind a router that had been down

- **Found by** an outside test of [EB3's fix](EB3-member-beyond-its-router.md), f29e9e2d, which also took a member's port away while its router was down.
- **FB1:** the member was then looked for again, and found another VM with its address behind a second router. It stayed with that one when its own router came up.
- **FB2:** if a server of release 0.3.0 set the router up, the member never got its port back.
- **Fix:** that part is undone, since both were worse than its bug. It stored what follows from a router's state, which older servers do not keep up. Hosts and gateways would have to judge that themselves.
- **FB3, kept:** a member whose subnet moves behind a second router and static routes gets nothing. Creating such a member was always refused. The page now says so, and `subnet_id` serves it.
- **FB4, open with EB3c:** an interface that is down stops no balanced connection either.
- **Test:** the cases FB1a, FB1b, FB2a and FB2b. EB3c and FB4 are expected failures.
