# A node that is over 32 roots behind drops its saved chunks at a start

Open, with no test. A tester of the saving of chunks restarted such a follower cleanly. It had 4.9 MB of a block, and fetched 5.1 MB again. At 13 roots behind it fetched 0.2 MB.

The likely cause is that `SavedChunks::review` drops them at the first head, before the older headers have come. No fix has been tried.
