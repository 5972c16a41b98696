//! How the latest dials and connections ended, so that a node without peers can say why.

use std::collections::VecDeque;
use std::{fmt, io};

use crate::identity::NodeId;
use crate::rlpx::DisconnectReason;

/// Enough to tell a pattern from one odd peer, and few enough to be replaced soon when all is lost.
const NODES_REMEMBERED: usize = 16;

/// How a dial or a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Our dial got no answer, and the system gave this cause.
    Unreachable(io::ErrorKind),
    /// It stopped answering.
    TimedOut,
    /// It closed the socket during the handshake, as a node does that has another key than we think.
    HungUpInHandshake,
    /// It closed the socket later, without a Disconnect.
    HungUp,
    /// It sent a Disconnect with this reason.
    Left(DisconnectReason),
    /// Its Status named another network.
    OtherNetwork,
    /// It does not offer snap/1.
    NoSnap,
    /// It was caught lying, or broke the protocol.
    Lied,
    /// We closed the connection for another cause, such as to try a better peer.
    Dropped,
}

/// Continues a sentence whose subject is one or several nodes.
impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreachable(cause) => write!(f, "could not be reached ({cause})"),
            Self::TimedOut => f.write_str("stopped answering"),
            Self::HungUpInHandshake => f.write_str("hung up during the handshake"),
            Self::HungUp => f.write_str("hung up without a reason"),
            Self::Left(reason) => write!(f, "disconnected with the reason \"{reason}\""),
            Self::OtherNetwork => f.write_str("named another network"),
            Self::NoSnap => f.write_str("did not offer snap/1"),
            Self::Lied => f.write_str("sent something invalid"),
            Self::Dropped => f.write_str("got dropped by us"),
        }
    }
}

/// The last ending of each of the latest nodes, so that one that is dialled often counts once.
#[derive(Default)]
pub(crate) struct Endings(VecDeque<(NodeId, Ending)>);

impl Endings {
    pub(crate) fn record(&mut self, node: NodeId, ending: Ending) {
        self.0.retain(|(other, _)| *other != node);
        self.0.push_front((node, ending));
        self.0.truncate(NODES_REMEMBERED);
    }

    /// Each ending with its number of nodes. The commonest is first, and of equals the latest.
    pub(crate) fn tally(&self) -> Vec<(Ending, usize)> {
        let mut tally: Vec<(Ending, usize)> = Vec::new();
        for (_, ending) in &self.0 {
            match tally.iter_mut().find(|(other, _)| other == ending) {
                Some((_, count)) => *count += 1,
                None => tally.push((*ending, 1)),
            }
        }
        tally.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        tally
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_the_latest_nodes_counts_once_with_its_last_ending() {
        let mut endings = Endings::default();
        (0..100).for_each(|node| endings.record(NodeId::repeat_byte(node), Ending::TimedOut));
        for ending in [Ending::HungUp, Ending::Lied, Ending::Lied] {
            endings.record(NodeId::ZERO, ending);
        }
        assert_eq!(endings.tally(), [(Ending::TimedOut, 15), (Ending::Lied, 1)]);
    }
}
