# A released MAC went to another project at once

- **Found by:** a reading of the fix for [K11](K11-address-on-a-stale-host.md).
- **How it showed:** it was not played. A host that has missed the deletion gives that MAC's frames to the former VM.
- **Cause:** a release could name only an address or a segment.
- **Fix:** it can name a MAC too, a port's own or a pair's. Another project gets 409 for it, and draws none such.
- **Test:** `a_mac_stays_with_its_project_until_its_host_has_the_release`.
- **Cost:** one more put and deletion for each bound port that is deleted.
