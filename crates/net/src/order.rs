//! A random order of all subnets, which a node draws when it starts. It looks for the servers that
//! come first in that order, and dials those.
//!
//! A node chooses its id and whom it lists, but not its place here. So a gang with a third of the
//! subnets has a third of the first places, however many keys it makes and whatever it tells us.

use std::net::IpAddr;

use larkspur_wire::Host;
use twox_hash::XxHash3_64;

/// Whom to query, what to ask for and whom to dial are drawn from this many of the first. Taking the very
/// first would follow a gang, which tells us of all its nodes before we have heard of the honest ones.
pub(crate) const FIRST_FEW: usize = 96;

/// Discovery looks for this many, since those that we have as peers are not drawn again.
pub(crate) const SOUGHT: usize = FIRST_FEW + 48;

/// The seed of the order. It is no secret: by the time that others hear it they have their addresses.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SubnetOrder(pub(crate) u64);

impl SubnetOrder {
    /// The place of the subnet that `host` is in. The lowest is the first.
    pub(crate) fn place(self, host: Host) -> u64 {
        match host.subnet().prefix() {
            (IpAddr::V4(first), _) => XxHash3_64::oneshot_with_seed(self.0, &first.octets()),
            (IpAddr::V6(first), _) => XxHash3_64::oneshot_with_seed(self.0, &first.octets()),
        }
    }
}
