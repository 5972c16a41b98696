# One large code stalled a crowd for a minute

Fixed. A tester who recorded a cluster found it, also in 0.2.0.

## How it showed

Beside one idle server, 24 joiners took 49 to 68 s for a state of 0.6 MB with one code of 70 kB. With 60 kB they took at most 5 s.

## Cause

A code was taken for large after as many refusals as the node had peers. Fellows counted as peers, but their refusals did not count. So the server had to refuse 24 times, with a backoff of up to 8 s each.

## Fix

One test says both whose refusals count and how many such peers there are.

## Cost

Where a joiner has few servers, three refusals by bad ones give a code a long deadline, as they do for a joiner without fellows.

## Test

`fellows_do_not_add_to_how_often_the_only_server_must_refuse_a_large_code`: 24 refusals without the fix, and 3 with it.
