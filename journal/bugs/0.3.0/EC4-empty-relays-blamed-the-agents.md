# EC4. A status blamed every agent for relays that had no copy

- **Found by** an outside test of the operator's tools.
- **Seen:** the relays restarted while the store had no majority, and `meshgate status` listed each healthy agent as not connected.
- **Cause:** a relay counted as up if the server reached it. One that has yet to read the store admits nobody.
- **Fix:** agents are blamed only while some relay can admit them.
- **Test:** `a_status_names_the_machine_at_fault_and_not_its_victims`, and the case EC4.
