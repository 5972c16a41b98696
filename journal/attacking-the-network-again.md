# A second attack on discovery and connections

**Status: partly overturned.** The fixes below let [any peer aim a node's dials](bugs/discovery/records-unasked.md), [a burst outlast itself in the queue](bugs/connections/queue-outlasts-a-burst.md), and [a bootnode be forgotten](bugs/discovery/bootnode-forgotten.md). Those are fixed, and the rest stands.

**Problem.** Discovery was written anew, and most limits on connections had changed. Someone who had written neither looked for anything that grows without bound,
or any harm that outlasts its attack. The runs used real nodes in a network namespace, on two cores of a busy machine.

## Found

- [Addresses stayed blocked](bugs/discovery/blocks-that-never-end.md) until a restart, and forged ones could fill the log.
- [Made-up records were dialled for ever.](bugs/discovery/dead-records-dialled-for-ever.md)
- [A flood from forged addresses hid the network](bugs/discovery/forged-flood-hides-the-network.md), and [sybils that kept asking kept a joiner out](bugs/connections/sybils-that-keep-asking.md).

## Tried, and held

| attack | outcome |
|---|---|
| 1.08 million forged first packets, each followed by a false handshake, in six minutes | 18 MiB before, 31 at most, and 21 half a minute later. |
| For 90 s at once: 45,000 empty connections from 300 subnets, unfinished messages from 600, 9,000 discovery handshakes under new keys from 2,000, and lists of records from one host | 22 MiB before, 40 at the end, and 37 a minute later. 29 descriptors before, 158 during, and 31 after. No new thread, and no warning. A node joined within a second, both during and after. |
| Unfinished messages of 90 kB to a joiner at `--download-rate 20Mbit`, each on a new connection | The join took 9 s with none, 9 s with 16 subnets, and 12 s with 100. |

By reading, every table in the crate has a bound, and every ban, debt, vote, session and challenge ends. Unanswered pings can take all the places for our requests,
but waiting queries get those places first when they time out. Each host has one vote on our address, however many of its keys we ping.

## What outlasts an attack, for a time

- Callers that have left are named in samples until each has been asked again. A minute after the second attack above, most of a sample was still theirs, while FINDNODE named only honest nodes.
  The asking [begins after ten minutes](bugs/discovery/gang-stays-in-samples.md).
- Votes on our address last ten minutes, a lost node is pinged for a week, and a dead record is dialled for an hour.

## Read, and not run

- Whoever knows the id and address of a node, and can forge that address, can keep its challenge at another node open for the wrong packet, with a few packets a second. That ends
  with the attack, and the exchange of records over TCP goes around it.
- Each inbound connection makes the node go through all banned hosts, of which there are at most 4,096. It was tried with 600.
