//! `larkspur sign`: adds validators' signatures to a block file, or to a header alone.

use alloy_primitives::{Bytes, hex};
use anyhow::{Context, Result};
use larkspur_chain::{SecretKey, SignedHeader, address_of};
use larkspur_validator::{BlockFile, add_signatures, decode_header};

use crate::block::{print_block, read_json};
use crate::signed::Signers;

#[derive(clap::Args)]
#[command(mut_arg("keys", |keys| keys.required(true)))]
pub(crate) struct Args {
    /// A block file, as `block` or another validator's `sign` printed it, or - for standard input.
    /// Or a header alone, as 0x and hex. The result is printed in the same form
    #[arg(value_name = "BLOCK")]
    input: String,

    #[command(flatten)]
    signing: crate::signed::Args,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let signers = args.signing.read()?;
    if args.input.starts_with("0x") {
        let header = decode_header(&hex::decode(&args.input).context("the header is not in hex")?)?;
        let keys = record(signers, &header)?;
        let signed = alloy_rlp::encode(add_signatures(header, &keys));
        return crate::print(format!("{}\n", Bytes::from(signed)));
    }
    let file: BlockFile = read_json(args.input.as_ref())?;
    let keys = record(signers, &file.checked_header()?)?;
    print_block(&file.sign(&keys)?)
}

/// Records the header for the `signers`, and shows what each signs.
fn record(signers: Signers<'_>, signed: &SignedHeader) -> Result<Vec<SecretKey>> {
    let header = signed.header;
    let keys = signers.record(&header)?;
    for key in &keys {
        note!(
            "signed header {} of network {} (genesis {}), with root {}, as {}",
            header.number,
            header.network,
            header.genesis,
            header.root,
            address_of(key)
        );
    }
    if header.is_handover() {
        note!("it hands over to these validators: {:?}", signed.next_validators);
    }
    Ok(keys)
}
