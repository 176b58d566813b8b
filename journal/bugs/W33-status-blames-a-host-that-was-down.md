# W33: `status` blamed the underlay after a host's reboot

**How it showed.** On real processes. A VM sent to a host that was down. Once that was back, `status` failed for 2 to 7 s, and said to check the underlay.

**Cause.** The sender [remembers the silence](Y15-cut-between-hosts.md), which counted as soon as the host was connected again.

**Fix.** It counts once that host has been connected for 8 s.

**Broken again.** A paused agent stays connected for a while, and `status` blamed the underlay for that too. It is right to fail, so it now names both causes. `status_names_a_host_that_does_not_reach_another` checks the line.

**Test.** `a_host_that_has_just_come_back_is_not_blamed_for_its_silence`.

**Cost.** A real cut is not named in the 8 s after the host has connected to a relay.
