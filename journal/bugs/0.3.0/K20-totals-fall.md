# K20: a load balancer's totals fell

**Found by** the project's own review.

**How it showed.** They lacked a host's part while that was silent, and lost it at its reboot, or when the project left it. An imported balancer's were always zero.

**Cause.** The API added up what the project's hosts held at that moment. It asked them by Neutron's ids, which they do not know.

**Fix.** Hosts name each listener's meter by its id. A server keeps the highest reading of each in a global key of the store, and saves that before it answers. A meter that its host has replaced is added to one sum.
A server that read its hosts before another did that asks them again, or it would count that meter twice.

**Weighed.** The ledger is each server's own, so the totals would fall from one server to the next. A field of the listener would send every reading to the project's hosts, as a change of config.

**Test.** The cases K20a to K20c.

**Cost.** A request for statistics that have risen is a write to the store, of about 30 bytes for each listener and host.

**Left.** What nobody has asked for is still lost at a reboot, or when the project leaves a host that was never asked. Saving it would take a write for every busy listener at intervals.
