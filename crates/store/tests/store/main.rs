//! The store, on a simulated file system unless the real one is what is tested.

mod audit;
mod codes;
mod crashes;
mod downloads;
mod folder;
mod forgeries;
mod fuzz;
mod harms;
mod held_roots;
mod large_heals;
mod layout;
mod marks;
mod mending;
mod model;
mod outages;
mod pieces;
mod recovery;
mod room;
mod script;
mod single_faults;
mod snapshots;
mod space;
mod syncs;
mod trials;
mod twins;
mod world;
