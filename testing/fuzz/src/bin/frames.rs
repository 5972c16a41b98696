//! RLPx frames, in each framing, and the messages of the base protocol and of eth inside them.
//!
//! Anyone can complete a handshake, so the data in an authentic frame is anything at all. Someone
//! on the path can edit the frames too, and then only a prefix of what was sent may arrive.

#![no_main]

use arbitrary::Arbitrary;
use larkspur_chain::SecretKey;
use larkspur_fuzz::{Edit, Item, edited};
use larkspur_net::rlpx::{DisconnectReason, Frame, Framing, Hello, Initiator, Layout, accept};
use larkspur_wire::{MAX_MESSAGE_BYTES, Protocol, eth};

#[derive(Arbitrary, Debug)]
struct Input {
    /// Which framing the Hellos agreed on, or that they have not come yet.
    framing: u8,
    on_the_path: Vec<Edit>,
    sent: Sent,
}

#[derive(Arbitrary, Debug)]
enum Sent {
    /// Ids and payloads, framed as they should be.
    Messages(Vec<(u8, Item)>),
    /// A real Hello with these edits.
    Hello(Vec<Edit>),
    /// The data of one frame, which reaches the decompressor as it is.
    Data(Vec<u8>),
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let key = SecretKey::from_secret_bytes([1; 32]).unwrap();
    let ours = Hello::new(key.public_key(), &[Protocol::Eth, Protocol::Lark, Protocol::Snap]);
    let dialler = Initiator::new(&key, &ours.key);
    let listener = accept(&key, dialler.auth()).unwrap();
    let (mut sealer, mut opener) = (dialler.finish(&listener.ack).unwrap().0, listener.opener);
    let framing =
        [Framing::Plain, Framing::Snappy, Framing::Gcm].get(usize::from(input.framing % 4));
    if let Some(&framing) = framing {
        sealer.switch(framing);
        opener.switch(framing);
    }

    let mut stream = Vec::new();
    let sent = match &input.sent {
        Sent::Messages(messages) => {
            messages.iter().map(|(id, item)| (*id, item.encode())).collect()
        }
        Sent::Hello(edits) => vec![(0, edited(&ours.encode(), edits))],
        Sent::Data(data) => {
            sealer.seal_frame(data, &mut stream);
            if let Ok(Some(frame)) = opener.open(&mut &stream[..]) {
                read(frame, &ours);
            }
            return;
        }
    };
    sent.iter().for_each(|(id, payload)| sealer.seal(*id, payload, &mut stream));

    let received = edited(&stream, &input.on_the_path);
    let (rest, mut sent) = (&mut &received[..], sent.into_iter());
    while let Ok(Some(frame)) = opener.open(rest) {
        assert_eq!(Some((frame.id, frame.payload.to_vec())), sent.next());
        read(frame, &ours);
    }
    // Before the Hellos, a long message is refused.
    assert!(received != stream || framing.is_none() || sent.next().is_none());
});

fn read(frame: Frame, ours: &Hello) {
    assert!(frame.payload.len() <= MAX_MESSAGE_BYTES);
    DisconnectReason::decode(&frame.payload);
    let theirs = Hello::decode(&frame.payload);
    if let Ok(theirs) = &theirs {
        assert_eq!(Hello::decode(&theirs.encode()).as_ref(), Ok(theirs));
    }
    let (layout, id) = (Layout::agree(ours, theirs.as_ref().unwrap_or(ours)), frame.id);
    let Ok(Some(raw)) = layout.raw(frame) else { return };
    assert_eq!(layout.id(&raw), Some(id));
    for version in eth::VERSIONS {
        let _ = eth::answer(&raw, version, &eth::Headers::default());
        if let Ok(status) = eth::Status::decode(&raw) {
            assert_eq!(eth::Status::decode(&status.encode(version)), Ok(status));
        }
    }
}
