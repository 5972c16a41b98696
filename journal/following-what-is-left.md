# Following: the allocator keeps its memory between roots, and the rest is flat

**Status: stands.** The aims of 45 ms a root, and of 80 with a cold cache, are **missed**: 64 and 91.

All figures are from a virtual Xeon of 32 cores under a load of 50 to 165. Variants were compared as nodes of one network, at the same time, by giving the lab
a wrapper as `--larkspur`. [What a node costs](results-before-0.4.0.md#following) has the commands.

## The allocator

mimalloc returned free memory to the kernel between roots, so each block faulted in again what the last had used. And the HTTP threads collected their heaps
both after each read and whenever they parked.

| | gain | cost | |
|---|---|---|---|
| a synced node keeps free memory for a minute | 290 page faults a root, from 970; 61.0 ms, from 62.5 (two nodes each) | 12 MB more at root 85 | kept |
| no collection when an HTTP thread parks | not timed apart | none seen: 284 MB at root 300 under reads, on 24 cores | kept |
| no collection after a read | 1 to 2 ms a root under the lab's reads, within the noise | 317 MB against 284 | landed, and taken back |
| huge pages for the heap, the store alone | 35.8 ms, from 37.6 | 12 MB, and a small node's memory [nearly doubles](following-cost.md) | no |

**The wrong guess** was that the collection after a read bought nothing. It had been measured on four cores, where the peak was 285 MB without it and 283 with.
With more cores the node starts more threads, and more of them read at once.

## Where the time goes

The store alone, 41 ms a root, by the function that was running and by its callers:

| | share |
|---|--:|
| reading pages: the kernel's copy 12%, its look-ups 6%, checksums 3% | 21% |
| hashing the small subtrees that change | 22% |
| the branches of the index, with the wait for memory | 13% |
| the branches inside pages | 7% |
| installing the next version of the index | 5% |

The rest is parsing, editing and encoding, and no line of the store's source has over 4%. A state of 400,000 leaves costs a node's writer 31 to 43 ms, so most
of this is for each change, whatever the size of the pages. Outside the writer a node takes 11 to 14 ms. That is wake-ups with cold caches: in the network's
threads half of the samples are in the kernel's switch to them.

**With a cold cache** a root asks the device for 23 MB in 2,100 requests, which takes a sixth of the node's time. The writer also waits 113 times, for 7% more.
It has to read about 60 pages one by one, probably because the test dropped them between the request and the read. A real cache does not drop what is a few
milliseconds old, so we did not build a second request for them.

## What is left to try

- [Reading only a part of each page](following-for-less.md#what-was-not). It needs a new format, and matters most at production's size.
- Asking the device for a chunk's pages in one system call, with io_uring.
- For the disk after a join: files of their own for commits and deltas. Those die young, so their files could be removed without moving anything.
