# D12: a VM reached a gateway's own kernel

**How it showed.** A VM connected to a service on a gateway's machine, at its uplink's address, past any filter at the border.

**Cause.** The gateway refused only private ranges, tunnel addresses and `--protect`.

**Fix.** The unit's filter drops all input from the TUN device. In case a firewall's reload removes that, the agent also refuses the machine's addresses on
every link, broadcast too. It leaves out the loopback device, on which a cloud on one machine has its outside.

**Test.** `a_vm_does_not_reach_a_gateways_own_kernel`.

**Cost.** Tenants cannot ping a gateway's own addresses. It still shows in a traceroute.
