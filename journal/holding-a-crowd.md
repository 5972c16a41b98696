# Behind a proxy, hold a crowd back and pace nobody else

**Status: stands.** [The rules](../docs/design/limits.md#the-uplink).
