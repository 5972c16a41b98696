# A node asked its root source for the way to a signed header

Found by the test `a_store_that_is_closed_is_not_said_to_be_empty`, which shows it, before any release had the bug.

After a start a node fetches the headers between its store's root and the source's head. It did so also where validators had signed that root,
which no held root of a source is. If the source lacked such a block, the node asked again for a whole root interval before it took any head.
Now only an unsigned tip is linked.

The first guess was that the head had been sorted as late. A backtrace showed the thread in `retry_parent`.
