//! Replay from every snapshot gives the same records, for each of the six programs.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use seamline_model::{InputError, Program, Step, Turn};
use seamline_protocol::check_replay;

use crate::dice::Dice;
use crate::real;
use crate::toy::Toy;

#[test]
fn replay_is_exact_for_all_six_programs() {
    let mut replays: BTreeMap<&str, usize> = BTreeMap::new();
    let mut dice = Dice::new(0);
    for _ in 0..120 {
        let (shards, replay_rounds) = (dice.among(1..=5) as u32, dice.one_of(&[3, 8, 32]));
        let (title, program) = real::other(&mut dice);
        *replays.entry(title).or_default() += check_replay(&*program, shards, replay_rounds);
        *replays.entry("grid labeling").or_default() += check_replay(&real::labeling(&mut dice), shards, replay_rounds);
    }
    // Most small graphs are solved before any tile keeps a state.
    for seed in 0..3 {
        *replays.entry("graph labeling").or_default() += check_replay(&*real::hard_graph_labeling(seed), 3, 8);
    }
    assert!(replays.len() == 6 && replays.values().all(|&count| count >= 20), "{replays:?}");
}

/// Tiles of several blocks keep a state, and rounds after the lag have a directive.
#[test]
fn replay_is_exact_through_fifty_rounds_of_labeling() {
    assert!(check_replay(&real::fifty_rounds_of_labeling(70, 60, 32), 3, 8) > 0);
}

#[test]
#[should_panic(expected = "differs in round")]
fn a_program_that_remembers_anything_is_caught() {
    struct Counting(Toy, AtomicU32);

    impl seamline_model::Wrapper for Counting {
        fn inner(&self) -> &dyn Program {
            &self.0
        }

        fn advance(&self, turn: Turn<'_>) -> Result<Option<Step>, InputError> {
            let mut step = self.0.advance(turn)?;
            if let Some(step) = step.as_mut().filter(|_| turn.round == 5) {
                step.record.note = self.1.fetch_add(1, Relaxed).to_le_bytes().to_vec().into();
            }
            Ok(step)
        }
    }

    check_replay(&seamline_model::Wrapped(Counting(Toy::in_a_row(4, 8), AtomicU32::new(0))), 2, 1);
}
