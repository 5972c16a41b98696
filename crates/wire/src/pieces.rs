//! The fields of the requests that name what they want by its hash.

use alloy_primitives::B256;
use alloy_rlp::Encodable;
use larkspur_chain::rlp::put_list;
use larkspur_trie::{NodeName, Path, Tree};

use crate::Malformed;
use crate::reader::Reader;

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

pub(crate) fn path(fields: &mut Reader) -> Result<Path, Malformed> {
    let (path, is_leaf) = Path::ROOT.join_compact(fields.string()?)?;
    if is_leaf { Err(Malformed) } else { Ok(path) }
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
    let path = path(&mut fields)?;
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
