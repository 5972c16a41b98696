//! What a real store answers, held against the verifier and against the state that was put in.

mod bounds;
mod cold;
mod logging;
mod lookups;
mod packing;
mod pieces;
mod ranges;
mod roots;
mod world;
