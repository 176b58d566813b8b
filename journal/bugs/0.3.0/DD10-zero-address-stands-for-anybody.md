# DD10. A rule for the zero address counted as one for anybody

- **Found by** an outside test of [CG3's fix](CG3-outside-poses-through-a-middlebox.md). It is older than that.
- **Seen:** a VM admitted an unrouted subnet of its tenant's, and `0.0.0.0/32`. 20 of 20 forged datagrams came, and none without the second rule.
- **Cause:** the checks against posing asked whether the rules admit the unspecified address, and took that for everybody.
- **Fix:** rules, address groups and listeners have a question of their own, which names no address: whether each half of the family is within an admitted prefix.
- **Test:** `only_prefixes_that_hold_every_address_admit_anybody`, and the case DD10.
- **Cost:** a list of longer prefixes, such as one for all but a few addresses, no longer lets in an outside that uses a range of the tenant's.

| option | why not |
|---|---|
| Only a prefix of length 0 counts | `0.0.0.0/1` with `128.0.0.0/1` is a common way to say anybody, and had worked. |
| Add up prefixes of any length | One packet could cost a walk over a whole address group. |
