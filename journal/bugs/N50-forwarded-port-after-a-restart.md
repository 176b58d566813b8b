# N50: after a restart and a restore, a late reply reached a forwarded port's earlier VM

**How it showed.** A backup forwards a high UDP port to one VM. Since then another has used it and given it up. The gateways restart, and the store is restored.
They carried the port at once, so replies for the second VM reached the first. So did a new NAT range on an address that had been a floating IP since the backup.

**Cause.** [N40](N40-dark-after-a-restart-and-a-restore.md)'s fix took a router's word for all high ports. But routers count only the NAT ranges that are given up.

**Fix.** That word covers only a range, and only on an address that had ranges just before the restore. Gateways note and ask about each range with its router.

**Test.** `a_routers_word_covers_no_forwarded_port` and `nor_an_address_that_may_have_been_a_floating_ip` failed before.

**Cost.** Those ports rest until 4 minutes after the gateways' start. A field in `restore.note` and in the gateways' questions.

**Attacked.** A second restore and a reboot between the two did no harm (`nor_does_a_second_restore_make_*`). A range that 0.1.0 had left did: [B1](B1-leftover-range-hides-a-tenant.md).
