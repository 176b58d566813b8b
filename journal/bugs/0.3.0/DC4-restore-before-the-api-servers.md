# DC4. A restore before the API servers' upgrade closed provider networks (partly open)

- **Found by:** an outside test of the operator's tools.
- **How it showed:** a new VM on a host that had been upgraded before its turn was `ACTIVE`, and passed no packet.
- **Cause:** a new epoch [marks provider networks as in doubt](B1-restore-gives-a-vlan-back.md#after-a-lost-store), and only an API server of 0.4.0 lifted that.
- **Fix:** until the upgrade has ended, the restore itself lifts the marks that the store shows to be needless, once it has saved what it erased. It goes by the API servers' rule.
- **Test:** `a_restore_itself_lifts_the_doubt_of_a_vlan_that_no_host_can_have_for_another`, and the case DC4a.
- **Cost:** such a restore reads the store once more.
- **Rejected:** no marks for a store that is whole. With `--replace`, a VLAN can change projects until the switch.

## After a lost store (open)

There, and for a VLAN that has changed projects, the mark must stay until certain hosts have the epoch. That may be days after the command has ended, and then only an API server can write.
One of 0.3.0 knows neither the mark nor a host's word that it is cut off. Without the marks a VLAN can leak, and to refuse the restore would be worse than the bug.
A host could hide the device instead, so that the port is `DOWN`. That was not attempted: moves go by the same list. The case DC4b is expected to fail.
