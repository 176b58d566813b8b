# The cases, by topic

`tests/cases` had 769 cases in 51 folders, each named after the round of testing that wrote it. Most rounds had copied an earlier round's rig, and nobody had played all cases on one build.

**The regrouping.** A script moved the files into 13 folders by topic, and rewrote their imports. A case's name is now its script's and its arguments, and its old id still selects it. No case was deleted.
The 46 files of rigs and helpers became 26 modules of one package. Only copies and small additions were merged. Eleven of those still have a `Lab` that extends no other, with methods of the same name that differ a little. Merging those would have changed what the cases do, and there was no time to see each one fail again.

**Stale hosts that were not stale.** The open case B1d no longer showed its bug. Its host was only cut off from the relays, and since e75338c8 a peer carries such a host's stream. [That was known of most cases](stale-hosts.md), but it means that they no longer reached the rules which they were written for.
In 27 scripts about leaks and restores the host is now kept stale. All their cases hold that way too, and B1d shows its bug again. The one exception is `borrowed_virtual_ip:used`, whose host is still carried: its check calls it wrong if the binding is refused and the datagrams are dropped as well, which is what a stale host now leads to.
Most of the other cases with such a cut want traffic to go on, and their hosts are still carried.

**The first run of nearly all.** 745 of the 777 cases were played once, on a busy machine, and hardly any control. About 300 ran on a2d41ff2, among them all of `isolation`, `store` and `restore`, and the others on f1d377f3 and b2d49ac1. None showed a new bug.
`web_recipes:manual` could not be played, for lack of `openstack`. One more open case was stale: K56b dropped packets in the gateway's own firewall, which a gateway now notices. It now drops them at the switch, and shows its bug again.
