//! The sending queue on a modelled link, in virtual time.

mod link;
mod order;
mod random;
mod rate;
