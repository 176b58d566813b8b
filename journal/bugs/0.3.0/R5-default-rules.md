# R5. The cloud's default rules come too late, or not at all (also R10)

- **Found by:** a second outside test of clients and connectors.
- **How it showed:** After an import by `--project`, or for a project without a group, new groups allowed all egress.
- **Cause:** They were a project like any other, whose id sorts last.
- **Fix:** They come first in every run.
- **Test:** `the_clouds_default_rules_come_first_in_every_run`.
- **Cost:** None.
