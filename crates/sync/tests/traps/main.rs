//! Traps that production clients fell into, each staged by hand.
//!
//! The engine, the verifier, the store and the serving code are the real ones. A test moves the
//! chain, and decides what happens to each request. No blocks are offered, so all is done by ranges
//! and healing. The store's invariant is checked after every write of every test.

mod chain;
mod crashes;
mod damage;
mod debts;
mod diffs;
mod healing;
mod joiner;
mod lies;
mod peers;
mod pivots;
