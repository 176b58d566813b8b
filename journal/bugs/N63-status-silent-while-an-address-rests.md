# N63: `status` passed while a NAT address still rested after a restore

**How it showed.** Found by reading, and shown by the test. A gateway restarts, the store is restored, and a VM gets a range on an address that had no user in the gateway's config.
Its packets were dropped for the whole hold-down of 20 minutes. `status` failed only for the first 4.
It also passed if the packets were dropped by a gateway that had only been behind, and waited for one that had restarted. And it went on failing after the VM's deletion.

**Cause.** The rest is right, since another tenant may have had the address unseen. But the warning looked only at the ports that this gateway had forgotten, and at whether any rest had ever cost it a packet.

**Fix.** One rule: a gateway warns while the last range that lost a packet to a doubt still exists and still rests. A range with a known other user does not count, since that one's late replies are dropped too. The line in `status` names both waits.

**Test.** `an_address_that_had_no_users_is_reported_for_as_long_as_it_rests` failed before, at 240 s.
So did `a_gateway_that_drops_packets_because_another_has_restarted_reports_it` and `a_range_that_has_lost_no_packet_or_is_gone_is_not_reported`.

**Cost.** `status` can fail for up to a hold-down after a restore, also if the gateway had only fallen behind, or the restore followed another.
