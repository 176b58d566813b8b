# Z2. An old API server replayed `add_subports` inside an empty name

- **Found by:** an outside test of the upgrade from 0.3.0.
- **How it showed:** a retry under its `Idempotency-Key` got `{"": {...}}`.
- **Cause:** [W11](W11-replayed-subports.md) saved a new form of reply before every server could read it.
- **Fix:** until format 4, such a reply is saved whole.
- **Test:** the case Z2.
- **Cost:** during an upgrade, those replies take more room.
