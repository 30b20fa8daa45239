//! A series, and the records of its tiles.

use bytes::Bytes;
use seamline_grid_labeling::guesses::Guesses;
use seamline_grid_labeling::policy::LabelPolicy;
use seamline_grid_labeling::schedule::Schedule;
use seamline_grid_labeling::wake::{Balance, Standing};
use seamline_model::Round;
use seamline_model::report::Digest;
use serde::{Deserialize, Serialize};

use crate::model::Model;

/// All that a tile tells one neighbour.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Border {
    /// Its [`End`](crate::seam::End), which is empty if the seam has no edges.
    pub(crate) end: Bytes,
    /// The neighbour's part of the gap and the energy inside the tile.
    pub(crate) balance: Balance,
    pub(crate) progress_round: Round,
}

/// What a tile keeps in its record for itself, as of its last visit. Energies are in the units of the job's sums.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Note {
    pub(crate) standing: Standing,
    pub(crate) input_hash: u64,
    pub(crate) ceiling: i64,
    /// See [`Grid::offset`](seamline_model::Grid::offset).
    pub(crate) offset: i128,
    pub(crate) bound: i64,
    /// Without its seams.
    pub(crate) inside: Balance,
    /// The part of that energy which allows for the rounding of the model.
    pub(crate) remainder: i64,
    /// Sums over all rounds so far.
    pub(crate) border_bytes: u64,
    pub(crate) pixel_sweeps: u64,
    pub(crate) digest: Digest,
    /// Round 0 notes whether the tile is known to have no data. That serves only to guess at its effort.
    pub(crate) is_void: bool,
}

/// Several dates of one grid, and the config to label them with.
pub struct Series {
    pub(crate) model: Model,
    pub(crate) policy: LabelPolicy,
    pub(crate) schedule: Schedule,
    pub(crate) guesses: Guesses,
}
