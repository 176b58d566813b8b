# K46. The API and NAT wait after a restore (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#waits-that-are-not-bounded).
- **Proof for the API:** a gateway that is away may be cut off and forwarding, on config that the store has erased. A change that the API confirmed would never bind it. Only its own word or the operator's ends that doubt.
- **Proof for NAT:** after a lost store, any range or address may have had another user a moment ago, whom servers still answer. The rests of 4 and 20 minutes are those of any release. [The rules' entry](../../three-rules.md#after-a-restore) has the designs that failed.
- **Test:** the case K46, which is expected to fail.

## A restore over a whole store

The second proof does not cover that. The old epoch could say which addresses and ranges were never used, as it does for [ports](V3-restore-erases-sharing.md).

- **Addresses** cannot be narrowed without breaking row 51 of the promises: after a restore, none is granted for a whole hold-down. Gateways also hold back whatever they did not carry, so an address that the API granted early would be dead at any gateway of 0.3.0.
- **NAT ranges** could be. Each range that the old epoch had would have to be saved as retired, in its own tenant and after the switch, since grants go on until then. Gateways would need a new rule for ranges of the new epoch, and so a format. A mistake there gives one VM another's answers. It was designed that far, and not attempted.
