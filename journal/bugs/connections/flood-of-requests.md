# One host kept a synced node unready with requests

Fixed.

## How it showed

With `--download-rate 20Mbit`, one connection of small requests made `/ready` fail after about 18 s, until it stopped. Without that flag, on a link of
20 Mbit/s, 130 connections from one address did the same.

## Cause

Requests to a synced node drew on no allowance, and the downlink was shared by connection. [The cap's credit](junk-before-the-status.md) made it worse.

## Fix

A connection earns its requests by taking answers: two bytes for each that it is sent, and 128 KiB to begin with. Other requests share 128 kB a second,
by subnet, and a connection is not read until its last one is paid for (`limits/requests.rs`). A flood could earn its bytes by asking for real data. So while
a node is behind and waits for a reply, nothing counts as earned. In both cases above the node then stayed ready for the whole minute.

A fixed rate for each subnet was not built: a few subnets would fill a thin link, or else honest heals would be slowed.
What new connections send before they are no longer read [is limited only in part](many-connections-fill-a-thin-link.md).
On a link of 8 Mbit/s, 130 connections that dialled again whenever they ended kept a node unready at 11 of 30 looks, and at 16 if they also earned their bytes with ranges.
On 20 Mbit/s it was none, and one.

## Cost

A node that is behind and waits for a reply reads at most 128 kB of requests a second, so it serves heals and small storage tries more slowly.

A request for very small codes that are alike can be ten times as large as its compressed answer, and so was not earned. Half a million such codes from one server took 22 to 25 s instead of 7.
[Each code now earns its hash](small-codes-pass-for-a-flood.md), for four connections at a time.

## Test

In `crates/net/tests/sockets/budgets.rs`: `requests_that_no_answer_has_earned_are_read_slowly_even_without_a_download_cap`. In `limits/requests.rs`:
`requests_wait_only_if_their_answers_are_small_or_we_need_the_downlink`.
