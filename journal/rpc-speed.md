# A read's cost was its change of threads, and then its page

**Problem.** The aim is twice go-ethereum's calls a second on one core. `make bench-reads` measures it; [the results](../docs/results/reads.md).

Each step below has the ones before it. The figures are microseconds of the server's processor time for a call, singly / in batches of 100, with 200,000 holders.
They are single runs on a machine whose load went from 60 to 230, so go-ethereum's own range is given too. Steps 3 and 4 ran under `perf`, which makes a switch of threads dearer.

| | getBalance | getStorageAt | getProof | balanceOf |
|---|--:|--:|--:|--:|
| go-ethereum, least | 62 / 18 | 75 / 23 | 191 / 150 | 107 / 45 |
| go-ethereum, most | 93 / 25 | 116 / 28 | 325 / 216 | 169 / 69 |
| 1. A batch changes threads once | 106 / 23 | 142 / 32 | 335 / 157 | 328 / 103 |
| 2. Requests change threads together | 44 / 21 | 67 / 39 | 198 / 268 | 170 / 77 |
| 3. A leaf is found without decoding its page | 45 / 12 | 36 / 16 | 146 / 236 | 224 / 62 |
| 4. Caches | 30 / 5 | 44 / 6 | 111 / 76 | 180 / 30 |
| 5. Results return with one wake-up | 30 | 31 | 66 | 38 |

1. jsonrpsee's server runs each call of a batch as a future of its own. Ours takes a run of calls to one thread. That also lets a call wait for a block and run again, and it removed two workarounds, for odd ids and for large requests.
2. The profile of step 1 had a third in the scheduler, and a sixth in the allocator's collection after each call. A worker now collects when it idles, and a request is no longer a task of its own.
3. Decoding was half of a slot's cost. A proof also decoded each of its pages twice.
4. What was left of a read was copying a page of up to 32 KiB and checking it. This step also keeps a block's rules and a contract's analysed code, and lets the allocator keep its free memory until bodies
   take a sixteenth of their budget: at 2 MiB, batches of proofs spent 44% in the kernel, much of it in page faults.
5. The EVM's threads come last for the processor, so each result that one handed back cost it the core.

The runs of steps 4 and 5 repeated 20,000 calls, whose keys nearly all fit the cache. That flatters it. The benchmark now draws 150,000, and 15,000 proofs.

**Not built.** Reading on the connection's own thread, with `RWF_NOWAIT`, would spare a lone client its two switches too. But the EVM cannot run there, so the pool was needed anyway.

**Not measured.** One connection alone, a state that does not fit in memory, and a moving chain, where each root starts cold: that lies between steps 3 and 4.

## Subscribers

Each connection looked for a new head every 50 ms, and each change to a connection summed the bytes of all. Now one task looks, a header's JSON is made once, and the table keeps totals.
10,000 subscribers all got their heads, and took the node's peak from 33 to 85 MB.
