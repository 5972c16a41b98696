# Backends that took turns led a node to an orphan

Found by a tester of root sources, against real go-ethereum, while trying to break the fix of late heads.

## How it showed

One of two backends stood at an orphan that the node had never seen. Reads stopped for 0.8 root intervals, and the node then gave the orphan as `latest`.

## Cause

A poll that met it made four calls, so every poll met it. The sound backend showed that it had our block, and the late one that our block was not on its chain. Together those passed for a source that had left it.

## Fix

After such a finding the head is asked for up to three more times, and ours or a newer one ends the doubt.

## Test

`a_backend_at_an_orphan_that_takes_every_second_call_costs_no_read`, which fails without the fix.
