# S11: interrupted restores filled the store

**How it showed.** Two of them took a store from 26% to 78% full. Tenants got 503, and a third restore had no room.

**Cause.** A staged epoch was deleted only after a success.

**Fix.** A restore deletes every epoch but the store's own before it stages, and however it ends. It writes its claim each second, and the leader's supervisor takes over and cleans up after 15 s of silence. It first checks that both epochs fit. The trial fix cleaned up only at the next restore.

**Test.** `an_interrupted_or_killed_restore_leaves_nothing_behind`.

**Cost.** A restore that is stalled for 15 s fails. The leader's supervisor makes about 20 small reads a second. On an etcd of one's own, what a killed restore leaves stays until the next.
