//! Learning from an annotated region graph, as an [`Algorithm`]. Several scenes are one graph in several parts.
//!
//! ```text
//! score(x) = sum over variables of  given[x_v] + class[x_v] . features_v  +  sum over regions of  strength_r * table_r(x_r)
//! ```
//!
//! The objective and the step are those that learn grids.

mod plan;
mod sample;
#[cfg(test)]
mod tests;
mod tile;
mod weighted;
mod weights;
mod wild;

use std::sync::Arc;

use seamline_model::algorithm::{Algorithm, Step, Turn};
use seamline_model::graph::{Graph, Lift, Score};
use seamline_model::{InputError, Isa, Needs, TileId};
use seamline_region_graphs::Border;

use crate::LearnConfig;
use crate::evidence::{Evidence, needs_of_both};
use crate::training::{Scale, Trainer};
pub use plan::GraphPlan;
pub use weights::{GraphWeights, Kind, Ramp, Term};
pub use wild::WildValues;

/// An annotated graph, and the config to learn from it with.
pub struct GraphLearning {
    graph: Arc<dyn Graph>,
    form: GraphWeights,
    evidence: Evidence,
    sweeps: u32,
    needs: Needs,
    trainer: Trainer,
    isa: Isa,
}

impl GraphLearning {
    /// Checks the config against the plan, which was made for this graph, and reads none of it.
    pub fn new(
        graph: Arc<dyn Graph>,
        plan: &GraphPlan,
        config: &LearnConfig,
        isa: Isa,
    ) -> Result<GraphLearning, InputError> {
        config.check()?;
        let config = &plan.settled(config);
        let weighted = plan.form.header(graph.name(), graph.header(), Lift::Nothing)?;
        if !plan.fits(config) {
            return Err(InputError::Invalid("the graph does not fit its description; submit it again".into()));
        }
        let evidence = Evidence::new(config, &[]);
        let trainer = Trainer {
            schedule: config.schedule(),
            form: plan.form.digest_of_form(),
            parameters: plan.parameters(config),
            // The graph's own scores are not learned, so they set the scale.
            scale: Scale::NONE,
            metric: Box::new(plan.shape.clone()),
            curvatures: plan.form.layout().curvatures(),
            examples: evidence.examples(&plan.class_variables),
            cut_edges: plan.cut_regions,
            keeps_start: plan.keeps_start,
        };
        // Besides what inference holds there are two more copies of the piece, and the features twice.
        let largest = weighted.largest;
        let inference = needs_of_both(seamline_region_graphs::relax_needs(&weighted), largest.cut_links);
        let features = largest.own * (plan.form.layout().features + config.labels) as u64
            + largest.regions * u64::from(plan.form.region_features);
        let workspace_bytes = inference.workspace_bytes + 3 * largest.bytes() + 16 * features;
        let needs = trainer.needs(Needs { workspace_bytes, output_bytes: 0, ..inference });
        Ok(GraphLearning { graph, form: plan.form.clone(), evidence, sweeps: config.sweeps, needs, trainer, isa })
    }
}

impl Algorithm for GraphLearning {
    /// Those of the free and the informed inference.
    type Border = [Border; 2];
    type State = [Vec<Score>; 2];
    type Note = ();
    type Policy = Trainer;

    fn policy(&self) -> &Trainer {
        &self.trainer
    }

    fn tiles(&self) -> u32 {
        self.graph.header().tiles
    }

    fn neighbours(&self, tile: TileId) -> Vec<TileId> {
        self.graph.neighbours(tile)
    }

    fn needs(&self) -> Needs {
        self.needs
    }

    fn advance(&self, turn: Turn<'_, Self>) -> Result<Option<Step<Self>>, InputError> {
        tile::advance(self, turn, self.sweeps).map(Some)
    }
}
