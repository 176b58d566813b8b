# KN113, KN114, KN116, KN117, KN121. Allowances of the promise checker and the benchmark

**Found by:** a review of the checks.

| id | the allowance | now |
|---|---|---|
| KN113 | Row 78 and the benchmark let a DNS socket change its public port. | Both are as in 0.4.0 again. |
| KN114 | The benchmark ignored a reset that matched no connection. | One for another address than its VM's is a leak: `a_reset_for_another_vms_address_is_a_leak`. **That is only a part.** A callee keeps no state, so a reset that reaches another tenant's VM with the same address still passes. |
| KN116 | A reset was excused by a fault on any host that its guest had been on. | Only the host that held the connection counts. |
| KN117 | A 504 was only a missed deadline, which `make smoke` ignores. | A call to a healthy cloud must get a verdict within 120 s, and after a 504 writes must work within that time. Both count in `make smoke`. |
| KN121 | A power cut excused drops until the last VM talked, however late. | The run fails if that takes over 30 s: `a_power_cut_may_leave_vms_dark_for_30_s`. |
