# Test names that stand alone

Many tests were named as the next clause of the test above them: `so_are_thousands` followed
`hundreds_of_addresses_that_call_in_turn_are_kept_apart`. A failure report lists names by the alphabet, so there they meant nothing.
Each now names its subject and its result, and `crates/lab/tidy` refuses a name that begins with a conjunction.

Older entries cite the old names. Tests that went with their mechanism were not renamed.

| was | became |
|---|---|
| `and_after_a_burst_or_a_failure` | `the_disk_gets_the_last_note_after_a_burst_or_a_failure` |
| `and_although_a_restore_has_erased_the_other_hosts_binding` | `a_gateway_refuses_an_outdated_table_although_a_restore_erased_a_binding` |
| `and_although_the_port_has_been_unbound` | `a_gateway_refuses_an_outdated_table_although_the_port_was_unbound` |
| `and_an_agent_says_so_for_a_relay_of_the_first_format` | `an_agent_says_that_a_relay_of_the_first_format_names_no_losses` |
| `and_hides_every_flow_once_it_has_lost_its_own` | `a_table_that_has_lost_its_flows_hides_every_earlier_one` |
| `and_if_the_port_is_bound_twice_or_the_gateways_forget_too` | `a_lingering_guest_keeps_its_translation_if_bound_twice_or_gateways_forget` |
| `and_it_leaves_a_receipt_for_a_second_restore` | `a_backup_of_the_first_release_leaves_a_receipt_for_a_second_restore` |
| `and_no_knowledge_is_inherited_past_it_although_its_flows_have_ended` | `no_knowledge_is_inherited_past_a_table_whose_flows_have_ended` |
| `and_one_that_was_connected_anew_on_a_host_that_had_missed_the_move_outlasts_the_walk` | `a_socket_connected_anew_on_a_host_that_missed_the_move_keeps_its_connection` |
| `and_the_gateways_give_its_translation_back` | `gateways_give_a_translation_back_after_a_missed_move` |
| `and_the_ports_that_have_lost_a_group_or_more` | `revocations_name_the_ports_that_have_lost_a_group_or_more` |
| `and_when_either_host_loses_its_state` | `a_call_by_a_middlebox_keeps_its_translation_when_either_host_loses_its_state` |
| `and_when_either_vm_moves` | `a_call_by_a_middlebox_keeps_its_translation_when_either_vm_moves` |
| `and_where_lost_routes_led` | `revocations_say_where_lost_routes_led` |
| `but_a_host_that_hears_of_the_move_too_late_clears_no_doubt` | `a_host_that_hears_of_a_move_too_late_clears_no_doubt` |
| `but_it_bars_the_flow_of_a_socket_that_it_has_connected_anew` | `a_table_from_before_a_restore_bars_a_socket_that_it_connected_anew` |
| `but_no_other_update_that_names_a_host` | `a_full_store_refuses_other_updates_that_name_a_host` |
| `but_not_one_that_a_gateway_has_seen_the_guest_make` | `a_move_that_a_gateway_has_seen_takes_no_table_after_two_reboots` |
| `but_not_to_the_next_vm_that_has_the_address` | `a_reply_by_router_vms_does_not_reach_the_next_vm_that_has_the_address` |
| `even_if_its_old_host_is_silent` | `a_lingering_guest_keeps_its_translation_although_its_old_host_is_silent` |
| `nor_a_check_whose_request_comes_in_pieces` | `a_crowd_at_a_metrics_port_closes_no_check_that_comes_in_pieces` |
| `nor_are_packets_late_that_the_underlay_lets_go_one_by_one` | `packets_that_the_underlay_lets_go_one_by_one_are_not_delivered_late` |
| `nor_because_it_had_said_before_the_reboot_that_a_later_one_never_ran` | `a_rebooted_host_does_not_deny_a_binding_because_a_later_one_never_ran` |
| `nor_because_of_a_device_that_has_been_silent` | `a_silent_device_does_not_outwait_flows` |
| `nor_can_one_that_the_first_release_enrolled_after_an_old_config_or_a_backup` | `a_stolen_gateway_with_a_hosts_kind_of_id_cannot_speak_for_a_vm` |
| `nor_do_churns_that_begin_together` | `churns_that_begin_together_do_not_use_up_anothers_wait` |
| `nor_do_starved_relays_that_take_connections_and_hang_among_eight` | `among_eight_starved_relays_those_that_hang_hide_no_other` |
| `nor_do_they_delete_its_disk_if_that_no_longer_looks_original` | `dropped_members_delete_no_lone_disk_that_looks_like_a_copy` |
| `nor_do_they_keep_a_peer_out` | `strangers_idle_connections_to_etcd_keep_no_peer_out` |
| `nor_do_those_that_once_did` | `seeds_that_once_gave_a_wrong_answer_give_none` |
| `nor_do_those_to_its_metrics_port_keep_anybody_out` | `idle_connections_to_etcds_metrics_port_keep_nobody_out` |
| `nor_do_those_whose_replies_come_late` | `starved_relays_whose_replies_come_late_get_no_storm` |
| `nor_do_those_whose_restores_skip_epochs` | `seeds_whose_restores_skip_epochs_give_no_wrong_answer` |
| `nor_do_those_with_two_routers_on_a_subnet` | `seeds_with_two_routers_on_a_subnet_give_no_wrong_answer` |
| `nor_does_a_churn_that_has_just_begun_use_up_anothers_wait` | `a_churn_that_has_just_begun_does_not_use_up_anothers_wait` |
| `nor_does_a_datagram_or_any_other_segment` | `a_datagram_or_segment_that_is_passed_on_displaces_no_connection` |
| `nor_does_a_fin_that_has_overtaken_data` | `a_fin_that_has_overtaken_data_admits_nothing_else` |
| `nor_does_a_flow_from_after_the_boot` | `a_flow_from_after_a_boot_translates_no_connection_from_a_stale_host` |
| `nor_does_a_flow_from_before_the_boot_whose_numbers_repeat` | `a_flow_from_before_a_boot_translates_no_connection_whose_numbers_repeat` |
| `nor_does_a_former_host_on_the_word_of_an_old_one_that_it_never_asked` | `a_former_host_takes_no_older_table_from_one_that_it_never_asked` |
| `nor_does_a_guest_that_started_after_the_move_was_prepared` | `a_guest_that_starts_during_a_prepared_move_gets_no_second_translation` |
| `nor_does_a_move_back_to_a_host_that_is_well_while_a_gateway_is_dead` | `a_move_back_beside_a_dead_gateway_costs_nothing` |
| `nor_does_a_refused_put_vouch_for_a_damaged_value` | `a_refused_put_does_not_vouch_for_a_damaged_value` |
| `nor_does_a_restore_keep_one` | `a_restore_keeps_no_damaged_key_of_the_first_release` |
| `nor_does_a_rollback_of_the_log_alone` | `a_member_whose_log_alone_was_rolled_back_does_not_start` |
| `nor_does_a_syn_that_has_waited_on_that_host_since_an_earlier_visit` | `a_syn_that_has_waited_since_an_earlier_visit_displaces_no_connection` |
| `nor_does_a_syn_that_was_handed_back_and_has_waited_for_config` | `a_handed_back_syn_that_has_waited_for_config_displaces_no_connection` |
| `nor_does_a_udp_socket_get_a_second_translation` | `a_udp_socket_gets_no_second_translation_on_a_host_that_missed_a_move` |
| `nor_does_an_unseen_one_that_replaces_the_files` | `an_unseen_rollback_that_replaces_the_files_loses_nothing` |
| `nor_does_an_update_that_also_names_a_host` | `an_update_that_names_a_host_cannot_make_a_project_too_large` |
| `nor_does_another_move_that_is_given_up_before_that_host_is_back` | `a_second_abandoned_move_ends_no_connection` |
| `nor_does_another_segment_that_was_handed_back_spoil_its_numbers` | `a_segment_that_was_handed_back_spoils_no_later_connection` |
| `nor_does_copied_damage_in_a_global_key` | `copied_damage_in_a_global_key_does_not_win` |
| `nor_does_copied_damage_in_a_heads_count_of_puts` | `copied_damage_in_a_heads_count_of_puts_does_not_win` |
| `nor_does_copied_damage_that_empties_a_record` | `copied_damage_that_empties_a_record_does_not_win` |
| `nor_does_it_after_other_faults` | `a_new_host_gives_out_no_port_of_a_used_spare_range_after_other_faults` |
| `nor_does_it_beat_a_member_whose_log_is_old` | `a_log_that_lacks_a_deletion_does_not_beat_a_member_whose_log_is_old` |
| `nor_does_it_if_its_agent_restarts_before_a_relay_answers` | `an_agent_that_restarts_before_a_relay_answers_gives_no_second_translation` |
| `nor_does_it_if_its_host_has_lost_its_records` | `a_fall_back_to_a_host_that_lost_its_records_gives_no_second_translation` |
| `nor_does_it_in_a_prepared_move_whose_old_host_has_rebooted_too` | `a_host_takes_no_older_table_in_a_move_whose_old_host_has_rebooted_too` |
| `nor_does_it_miss_a_record_whose_key_is_damaged` | `a_reader_of_one_member_misses_no_record_whose_key_is_damaged` |
| `nor_does_it_once_a_restore_has_brought_the_port_back` | `a_host_does_not_deny_a_run_once_a_restore_has_brought_the_port_back` |
| `nor_does_its_late_reset_end_the_next` | `a_late_reset_of_a_sockets_last_connection_does_not_end_its_next` |
| `nor_does_one_at_the_end_of_probation` | `a_rollback_at_the_end_of_probation_loses_nothing` |
| `nor_does_one_at_the_end_of_probation_that_only_the_supervisor_notices` | `a_rollback_at_the_end_of_probation_without_a_guard_loses_nothing` |
| `nor_does_one_beside_a_crowd` | `an_early_fin_admits_nothing_else_beside_a_crowd` |
| `nor_does_one_by_a_tool_that_keeps_the_log_open` | `a_member_rolled_back_by_a_tool_that_keeps_the_log_open_does_not_start` |
| `nor_does_one_just_before_etcd_opens_its_log` | `a_rollback_just_before_etcd_opens_its_log_loses_nothing` |
| `nor_does_one_on_probation_that_only_the_writer_of_the_guard_notices` | `a_rollback_that_only_the_guards_writer_notices_loses_nothing` |
| `nor_does_one_that_began_before_it_had_the_forward_or_a_floating_ip` | `a_server_that_spoke_before_its_forward_does_not_shut_its_client_out` |
| `nor_does_one_that_begins_amid_another` | `a_churn_that_begins_amid_another_does_not_use_up_anothers_wait` |
| `nor_does_one_that_has_only_an_audit_log` | `a_server_with_only_an_audit_log_lets_nobody_enrol_into_a_wiped_store` |
| `nor_does_one_that_has_rebooted_and_restarted_since` | `a_host_that_has_rebooted_and_restarted_clears_no_doubt` |
| `nor_does_one_that_hears_late_of_an_earlier_unbinding` | `a_host_that_hears_late_of_an_unbinding_hides_no_earlier_table` |
| `nor_does_one_that_is_down_while_the_fleets_version_rises` | `a_gateway_that_is_down_while_the_fleets_version_rises_leaves_no_gap` |
| `nor_does_one_that_is_not_finished_when_probation_ends` | `a_rollback_that_is_unfinished_when_probation_ends_loses_nothing` |
| `nor_does_one_that_repeats_a_large_number_to_a_server_that_nearly_does` | `a_guest_that_repeats_a_large_number_gets_no_earlier_translation` |
| `nor_does_one_that_replaces_the_files` | `a_member_rolled_back_by_replacing_its_files_does_not_start` |
| `nor_does_one_that_was_passed_on_before_it` | `a_frame_that_was_passed_on_before_a_restore_opens_no_flow` |
| `nor_does_one_while_etcd_is_frozen_too` | `a_member_rolled_back_under_a_frozen_etcd_does_not_start` |
| `nor_does_one_whose_move_nobody_hears_of` | `a_guest_whose_move_nobody_hears_of_keeps_its_translation` |
| `nor_does_one_whose_numbers_repeat` | `a_connection_whose_numbers_repeat_takes_no_earlier_translation` |
| `nor_does_such_a_fin_after_a_restart` | `an_early_fin_admits_nothing_else_after_a_restart` |
| `nor_does_such_a_relay_take_away_the_tenants_that_it_has_yet_to_hear_of` | `a_lagging_relay_takes_away_no_tenant_that_it_has_yet_to_hear_of` |
| `nor_does_the_put_of_a_neighbour_vouch_for_a_damaged_name` | `a_neighbours_put_does_not_vouch_for_a_damaged_name` |
| `nor_has_one_that_it_got_only_later` | `a_port_that_the_caller_got_only_later_has_not_rested` |
| `nor_if_a_second_restore_has_erased_that_epoch` | `a_vm_gets_no_ports_back_on_an_address_released_in_an_erased_epoch` |
| `nor_if_another_tenant_has_released_it_since_the_restore` | `a_vm_gets_no_ports_back_on_an_address_released_since_the_restore` |
| `nor_if_it_did_so_in_an_epoch_that_the_gateway_may_have_missed` | `a_vm_gets_no_ports_back_on_an_address_released_in_a_missed_epoch` |
| `nor_if_only_the_sound_members_log_has_lost_it` | `copied_damage_does_not_win_if_only_the_sound_log_has_lost_the_key` |
| `nor_if_the_vms_host_misses_that_and_the_filters_loses_its_state` | `a_missed_route_deletion_and_a_loss_of_state_give_no_other_translation` |
| `nor_is_a_stream_that_the_underlay_stalls_and_then_lets_go` | `a_stream_that_the_underlay_stalls_is_not_delivered_late` |
| `nor_is_a_write_called_refused_for_such_a_key` | `a_write_is_not_called_refused_for_a_damaged_key_without_checksum` |
| `nor_is_one_from_a_peer_that_has_lost_every_packet_since` | `a_packet_from_a_peer_that_has_lost_all_since_a_reboot_is_not_too_old` |
| `nor_is_one_if_a_gateway_has_missed_as_much_as_both_hosts` | `an_old_table_translates_nothing_if_a_gateway_is_as_stale_as_both_hosts` |
| `nor_is_one_of_a_one_way_stream_or_one_that_is_minutes_late` | `a_packet_of_a_one_way_stream_is_not_taken_seconds_or_minutes_late` |
| `nor_is_one_that_a_few_have_overtaken` | `a_packet_that_a_few_have_overtaken_is_not_delivered_late` |
| `nor_is_one_that_an_earlier_restore_took_for_good` | `a_range_that_an_earlier_restore_took_for_good_is_not_asked_for` |
| `nor_one_of_them_while_the_other_is_silent` | `one_members_log_does_not_overrule_another_while_the_third_is_silent` |
| `nor_one_whose_replies_come_after_theirs` | `starved_relays_hide_no_well_one_whose_replies_come_after_theirs` |
| `nor_that_of_a_tenant_that_revokes_many_things` | `a_churn_leaves_the_wait_of_a_tenant_that_revokes_many_things` |
| `nor_the_first_handshake_of_an_address` | `strangers_close_no_first_handshake_with_etcd` |
| `nor_the_wait_of_a_tenant_that_has_just_revoked_something_else` | `a_churn_leaves_the_wait_of_a_tenant_that_has_just_revoked_something` |
| `not_even_after_millions_of_other_writes` | `an_abandoned_move_ends_no_connection_after_millions_of_other_writes` |
| `not_even_an_admin_makes_a_project_too_large_for_the_relays` | `an_admin_cannot_make_a_project_too_large_for_the_relays` |
| `not_even_if_its_host_has_heard_no_relay_since` | `a_fall_back_to_a_host_that_hears_no_relay_gives_no_second_translation` |
| `not_even_if_neither_host_hears_of_the_move` | `a_move_that_neither_host_hears_of_gives_no_second_translation` |
| `not_even_if_no_log_is_whole` | `a_lost_deletion_does_not_win_if_no_log_is_whole` |
| `so_are_thousands` | `backlog_isolates_thousands_of_flooding_addresses` |
| `so_do_several_surges_and_one_in_its_own_group` | `several_surges_leave_another_tenant_its_second_chances` |
| `so_do_tcp_connections` | `tcp_connections_that_try_again_find_the_last_free_ports` |
| `so_do_tenants_with_the_same_port_ids` | `tenants_with_the_same_port_ids_stay_apart` |
| `so_does_a_connection_whose_numbers_repeat` | `a_lingering_guests_connection_whose_numbers_repeat_keeps_its_translation` |
| `so_does_a_connection_with_a_loss_each_way` | `a_connection_with_a_loss_each_way_outlasts_a_move_back` |
| `so_does_a_download_whose_fin_overtakes_data` | `a_download_whose_fin_overtakes_data_outlasts_a_move_back` |
| `so_does_a_rewritten_quote` | `a_rewritten_quote_equals_a_new_one` |
| `so_does_a_surge_that_is_spread_over_a_hundred_tenants` | `a_surge_of_a_hundred_tenants_leaves_another_its_second_chances` |
| `so_does_a_udp_socket_that_it_uses_again` | `a_udp_socket_that_a_lingering_guest_uses_again_keeps_its_new_translation` |
| `so_does_its_first_one_behind_a_backlog` | `an_old_guests_first_ufo_datagram_arrives_behind_a_backlog` |
| `so_does_one_that_ends_while_it_begins_a_probation` | `a_supervisor_that_ends_as_probation_begins_restarts_beside_a_dead_member` |
| `so_does_one_that_has_lost_over_16_mib` | `a_bulk_transfer_that_has_lost_over_16_mib_outlasts_its_old_host` |
| `so_does_one_that_has_lost_two_segments_each_way` | `a_transfer_that_has_lost_two_segments_each_way_outlasts_its_old_host` |
| `so_does_one_that_is_still_starved_or_far_away` | `a_recovered_relay_that_is_starved_or_far_away_gets_a_new_stream_in_time` |
| `so_does_one_that_said_it_was_well_while_it_hung` | `a_relay_that_said_it_was_well_while_it_hung_gets_a_new_stream_in_time` |
| `so_does_one_that_the_filters_host_translated_before_the_route_came` | `a_call_that_the_middleboxs_host_translated_keeps_its_translation` |
| `so_does_one_whose_acknowledgement_leaps` | `a_download_whose_acknowledgement_leaps_outlasts_a_move_back` |
| `so_does_one_whose_earlier_connection_was_closing` | `a_lingering_guests_socket_that_was_closing_keeps_its_new_translation` |
| `so_does_one_whose_new_host_alone_has_rebooted_while_a_gateway_is_down` | `a_move_back_keeps_tcp_if_its_new_host_has_rebooted_beside_a_dead_gateway` |
| `so_does_one_whose_old_host_answers_after_the_gateways` | `a_first_move_keeps_tcp_if_the_old_host_answers_after_the_gateways` |
| `so_does_one_whose_syn_had_data` | `a_handshake_whose_syn_had_data_keeps_its_port` |
| `so_is_a_slow_starved_one_beside_seven_that_reset_every_stream` | `a_slow_relay_is_found_in_time_beside_seven_that_reset_every_stream` |
| `so_is_a_well_one_whose_replies_take_400_ms` | `a_well_relay_whose_replies_take_400_ms_is_found_in_time` |
| `so_is_one_in_a_tenant_from_before_the_rollback` | `a_namesake_in_a_tenant_from_before_a_rollback_is_known` |
| `so_is_one_that_answers_no_probe` | `a_silent_guest_that_answers_no_probe_is_found` |
| `so_is_one_that_comes_long_after_timestamps_which_the_peer_never_took` | `an_echo_long_after_timestamps_that_the_peer_never_took_is_ignored` |
| `so_is_one_whose_relay_sent_rules_but_no_routes` | `a_gateway_whose_relay_sent_no_routes_is_sent_them_once` |
| `so_it_does_a_tenants_receipt_alone` | `a_backup_of_the_first_release_takes_back_a_tenants_receipt_alone` |
| `so_it_does_if_both_answers_have_nearly_the_same_number` | `a_repeated_handshake_keeps_its_translation_if_both_answers_nearly_agree` |
| `so_it_does_on_a_shorter_path` | `shedding_ends_on_a_shorter_path_whose_delay_steps` |
| `so_it_does_on_long_paths_that_are_seldom_heard` | `shedding_ends_on_long_paths_that_are_seldom_heard` |
| `so_it_does_whatever_the_steps_on_a_path_of_over_150_ms` | `shedding_ends_whatever_the_steps_on_a_path_of_over_150_ms` |
