# B224: rebooted gateways went into service before any host had had a chance to object

**How it showed.** After the fix of [B220](B220-vouched-disks.md), its episode still led one reply to another tenant (promise 2), in the moment after the cut had healed.

**Cause.** Another rebooted gateway's answer counted as being in touch. So two that reached no host were in service on old config, and packets outran the first veto.

**Fix.** That takes a host's answer, or a report from a gateway that has itself been vouched for or confirmed. Hosts of 0.1.0, which only speak, count as before.

**Test.** `disks_vouch_for_nobody_until_a_host_has_been_reached` and the episode `gateways_away_for_an_epoch` with seed 6 failed before.

**Attacked.** Gateways were rebooted without the store over 30 times with real processes: one, two and three, with hosts of 0.1.0, and together with all hosts. Each time the first served after about 1.5 s, as before.
In a fifth to a half of the runs with several, one stayed out until the store was back, with and without the fix. Where versions were read, its config was behind the others'.

**Cost.** After a power cut without the store, gateways fail `/healthz` until the first host is up. They had nobody to serve. No format changes.
