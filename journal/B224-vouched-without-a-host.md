# B224: rebooted gateways went into service before any host had had a chance to object

**How it showed.** After the fix of [B220](B220-vouched-disks.md), its episode still led one reply to another tenant (promise 2), in the moment after the cut had healed.

**Cause.** Another rebooted gateway's answer counted as being in touch. So two that reached no host were in service on old config, and packets outran the first veto.

**Fix.** That takes a host's answer, or a report from a gateway that has itself been vouched for or confirmed. Hosts of 0.1.0, which only speak, count as before.

**Test.** `disks_vouch_for_nobody_until_a_host_has_been_reached` and the episode `gateways_away_for_an_epoch` with seed 6 failed before.

**Cost.** After a power cut without the store, gateways fail `/healthz` until the first host is up. They had nobody to serve. No format changes.
