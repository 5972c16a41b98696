//! `larkspur sign`: adds one validator's signature to a header.

use std::fs;
use std::path::PathBuf;

use alloy_primitives::{Bytes, hex};
use anyhow::{Context, Result, ensure};
use larkspur_chain::{SecretKey, SignedHeader, Untrusted, address_of, validators_hash};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The header in hex, as `init` or another validator's `sign` printed it
    #[arg(value_parser = parse_header)]
    header: SignedHeader,

    /// A file with the validator's key, as 64 hex digits
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

pub(crate) fn main(args: &Args) -> Result<()> {
    let context = || format!("cannot read a key from {}", args.key.display());
    let text = fs::read_to_string(&args.key).with_context(context)?;
    let key: SecretKey = text.trim().trim_start_matches("0x").parse().with_context(context)?;

    let mut signed = args.header.clone();
    let header = signed.header;
    // Signing is deterministic, and a header that one validator has signed twice is not trusted.
    let ours = SignedHeader::sign(header, &[key]).signatures;
    signed.signatures.retain(|signature| !ours.contains(signature));
    signed.signatures.extend(ours);
    eprintln!(
        "signed header {} of network {} (genesis {}), with root {}, as {}",
        header.number,
        header.network,
        header.genesis,
        header.root,
        address_of(&key)
    );
    if header.is_handover() {
        eprintln!("it hands over to these validators: {:?}", signed.next_validators);
    }
    crate::print(format!("{}\n", Bytes::from(alloy_rlp::encode(signed))))
}

fn parse_header(text: &str) -> Result<SignedHeader> {
    let signed: SignedHeader = alloy_rlp::decode_exact(hex::decode(text)?)?;
    // The list is what the signer is shown, and only the hash is signed.
    let listed = validators_hash(&signed.next_validators) == signed.header.next_validators;
    ensure!(listed, Untrusted::BadNextValidators);
    Ok(signed)
}
