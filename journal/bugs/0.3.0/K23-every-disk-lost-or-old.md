# K23. Every disk that had a write is lost or old (open)

- **Found by:** the project's documents.
- **How it shows:** see [the known issue](../../../docs/fault-model.md#every-disk-that-had-a-write-is-lost-or-old).
- **Proof:** no remaining member has the write, and agents hold only their own part of a record. So nothing can bring it back. Those members hold the bytes of a history without it, in which the operator's forced start must work.
- **Test:** the case K23, which is expected to fail.
