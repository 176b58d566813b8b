# B31: one restore ends the connections on an address that the backup lacks, if a gateway is silent (partly open)

**How it showed.** By reading the second fix of [N65](N65-address-taken-back-while-it-rests.md), and then in a unit test. Before that fix the address came back.

**Cause.** A gateway asked for the address only once all others had answered. That included any that was enrolled after the backup, and so could never answer.

**Fix.** Only those must answer that the restored store has. One that it lacks waits for the asker before it leads the address to another tenant, unless the asker [knows that it has missed an epoch](B30-gateway-skips-an-epoch.md).

**Test.** `an_address_comes_back_although_the_backup_lacks_a_gateway_too` failed before.

**Cost.** None in speed or format. The asker no longer hears a gateway that the backup lacks, and relies on that one's waiting for it.

**Still open.** An enrolled gateway that is down, or has lost its disk, still ends those connections, unless it is back or retired within 2 minutes. It may be the only one that knows of an epoch in between.
Going on without it would give the address back without a rest if the asker's retirement was lost (T4). `so_it_does_while_a_gateway_is_down` is expected to fail.
