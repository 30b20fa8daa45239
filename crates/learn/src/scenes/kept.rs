//! The job of a night that has nothing new to learn. Its one tile reads nothing, and hands back the earlier weights.

use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::{InputError, Needs, Record, TileId};

use crate::training::{Sums, Trainer};

pub struct Kept {
    pub trainer: Trainer,
    /// What the job that learned the weights has reported.
    pub objective: f64,
}

impl Algorithm for Kept {
    type Border = ();
    type State = ();
    type Note = ();
    type Policy = Trainer;

    fn policy(&self) -> &Trainer {
        &self.trainer
    }

    fn tiles(&self) -> u32 {
        1
    }

    fn neighbours(&self, _: TileId) -> Vec<TileId> {
        Vec::new()
    }

    fn needs(&self) -> Needs {
        self.trainer.needs(Needs::default())
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        let mut sums = Sums::zero(self.trainer.parameters.len(), self.trainer.curvatures);
        sums.loss.add(self.objective * self.trainer.examples);
        let output = Trainer::output(turn.tile, &self.trainer.start());
        Ok(Some(Step::<Self> { record: Record { output, ..Record::default() }, state: (), transient_sums: sums }))
    }
}
