# A one-way stream to a host of 0.4.0 stalls in an outage of the relays

- **Found by** a review of the floor.
- **Seen:** every relay dies while a host of 0.4.0 lacks a harmless change. A stream to which it sends no answer stops until a relay returns.
- **Cause:** a sender objects until its peer has shown a version at the floor, and 0.4.0 answers no objection.
- **Fix:** a sender that still objects 300 ms after its floor has risen asks that host whether its port translates a made-up socket. Release 0.4.0 answers that, and every answer shows a version.
- **Test:** the case `silent-old-host-in-an-outage`.
- **Cost:** two small messages when an idle connection resumes after a floor has risen. It goes with the upgrade from 0.4.0.
- **Wrong guess:** that asking only in an outage would do. A host needs 1.25 s to notice one, and the stream stalled for that long.
