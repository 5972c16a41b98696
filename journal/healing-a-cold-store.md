# Healing a cold store

**Status: stands.**

A heal of a store that is larger than the page cache read each page several times, on the joiner and on its servers. `cloud-heal.toml` took 146 s, and takes 55 to 57 s with
[the rules in the manual](../docs/design/store.md#a-heal-of-a-cold-store).
