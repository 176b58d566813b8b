# Letting a store member reboot while another is dead

**Undone.** The notes that this entry describes could lose writes, and are gone: see [S4](bugs/S4-old-disk.md) and [S5](bugs/S5-blind-spots.md).

## The problem

Kill one member of three for good, and reboot one of the others with its disk intact. Writes stopped
until an operator ran `meshgate vouch`, in 12 of 12 tries. A kernel update during
a hardware repair is an ordinary week, and it should not need a person.

The [keeper](keeper.md) cannot tell a rebooted disk from an old one, so it waited for every member's
report. The dead member might have held the only copy of a saved write.

## What can be known

Call the dead member C, the one that rebooted B, and the one that kept running A. A write is lost only if
B and C saved it without A, and B has forgotten it. If C was already gone while A and B were saving
writes, that needs C to have come back in between.

A cannot rule that out by itself. These two histories look the same to it:

1. B rebooted.
2. A was cut off, C came back, B and C saved writes, C died again, and B came back with an old disk.

So either B and C must be kept from forming a quorum, or B's disk must be shown not to be old.

## Options

Only the last was built. The others were weighed by reasoning.

| option | lets B reboot | what it costs |
|---|---|---|
| Remove C from etcd's members once it has been dead for a while | always, with a full proof | With two members, both are needed. If B dies and C returns, two of three are up and nothing can be written. That breaks "any minority may crash". |
| The same, and let A rebuild the cluster alone in that case | always | `--force-new-cluster` drops the entries that etcd has not yet marked as committed on disk, and those include acknowledged writes. |
| Let C return with B alone only after a delay longer than a reboot | if the reboot is shorter than the delay | Minutes without writes, and a C that was only cut off never passes through its keeper. |
| Trust any disk whose files are the originals | always | A snapshot of a switched-off virtual machine, rolled back later, loses writes. Operators do that. |
| **Require both: the survivors' own notes that C was gone, and B's original files** | once C has been silent for about 1.3 s | One narrow blind spot, below. |

## What was built

Each keeper polls the others four times a second. When one has been silent for a second, and a
linearizable read shows that the rest still have a quorum, it notes that on its disk, together with where
the others' logs end. It clears the note as soon as the member answers.

A rebooted member goes on without the silent ones if every note agrees, a majority still has the files that its
note was written beside (by inode and change time), and no log is shorter than another member remembers.
The silent member then counts as one without a vote, and the existing rule, that the most advanced log
must be in any majority, applies unchanged. The same rule covers a power cut that reboots both survivors.

History 2 now loses a write only if B is rolled back *below the file system*, to a snapshot from the
window after A was cut off and before C came back. A copy of the files is caught:
`crates/cli/tests/store/reboots.rs` plays exactly that history, and fails if the check of the files is removed.

If all three stop together and only two return, they still wait. Nothing shows that the third holds no
saved write.

## Wrong guesses

I began with the first option, because it is the only full proof. Writing out the tests that it would break
showed that it trades a rare outage for a commoner one.

The first draft noted a member as unreachable after one failed poll. When a test killed all three in
turn, the last two could then have noted the first. That is harmless, but it makes a power cut's outcome depend on
milliseconds, hence the full second.
