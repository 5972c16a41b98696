//! Each behaviour does what its name says. That nodes withstand it is the simulator's to show.

use alloy_primitives::keccak256;
use larkspur_chain::Block;
use larkspur_trie::{Span, Tree};
use larkspur_wire::{Cells, Class, Have, Part};

use super::*;
use crate::fixture::{chain, questions, questions_by_hash};

const FAR_FROM_DONE: Victim =
    Victim { nearly_done: false, answered: 0, patience: Duration::from_secs(20) };

/// What was asked, the honest act, and what the liar planned.
struct Exchange {
    request: Request,
    honest: Act,
    plan: Plan,
}

impl Exchange {
    fn is_right(&self) -> bool {
        self.plan.acts == [self.honest.clone()]
    }

    fn response(&self) -> Response {
        let Some(Act::Send(raw)) = self.plan.acts.last() else { panic!("{:?}", self.plan) };
        Response::decode(raw).unwrap()
    }
}

/// A thousand exchanges with a peer, and its tally.
fn interview(behaviour: Behaviour, victim: Victim) -> (Vec<Exchange>, Vec<Misbehaviour>) {
    let (chain, mut liar) = (chain(), Liar::new(behaviour, 1, 10_000));
    let exchange = |asked: Asked| Exchange {
        honest: asked
            .reply(&chain.replica(Behaviour::Honest).answer(&asked.request, asked.encoding)),
        plan: liar.answer(&asked, victim, chain.replica(behaviour)),
        request: asked.request,
    };
    let exchanges = questions(&chain).into_iter().cycle().take(1000).map(exchange).collect();
    (exchanges, liar.tally().keys().copied().collect())
}

fn all(behaviour: Behaviour, holds: impl Fn(&Exchange) -> bool) -> Vec<Misbehaviour> {
    let (exchanges, misbehaviours) = interview(behaviour, FAR_FROM_DONE);
    exchanges.iter().for_each(|it| assert!(holds(it), "{:?} got {:?}", it.request, it.plan));
    misbehaviours
}

#[test]
fn a_slow_peer_is_right_after_seconds_and_a_silent_one_says_nothing() {
    all(Behaviour::Slow, |it| it.is_right() && it.plan.after >= Duration::from_secs(1));
    all(Behaviour::Silent, |it| it.plan.acts.is_empty());
}

#[test]
fn a_trickle_is_one_item_at_once() {
    let items = |response| match response {
        Response::AccountRange { accounts, slots, .. } => accounts.len() + slots.len(),
        Response::StorageRanges { slots, .. } => slots.len(),
        Response::ByteCodes(blobs)
        | Response::TrieNodes(blobs)
        | Response::TrieDiffs(blobs)
        | Response::AccessLists(blobs) => blobs.len(),
        Response::Blocks(blocks) => blocks.len(),
        Response::Chunks(reply) => reply.chunks.len(),
        Response::Handovers(handovers) => handovers.len(),
        Response::Ancestors(headers) => headers.len(),
        Response::Tip(..) => 1,
    };
    all(Behaviour::Trickle, |it| it.plan.after.is_zero() && items(it.response()) == 1);
}

#[test]
fn a_flaky_peer_is_right_or_gone_also_in_the_middle_of_a_message() {
    let gone = |it: &Exchange| matches!(it.plan.acts[..], [Act::HangUp | Act::BreakOff(_)]);
    let misbehaviours = all(Behaviour::Flaky, |it| it.is_right() || gone(it));
    assert_eq!(misbehaviours, ["hang-ups", "honest answers", "messages broken off"]);
}

#[test]
fn stale_peers_refusers_and_leeches_serve_no_new_root() {
    for behaviour in [Behaviour::Stale, Behaviour::Refuser, Behaviour::Leech, Behaviour::Flood] {
        all(behaviour, |it| it.request.root().is_none() || it.response().is_refusal());
    }
    let gossip = Liar::new(Behaviour::Stale, 1, 0).announce(chain().replica(Behaviour::Stale));
    assert!(matches!(&gossip[1], Gossip::Holding { roots: Some(roots), .. } if *roots.end() == 5));
}

#[test]
fn a_corrupt_peer_alters_every_answer_in_every_way() {
    let misbehaviours = all(Behaviour::Corrupt, |it| !it.is_right());
    let parts =
        ["blocks", "codes", "diffs", "headers", "keys", "proof nodes", "trie nodes", "values"];
    assert_eq!(misbehaviours, parts.map(|part| format!("altered {part}")));
}

#[test]
fn a_gappy_peer_is_always_wrong_and_always_well_formed() {
    let misbehaviours =
        all(Behaviour::Gappy, |it| !it.is_right() && it.response().bytes() < 1 << 20);
    assert_eq!(misbehaviours.len(), 12, "{misbehaviours:?}");
}

#[test]
fn a_wrong_root_peer_gives_what_is_true_of_another_root() {
    let chain = chain();
    all(Behaviour::WrongRoot, |it| {
        let true_of = |number: usize, encoding| {
            let request = at_root(&it.request, chain.headers[number].root);
            chain.replica(Behaviour::Honest).answer(&request, encoding) == it.response()
        };
        it.request.root().is_none()
            || (0..5).any(|n| true_of(n, Encoding::Snap) || true_of(n, Encoding::Packed))
    });
}

#[test]
fn a_forged_chain_is_sound_in_all_but_its_signatures() {
    let (chain, mut liar) = (chain(), Liar::new(Behaviour::Forger, 1, 0));
    let mut ask = |request| {
        let asked = Asked { id: 1, encoding: Encoding::Snap, request };
        let plan = liar.answer(&asked, FAR_FROM_DONE, chain.replica(Behaviour::Forger));
        Exchange { request: asked.request, honest: Act::HangUp, plan }.response()
    };
    let Response::Blocks(blocks) = ask(Request::GetBlocks { first: 1, count: 9, bytes: 1 << 20 })
    else {
        panic!("not blocks")
    };
    assert_eq!(blocks.len(), 7);
    for (signed, block) in blocks {
        let root = signed.header.root;
        assert!(Block::decode(&block).is_ok() && keccak256(&block) == signed.header.block_hash);
        assert!(chain.headers.iter().all(|real| real.root != root));
        assert!(chain.replica(Behaviour::Honest).validators().trust(signed).is_err());
        let Response::AccountRange { accounts, proof, .. } =
            ask(Request::GetAccountRange { root, span: Span::ALL, bytes: 1000, known: 0 })
        else {
            panic!("not accounts")
        };
        larkspur_trie::verify_range(Tree::Accounts, root, Span::ALL, accounts, &proof).unwrap();
    }
}

#[test]
fn garbage_comes_in_every_kind() {
    let misbehaviours = all(Behaviour::Garbage, |it| !it.is_right()).join(", ");
    for kind in ["malformed", "oversized", "nested", "compressible", "duplicate", "unsolicited"] {
        assert!(misbehaviours.contains(kind), "{kind} is not among {misbehaviours}");
    }
}

#[test]
fn a_sly_peer_is_fast_and_right_nineteen_times_in_twenty() {
    let (exchanges, misbehaviours) = interview(Behaviour::Sly, FAR_FROM_DONE);
    for twenty in exchanges.chunks(20) {
        assert!(twenty[..19].iter().all(|it| it.is_right() && it.plan.after.is_zero()));
    }
    assert!(misbehaviours.len() > 10, "{misbehaviours:?}");
}

#[test]
fn a_hoarder_turns_when_the_joiner_is_nearly_done_and_answers_just_in_time() {
    all(Behaviour::Hoarder, |it| it.is_right() && it.plan.after.is_zero());
    let (exchanges, _) =
        interview(Behaviour::Hoarder, Victim { nearly_done: true, ..FAR_FROM_DONE });
    let last_moments = Duration::from_secs(16)..FAR_FROM_DONE.patience;
    assert!(exchanges.iter().all(|it| it.is_right() && last_moments.contains(&it.plan.after)));
}

#[test]
fn a_sybil_answers_rightly_and_takes_a_second_for_each_kilobyte_of_state() {
    all(Behaviour::Sybil, |it| {
        let state_bytes = match it.response() {
            Response::AccountRange { accounts, slots, .. } => accounts.bytes() + slots.bytes(),
            Response::StorageRanges { slots, .. } => slots.bytes(),
            other => other.bytes(),
        };
        let paid_for = (it.plan.after.as_secs_f64() * 1e3).round() as usize;
        it.plan.truthful && state_bytes > 0 && paid_for == state_bytes
    });
}

#[test]
fn a_leech_asks_for_what_a_server_really_has() {
    let (chain, mut liar) = (chain(), Liar::new(Behaviour::Leech, 1, 0));
    let replica = chain.replica(Behaviour::Honest);
    let contracts = KnownContracts::gather(replica, 100, 1);
    for _ in 0..100 {
        let raw = liar.leech(&contracts, replica).unwrap();
        let (_, encoding, request) = Request::decode(&raw).unwrap();
        assert_eq!((raw.class(), request.bytes()), (Ok(Class::Request), u64::MAX));
        assert!(request.root().is_none() || !replica.answer(&request, encoding).is_refusal());
    }
    assert_eq!(liar.tally().len(), 10);
}

#[test]
fn the_same_seed_tells_the_same_lies() {
    let plans = || interview(Behaviour::Sly, FAR_FROM_DONE).0.into_iter().map(|it| it.plan);
    assert!(plans().eq(plans()));
}

#[test]
fn a_laggard_is_never_behind_its_victim_and_tells_a_joiner_the_newest() {
    let chain = chain();
    let told = |victim_at: Option<u64>| {
        let mut lag = Lag::default();
        let roots = victim_at.map(|number| 0..=number);
        lag.on_gossip(&Gossip::Holding { roots, blocks: None, state_bytes: None });
        let [Gossip::Headers(headers), Gossip::Holding { blocks, .. }] =
            &lag.announce(chain.replica(Behaviour::Laggard))[..]
        else {
            panic!()
        };
        assert_eq!(blocks.as_ref().map(|it| *it.end()), Some(headers[0].header.number));
        headers[0].header.number
    };
    assert_eq!([None, Some(3), Some(5)].map(told), [5, 3, 5]);
    all(Behaviour::Laggard, Exchange::is_right);
}

#[test]
fn a_waster_fills_its_answers_up_to_the_limit_and_no_further() {
    let (chain, mut liar) = (chain(), Liar::new(Behaviour::Waster, 1, 0));
    let request = Request::GetHandovers { first: 3, bytes: 50_000 };
    let mut questions = questions(&chain);
    questions.push(Asked { id: 1, encoding: Encoding::Packed, request });
    for asked in questions {
        let plan = liar.answer(&asked, FAR_FROM_DONE, chain.replica(Behaviour::Waster));
        let [Act::Send(raw)] = &plan.acts[..] else { panic!() };
        assert!(raw.payload.len() <= asked.request.max_reply_bytes());
        assert!(plan.truthful || raw.payload.len() > asked.request.bytes() as usize);
    }
    assert!(liar.tally().keys().eq(&["honest answers", "other histories", "unjudged diffs"]));
}

#[test]
fn a_wary_waster_gossips_most_of_what_a_node_allows_and_never_more() {
    use larkspur_wire::{Allowance, Baseline};
    let (chain, rng) = (chain(), &mut SeededRng::seed_from_u64(0));
    let (mut chatter, mut allowance, mut sent) = (Chatter::default(), Allowance::default(), 0);
    for now in (0..5000).map(|tick| Duration::from_millis(tick * 200)) {
        if let Some(raw) = chatter.claim(&chain.headers[5], true, now, rng) {
            allowance.spend(raw.payload.len() + 48, Baseline::LEAST, now);
            sent += raw.payload.len() + 48;
        }
        assert!(!allowance.is_overdrawn(Baseline::LEAST, now));
    }
    assert!(sent > 700 * Baseline::LEAST.bytes_per_second, "{sent}");
}

#[test]
fn a_freeloader_keeps_asking_for_what_a_node_offers_and_gives_nothing() {
    all(Behaviour::Freeloader, |it| it.response().is_refusal());
    let (chain, rng) = (chain(), &mut SeededRng::seed_from_u64(0));
    let replica = chain.replica(Behaviour::Honest);
    let (known, mut appetite) = (KnownContracts::gather(replica, 100, 1), Appetite::default());
    assert_eq!(appetite.request(&known, replica, rng), None);
    appetite.on_gossip(&replica.holding());
    for _ in 0..10 {
        let asked: Vec<_> = std::iter::from_fn(|| appetite.request(&known, replica, rng)).collect();
        assert_eq!(asked.len(), 4);
        for raw in asked {
            let (id, encoding, request) = Request::decode(&raw).unwrap();
            assert!(!replica.answer(&request, encoding).is_refusal() && appetite.on_reply(id));
        }
    }
}

#[test]
fn a_boaster_claims_every_root_and_then_refuses_or_stalls() {
    let gossip = Liar::new(Behaviour::Boaster, 1, 0).announce(chain().replica(Behaviour::Honest));
    assert!(matches!(&gossip[1], Gossip::Holding { roots, .. } if *roots == Some(0..=5)));
    let done = all(Behaviour::Boaster, |it| it.plan.acts.is_empty() || it.response().is_refusal());
    assert_eq!(done, ["refusals", "requests ignored"]);
}

#[test]
fn a_poisoner_is_right_until_its_victim_relies_on_it() {
    all(Behaviour::Poisoner, Exchange::is_right);
    let (exchanges, _) = interview(Behaviour::Poisoner, Victim { answered: 8, ..FAR_FROM_DONE });
    assert!(exchanges.iter().all(|it| !it.is_right()));
}

#[test]
fn each_liar_tells_lies_about_every_kind_of_piece_and_the_others_tell_none() {
    use Behaviour::{Corrupt, Gappy, Honest, Poisoner, Slow, Sybil, Trickle, WrongRoot};
    let (chain, victim) = (chain(), Victim { answered: 8, ..FAR_FROM_DONE });
    for asked in questions_by_hash(&chain) {
        let lies = |behaviour| {
            let mut liar = Liar::new(behaviour, 1, 0);
            (0..30).any(|_| {
                let plan = liar.answer(&asked, victim, chain.replica(behaviour));
                let [Act::Send(raw)] = &plan.acts[..] else { panic!() };
                crate::check_pieces(&asked.request, &Response::decode(raw).unwrap()).is_err()
            })
        };
        assert_eq!([Corrupt, Gappy, Poisoner, WrongRoot].map(lies), [true; 4], "{asked:?}");
        assert_eq!([Honest, Slow, Sybil, Trickle].map(lies), [false; 4], "{asked:?}");
    }
}

#[test]
fn bad_joiners_claim_and_take_the_pieces_of_their_victims_own_pivot() {
    let cells = vec![(Part::ACCOUNTS, Cells::ALL)];
    let theirs = Gossip::Have(Have { is_joining: true, pivot: Some(4), cells, ..Have::default() });
    let answer = |behaviour| match Hints::default().answer(behaviour, &theirs) {
        Some(Gossip::Have(have)) => (have.is_joining, have.pivot, have.cells.len()),
        other => panic!("{other:?}"),
    };
    assert_eq!([Behaviour::Boaster, Behaviour::Poisoner].map(answer), [(true, Some(4), 2); 2]);
    assert_eq!(answer(Behaviour::Freeloader), (true, None, 0));
    assert_eq!(answer(Behaviour::Corrupt), (false, None, 0));

    let (chain, rng) = (chain(), &mut SeededRng::seed_from_u64(0));
    let (replica, mut appetite) = (chain.replica(Behaviour::Honest), Appetite::default());
    appetite.on_gossip(&theirs);
    let raw = appetite.request(&KnownContracts::gather(replica, 1, 1), replica, rng).unwrap();
    let (_, encoding, request) = Request::decode(&raw).unwrap();
    assert!(request.is_for_pieces() && !replica.answer(&request, encoding).is_refusal());
}
