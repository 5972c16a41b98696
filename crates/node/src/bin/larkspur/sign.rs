//! `larkspur sign`: adds validators' signatures to a block file, or to a header alone.

use std::path::PathBuf;

use alloy_primitives::{Bytes, hex};
use anyhow::{Context, Result, ensure};
use larkspur_chain::{SecretKey, SignedHeader, Untrusted, address_of, validators_hash};

use crate::block::{BlockFile, read_json};
use crate::signed::GivenUp;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A block file, as `block` or another validator's `sign` printed it, or - for standard input.
    /// Or a header alone, as 0x and hex. The result is printed in the same form
    #[arg(value_name = "BLOCK")]
    input: String,

    /// A file with the validator's key, as 64 hex digits; may be repeated
    #[arg(long = "key", value_name = "FILE", required = true)]
    keys: Vec<PathBuf>,

    #[command(flatten)]
    given_up: GivenUp,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let keys = args.keys.iter().map(|path| crate::key::read(path)).collect::<Result<Vec<_>>>()?;
    if args.input.starts_with("0x") {
        let header = decode(&hex::decode(&args.input).context("the header is not in hex")?)?;
        crate::signed::record(&header.header, &args.keys, &args.given_up)?;
        let signed = keys.into_iter().fold(header, sign);
        return crate::print(format!("{}\n", Bytes::from(alloy_rlp::encode(signed))));
    }
    let BlockFile { header, block, chunk_signatures } = read_json(args.input.as_ref())?;
    let signed = decode(&header)?;
    let is_its_block = signed.header == signed.header.with_block(&block);
    ensure!(is_its_block, "the block is not the one that the header names");
    crate::signed::record(&signed.header, &args.keys, &args.given_up)?;
    let signed = keys.iter().copied().fold(signed, sign);
    let file = BlockFile { chunk_signatures, ..BlockFile::new(&signed, block) };
    file.sign_chunks(&signed.header, &keys).print()
}

fn sign(mut signed: SignedHeader, key: SecretKey) -> SignedHeader {
    let header = signed.header;
    // Signing is deterministic, and a header that one validator has signed twice is not trusted.
    let ours = SignedHeader::sign(header, &[key]).signatures;
    signed.signatures.retain(|signature| !ours.contains(signature));
    signed.signatures.extend(ours);
    note!(
        "signed header {} of network {} (genesis {}), with root {}, as {}",
        header.number,
        header.network,
        header.genesis,
        header.root,
        address_of(&key)
    );
    if header.is_handover() {
        note!("it hands over to these validators: {:?}", signed.next_validators);
    }
    signed
}

fn decode(rlp: &[u8]) -> Result<SignedHeader> {
    let signed: SignedHeader = alloy_rlp::decode_exact(rlp).context("that is no header")?;
    // The list is what the signer is shown, and only the hash is signed.
    let listed = validators_hash(&signed.next_validators) == signed.header.next_validators;
    ensure!(listed, Untrusted::BadNextValidators);
    Ok(signed)
}
