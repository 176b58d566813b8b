# A6. `?protocol=` and `?changed_since=` find nothing in Octavia's lists (also A9)

- **Found by:** an outside test of the API.
- **How it showed:** The lists were empty, and `protocol=HTTP` got 400.
- **Cause:** Every `protocol` was read as a rule's. Octavia's times have no zone, and did not parse.
- **Fix:** The collection decides how `protocol` is read, and one function parses all times.
- **Test:** `octavias_lists_are_filtered_by_protocol_and_by_time`.
- **Cost:** None.
