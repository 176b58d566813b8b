# B1-4. A host from another cloud forbade `give-up`

- **Found by** an outside test of the fix for [LD3](LD3-interim-copy-lacks-a-write.md).
- **Seen:** it first started while the members waited, and they took its trial cloud's revision for writes that they lacked.
- **Cause:** the fix for [T2-2](T2-2-hosts-from-another-cloud.md) acts only once the store answers.
- **Fix:** an agent whose config names another authority than its certificate is no witness.
- **Cost:** nor is one that has had no config since the secret was replaced.
- **Test:** the case B1-4.
