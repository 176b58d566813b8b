# The simulator could not see some leaks

- **Found by** a review of the checks (KN110, KN111, KN112, KN114, KN115, KN119 and KN120).
- **Seen:** its grace had no bound in an outage, it excused the fence between projects, it took any unmatched reset, and a held answer could pass by any earlier version. `differential.rs` took an answer from any port. No run had a guest that announces another project's address.
- **Fix:** a revocation binds after 3 s whatever has failed. A reset must fit a connection of its receiver's project, a held answer is excused for 1.8 s, and an answer's two ports must both be allowed its address. The kind `borders` models who may get a packet, under any split and restore.
- **Test:** leaks were planted by hand. `borders` caught a missing reservation and an address that is not withheld, each in 3 more of 400 seeds. A reset for another port was caught in 2 of 250 seeds, and `differential.rs` caught an answer from any port.
- **Open:** no seed caught a far end that is never judged (650 tried), though `gate.rs` does. None of 250 caught an answer that is held for 9 s. The excuse for [the fence](SH7-the-fence-between-projects.md) stays with the fence.
