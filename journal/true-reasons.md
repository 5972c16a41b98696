# A reason must say what happened

**Status: partly overturned.** Late roots alone no longer give `clock_off`: see [the bug](bugs/operating/false-clock-off.md). The rest stands.

**Problem.** A new user was told "no peers are connected", with advice about NAT, in three cases where peers had
connected: they dropped us, our network file trusted nobody, and our validators were not theirs. `clock_off` was said
after a pause and under a flood, with a good clock. The first round's tests waited for `no_peers` on nodes that had no
peers, on a network file without validators, so they even relied on one of the wrong answers.

Both had one cause: the reason was worked out from the present moment, and the evidence was in the past.

**Peers.** The network now keeps how the last dial or connection ended for each of the latest 16 nodes, and the
commonest ending chooses the reason. By node, because one dead peer that is redialled every second would otherwise
outvote all the rest. Failed inbound handshakes are left out, since any port scanner can make those. An ending has no
text from the peer in it, only devp2p's name for its code.

A wrong network file looks exactly like a lying peer from the inside, so the reason names both.

**The clock.** The old rule blamed it whenever new headers kept coming and the newest was stale. A backlog looks like
that. The rules that we thought through, of which the tests show the first to be wrong and the third right:

| rule | after a pause | headers delayed by a steady amount | needs |
|---|---|---|---|
| new headers are stale (before) | wrong | wrong | |
| their lateness has been steady for three roots | right | wrong | |
| and the least late header so far was late too | right | right, if one header ever came in time | one number |
| ask an NTP server | right | right | a server, and trust in it |

The second and third are in use together. Delay only makes a header later, so the promptest one bounds the clock's
error. It is kept on the monotonic clock, so that setting the wall clock takes effect at once, in either direction.
A node whose every header since its start has been delayed by the same long time still blames its clock. It cannot know better.

**Progress** counts accounts, slots and codes since the process started. geth's counts survive a restart; ours would need
the store to count its leaves, which its index does not do, and the bytes and the percentage already survive.
