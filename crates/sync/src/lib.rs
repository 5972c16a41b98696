//! The sync engine: pivots, tasks, healing and peers' shares.
