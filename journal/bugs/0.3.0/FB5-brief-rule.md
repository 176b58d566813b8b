# FB5: a rule that was made and deleted at once shut a stale host off (open)

- **Found by** an outside test of the last fixes. It is older than those.
- **Seen:** a member's host heard no relay. A rule that no flow needed was made, and deleted at once. From then on the outside opened no TCP or UDP connection to the floating IP. Behind a middlebox, open UDP flows stopped too. If the rule lived for 2 s, all worked.
- **Likely cause,** from a reading of the code: the gateway gets both changes in one delta, as the deletion of an id that it has never held. `Unjudged::note` cannot tell that it was a rule, and counts it as a change that may concern any port. A host that lacks such a one opens no flow.
- **Not attempted,** because it was found just before the release. To ignore such a deletion is not plainly safe: a gateway holds only some of a tenant's objects, and a stale host may have had this one. A deletion would have to name its kind.
- **Test:** the case FB5 is expected to fail.
