# W31: a rebooted host carried a deleted port, although a host in reach knew better

**How it showed.** In three tests of [A10](A10-remote-group.md)'s roll call. The first two witnesses fell silent, and a third was never asked. A host that the disk did not list sent packets, and was not asked since a gateway had given its version.
The only witness had rebooted too, and kept the result of its own roll call to itself.

**Cause.** Witnesses were chosen once, by version alone.

**Fix.** When a call fails, the other witnesses are asked again. So is a sender with a version that no host has been called for. A rebooted host names the 32 newest ports that it knows to be gone.

**Test.** `a_third_host_is_asked_if_the_first_two_fall_silent`, `so_is_one_that_the_disk_does_not_list_*`, `a_rebooted_host_passes_on_which_ports_are_gone`.

**Cost.** One more round of questions when a witness dies during a roll call. Packets do not wait for that.

**Broken again.** Each witness was asked once. One that learnt of a deletion later was not heard, and nor were its ports beyond those 32.

Now a host with unconfirmed config asks again each host that has answered: one host about one tenant every 0.5 s, in turn. After a full list it asks for the 32 ports before those.
It closes the ports that an answer names. The rest counts only if it is news: a later loss, the name of one that was only heard of, or a version that the witness has risen to and no host has been called for.
That version stays news until it has counted, since another host's roll call may yet fail.
Putting the repeats among the open questions was rejected. Each answer could then begin a roll call that packets wait for, and each question could draw a forged objection.

Test: `a_deleted_port_is_closed_although_the_only_witness_learns_of_it_later`, `so_it_is_if_that_witness_gets_newer_config_later`, `a_rebooted_host_passes_on_more_deleted_ports_than_one_answer_names`,
`a_host_passes_on_what_a_witness_has_told_it`, `a_repeat_with_no_news_holds_no_packet_and_there_are_two_a_second`, `a_witness_that_rises_during_the_roll_call_of_another_is_called_if_that_fails`,
`so_is_one_that_goes_back_to_an_old_disk_during_its_own_and_catches_up_again`, `a_late_rumour_gives_way_to_a_witness_that_names_the_loss_later_still`.

Cost: two questions a second from each such host, so 8,000 in a fleet of 4,000, with an answer and at most one handshake each. They have one more optional field. A witness that ignores it names the newest 32 again.
Late news, and each further 32 ports, takes one turn: 0.5 s for each pair of witness and tenant, so 8 minutes with 1,000 pairs. Until then the host is like any that is cut off.
A rebooted host that reaches its peers but no relay now follows their losses without a packet from them, so a tenant stops there once it has lost over 16 things since that host's version.
Each rise of a witness's version can begin a roll call, and the tenant's packets wait for it: a round trip, or 0.4 s if the witness dies.
Gateways are not asked again. They name no ports, and one that is ahead [costs packets](A10-remote-group.md).

**And again.** A witness that fell back during its roll call, and caught up between two of its turns, was not called again. Now its answer to the roll call shows the fall too.
At first an answer without a version counted as a fall too, so a witness that could not read its config was called for ever.
Test: `so_is_one_that_is_behind_for_less_than_a_turn`, `so_is_one_that_is_behind_between_two_turns_and_whose_answers_to_repeats_are_lost`, `a_witness_that_cannot_read_its_config_is_not_called_again_and_again`.

**And once more.** Ignoring such an answer left a witness uncalled that could read its config again at the same version, as after an upgrade. The deleted port stayed open.
Now a witness says in each repeat whether it could answer a roll call, and one that owes an answer is called again once it can.
Test: `but_it_is_called_again_once_it_can_although_its_version_is_the_same`. Cost: one optional field in an answer, `knows_ports`, of two bytes for each tenant.

At first such a witness's rise was no news at all, so a deleted member's address was still admitted by way of a router VM. And one without the field was called for ever.
Test: `a_witness_that_cannot_answer_a_roll_call_still_shows_that_a_member_may_be_gone`, `a_witness_that_does_not_say_whether_it_can_answer_is_not_called_again_and_again`.

**Attacked.** A witness that had left the tenant or could not read it, and was mended at the same version, was not called again until `knows_ports` was added: `a_witness_that_could_not_say_is_called_again_once_it_can`.
Then one witness went through 1,500 random histories of old disks, unreadable config, lost roll calls and cuts. The port was always closed in the end, and was not with that repair taken out.
`the_port_is_closed_in_the_end_whatever_its_witness_has_gone_through` keeps 300 such histories.
