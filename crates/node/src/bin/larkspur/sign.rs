//! `larkspur sign`: adds validators' signatures to a block file, or to a header alone.

use alloy_primitives::{Bytes, hex};
use anyhow::{Context, Result};
use larkspur::signing::Signers;
use larkspur_chain::SignedHeader;
use larkspur_validator::{BlockFile, decode_header};

use crate::block::{print_block, read_json};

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
    let (signers, consent) = (args.signing.read()?, args.signing.consent());
    if args.input.starts_with("0x") {
        let header = decode_header(&hex::decode(&args.input).context("the header is not in hex")?)?;
        let signed = signers.sign(header, consent)?;
        show(&signers, &signed);
        return crate::print(format!("{}\n", Bytes::from(alloy_rlp::encode(signed))));
    }
    let file: BlockFile = read_json(args.input.as_ref())?;
    let file = signers.sign_block(file, consent)?;
    show(&signers, &decode_header(&file.header)?);
    print_block(&file)
}

/// Shows what each of the `signers` has signed.
fn show(signers: &Signers, signed: &SignedHeader) {
    let header = signed.header;
    for address in signers.addresses() {
        note!(
            "signed header {} of network {} (genesis {}), with root {}, as {address}",
            header.number,
            header.network,
            header.genesis,
            header.root,
        );
    }
    if header.is_handover() {
        note!("it hands over to these validators: {:?}", signed.next_validators);
    }
}
