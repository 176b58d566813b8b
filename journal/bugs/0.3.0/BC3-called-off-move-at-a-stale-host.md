# BC3: a move that was called off silenced a VM on a host without relays

**Found by** an outside test of cut-off hosts.

**How it showed.** A host heard no relay while a move of its VM was prepared and called off. That VM then got no packet.

**Cause.** Senders name the rollback's generation. The host accepted that only if it had heard of the preparation, since a later generation may mean that the guest has run elsewhere, or that the port is another VM's.

**Fix.** It asks the packet's sender, which answers if the port has had nothing but such moves since. Relays derive that for other hosts from the port's history (`Port::stayed_since`), and gateways knew it already.

**Not taken.** Senders could name the first generation of the stay. But a host that was frozen for the prepared move would then pass their packets on to it.

**Tests.** `a_host_without_relays_keeps_its_vm_through_moves_that_are_called_off`, `a_host_without_relays_takes_no_later_binding_for_a_move_that_was_called_off`, and the case BC3.

**Cost.** One optional field, two messages, and a round trip for the first packet. A sender or a relay of 0.3.0 gives no answer.
