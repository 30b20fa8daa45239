//! What is shown of a job besides its state. It is fixed when the job is submitted.

use std::num::NonZero;

use seamline_job::{Goal, Settings};
use seamline_model::Tiling;
use serde::{Deserialize, Serialize};

/// What tells a job from the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default)]
pub struct Description {
    /// What its user calls it. Several jobs may have one name.
    pub name: Option<String>,
    /// The key that it was submitted with.
    pub key: String,
    /// How long after it has ended the cluster forgets it.
    #[schema(value_type = Option<u64>)]
    pub forget_after_seconds: Option<NonZero<u64>>,
    /// What is wanted of the model.
    #[schema(value_type = String)]
    pub goal: Goal,
    /// How the model is read, and every setting that decides the answer, with the defaults filled in.
    #[schema(value_type = Object)]
    pub settings: Settings,
    /// If the model is a grid, its size and its tiles.
    #[schema(value_type = Option<Object>)]
    pub grid: Option<Tiling>,
}
