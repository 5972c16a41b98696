# lark/2 reserves its codes, and has no list of features

**Problem.** Blocks in chunks and pieces from joiners need new messages. lark/1 has exactly 15 codes, and snap's ids follow them, so a 16th would shift every snap id
for a released node. A longer `Holding` or `Status` is malformed there, and gets its sender banned.

**Options.** None has a cost that could be measured. They differ in what a later change must do.

| | a later message needs | against it |
|---|---|---|
| lark/2 with exactly its messages | lark/3, unless it comes before the release | Two builds that both say lark/2 would disagree on snap's ids, and ban each other. |
| reserved codes, and a bitmap of features in `Status` | a bit | The engine must know each connection's version to send the right `Status`. That is a new field in `Connection`, which programs that embed the engine build by hand. |
| **reserved codes that are ignored** | nothing | An announcement to a peer that ignores it draws on that peer's allowance for unasked bytes. |

**Choice.** The third. Each planned request follows an announcement of its own ("I have these chunks", "I have these subtrees"), which already says that the peer knows the request.
An announcement to a lark/1 peer has no id on that connection, and is dropped where lark's messages to a snap/1 peer are. So the engine knows nothing of versions.

There are 40 ids: with the base protocol's 16, eth's 22 and snap/2's 10, every id is still one byte of RLP.

**A wrong guess.** The first plan turned `lark: bool` into a version in about 50 places. None of them needed it.
