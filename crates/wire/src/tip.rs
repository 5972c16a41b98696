//! What a node answers when it is asked where its chain ends. Its peer's vote depends on that.

use alloy_primitives::B256;
use alloy_rlp::Encodable;
use larkspur_chain::BlockRef;
use larkspur_chain::rlp::put_list;

use crate::Malformed;
use crate::reader::Reader;

/// Where a node's chain ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tip {
    /// The node cannot say, as when it has halted or knows of a higher header that it cannot verify.
    #[default]
    Unknown,
    /// The chain ends at this block, and the node knows of no higher one.
    At(BlockRef),
    /// The node has had a state, has the restart file whose epoch has this `handover` hash, and knows of no block after that restart.
    Restarted(B256),
    /// The node has no state, and knows of no header of the chain that has this genesis hash. Under a restart file
    /// the hash is that of [`Self::Restarted`].
    Empty(B256),
}

impl Tip {
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        put_list(out, |out| match self {
            Self::Unknown => {}
            Self::At(block) => {
                1u8.encode(out);
                block.hash.encode(out);
                block.number.encode(out);
            }
            Self::Restarted(handover) => {
                2u8.encode(out);
                handover.encode(out);
            }
            Self::Empty(genesis) => {
                3u8.encode(out);
                genesis.encode(out);
            }
        });
    }

    pub(crate) fn read(mut fields: Reader) -> Result<Self, Malformed> {
        if fields.is_empty() {
            return Ok(Self::Unknown);
        }
        let tip = match fields.item::<u8>()? {
            1 => Self::At(BlockRef { hash: fields.item()?, number: fields.item()? }),
            2 => Self::Restarted(fields.item()?),
            3 => Self::Empty(fields.item()?),
            _ => return Err(Malformed),
        };
        fields.finish(tip)
    }
}

/// What a node says of itself beside its tip, so that its peer can tell whether it may have forgotten blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Credentials {
    /// When the node first ran on its present store. Another value means another store.
    pub born_ms: u64,
    /// False if that store was empty, new or a backup, until the operator or a witness that could vote has vouched for it.
    pub is_vouched_for: bool,
    /// Whether the node's own witnesses or its operator allow it to vote now, or it needs neither.
    pub can_vote: bool,
}

impl Credentials {
    pub(crate) fn put(credentials: Option<Self>, out: &mut Vec<u8>) {
        put_list(out, |out| {
            if let Some(credentials) = credentials {
                credentials.born_ms.encode(out);
                credentials.is_vouched_for.encode(out);
                credentials.can_vote.encode(out);
            }
        });
    }

    pub(crate) fn read(mut fields: Reader) -> Result<Option<Self>, Malformed> {
        if fields.is_empty() {
            return Ok(None);
        }
        let credentials = Self {
            born_ms: fields.item()?,
            is_vouched_for: fields.item()?,
            can_vote: fields.item()?,
        };
        fields.finish(Some(credentials))
    }
}
