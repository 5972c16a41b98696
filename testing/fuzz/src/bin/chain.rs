//! Blocks, headers and network files. A block or header has one encoding, and no edit of a signed
//! header makes another header trusted.

#![no_main]

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use larkspur_chain::{Block, Genesis, Header, Network, SecretKey, SignedHeader, address_of};
use larkspur_fuzz::{Edit, Item, edited};

#[derive(Arbitrary, Debug)]
enum Input {
    Encoding(Item),
    Header(Vec<Edit>),
    NetworkFile(Vec<Edit>),
}

static SIGNED: LazyLock<(Network, SignedHeader)> = LazyLock::new(|| {
    let keys = [1, 2, 3, 4].map(|byte| SecretKey::from_secret_bytes([byte; 32]).unwrap());
    let mut network = Network::parse("id = 7\nroot_interval = '2s'\nretained_roots = 9").unwrap();
    network.validators = keys.iter().map(address_of).collect();
    network.genesis = Some(Genesis::new(7, 1, Default::default()));
    let header = Header { network: 7, genesis: network.genesis_hash(), ..Header::default() };
    let handover =
        SignedHeader::unsigned(header, network.validators[1..].to_vec()).signed_by(&keys[..3]);
    (network, handover)
});

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (network, signed) = &*SIGNED;
    match input {
        Input::Encoding(item) => {
            let bytes = item.encode();
            if let Ok(block) = Block::decode(&bytes) {
                assert_eq!(block.encode(), bytes);
            }
            check_header(&bytes);
        }
        Input::Header(edits) => check_header(&edited(&alloy_rlp::encode(signed), &edits)),
        Input::NetworkFile(edits) => {
            let text = edited(network.to_toml().as_bytes(), &edits);
            if let Ok(network) = Network::parse(&String::from_utf8_lossy(&text)) {
                assert_eq!(Network::parse(&network.to_toml()).unwrap(), network);
            }
        }
    }
});

fn check_header(bytes: &[u8]) {
    let (network, real) = &*SIGNED;
    let Ok(signed) = alloy_rlp::decode_exact::<SignedHeader>(bytes) else { return };
    assert_eq!(alloy_rlp::encode(&signed), bytes);
    if let Ok(trusted) = network.trust(signed) {
        assert_eq!(*trusted, real.header);
        assert_eq!(trusted.signed().next_validators, real.next_validators);
    }
}
