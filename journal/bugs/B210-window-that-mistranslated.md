# B210: B172's window let another connection take a translation

**How it showed.** In a test against [B172](B172-window-that-the-server-has-shown.md). The guest leaves during a large download, connects that socket anew on a host that has missed the move, and falls back.
It repeats its first number, and the new server's falls in the old window. The segment left by the old port, where it had been dropped before.

**Cause.** B172 admitted acknowledgements up to 64 MiB ahead. Nothing tells such a segment from an honest one, so every narrower rule that admits it mistranslates some.

**Fix.** B172 is undone. What the agent keeps in memory now only narrows the check.

**Test.** `a_large_window_gives_no_other_connection_its_translation` failed before.

**Cost.** The connections of [B90](B90-large-windows-beside-a-move-back.md) end again. No format changes.

**Attacked** with a sweep, and by reading: what the agent keeps can only refuse a segment. Of 2,800 seeds from 83,000,000 none gave a wrong answer. Four lost a connection, and each does so without B210 to B215 too.
