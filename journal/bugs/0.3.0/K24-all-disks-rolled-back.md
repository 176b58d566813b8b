# K24. All store disks are rolled back (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/fault-model.md#all-store-disks-rolled-back).
- **Proof:** with the API servers' notes gone too, all that can be reached holds the bytes of a power cut at the older revision. After a power cut the API must open, also beside dead agents. [The rules](../../three-rules.md) use every witness that can be heard.
- **Test:** `a_store_that_went_back_stays_shut_although_no_relay_or_agent_can_be_heard`, which is expected to fail.
