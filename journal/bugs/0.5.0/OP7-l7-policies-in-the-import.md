# OP7. The import opened a private pool, and could not be repeated

- **Found by** an outside test of the operator's tools.
- **Seen:** with `--accept rules`, a policy came without the rule that kept its pool for staff, and served everybody. A second import held back any project with a policy.
- **Cause:** a policy matches more with fewer rules, and nothing with none. And the listener came with an empty list of policies, which the rehearsal compared with those that existed.
- **Fix:** a lost rule is replaced by one that matches everything, and its policy rejects. Leaving the policy out would open whatever a `REJECT` or a redirect had guarded. If that rule is refused too, the loss cannot be accepted. The empty list is not sent.
- **Test:** the three cases of `l7_policies.py`.
- **Cost:** such a policy rejects sound requests too, until its owner mends it.
