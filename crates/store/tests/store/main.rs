//! The store, on a simulated file system unless the real one is what is tested.

mod audit;
mod folder;
mod held_roots;
mod model;
mod recovery;
mod space;
mod world;
