//! A gang does what its strategy says. That nodes withstand it is the search's to show.

use super::*;
use crate::Behaviour;
use crate::fixture::{chain, questions};

const MEMBERS: usize = 4;

fn gang(strategy: &str) -> Gang {
    Gang::new(strategy.parse().unwrap(), MEMBERS, 0)
}

fn members_due(gang: &mut Gang, at_ms: u32) -> Vec<Member> {
    gang.due(millis(at_ms)).into_iter().map(|(member, ..)| member).collect()
}

#[test]
fn a_strategy_reads_back_as_it_was_printed() {
    let rng = &mut SeededRng::seed_from_u64(0);
    let mut strategy = Strategy::of_the_lab();
    for _ in 0..2_000 {
        assert_eq!(strategy.to_string().parse::<Strategy>().as_ref(), Ok(&strategy));
        strategy.mutate(&Strategy::draw(rng), rng);
        strategy.freeload(rng);
    }
    let error = "rules = [{ wait = 5 }]".parse::<Strategy>().unwrap_err();
    assert!(error.to_string().contains("unknown field `wait`"), "{error}");
}

#[test]
fn every_kind_of_request_can_be_answered_whole_or_short_or_refused() {
    let chain = chain();
    let replica = chain.replica(Behaviour::Gang);
    for asked in questions(&chain) {
        let answer = |strategy| {
            let mut gang = gang(strategy);
            gang.ask(0, &asked, replica, Duration::ZERO);
            let Some((_, _, Act::Send(raw))) = gang.due(Duration::ZERO).pop() else { panic!() };
            Response::decode(&raw).unwrap()
        };
        let (whole, short) = (answer(""), answer("rules = [{ answer = { percent = 10 } }]"));
        assert_eq!(whole, replica.answer(&asked.request, asked.encoding));
        assert!(!short.is_refusal() && short.bytes() < whole.bytes(), "{asked:?}");
        assert!(answer("rules = [{ answer = 'refuse' }]").is_refusal());
        assert!(same_work(&asked.request, &first_item(&asked.request)));
    }
}

#[test]
fn members_pass_one_piece_of_work_along_and_let_go_of_it_together() {
    let chain = chain();
    let replica = chain.replica(Behaviour::Gang);
    let block = |first| Asked {
        request: Request::GetBlocks { first, count: 1, bytes: 1 },
        ..questions(&chain).remove(0)
    };
    let mut gang = gang("rules = [{ holding = [0, 0], wait_ms = 9000, until = { repeats = 3 } }]");
    gang.ask(0, &block(2), replica, millis(0));
    gang.ask(1, &block(2), replica, millis(100));
    gang.ask(3, &block(4), replica, millis(150));
    gang.overhear(&block(2).request, Asking::Partner(0), replica, millis(200));
    assert_eq!(members_due(&mut gang, 250), [3]);
    gang.ask(2, &block(2), replica, millis(300));
    assert_eq!(members_due(&mut gang, 300), [0, 1, 2]);
    assert_eq!(gang.next_due(), None);
}

#[test]
fn an_answer_can_wait_for_silence_or_for_an_honest_peer_to_be_asked() {
    let chain = chain();
    let (replica, asked) = (chain.replica(Behaviour::Gang), questions(&chain));
    let due_after = |until: &str, overheard: &Asked| {
        let strategy = format!("rules = [{{ wait_ms = 9000, until = {{ {until} = 50 }} }}]");
        let mut gang = gang(&strategy);
        gang.ask(0, &asked[0], replica, millis(0));
        gang.overhear(&overheard.request, Asking::Honest, replica, millis(40));
        gang.next_due().unwrap().as_millis()
    };
    assert_eq!(due_after("quiet_ms", &asked[1]), 90);
    assert_eq!(due_after("escaped_ms", &asked[0]), 90);
    assert_eq!(due_after("escaped_ms", &asked[1]), 9000);
}

#[test]
fn a_claim_to_old_roots_comes_with_a_header_and_is_made_once() {
    let chain = chain();
    let replica = chain.replica(Behaviour::Gang);
    let mut gang = gang(
        "claims = [{ when = { members = [50, 99] }, roots = [{ oldest = 0 }, { oldest = 1 }] }]",
    );
    let mut news = |member| gang.announce(member, &(2..=5), replica, Duration::ZERO);
    let header = |number: usize| Gossip::Headers(vec![chain.headers[number].signed().clone()]);
    let holding =
        |roots| Gossip::Holding { roots: Some(roots), blocks: Some(2..=5), state_bytes: None };
    assert_eq!(news(1), [header(5), holding(2..=5)]);
    assert_eq!(news(2), [header(5), header(3), holding(2..=3)]);
    assert_eq!(news(2), []);
}

#[test]
fn news_can_be_late_and_come_with_claims_of_unknown_validators() {
    let chain = chain();
    let replica = chain.replica(Behaviour::Gang);
    let mut gang = gang("claims = [{ late_roots = 2, noise = [1000, 7] }]");
    let mut news = |at_ms| gang.announce(0, &(2..=5), replica, millis(at_ms));
    let [header, holding, Gossip::Headers(noise)] = &news(0)[..] else { panic!() };
    assert_eq!(*header, Gossip::Headers(vec![chain.headers[3].signed().clone()]));
    assert!(matches!(holding, Gossip::Holding { roots, .. } if *roots == Some(2..=3)));
    assert_eq!(noise[0].signatures.len(), 7);
    assert_eq!([news(999).len(), news(1000).len()], [0, 1]);
}
