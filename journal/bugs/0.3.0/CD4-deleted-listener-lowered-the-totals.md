# CD4. A deleted listener lowered its load balancer's totals

- **Found by** an outside test of [the fix for K20](K20-totals-fall.md).
- **Seen:** a load balancer's 60 connections became 30.
- **Cause:** its totals were the sum of its present listeners', and upkeep deleted the others' keys.
- **Fix:** a listener's key names its load balancer, which goes on counting it. Upkeep adds it to a key of that one's, in the write that deletes it.
- **Weighed:** keeping each deleted listener's key. A project could fill the store with those.
- **Test:** `a_balancer_keeps_the_totals_of_its_deleted_listeners`, and the case CD4.
- **Cost:** one key for each load balancer that has lost a listener.

[CD4b](CD4b-unread-listener-took-its-traffic-along.md) was left over.
