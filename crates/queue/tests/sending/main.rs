//! The sending queue on a modelled link, in virtual time.

mod link;
mod order;
mod proxy;
mod random;
mod rate;
