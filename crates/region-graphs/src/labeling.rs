//! A labeling job, in the width of scores that its graph needs.

use std::sync::Arc;

use seamline_model::graph::{Graph, Header, SCORE_MAX};
use seamline_model::{InputError, Program};

use crate::scores::spare_bits;
use crate::{Excuse, LabelConfig, label, wide};

/// The job that labels a graph. Its threads use the `excuse` while they wait for one that reads the whole graph.
pub fn labeling(graph: Arc<dyn Graph>, config: LabelConfig, excuse: Excuse) -> Result<Box<dyn Program>, InputError> {
    Ok(match needs_wide_scores(graph.header()) {
        true => Box::new(wide::label::Labeling::new(graph, config)?.excusing(excuse)),
        false => Box::new(label::Labeling::new(graph, config)?.excusing(excuse)),
    })
}

/// Whether a graph's entries, or their sums along forbidden ones, are too large for 64 bits in its unit.
fn needs_wide_scores(header: &Header) -> bool {
    header.largest.magnitude > SCORE_MAX as u64 || (header.hard_span.is_some() && spare_bits(header).is_none())
}
