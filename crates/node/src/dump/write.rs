//! Writes a state as go-ethereum's dump by lines, as far as hashed keys allow.
//!
//! A node knows no addresses and no slot numbers. So an account has `key` and no `address`, as in
//! geth's own dumps, and its slots are under `hashedStorage`.

use std::collections::HashSet;
use std::io::Write;

use alloy_primitives::{B256, hex};
use larkspur_store::{Cursor, Reader};
use larkspur_trie::{Account, EMPTY_CODE, EMPTY_ROOT, Tree};

use super::Error;

/// Code is written with the first account that has it. Past this many blobs (about 70 MB of
/// hashes) the writer forgets which it has written, and some go twice.
const REMEMBERED_CODES: usize = 1_000_000;

/// Writes the newest root that `reader` holds, and all that is under it.
pub fn export(reader: &Reader, mut out: impl Write) -> Result<(), Error> {
    let (header, view) = reader.latest().ok_or(Error::NoRoot)?;
    writeln!(out, r#"{{"root":"{}"}}"#, header.root)?;
    let mut writer = Writer { reader, storage: view.cursor(), written: HashSet::new(), out };
    each_leaf(&mut view.cursor(), Tree::Accounts, |key, slim| writer.account(key, slim))?;
    Ok(writer.out.flush()?)
}

struct Writer<'a, W> {
    reader: &'a Reader,
    storage: Cursor<'a>,
    written: HashSet<B256>,
    out: W,
}

impl<W: Write> Writer<'_, W> {
    fn account(&mut self, key: &B256, slim: &[u8]) -> Result<(), Error> {
        let Account { nonce, balance, storage_root, code_hash } =
            Account::from_slim(slim).map_err(larkspur_store::Error::from)?;
        write!(self.out, r#"{{"key":"{key}","nonce":{nonce},"balance":"{balance}""#)?;
        if code_hash != EMPTY_CODE {
            write!(self.out, r#","codeHash":"{code_hash}""#)?;
            if self.written.len() == REMEMBERED_CODES {
                self.written.clear();
            }
            if self.written.insert(code_hash) {
                let code = self.reader.code(&code_hash)?.ok_or(Error::MissingCode(*key))?;
                write!(self.out, r#","code":"{code}""#)?;
            }
        }
        if storage_root != EMPTY_ROOT {
            write!(self.out, r#","root":"{storage_root}","hashedStorage":{{"#)?;
            let mut comma = "";
            each_leaf(&mut self.storage, Tree::Storage(*key), |slot, value| {
                write!(self.out, r#"{comma}"{slot}":"{}""#, hex::encode(value))?;
                comma = ",";
                Ok(())
            })?;
            write!(self.out, "}}")?;
        }
        Ok(writeln!(self.out, "}}")?)
    }
}

/// Visits a whole tree, up to the first failure.
fn each_leaf(
    cursor: &mut Cursor,
    tree: Tree,
    mut visit: impl FnMut(&B256, &[u8]) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut outcome = Ok(());
    cursor.scan(tree, &B256::ZERO, |key, value| {
        outcome = visit(key, value);
        outcome.is_ok()
    })?;
    outcome
}
