//! Tiles that one node computes for another, and what they gave.

use bytes::Bytes;
use seamline_model::{Round, Step};
use serde::{Deserialize, Serialize};

use super::shard::{Index, Tile};
use crate::job::plan::ShardId;

/// Some tiles of one shard, with all that their round depends on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loan {
    pub of: ShardId,
    pub round: Round,
    pub directive: Bytes,
    pub tiles: Vec<(Index, Tile)>,
}

/// What borrowed tiles gave; `None` for those that slept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Repayment {
    pub of: ShardId,
    pub round: Round,
    pub steps: Vec<(Index, Option<Step>)>,
}

impl Loan {
    pub fn first_tile(&self) -> u32 {
        self.tiles.first().map_or(0, |(index, _)| *index)
    }
}

impl Repayment {
    pub fn first_tile(&self) -> u32 {
        self.steps.first().map_or(0, |(index, _)| *index)
    }
}
