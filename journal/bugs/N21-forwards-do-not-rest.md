# N21: after a restore, replies reached another VM by a port forward

**How it showed.** A UDP port that the backup forwards to one VM had since been another's, by a forward or a range. Its replies
reached the first at once.

**Cause.** F1's rest left forwards out. But a forward takes any datagram, and since D9 a VM's own calls leave by it.

**Fix.** Forwarded UDP ports rest like all others. A forwarded TCP port takes only a SYN, and need not.

**Test.** `a_forwarded_udp_port_rests_like_any_other`.

**Cost.** Such a forward is dead for 4 minutes. So is any that is new to a gateway which fell behind just before the restore.
