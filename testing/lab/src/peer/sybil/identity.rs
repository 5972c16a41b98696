//! One identity of a sybil group, as the lab hands it to the group's process.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use alloy_primitives::{B256, hex};
use enr::CombinedKey;
use larkspur_chain::SecretKey;
use larkspur_net::Enr;

/// The entry by which a record says that its node holds state. Such nodes are dialled first.
const HOLDS_STATE: &str = "lark";

/// It is written `KEY,LISTEN,DOOR`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Identity {
    pub(crate) key: SecretKey,
    /// Where it listens, and dials from.
    pub(crate) listen: SocketAddr,
    /// Where others reach it.
    pub(crate) door: SocketAddr,
}

impl Identity {
    pub(super) fn signing_key(&self) -> CombinedKey {
        CombinedKey::secp256k1_from_bytes(&mut self.key.to_secret_bytes()).expect("it is a key")
    }

    /// Its record, which promises state.
    pub(crate) fn record(&self) -> Enr {
        let mut record = larkspur_net::record(&self.key, self.door);
        record.insert(HOLDS_STATE, &true, &self.signing_key()).expect("the record has room");
        record
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{},{},{}", hex::encode(self.key.to_secret_bytes()), self.listen, self.door)
    }
}

impl FromStr for Identity {
    type Err = std::io::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let [key, listen, door] = text.split(',').collect::<Vec<_>>()[..] else { return None };
            let key = SecretKey::from_secret_bytes(key.parse::<B256>().ok()?.0).ok()?;
            Some(Self { key, listen: listen.parse().ok()?, door: door.parse().ok()? })
        };
        parse().ok_or_else(|| std::io::Error::other(format!("{text:?} is not KEY,LISTEN,DOOR")))
    }
}
