//! Clients' shares of the source's quota, in virtual time.

use std::time::Duration;

use larkspur_gateway::answers::Shares;

const TICK: Duration = Duration::from_millis(10);

/// How many calls a flooding client gets in these `seconds`, and how many of a second client's one call a second.
fn calls_in(shares: &mut Shares<&str>, seconds: std::ops::Range<u32>) -> (u32, u32) {
    let (mut flood, mut modest, mut is_waiting) = (0, 0, false);
    for tick in seconds.start * 100..seconds.end * 100 {
        while flood < 1_000_000 && shares.take("flood", TICK * tick).is_ok() {
            flood += 1;
        }
        is_waiting |= tick % 100 == 0;
        if is_waiting && shares.take("modest", TICK * tick).is_ok() {
            is_waiting = false;
            modest += 1;
        }
    }
    (flood, modest)
}

#[test]
fn a_flood_gets_its_share_of_the_stated_rate_and_leaves_another_client_every_call() {
    let (flood, modest) = calls_in(&mut Shares::new(Some(10.0)), 0..60);
    assert!((290..=320).contains(&flood), "{flood}");
    assert_eq!(modest, 60);
}

#[test]
fn many_clients_together_keep_to_the_stated_rate() {
    let mut shares = Shares::new(Some(10.0));
    let calls = (0..1_000).filter(|tick| shares.take(*tick, TICK * *tick).is_ok()).count();
    assert!((100..=111).contains(&calls), "{calls}");
}

#[test]
fn a_pause_halves_the_rate_that_the_source_took_and_that_recovers() {
    let mut shares = Shares::new(None);
    assert!((0..40).all(|tick| shares.take("flood", TICK * tick).is_ok()));
    shares.note_pause(TICK * 40, Duration::from_secs(1));
    let (flood, modest) = calls_in(&mut shares, 2..12);
    assert!(flood + modest < 200 && modest == 10, "{flood} and {modest}");
    assert!(calls_in(&mut shares, 200..201).0 > 1_000);
}
