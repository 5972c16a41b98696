# The largest block is 8 MiB, and nobody is sent one by surprise

**Status: stands, but go-ethereum [now gets large codes too](bugs/ethereum/geth-gets-no-large-code.md).** Two numbers have changed: an item needs room in its request from 64 KiB on, not 512, and a code is taken to be
large after as many refusals as there are peers, from 3 to 24.

**Problem.** No size was fixed, and each path had its own. RPC refused a block of over 4 MiB. An answer could add a
large block or code to 2 MiB of others and pass devp2p's 10 MiB. A peer that sent a code of over about 1 MiB could be
called a liar. The checks missed all this because the lab's blocks have about 200 KB and its codes at most 24 KB.

**Choice.** 8 MiB: the largest power of two that fits one message with its header. It is also the largest code, and
`init` refuses a larger one. A block has at most 131,072 codes, since a list of tiny ones takes many times its size in
memory. The header gives its block's size, so that a request's deadline can follow from it.

**Our wrong guess** was that raising the limits would be all. It was, with one peer. These are single runs on a shared
32-core Xeon under other load, with 25 honest peers on loopback and `--download-rate 20Mbit`, at which 8 MiB takes 3.4 s:

| | limits raised | and no surprises |
|---|--:|--:|
| following, the header known | 7.7 s | 4.1 s |
| catching up over a block whose header is not known | 56 s, and only by healing | 6.9 s |
| joining a state with one code of 8 MB | not done after 150 s | 9.9 s |

The first row differs only in whether a second copy happened to be asked for. In the other two a reply that was expected
to be small was late, so it was asked of twice as many peers each time. The copies shared the link, and none finished.

- *Pause the deadline while bytes arrive.* Then a gang holds any task by sending junk slowly. Not built.
- *Cap the copies.* Then silent peers fill the cap. Not built.
- *Send nothing over 512 KiB ([now 64](fewer-mechanisms.md)) unless the request has room for it.* For a block the server sends the header, which has the
  size. For a code it sends nothing, and after three refusals the asker asks for that code alone, expecting 8 MiB. A gang
  that refuses three times gains a long deadline, but the request then goes to four random peers. Chosen.

**Later:** twenty codes of 600 kB took 47 s from one honest peer, since each needed its own three refusals, and each refusal
rested the peer for longer. Now each code that proves large lets two more be taken for large at their first refusal.

The price is that go-ethereum, which asks for 512 KiB at most, cannot fetch such a code from us. No EVM deploys one.

**Memory**, as peak resident size with `--memory 256MiB`:

| a block of 8 MiB that is | the node that it is submitted to | a follower |
|---|--:|--:|
| one code | 109 MiB | 44 MiB |
| 246,000 slots | 216 MiB | 165 MiB |
| 220,000 accounts | 288 MiB | 214 MiB |

Thirteen more such blocks took the first node to 372 MiB, because recent blocks had a fixed 96 MiB. They now have a tenth
of `--memory`, and it stays at 288.

`cargo test --release -p larkspur --test cli big_blocks` takes the largest block down every path.
