# The operator's text

## The problem

`--store 'A:2379, B:2379, C:2379'` started and worked, and failed when A stopped: the other two names began with a space, and looked like members that were down.
A secret that an editor had saved with a byte order mark made `meshgate enrol` issue certificates of another authority, with exit code 0.

## What was chosen

One small crate, `input`, trims each value and checks a server's address with the TLS library's own rule for names. A test gives each list flag in each program's
`--help` an empty entry. On its first run it caught a flag that had been added that hour.

| question | options | chosen |
|---|---|---|
| A secret with a mark or CRLF | Refuse it; or read it as the clean one | Read it. Either way a cloud that was founded on such a file has another authority than the clean text gives, and an upgrade step says so. CRLF counts because `base64` wraps a long secret. |
| A certificate file | Drop the first mark; or all | All. A bundle is several files joined, and the parser skipped a block after a mark without a word. |
| A store member's certificates | The same | Refused, with the cause. etcd reads those files itself, so accepting them would have turned an error at the start into a restart loop. |
| UTF-16 | Decode it | No. It is refused as not UTF-8. |

`--nova-auth` was an untagged enum, whose error is only "no variant matched". It is now parsed as one or the other, so the error has the line and the cause.
