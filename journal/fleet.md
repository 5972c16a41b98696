# Other clients' messages, the admin calls, and a backup as a stream

An operator could not keep a fleet inside its subnet, change peers at run time, or send a backup elsewhere. Besu dropped the node at
every handshake, and the node called BNB Smart Chain's peers liars. These choices were made by reading and by tests of behaviour. No speed was measured.

## What another client may push

`eth` allows 10 MiB in a message. A joiner took 256 KiB, and every peer had 6 kB a second. Blocks of 30 kB every 0.45 s are 67 kB a second.

| option | verdict |
|---|---|
| Charge nothing for `eth` messages | Any stranger could then fill a joiner's link for ever. |
| A higher fixed rate | It is too low for the next chain, and too high for Ethereum. |
| Read such messages at one shared rate, and never drop the peer | Replies wait behind the blocks. If the rate is under the chain's, every honest peer times out. |
| **Any size is allowed, and each new block adds twice its real size to every peer's allowance** | Chosen. The root source gives the size, and the same rule already pays for signed headers. |

A pushed block arrives before the source has named it, so the allowance must hold one whole message. That is the cost: on an Ethereum
chain, a bad address can waste 10.5 MiB once, where it was 0.5 MiB, and can overdraw by 10 MiB every 90 s. A peer that sends far more than the chain makes is
still dropped, as useless and not as a liar. We also ask BNB Smart Chain's peers to send no transactions, which their handshake offers.

## Which header the Status names

Naming our head would need no more calls to the source, but peers would then ask us for its body. So the Status still names the genesis, and the node
fetches that header once. It also serves the last 128 heads. Those are encoded as they arrive, since decoding the source's JSON for each
request would let a stranger spend our processor time.

## Who may call `admin_addPeer`

| option | verdict |
|---|---|
| Whoever reaches the port | Operators publish that port. |
| Callers on loopback that send no `Origin` | The first plan. But a proxy on the same machine makes every stranger such a caller, and nginx adds no header by default. |
| A flag, as go-ethereum's `--http.api admin` | Once it is on, the port is open again. |
| A signature in the parameters, as for `go-on` | The calls would no longer be go-ethereum's. |
| **A bearer token that is a hash of the node's key** | Chosen. The same people may use it as may run `go-on`, and nothing new is stored. Unlike that command's ticket, it can be replayed by whoever sees it. |

An added peer is not a witness for votes. The engine counts its named peers at the start, and an added one could stand in for one that is down.

A static peer leads into discovery as an ordinary node. As a bootnode it would count in the majorities by which a joiner chooses its first peers.
At first it was asked at once. It then often dialled us while we were dialling it, which tests showed. So it is asked only after that dial.
It is asked only by UDP, so that a peer behind a TCP tunnel does not lead the node around that tunnel.

## The stream

| option | verdict |
|---|---|
| List the store's files, and read them | A second list of what a store is, and a running node changes them meanwhile. |
| Run the store's backup on a file system that writes into the archive | It needs each file's size beforehand, and the backup reads back what it writes. |
| Make a backup of hard links, stream it, and remove it | A command that is killed after an hour leaves links that keep a whole state on the disk. |
| **The same, but remove the links as soon as the files are open** | Chosen. Only a kill in the first moments leaves them, and the next stream removes those. |

A restore unpacks beside the store, and then runs the ordinary backup from there. So it has no rules of its own about which files count, and a stream
cannot plant a key. The checksums are needed because verifying the root does not read parity, the header log or the handovers.

## `cargo install --git`

Cargo asks for a package's name if two packages anywhere in the repository have a program, and it ignores `default-members` there. It skips hidden
folders, so the lab's program is a package in one. The fuzzers' manifest has another name until it is used.
