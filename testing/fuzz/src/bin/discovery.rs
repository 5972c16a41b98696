//! Discovery's packets. An edited one is never taken. Anyone can open a session, though, so the record
//! in a handshake and the messages after it are anything at all. So are the lists of records that peers send.

#![no_main]

use std::net::SocketAddr;
use std::time::Duration;

use alloy_rlp::Encodable;
use arbitrary::Arbitrary;
use larkspur_chain::SecretKey;
use larkspur_fuzz::{Edit, Item, edited};
use larkspur_net::discv5::{Header, Kind, Message, Protocol, handshake};
use larkspur_net::{RecordList, record};

const NOW: Duration = Duration::ZERO;

#[derive(Arbitrary, Debug)]
enum Input {
    /// What a packet has under its mask, after the name of the protocol.
    Header(Vec<u8>),
    Session(Session),
    /// A list of records from a peer's connection.
    Exchange(Vec<Item>),
    /// One that has a true record, as text, after these edits.
    ExchangedRecord(Vec<Edit>),
}

#[derive(Arbitrary, Debug)]
struct Session {
    record_edits: Vec<Edit>,
    packet_edits: Vec<Edit>,
    /// The type and the fields of each.
    messages: Vec<(u8, Vec<Item>)>,
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let [ours, theirs] = [1, 2].map(|byte| SecretKey::from_secret_bytes([byte; 32]).unwrap());
    let addr = SocketAddr::from(([10, 0, 0, 1], 1));
    let (our_record, their_record) = (record(&ours, addr), record(&theirs, addr));
    let (local, sender) = (our_record.node_id(), their_record.node_id());
    let mut node = Protocol::<()>::new(ours, our_record);
    let ordinary = |n| Header { iv: [0; 16], nonce: [n; 12], kind: Kind::Message { sender } };

    let session = match input {
        Input::Session(session) => session,
        Input::Exchange(fields) => {
            let list = RecordList::decode(&Item::List(fields).encode());
            return assert!(list.is_none_or(|list| list.records().count() <= 7));
        }
        Input::ExchangedRecord(edits) => {
            let text = edited(their_record.to_base64().as_bytes(), &edits);
            let fields: [&dyn Encodable; 2] = [&false, &vec![text.as_slice()]];
            let mut payload = Vec::new();
            alloy_rlp::encode_list::<_, dyn Encodable>(&fields, &mut payload);
            let records = RecordList::decode(&payload).map(|list| list.records().collect());
            let records: Vec<_> = records.unwrap_or_default();
            assert!(records.iter().all(|record| *record == their_record));
            return assert!(!edits.is_empty() || records.len() == 1);
        }
        Input::Header(bytes) => {
            // The mask is a stream, so a long header shows all of it.
            let kind = Kind::Handshake {
                sender,
                signature: [0; 64],
                ephemeral: [0; 33],
                record: vec![0; 1200],
            };
            let long = Header { kind, ..ordinary(0) };
            let mask = long.packet(&local, &[]).into_iter().zip(long.plain()).map(|(a, b)| a ^ b);
            let plain = [&long.plain()[..24], &bytes].concat();
            let packet: Vec<_> = plain.iter().zip(mask).map(|(a, b)| a ^ b).collect();
            if let Some((header, sealed)) = Header::decode(&local, &packet) {
                assert_eq!(header.packet(&local, sealed), packet);
            }
            assert!(!node.receive(NOW, addr, &packet) && node.poll_event().is_none());
            // Whoever is named as the sender gets no more bytes than were sent.
            return assert!(
                node.poll_packet().is_none_or(|(_, answer)| answer.len() <= packet.len())
            );
        }
    };

    node.receive(NOW, addr, &ordinary(0).packet(&local, &[0; 20]));
    let (challenge, _) = Header::decode(&sender, &node.poll_packet().unwrap().1).unwrap();
    let real_record = alloy_rlp::encode(their_record);
    let record = edited(&real_record, &session.record_edits);
    let is_real_record = record == real_record;
    let (keys, kind) =
        handshake(&challenge, &ours.public_key(), (sender, &theirs), &theirs, record);
    let real = keys.packet(&local, &Header { kind, ..ordinary(0) }, &[]);
    let packet = edited(&real, &session.packet_edits);
    node.receive(NOW, addr, &packet);
    assert_eq!(node.poll_event().is_some(), is_real_record && packet == real);

    for (n, (kind, fields)) in (1..=u8::MAX).zip(session.messages) {
        let bytes = [vec![kind % 8], Item::List(fields).encode()].concat();
        if let Some(message) = Message::decode(&bytes) {
            assert_eq!(Message::decode(&message.encode()), Some(message));
        }
        assert!(!node.receive(NOW, addr, &keys.packet(&local, &ordinary(n), &bytes)));
    }
    assert!(node.requests() == 0 && node.entries() <= 3);
});
