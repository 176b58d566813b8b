# S8: `evacuate --rack` emptied another rack

**Found by** an outside test of the operator's tools.

**How it showed.** After `new-epoch --fleet` on an empty store, rack 1 was h10 and h11, and not h2 and h3.

**Cause.** The fleet file's hosts were enrolled by name, with ids that had no gap. So the command's guard saw nothing.

**Fix.** An id is skipped before them, and the command refuses `--rack`. The file's own order would not do: it does not show who was retired in between.

**Test.** `hosts_from_a_fleet_file_have_no_known_place_in_the_order_of_enrolment`, and the case S8.

**Left.** A store that 0.3.0 filled so looks like one whose hosts joined in that order, and is not mended.
