# Z32: a gateway that was cut off from over 600 hosts kept detours for only 600

**How it showed.** In a test of [R30](R30-late-hosts-probed-harder.md)'s fix. With 1,000 hosts out of one gateway's reach, 400 had no [detour](Rc-half-cut-gateway.md) at any moment. With 3,000, none had one.

**Cause.** It sought 100 hosts a round. An offer lasts 700 ms, and the other gateway forgets an idle host after 2 s.

**Fix.** It seeks a third of them in each round, in several messages.

**Test.** `detours_to_thousands_of_hosts_are_found_and_do_not_lapse`.

**Cost.** While 4,000 hosts are silent, a gateway sends each other one 140 messages a second, and not 10. Hosts are probed no harder.
