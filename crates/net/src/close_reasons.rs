//! How the latest dials and connections ended, so that a node without peers can say why.

use std::collections::VecDeque;
use std::{fmt, io};

use larkspur_wire::eth;

use crate::identity::NodeId;
use crate::rlpx::{DisconnectReason, MissingEth};

/// Enough to tell a pattern from one odd peer, and few enough to be replaced soon when all is lost.
const NODES_REMEMBERED: usize = 16;

/// How a dial or a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// Our dial got no answer, and the system gave this cause.
    Unreachable(io::ErrorKind),
    /// It stopped answering.
    TimedOut,
    /// It stopped answering with a reply due, and had sent nothing that fills a packet.
    OnlySmallPackets,
    /// It is outside the allowed subnets, and was not dialled.
    NotAllowed,
    /// The operator has named it with our own key, at an address that is not ours.
    OwnKey,
    /// It closed the socket during the handshake, as a node does that has another key than we think.
    HungUpInHandshake,
    /// It closed the socket later, without a Disconnect.
    HungUp,
    /// It sent a Disconnect with this reason.
    Left(DisconnectReason),
    /// Its Status named another network.
    OtherNetwork,
    /// It offers no version of snap that we do.
    NoSnap,
    /// It left a connection on which eth was not spoken.
    NoEth(MissingEth),
    /// Its eth Status has other fields than Ethereum's or BNB Smart Chain's.
    OtherEthStatus,
    /// It was caught lying, or broke the protocol.
    Lied,
    /// We closed the connection for another cause, such as to try a better peer.
    Dropped,
}

/// Continues a sentence whose subject is one or several nodes.
impl fmt::Display for CloseReason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unreachable(cause) => write!(f, "could not be reached ({cause})"),
            Self::TimedOut => f.write_str("stopped answering"),
            Self::OnlySmallPackets => f.write_str("stopped answering before any large reply"),
            Self::NotAllowed => f.write_str("lay outside --netrestrict"),
            Self::OwnKey => f.write_str("had this node's own key"),
            Self::HungUpInHandshake => f.write_str("hung up during the handshake"),
            Self::HungUp => f.write_str("hung up without a reason"),
            Self::Left(reason) => write!(f, "disconnected with the reason \"{reason}\""),
            Self::OtherNetwork => f.write_str("named another network"),
            Self::NoSnap => f.write_str("did not offer snap/1 or snap/2"),
            Self::NoEth(MissingEth::NotOffered) => f.write_str(
                "wanted an eth handshake, which needs an [eth] table in the network file, or a root \
                 source that gives eth_config and block 0",
            ),
            Self::NoEth(MissingEth::OtherVersions) => {
                let [oldest, .., newest] = eth::VERSIONS;
                write!(f, "offered none of eth/{oldest} to eth/{newest}")
            }
            Self::OtherEthStatus => f.write_str("sent another eth handshake than Ethereum's"),
            Self::Lied => f.write_str("sent something invalid"),
            Self::Dropped => f.write_str("got dropped by us"),
        }
    }
}

/// The last ending of each of the latest nodes, so that one that is dialled often counts once.
#[derive(Default)]
pub(crate) struct CloseReasons(VecDeque<(NodeId, CloseReason)>);

impl CloseReasons {
    pub(crate) fn record(&mut self, node: NodeId, close_reason: CloseReason) {
        self.0.retain(|(other, _)| *other != node);
        self.0.push_front((node, close_reason));
        self.0.truncate(NODES_REMEMBERED);
    }

    /// Each ending with its number of nodes. The commonest is first, and of equals the latest.
    pub(crate) fn tally(&self) -> Vec<(CloseReason, usize)> {
        let mut tally: Vec<(CloseReason, usize)> = Vec::new();
        for (_, close_reason) in &self.0 {
            match tally.iter_mut().find(|(other, _)| other == close_reason) {
                Some((_, count)) => *count += 1,
                None => tally.push((*close_reason, 1)),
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
        let mut close_reasons = CloseReasons::default();
        (0..100).for_each(|node| {
            close_reasons.record(NodeId::repeat_byte(node), CloseReason::TimedOut)
        });
        for close_reason in [CloseReason::HungUp, CloseReason::Lied, CloseReason::Lied] {
            close_reasons.record(NodeId::ZERO, close_reason);
        }
        assert_eq!(close_reasons.tally(), [(CloseReason::TimedOut, 15), (CloseReason::Lied, 1)]);
    }
}
