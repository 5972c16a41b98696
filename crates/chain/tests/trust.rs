//! Which network files are accepted, and which headers they make trusted.

use std::time::Duration;

use alloy_primitives::{B256, U256, keccak256, uint};
use larkspur_chain::{
    Epoch, Genesis, Header, MAX_VALIDATORS, Network, SecretKey, Signature, SignedHeader,
    TrustedHeader, Untrusted, address_of,
};

const HEADER: Header = Header {
    network: 7,
    number: 1,
    parent: B256::repeat_byte(1),
    timestamp_ms: 2000,
    root: B256::repeat_byte(2),
    block_hash: B256::repeat_byte(3),
    block_bytes: 3,
    genesis: B256::ZERO,
    epoch: 0,
    handover: B256::ZERO,
    next_validators: B256::ZERO,
};

fn keys(count: u8) -> Vec<SecretKey> {
    (1..=count).map(|byte| SecretKey::from_secret_bytes([byte; 32]).unwrap()).collect()
}

fn network(validators: u8) -> Network {
    let mut network = Network::parse("id = 7\nroot_interval = '2s'\nretained_roots = 128").unwrap();
    network.validators = keys(validators).iter().map(address_of).collect();
    network
}

#[test]
fn a_header_is_trusted_only_with_more_than_two_thirds_of_the_validators() {
    for (validators, needed) in [(1, 1), (2, 2), (3, 3), (4, 3), (6, 5), (7, 5)] {
        let trust = |signers| network(validators).trust(SignedHeader::sign(HEADER, &keys(signers)));
        let trusted = trust(needed).unwrap();
        assert_eq!((*trusted, trusted.hash()), (HEADER, HEADER.hash()));
        assert!(matches!(trust(needed - 1), Err(Untrusted::TooFewSignatures { .. })));
    }
}

#[test]
fn a_network_without_validators_trusts_no_header() {
    assert!(network(0).trust(SignedHeader::sign(HEADER, &[])).is_err());
    assert!(network(0).trust(SignedHeader::sign(HEADER, &keys(1))).is_err());
}

#[test]
fn a_validator_whom_a_program_has_named_twice_counts_once() {
    let mut network = network(1);
    network.validators.push(network.validators[0]);
    assert!(network.check().is_err());
    let signed = SignedHeader::sign(HEADER, &keys(1));
    assert!(
        network.trust(SignedHeader { signatures: signed.signatures.repeat(2), ..signed }).is_err()
    );
}

#[test]
fn a_validator_counts_once_however_its_signature_is_spelled() {
    const ORDER: U256 =
        uint!(0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141_U256);
    let two = SignedHeader::sign(HEADER, &keys(2));
    let mut mirrored = two.signatures[0];
    let s = ORDER - U256::from_be_slice(&mirrored[32..64]);
    mirrored[32..64].copy_from_slice(&s.to_be_bytes::<32>());
    mirrored[64] ^= 1;
    for third in [two.signatures[0], mirrored] {
        let mut signed = two.clone();
        signed.signatures.push(third);
        assert_eq!(network(4).trust(signed), Err(Untrusted::BadSignature));
    }
}

#[test]
fn signatures_of_strangers_and_of_nobody_are_refused() {
    let signed = SignedHeader::sign(HEADER, &keys(5)[2..]);
    assert_eq!(network(4).trust(signed), Err(Untrusted::BadSignature));
    for byte in [0, 1, 0xff] {
        let signatures = vec![Signature::repeat_byte(byte)];
        let signed = SignedHeader { header: HEADER, signatures, next_validators: Vec::new() };
        assert_eq!(network(1).trust(signed), Err(Untrusted::BadSignature));
    }
}

#[test]
fn the_signatures_cover_every_field() {
    let signatures = SignedHeader::sign(HEADER, &keys(1)).signatures;
    for header in [
        Header { number: 2, ..HEADER },
        Header { parent: B256::ZERO, ..HEADER },
        Header { timestamp_ms: 2001, ..HEADER },
        Header { root: B256::ZERO, ..HEADER },
        Header { block_hash: B256::ZERO, ..HEADER },
        Header { block_bytes: 4, ..HEADER },
    ] {
        let signed =
            SignedHeader { header, signatures: signatures.clone(), next_validators: Vec::new() };
        assert_eq!(network(1).trust(signed), Err(Untrusted::BadSignature));
    }
}

#[test]
fn a_header_of_another_network_is_refused_even_from_the_same_validators() {
    let signed = SignedHeader::sign(Header { network: 8, ..HEADER }, &keys(1));
    assert_eq!(network(1).trust(signed), Err(Untrusted::OtherNetwork(8)));
}

#[test]
fn a_header_from_before_a_reset_is_refused_although_the_id_state_and_validators_are_the_same() {
    let [before, after] = [1000, 2000].map(|time| Genesis::new(7, time, HEADER.root));
    let network = Network { genesis: Some(after), ..network(1) };
    let mut signed = SignedHeader::sign(Header { genesis: before.hash, ..HEADER }, &keys(1));
    assert_eq!(network.trust(signed.clone()), Err(Untrusted::OtherGenesis(before.hash)));
    signed.header.genesis = after.hash;
    assert_eq!(network.trust(signed), Err(Untrusted::BadSignature));
}

#[test]
fn a_handover_is_trusted_only_with_the_distinct_validators_that_it_names() {
    let [a, b] = network(2).validators[..] else { panic!() };
    let handover = |next| SignedHeader::unsigned(HEADER, next).signed_by(&keys(1));
    assert!(network(1).trust(handover(vec![a, b])).unwrap().is_handover());
    for (named, sent) in
        [(vec![a], vec![b]), (vec![a], vec![]), (vec![], vec![a]), (vec![a, a], vec![a, a])]
    {
        let signed = SignedHeader { next_validators: sent, ..handover(named) };
        assert_eq!(network(1).trust(signed), Err(Untrusted::BadNextValidators));
    }
}

#[test]
fn a_header_with_more_signatures_than_any_network_has_does_not_decode() {
    let decodes = |count| {
        let signed = SignedHeader {
            signatures: vec![Signature::ZERO; count],
            ..SignedHeader::sign(HEADER, &[])
        };
        alloy_rlp::decode_exact(alloy_rlp::encode(&signed)) == Ok(signed)
    };
    assert!(decodes(MAX_VALIDATORS) && !decodes(MAX_VALIDATORS + 1));
}

#[test]
fn a_vouched_header_keeps_its_hash_on_disk_and_convinces_no_peer() {
    let vouched = TrustedHeader::vouched(HEADER, B256::repeat_byte(9));
    let read: TrustedHeader = alloy_rlp::decode_exact(alloy_rlp::encode(&vouched)).unwrap();
    assert_eq!((*read, read.hash()), (HEADER, B256::repeat_byte(9)));
    assert!(network(1).trust(read.signed().clone()).is_err());
}

#[test]
fn a_network_file_reads_back_as_it_was_written() {
    let mut network = network(3);
    network.root_interval = Duration::from_millis(1250);
    network.trust_period = Some(Duration::from_secs(86_400));
    network.genesis = Some(Genesis::new(7, 1, B256::ZERO));
    network.epoch =
        Some(Epoch { number: 1, handover: HEADER.hash(), timestamp_ms: 2, restarted_from: None });
    network.bootnodes.extend(["enr:-abc".into(), "enode://abc@localhost:1".into()]);
    assert_eq!(Network::parse(&network.to_toml()).unwrap(), network);
}

#[test]
fn a_broken_network_file_is_refused_with_the_name_of_the_key() {
    let twice = format!("validators = ['{0}', '{0}']", address_of(&keys(1)[0]));
    for line in [
        "id = -1",
        "root_interval = '0s'",
        "root_interval = 'soon'",
        "retained_roots = 0",
        "validators = ['0x12']",
        &twice,
        "trust_period = '1s'",
        &format!("epoch = {{ number = 1, handover = '{}', timestamp_ms = 1 }}", B256::ZERO),
        "bootnodes = ['127.0.0.1']",
        "static_peers = ['localhost:30303']",
        "colour = 'blue'",
    ] {
        let key = line.split(' ').next().unwrap();
        let good = ["id = 7", "root_interval = '2s'", "retained_roots = 128"];
        let others = good.into_iter().filter(|other| !other.starts_with(key));
        let text = others.chain([line]).collect::<Vec<_>>().join("\n");
        let error = Network::parse(&text).unwrap_err().to_string();
        assert!(error.contains(key), "{line}: {error}");
    }
}

#[test]
fn a_child_follows_its_parent_and_names_its_own_block_and_no_other() {
    let parent = Header { next_validators: B256::repeat_byte(4), ..HEADER };
    let child = parent.child(3000, B256::repeat_byte(5), b"block");
    let expected = Header {
        number: 2,
        parent: parent.hash(),
        timestamp_ms: 3000,
        root: B256::repeat_byte(5),
        block_hash: keccak256("block"),
        block_bytes: 5,
        epoch: 1,
        handover: parent.hash(),
        ..HEADER
    };
    assert_eq!(child, expected);
    assert!(child.names_block(b"block") && !child.names_block(b"clock"));
    assert!(!Header { block_bytes: 6, ..child }.names_block(b"block"));
}

#[test]
fn headers_contradict_each_other_only_at_one_number_or_by_naming_another_parent() {
    let trusted = |header: Header| TrustedHeader::vouched(header, header.hash());
    let first = Header { number: 10, ..HEADER };
    let child = first.child(3000, B256::ZERO, &[]);
    let stranger = Header { parent: B256::ZERO, ..child };
    for (other, contradicts) in [
        (first, false),
        (Header { root: B256::ZERO, ..first }, true),
        (child, false),
        (stranger, true),
        (Header { number: 12, ..stranger }, false),
    ] {
        assert_eq!(trusted(first).contradicts(&trusted(other)), contradicts, "{other:?}");
        assert_eq!(trusted(other).contradicts(&trusted(first)), contradicts, "{other:?}");
    }
}

#[test]
fn a_trusted_header_says_whether_validators_signed_it_or_a_root_source_gave_it() {
    let signed = network(1).trust(SignedHeader::sign(HEADER, &keys(1))).unwrap();
    assert!(signed.is_signed() && !signed.is_from_root_source() && signed.source_json().is_none());
    let given = TrustedHeader::vouched_with(HEADER, B256::ZERO, Some("{}".into()));
    assert!(!given.is_signed() && given.is_from_root_source());
    assert_eq!(given.source_json().as_deref(), Some(&b"{}"[..]));
}

#[test]
fn a_forged_signature_is_a_lie() {
    assert!(network(1).trust(SignedHeader::sign(HEADER, &keys(2)[1..])).unwrap_err().is_lie());
}

#[test]
fn a_node_with_a_root_source_has_no_validators_and_no_trust_that_could_expire() {
    let epoch =
        Some(Epoch { number: 1, handover: HEADER.hash(), timestamp_ms: 2, restarted_from: None });
    let file = Network { trust_period: Some(Duration::from_secs(60)), epoch, ..network(1) };
    assert_eq!(file.without_validators(), network(0));
}

#[test]
fn a_restarted_network_trusts_only_its_new_validators_and_only_in_their_new_epoch() {
    let (old, new) = (&keys(2)[..1], &keys(2)[1..]);
    let network = network(1).restarted(&HEADER, vec![address_of(&new[0])], 5000);
    let first = network.child(&HEADER, 6000, B256::ZERO, &[]);
    let second = network.child(&first, 7000, B256::ZERO, &[]);
    for header in [first, second] {
        assert!(network.trust(SignedHeader::sign(header, new)).is_ok());
        assert!(network.trust(SignedHeader::sign(header, old)).is_err());
    }
    let in_the_old_epoch = HEADER.child(6000, B256::ZERO, &[]);
    assert!(network.trust(SignedHeader::sign(in_the_old_epoch, new)).is_err());
}

#[test]
fn the_first_validators_take_office_at_the_time_of_the_genesis() {
    let network = Network { genesis: Some(Genesis::new(7, 1000, HEADER.root)), ..network(1) };
    assert_eq!(network.epoch().timestamp_ms, 1000);
}
