//! RLPx connections, discovery, and who is connected.
