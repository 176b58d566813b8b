# CG3: the outside poses as the tenant through a middlebox

- **Found by** an outside test of the late fixes.
- **Seen:** 20 of 20 forged IPv6 datagrams passed a rule for one of the tenant's subnets, and none without the route. So did IPv4 behind two middleboxes, which is new with Q3b's fix: nothing passed that way before.
- **Cause:** only the rules of the first port were asked whether they admit anybody, and that was the middlebox. CF8's fix asked again at the member, which knows only its last hop.
- **Fix:** `antispoof::check_overlap`, where the outside's packet comes in, also asks the addressee: the VM with that IPv6 address, or the listener and each member that would see the source. So the way behind the first middlebox does not matter.
  That host may be behind, so a gateway has it hold such a source until it is current.
- **The same elsewhere:** with no middlebox, a host that had missed the end of a rule or an `allowed_cidrs` for anybody admitted such a source, since its gateway judged only the source itself. It now judges both.
- **Test:** `posing.rs`, with three kinds of middlebox, and the cases CG3a to CG3c.
- **Cost:** only for an outside that uses a range of one of the tenant's subnets. Behind a middlebox, it reaches no member if one of them admits that range but not everybody, and no IPv6 address that only a wide pair covers.
  It opens no flow through a middlebox whose host has missed any change, and [its answers may be refused](DD8-overlap-behind-a-middlebox.md).
  A gateway looks up the source of each packet for a port whose host has not shown the newest version. That was not measured.

| option | why not |
|---|---|
| Refuse every such source at a middlebox | A private cloud's outside may well use a range that a tenant has too, and call a listener that admits anybody. |
| Widen CF8's check at the member | No host behind a middlebox can tell the outside's packet from one of that subnet. |

A VM that admits anybody at its own address, and passes that on to another address, speaks for itself, as any proxy does.
