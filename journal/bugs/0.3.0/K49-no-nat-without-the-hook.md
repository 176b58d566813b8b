# K49. A guest that starts without the hook has no NAT (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/known-issues.md#waits-that-are-not-bounded).
- **Proof:** a booted guest's first datagram and a moved guest's next one are the same bytes on the same kind of device. Translating the second anew breaks the promise of one translation. [Every other source](../../hook.md#who-can-say) of that fact was tried.
- **Test:** `a_guest_that_starts_without_the_hook_has_nat`, which is expected to fail.
