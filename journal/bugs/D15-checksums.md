# D15: a floating IP spoiled the checksums of UDP-Lite and DCCP

**How it showed.** Receivers dropped both protocols.

**Cause.** Their checksums cover the addresses, and only those of TCP and UDP were adjusted.

**Fix.** Both are adjusted, in a first fragment and in a quoted packet too. SCTP's and GRE's do not cover the addresses. AH's
does, and no NAT can mend that.

**Test.** `a_floating_ip_keeps_the_checksums_of_udp_lite_and_dccp_right`.

**Cost.** None.
