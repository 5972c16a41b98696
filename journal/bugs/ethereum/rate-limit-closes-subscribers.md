# A brief rate limit closed the connection of every subscriber to logs

Fixed. Found by a new test in which ethers and viem listen through a load balancer.

**How it showed.** The source answered two calls of `eth_getLogs` with HTTP 429. Both WebSockets were closed, and ethers, which does not reconnect, heard no event again.

**Cause.** After a 429 the node leaves its source alone for at least a second, and fails its own calls meanwhile. The three tries for subscribers are half a second apart, so the second never reached the source, and under a longer pause neither did the third.

**Fix.** A retry waits until the pause is over.

**Cost.** Under a rate limit that lasts, subscribers are told after up to two minutes, and not after a second.

**Test.** `TestEthersAndViemHearEachEventOnceThroughABalancerWithBadBackends`.
