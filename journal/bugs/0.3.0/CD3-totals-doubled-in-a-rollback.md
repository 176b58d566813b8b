# CD3. A load balancer's totals doubled in a rollback

- **Found by** an outside test of [the fix for K20](K20-totals-fall.md).
- **Seen:** with its members' hosts back on 0.3.0, it showed 60 of 30 connections.
- **Cause:** a regression. Such a host names no meters, so its sum was added to its own saved ones.
- **Fix:** only what the sum has beyond those is added.
- **Test:** the case CD3.
