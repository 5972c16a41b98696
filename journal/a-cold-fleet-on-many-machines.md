# A cold fleet on many machines

## The question

Every run on many machines has had young stores that fit in memory, and every cold run has had 3.6 GB of state on one machine, where 16 cores carry six volumes.
Do several joiners stay near their volumes' limit with 200 million leaves on aged stores, a tenth of that in memory, and faults at the peak? Do their servers stay within two roots?

One machine cannot answer that: eight such joiners alone write 90 GB, and 24 volumes need more processor time than it has. Twenty-five machines can: one for the chain, 16 for the servers and the gang, and one for each joiner.

## The answer

**No.** One joiner takes 1.21 times its bound. Eight take 1.6 times, and the slowest 1.9 with faults. Servers fall three roots behind, where the aim is two.

## Method

`cloud-fleet.toml`, with seed 76: 200 million leaves (10.2 GB), aged by 6 million changes, and a root of 2,000 changes every 2 s. There are 16 servers, a gang of eight, and eight joiners that start within 20 s.
Each server and joiner has 1 GiB, a link of 1 Gbit/s, and a volume of 3,000 I/Os a second, 125 MB/s and 1 ms. At 45 s four servers are killed for 10 s. Two joiners are killed for 2 s when they are half done.

The 25 virtual machines had six cores each. **Their disks were too small, so each volume's image lay in a tmpfs,** behind the usual loop device and limits. The traffic passed a tunnel on the same cores, and the host withheld 5 to 12% of the processors' time.
Each figure is one run. No run reported a broken promise. **Three joiners were not audited,** two of them in the last run, because the script that drove the runs stopped them too early. All the others were whole.

The limit is the flat state over a volume's rate, which is 81.4 s. A killed joiner's is 83.4 s.

## Where the time goes

| the last run, with faults | half | 90% | the last |
|---|--:|--:|--:|
| the first state arrives, s | 0.64 | 0.78 | 0.78 |
| the download ends, s | 130.9 | 154.8 | 154.8 |
| synced, s | 132.8 | 154.8 | 154.8 |
| a joiner's typical request, s | 0.26 | 0.36 | 0.36 |
| its slowest 1% of requests, s | 1.2 | 1.45 | 1.45 |

| share of the joiners' time | eight, with faults | eight together, no faults | one |
|---|--:|--:|--:|
| the link receives | 55% | 58% | 74% |
| waiting for peers | 36% | 29% | |
| waiting for the joiner's own disk | 7% | 11% | 22% |

In the last run the joiners' processors computed for 23% of the time. The servers' computed for 15%, and waited for a disk for 42%. So joiners wait for servers, and servers for their volumes.

The last joiner was one that had been killed. The fastest took 125 s.
A killed server answered again 20 to 42 s after its start, where the aim is 15. The greatest peak of memory was 591 MB on a server and 615 MB on a joiner, with `--memory 512MiB` and the index on top.

## What each change gave

| starts within 20 s, with faults | joins, s | the median | the servers' reads | their greatest lag |
|---|--:|--:|--:|--:|
| [a convoy](cold-joiners-in-a-convoy.md) | 126, and 195 to 208 | 197 | 10.2 million | 3 |
| with lanes for ranges and small trees | 155 to 182 | 160.5 | 8.9 million | 2 |
| **with lanes for code, and a wider slack** | 125 to 155 | 132.8 | 7.0 million | 3 |

| all start together, no faults | joins, s | the servers' reads |
|---|--:|--:|
| lanes for ranges and small trees | 146 to 149 | 6.6 million |
| with lanes for code | 113 to 135 | 6.0 million |
| **with a wider slack** | 122 to 133; the median 129.5 | |
| one joiner alone | 98.3 | |

The wider slack narrowed the spread. One run cannot show that it gains anything else. The lone joiner made 92,567 reads, and its servers stayed within two roots.

## A wrong guess

That a convoy is enough, as it was with four servers. Among sixteen, joiners that are at the same keys ask different servers, so each server read for itself what another had cached.

## At 180 GB

The bound is 24 minutes. At the ratios above one joiner takes 29 minutes, and eight take 39, or 45 for the slowest with faults.
That assumes a tenth of the state in memory, two servers for each joiner, and the same 1,000 changes a second. With less memory a convoy must keep closer together, and that was not measured.

## What stands in the way

- **The first 35 s are slow, because of code.** Each of 100,000 codes is one read on a server.
- **Following takes over half of a server's I/Os,** and only a quarter of the roots reached a server within one interval.
- **A joiner that starts late or is killed skips keys, and later fetches them alone.** The servers read those keys again.
