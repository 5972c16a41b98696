//! The RLPx handshake, from both sides. An edited packet is refused. Anyone can encrypt to a node's
//! key, though, so the body of an authentic packet is anything at all.

#![no_main]

use arbitrary::Arbitrary;
use larkspur_chain::SecretKey;
use larkspur_fuzz::{Edit, Item, edited};
use larkspur_net::rlpx::{Initiator, accept, packet, packet_bytes};

#[derive(Arbitrary, Debug)]
enum Input {
    EditedAuth(Vec<Edit>),
    EditedAck(Vec<Edit>),
    /// A packet that decrypts to this.
    Body(Item),
    /// A packet that decrypts to real fields with these edits. Chance finds no point on the curve.
    Fields {
        auth: bool,
        edits: Vec<Edit>,
    },
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let key = SecretKey::from_secret_bytes([1; 32]).unwrap();
    let dialler = Initiator::new(&key, &key.public_key());
    let body = match input {
        Input::EditedAuth(edits) => {
            let auth = edited(dialler.auth(), &edits);
            return assert_eq!(accept(&key, &auth).is_ok(), auth == dialler.auth());
        }
        Input::EditedAck(edits) => {
            let real = accept(&key, dialler.auth()).unwrap().ack;
            let ack = edited(&real, &edits);
            return assert_eq!(dialler.finish(&ack).is_ok(), ack == real);
        }
        Input::Body(item) => item.encode(),
        Input::Fields { auth, edits } => {
            let point = key.public_key().serialize_uncompressed()[1..].to_vec();
            let signature = Item::String([&point[..], &[1]].concat());
            let rest = [Item::String(point), Item::Key(7), Item::Number(4)];
            let fields = auth.then_some(signature).into_iter().chain(rest);
            edited(&Item::List(fields.collect()).encode(), &edits)
        }
    };
    let sealed = packet(&key.public_key(), &body);
    if packet_bytes([sealed[0], sealed[1]]) == Ok(sealed.len()) {
        let _ = accept(&key, &sealed);
        let _ = dialler.finish(&sealed);
    }
});
