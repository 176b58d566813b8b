# S8: `evacuate --rack` emptied another rack

**Found by** an outside test of the operator's tools.

**How it showed.** After `new-epoch --fleet` on an empty store, rack 1 was h10 and h11, and not h2 and h3.

**Cause.** The fleet file's hosts were enrolled by name, with ids that had no gap. So the command's guard saw nothing.

**Fix.** The command counts no host that was enrolled after the first epoch. A first fix skipped an id before the file's hosts, which did not help a store that 0.3.0 had filled. The file's own order would not do: it does not show who was retired in between.

**Test.** `hosts_from_a_fleet_file_have_no_known_place_in_the_order_of_enrolment`, and the case S8.
