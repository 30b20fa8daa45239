//! What a program is told of the tiles to come.

use std::sync::{Mutex, PoisonError};

use seamline_model::{Program, Round, TileId};
use serde::{Deserialize, Serialize};

/// A call that changes no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hint {
    /// See [`Program::expect`].
    Expect(TileId, Round),
    /// See [`Program::withdraw`].
    Withdraw(TileId, Round),
}

/// Hints that reach a program in their order, although many threads pass them on.
#[derive(Default)]
pub struct Hints {
    waiting: Mutex<Vec<Hint>>,
    giving: Mutex<()>,
}

impl Hints {
    /// It never waits for the program.
    pub fn add(&self, hints: impl IntoIterator<Item = Hint>) {
        self.waiting.lock().expect("no holder panics").extend(hints);
    }

    /// Removes those that wait.
    pub fn take(&self) -> Vec<Hint> {
        std::mem::take(&mut self.waiting.lock().expect("no holder panics"))
    }

    /// Returns once the program has had all that were added, so that no tile is expected after its turn.
    pub fn give_to(&self, program: &dyn Program) {
        let _alone = self.giving.lock().unwrap_or_else(PoisonError::into_inner);
        for hint in self.take() {
            match hint {
                Hint::Expect(tile, round) => program.expect(tile, round),
                Hint::Withdraw(tile, round) => program.withdraw(tile, round),
            }
        }
    }
}
