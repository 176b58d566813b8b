# A recovered flow expired by its oldest report

- **Found by** the simulator's seed 6000011000018 at 36fdad74.
- **Seen:** A ping got a second public identifier 38 s after its last packet, although its timeout is 60 s.
- **Cause:** A host that has lost its table takes each gateway's report as it comes, since 2513fe91. The first came from a gateway that had seen only the flow's beginning.
  An import never replaces a live translation, so the later reports could not lengthen its life.
- **Fix:** A later copy of the same datagram flow moves its time on, in `FlowTable::import`.
- **Test:** `a_stream_lives_from_its_latest_report_whichever_comes_first`, which fails without the fix.
