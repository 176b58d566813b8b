# K46. The API and NAT wait after a restore (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#waits-that-are-not-bounded).
- **Proof for the API:** a gateway that is away may be cut off and forwarding, on config that the store has erased. A change that the API confirmed would never bind it. Only its own word or the operator's ends that doubt.
- **Proof for NAT:** after a lost store, any range or address may have had another user a moment ago, whom servers still answer. The rests of 4 and 20 minutes are those of any release. [The rules' entry](../../three-rules.md#after-a-restore) has the designs that failed.
- **Test:** the case K46, which is expected to fail.

That second proof does not cover a restore over a whole store. That could say which addresses were never used, as it does for [ports](V3-restore-erases-sharing.md). It was not attempted.
