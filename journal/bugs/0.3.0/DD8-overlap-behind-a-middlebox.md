# DD8. CG3's fix refused too much of an outside that uses a tenant's range (partly open)

- **Found by** an outside test of [that fix](CG3-outside-poses-through-a-middlebox.md), which had caused both.
- **Seen:** an open TCP connection through a middlebox stopped when its host heard no relay and some other VM booted (DD8a). Through a middlebox without flows, a VM's own call got 0 of 20 answers (DD8b).
- **Cause:** the gateway had such packets held after any missed change. And where there is no flow, each datagram counts as a call.
- **Fix,** of the first: any change holds only new flows. Open ones wait for a lost permission or a listener's edit.
- **Test:** `a_connection_from_a_tenants_range_passes_a_cut_off_middlebox_until_a_permission_goes`, and the case DD8a.
- **Open** is the second, which was not attempted. Without a flow, the answer has the bytes of a forged call that the VM would admit. The fix stays, since a leak is worse. The case DD8b is expected to fail.
