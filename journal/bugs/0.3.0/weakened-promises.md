# Promises that had become weaker by 0.3.0

An outside reading of the documents found these. [The list](../../../tests/contract/PROMISES.md) is now that reading's, and row 174 says "0 over" again.

"Old" is the project's list at 70bddfae. This list has the stronger wording of rows 10, 83, 111, 113 and 145, and the documents' wording of the others.

| rows | how | commit | did a failing run come first? |
|---|---|---|---|
| row 10 | A row of the brief gained an exception: a rebooted machine "holds none". | fc222d9c | No run of row 10 failed. The design changed after old disks had given wrong answers, and the same commit turned the episodes round to demand that nothing passes. |
| rows 28, 62, 78 | Old: a host that reboots on an intact disk forwards without the store, and no packet waits for the control plane. Now it needs the store or all relays, and a lost table needs the store. 191 s became 193 s. | fc222d9c | As for row 10. |
| row 56 | Old: the store starts by itself beside a member that was dead before. Now it waits for an operator. | fc222d9c | **Yes.** The journal has it broken in every full run before that commit. |
| rows 79, 81, 84 | "Whatever else is lost" and "every connection" gained conditions. | fc222d9c | For row 84, earlier runs had failed (f6896dc, c97d469), but were mended and then passed. None is recorded for the others. |
| rows 79, 84 | Waits of 4 and 20 minutes after a restore. | b3017102 | None is recorded. The commit adds a test that shows the wait. |
| row 65 | A rollback now ends a host's TCP connections. | 474485e3 | None is recorded. The tests already excused more, and the commit narrowed that. |
| row 92 | 100 ms in an agent became 1 s. A round trip of 2 s became 2 s one way, and then up to 4 s, or 7 s. | eeea2cf2, 6597481c, dc08de26 | No run of row 92 failed. Each came with a change of design. |
| row 174 | "0 over" gained "unless a member's host is silent for 200 ms". | 15c0297e | **Yes,** and the same commit records it: 28 connections where 24 are allowed. The document has had that exception since e1096505. |
| row 83 | Weaker than its document: 5 min, where that says 2 h 4 min. | since before 70bddfae | No. |
| rows 111, 113 | Weaker than their documents: 10 s and 4 s, where those say 2.5 s and 1.3 s. | as first written | No. |
| row 145 | Weaker than its document: 10 min for both, where the ranges stay until the port is deleted, and the flows 2 h 4 min while its process lives. | as first written | No. |

Row 72 was replaced, since broadcast is now a feature (712e3d92). The limits of rows 62, 79 and 82 are the project's list's own, and in no document.
