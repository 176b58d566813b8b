# K47, K65. Overload breaks established connections (open)

- **Found by** a review of the project's own documents.
- **Cause,** by reading: a busy agent drops every packet after 100 ms, while the share of new connections that it sheds follows a moving average. So some new ones pass while open ones lose packets.
- **Fix:** none was tried in this release. [Earlier attempts](../../shedding.md) have figures. The next to try is to shed by the latest wait whenever that is over 100 ms. K65's flood was not looked at.
- **Test:** none. `benchmarks/few-cores` shows it.
