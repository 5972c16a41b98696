//! The operator's word, which stands in for the witnesses' answers.

use super::*;

#[test]
fn the_operators_word_lasts_until_a_witness_comes_back_or_has_news_or_the_node_is_paused_or_restarted()
 {
    let ends: [fn(&mut Joiner, &Chain); 6] = [
        |joiner, chain| {
            meet(joiner, chain, &chain.headers[2]);
            submit_real(joiner, chain, 3).unwrap();
            joiner.disconnect(5);
        },
        |joiner, chain| {
            hear_of(joiner, chain, &chain.headers[3]);
            submit_real(joiner, chain, 3).unwrap();
        },
        |joiner, _| joiner.now += Duration::from_secs(30),
        |joiner, _| joiner.unix_ms += 30_000,
        |joiner, _| joiner.unix_ms -= 30_000,
        come_back,
    ];
    for end in ends {
        let (mut joiner, chain) = back_at_block_1(1);
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::NotHeard);
        go_on(&mut joiner, &chain, 1).unwrap();
        assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
        assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
        end(&mut joiner, &chain);
        let base = joiner.store().head().unwrap().number;
        let answer = submit_and_wait(&mut joiner, &chain, &chain.headers[base as usize + 1]);
        assert_eq!(answer, Err(Rejection::NotHeard(base)));
    }
}

#[test]
fn at_the_operators_word_a_silent_witness_holds_up_one_block_and_one_that_knows_better_is_heard() {
    for knows_better in [false, true] {
        let (mut joiner, chain) = back_at_block_1(1);
        meet(&mut joiner, &chain, &chain.headers[1]);
        go_on(&mut joiner, &chain, 1).unwrap();
        if knows_better {
            let second = signed_again(&joiner, &chain, 2);
            let answer =
                submit_among(&mut joiner, &chain, &second, |it| it.show_header(&chain.headers));
            assert_eq!(answer, Err(Rejection::Equivocation(chain.headers[2].hash())));
        } else {
            assert_eq!(submit_and_wait(&mut joiner, &chain, &chain.headers[2]), Ok(()));
            assert_eq!(submit_real(&mut joiner, &chain, 3), Ok(()));
        }
    }
}

#[test]
fn the_operators_word_outlasts_the_answers_of_a_witness_that_is_about_to_be_stopped() {
    let (mut joiner, chain) = back_at_block_1(1);
    meet(&mut joiner, &chain, &chain.headers[1]);
    go_on(&mut joiner, &chain, 1).unwrap();
    assert_eq!(submit_real(&mut joiner, &chain, 2), Ok(()));
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
    joiner.disconnect(5);
    assert_eq!(submit_and_wait(&mut joiner, &chain, &chain.headers[3]), Ok(()));
    meet(&mut joiner, &chain, &chain.headers[3]);
    assert_eq!(joiner.engine.report().voting, Voting::WithWitness);
}

#[test]
fn the_operators_word_outlasts_a_witness_that_was_one_block_behind_when_the_word_was_given() {
    let (mut joiner, chain) = back_at_block_1(1);
    meet(&mut joiner, &chain, &chain.headers[1]);
    submit_real(&mut joiner, &chain, 2).unwrap();
    joiner.run_for(&chain, A_WHILE, |it| it.show_header(&chain.headers[..2]));
    go_on(&mut joiner, &chain, 2).unwrap();
    assert_eq!(verdict_in_a_while(&mut joiner, &chain), CatchUp::CaughtUp);
    joiner.disconnect(5);
    assert_eq!(submit_and_wait(&mut joiner, &chain, &chain.headers[3]), Ok(()));
}

#[test]
fn a_peer_that_is_not_named_cannot_end_the_operators_word() {
    let (mut joiner, chain) = back_at_block_1(1);
    joiner.turn(&chain, |_| false);
    joiner.witnesses.clear();
    go_on(&mut joiner, &chain, 1).unwrap();
    meet(&mut joiner, &chain, &chain.headers[2]);
    (2..=3).for_each(|number| submit_real(&mut joiner, &chain, number).unwrap());
    joiner.disconnect(5);
    assert_eq!(submit_and_wait(&mut joiner, &chain, &chain.headers[4]), Ok(()));
}
