//! The fields of the requests that name what they want by its hash.

use alloy_primitives::B256;
use alloy_rlp::Encodable;
use larkspur_chain::rlp::put_list;
use larkspur_trie::{NodeName, Path, Tree, head};

use crate::raw::{Code, Subject};
use crate::reader::Reader;
use crate::{Malformed, Raw};

impl Raw {
    /// A short name for the tree and key at which its answer starts, if it is a `GetPiece` or a `GetTrees`.
    pub fn piece_start(&self) -> Option<u64> {
        let (code, mut fields) = self.open().ok()?;
        fields.item::<u64>().ok()?;
        let (account, first) = match code {
            Code::Request(Subject::Piece) => {
                (name(&mut fields).ok()?.tree.account().unwrap_or_default(), fields.item().ok()?)
            }
            Code::Request(Subject::Trees) => (root(&mut fields.list().ok()?).ok()?.0, B256::ZERO),
            _ => return None,
        };
        Some(head(&account) ^ head(&first))
    }
}

/// A tree is its account's key, which is empty for the tree of accounts.
pub(crate) fn put_tree(tree: Tree, out: &mut Vec<u8>) {
    tree.account().as_ref().map_or(&[][..], B256::as_slice).encode(out);
}

pub(crate) fn tree(fields: &mut Reader) -> Result<Tree, Malformed> {
    match fields.string()? {
        [] => Ok(Tree::Accounts),
        key => Ok(Tree::Storage(B256::try_from(key).map_err(|_| Malformed)?)),
    }
}

pub(crate) fn put_name(name: &NodeName, out: &mut Vec<u8>) {
    put_list(out, |out| {
        put_tree(name.tree, out);
        name.path.to_compact().as_slice().encode(out);
        name.hash.encode(out);
    });
}

pub(crate) fn name(list: &mut Reader) -> Result<NodeName, Malformed> {
    let mut fields = list.list()?;
    let tree = tree(&mut fields)?;
    let (path, false) = Path::ROOT.join_compact(fields.string()?)? else { return Err(Malformed) };
    let hash = fields.item()?;
    fields.finish(NodeName { tree, path, hash })
}

pub(crate) fn put_root((account, root): &(B256, B256), out: &mut Vec<u8>) {
    put_list(out, |out| {
        account.encode(out);
        root.encode(out);
    });
}

pub(crate) fn root(list: &mut Reader) -> Result<(B256, B256), Malformed> {
    let mut fields = list.list()?;
    let pair = (fields.item()?, fields.item()?);
    fields.finish(pair)
}
