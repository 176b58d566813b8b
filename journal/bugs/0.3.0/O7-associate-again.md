# O7. The upgrade's step "associate again each floating IP" does nothing

- **Found by:** an outside test of the operator's tools.
- **How it showed:** A virtual IP's floating IP stayed dead after the upgrade from 0.2.0, and after that step.
- **Cause:** The old relay had left it out of what other hosts are sent, and an agent asks only for what has changed since.
- **Fix:** An agent notes which tenants an older relay has sent it, and a relay sends those whole, once. The step is gone. Writing the ports again would not have served: a relay passes on only what differs for it.
- **Test:** `a_tenant_that_an_older_relay_has_sent_comes_whole_once`.
- **Cost:** One snapshot of its tenants for each agent, at its upgrade.
