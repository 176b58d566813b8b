# B202: a gateway's lag was counted up to 2 s short

**How it showed.** In a unit test of random lags, in an attack on [B71](B71-lag-in-two-steps.md). A release was forgotten before it had rested at the slower gateway.

**Cause.** If that one reached a mark within 2 s but was not level, the count began afresh, although it lacked what had come meanwhile.

**Fix.** The lag counts from the earlier mark whenever it is not level.

**Test.** `a_lag_is_never_counted_short_however_the_other_gateway_catches_up` failed before.

**Cost.** Releases are remembered for up to 2 s longer.

**Attacked.** Its test fails without the fix. A release that a lag keeps in memory also spoke for its tenant: [B251](B251-tenant-that-had-long-left.md).
