# C5: a stay for a finished binding hid a later table from the walk

**How it showed.** A guest booted on a stale host, whose config then came in steps. Some moves later, a dead flow beat a live one.

**Cause.** The host began a placed stay for a binding that was long over. The walk stopped there, and took another host's older
table first. The model's searches ended at two writes, and so missed it.

**Fix.** A stay that begins while an unplaced table awaits config is unplaced too.

**Test.** `a_stay_for_a_binding_that_is_over_*`, and the model's rule `late-stay`.

**Cost.** Such a stay has no NAT until a relay has confirmed the config.
