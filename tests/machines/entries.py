"""What this record holds beyond that of tests/promises. All times are the recorder's."""

from record import entry

Placed = entry("Placed", "name role machine")
# `life` differs at each start of the machine's roles, and `after` says what they started after.
# `silences` is how long ago it heard each machine. `applied` is the size of each apply log.
Pulse = entry("Pulse", "time machine life after clock silences applied")
Health = entry("Health", "start end well leader")
Seen = entry("Seen", "tenant server start end count")
# `drift` is the recorder's wall clock less its monotonic one.
Tick = entry("Tick", "time drift")
