# B201: a stolen gateway could make an honest one lift a veto

**How it showed.** In a unit test, in an attack on [B2](B2-stolen-gateway-lifts-a-veto.md)'s second fix. The thief reported a release as on its disk, and a config from before it. Later a third gateway came back on such a disk of 0.1.0.
The honest one, which was ahead, told it that it lacked nothing, and it served the released address.

**Cause.** With the revision that all disks had, a report gave the least that any gateway then held.

**Fix.** It gives what the asker itself then held.

**Test.** `nor_by_way_of_what_it_has_told_an_honest_one` failed before.

**Cost.** An intact disk of 0.1.0 that has lost its last changes is no longer excused because another gateway was as far behind ([W10](W10-release-not-yet-announced.md)). The field `agreed` keeps its format.

**Attacked.** Its test fails without the fix. Reading found no further way for one gateway's report into what another is told. In 400 unit runs a thief then sent random revisions, positions and trust, in any order with the honest reports. The veto stood.
