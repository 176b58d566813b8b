# N1: a VM behind two routers gave its only range back, again and again

**How it showed.** After 100 idle seconds none of 100 VMs reached the outside, and with the store down an idle VM had no NAT.

**Cause.** The host added up the ranges of all routers. So it also grew late, and on every router at once.

**Fix.** Each router's ranges are judged by themselves, for release, for growth and for asking ahead. A request for more names its
router. The simulator's seeds from 1500000000000 have two routers.

**Test.** `an_idle_vm_keeps_a_range_on_each_of_its_routers`, `a_vm_grows_ahead_of_need_and_only_on_the_router_that_it_uses`.

**Cost.** An optional field in the request. A 0.1.0 relay or API server ignores it, and grows every router.
