//! How the file descriptors that peers may take are divided. Each kind of socket has its own, so that none can
//! crowd out another, or the store's files.

/// The most sockets of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SocketLimits {
    /// Connections with a slot, without those of static peers.
    pub slots: usize,
    /// Connections that we have accepted, and that have no slot yet.
    pub(crate) handshakes: usize,
    /// The same for those that we have dialled.
    pub(crate) dials: usize,
    /// Connections that wait for the peer to read our Disconnect.
    pub(crate) lingering: usize,
    /// Tries of another node's ports. Each takes two sockets.
    pub(crate) dial_backs: usize,
}

impl SocketLimits {
    /// With descriptors to spare. A handshake takes two round trips, so these admit hundreds a second, and let a
    /// joiner dial all its peers at once.
    pub(crate) const AMPLE: Self =
        Self { slots: usize::MAX, handshakes: 128, dials: 80, lingering: 128, dial_backs: 16 };

    /// Divides `descriptors`. The slots get up to three quarters of what the static peers leave.
    pub fn new(descriptors: usize, max_peers: usize, static_peers: usize) -> Self {
        let descriptors = descriptors.saturating_sub(static_peers);
        let slots = max_peers.min(descriptors - descriptors / 4);
        let eighth = ((descriptors - slots) / 8).max(1);
        let dial_backs = eighth.div_ceil(2).min(Self::AMPLE.dial_backs);
        let lingering = eighth.min(Self::AMPLE.lingering);
        let half = ((descriptors - slots).saturating_sub(lingering + 2 * dial_backs) / 2).max(1);
        let handshakes = half.min(Self::AMPLE.handshakes);
        Self { slots, handshakes, dials: half.min(Self::AMPLE.dials), lingering, dial_backs }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_kinds_of_socket_together_stay_within_the_descriptors() {
        for descriptors in 24..2000 {
            let SocketLimits { slots, handshakes, dials, lingering, dial_backs } =
                SocketLimits::new(descriptors, 150, 3);
            assert!(3 + slots + handshakes + dials + lingering + 2 * dial_backs <= descriptors);
        }
        let ample = SocketLimits { slots: 150, ..SocketLimits::AMPLE };
        assert_eq!(SocketLimits::new(usize::MAX, 150, 3), ample);
    }
}
