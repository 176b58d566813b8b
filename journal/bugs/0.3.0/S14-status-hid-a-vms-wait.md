# S14. `status` did not name a VM that waited for its NAT or its device

- **Found by:** the review of this release's hangs.
- **How it showed:** a port stayed `ACTIVE` through 193 s without UDP, and only a gauge told. Why a device could not be attached was only in the agent's log.
- **Cause:** the API server judged by the store and by the list of devices. Neither has a host's waits.
- **Fix:** each host times them, and raises one warning. `status` then asks that host for its ports and reasons. A wait for NAT counts only while the host drops packets for such a reason, since an idle guest's harms nobody.
- **Test:** the case S14, for NAT.
- **Cost:** a host looks at its own ports every 2 s.
