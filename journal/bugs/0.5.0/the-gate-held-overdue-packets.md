# The gate held a packet that was overdue, and sent it later

- **Found by** CI, before the release: `a_pause_that_begins_as_the_agent_wakes_is_not_taken_for_idle_time`.
- **Cause:** [the gate](../../the-gate.md) comes before the stage that checks a VM's packet for its age, and a held packet forgets that age.
- **Fix:** the gate makes that check before it holds a packet.
- **Test:** `a_packet_that_is_overdue_after_a_pause_is_not_held_and_delivered_later`.
