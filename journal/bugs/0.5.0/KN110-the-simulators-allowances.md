# The simulator could not see some leaks

- **Found by** a review of the checks (KN110, KN111, KN112, KN114, KN115, KN119 and KN120).
- **Seen:** its grace had no bound in an outage, it excused the fence between projects, it took any unmatched reset, and a held answer could pass by any earlier version. `differential.rs` took an answer from any port. No run had a guest that announces another project's address.
- **Fix:** a revocation binds after 3 s whatever has failed. The excuse for the fence is gone. A reset must fit a connection of its receiver's project, a held answer is excused for 1.8 s, and an answer's two ports must both be allowed its address. The kind `borders` models who may get a packet, under any split and restore.
- **Test:** PLANTED
