# Far connections use BBR, and near ones do not

**Problem.** Linux sends by CUBIC or Reno unless it is told otherwise, and both take a lost packet for a full link. At 200 ms and 1% loss, eight streams carried 6.5 Mbit/s with Reno and 163 with BBR
([the lab's checks](real-machines-in-the-lab.md#loss)). No scheduling of requests can make up for that.

## Which connections

The first plan was to set BBR on the listener and on each socket that dials. But BBR paces by timers. One plain stream on loopback, three runs of each in turn on three cores of a busy machine:

| segments | Reno: Gbit/s | ns a byte, both ends | BBR: Gbit/s | ns a byte |
|---|---|---|---|---|
| 1,448 bytes | 29.7, 41.6, 23.6 | 0.25, 0.31, 0.30 | 26.1, 21.6, 18.3 | 0.34, 0.32, 0.37 |
| 32,000 | 31.2, 32.3, 27.9 | 0.24, 0.24, 0.30 | 30.2, 21.1, 21.4 | 0.33, 0.31, 0.35 |

So a connection gets BBR once TCP's handshake has shown a round trip of over 1 ms, which is also what the sending queue calls far. Loopback, a rack and a local proxy keep the machine's default.
A far, fast link lost nothing to BBR in [an earlier test](windows.md#one-far-peer): 2.50 Gbit/s against CUBIC's 2.48.

Only `reno` and `cubic` are replaced. An operator who has chosen anything else, such as a later BBR, keeps it.

## The package

| option | |
|---|---|
| A file in `sysctl.d` that makes BBR the default | It would change every other program's connections. |
| One that sets `tcp_allowed_congestion_control` | It would overwrite the operator's list, and is not needed: BBR is flagged as allowed for all users once its module is loaded. |
| A file in `modules-load.d` | It takes effect only at the next boot. |
| **The unit wants `modprobe@tcp_bbr.service`** | The module is loaded just before the node starts, also where the unit is used without the package. |

## Result

`far-home.toml` with `congestion_control = "reno"`, in which the link needs 16.7 s for the flat size at a scale of 0.25. One run each, with all nodes on three cores, and before values were compressed:

| | the join, s | over the link's time | received, of the flat size |
|---|--:|--:|--:|
| before | 70.6 | 4.24 | 0.95 |
| **nodes ask for BBR** | 17.4 | 1.05 | 0.87 |
| before, where BBR is the machine's default | 17.5 | 1.05 | 0.87 |

At full size, and with [compressed values](compressing-values.md), three such joins took 0.875, 0.899 and 0.886 of the link's time. Their link was full.

## Not measured

- CUBIC, which the development machine does not allow as a namespace's default.
- The warning, and the loading of the module under a booted systemd. That machine's kernel has BBR built in.
- A joiner gains only from servers that use BBR. Those of 0.3.0 and earlier do not, unless it is their machine's default.
