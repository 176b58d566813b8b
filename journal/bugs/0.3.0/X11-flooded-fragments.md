# X11. A VM with no egress rule sent data in later fragments

- **Found by** an outside test of other reports' leads.
- **Seen:** 20 of 20 reached another project's port.
- **Cause:** `flood` applied rules only to packets that have ports.
- **Fix:** A secured port's later fragment is flooded only after its first.
- **Test:** `projects::a_secured_ports_later_fragments_are_flooded_only_after_their_first`.
- **Cost:** none that was measured.
