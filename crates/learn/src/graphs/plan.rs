//! What is found out about a graph once, before training, and given to every machine.

use seamline_model::graph::{FORBIDDEN, Graph, Header, Piece, Table};
use seamline_model::{InputError, Isa, TileId, is_nodata_code};
use serde::{Deserialize, Serialize};

use super::sample::Sample;
use super::weights::{GraphWeights, Kind, Ramp, Term};
use crate::classes::{self, Linear, LossShape, Start};
use crate::evidence::AllowedClasses;
use crate::training::{Parameter, decode_weights};
use crate::{LearnConfig, Objective, Warm};

/// The most nats that one term can make a typical table worth.
const TERM_MAX: f32 = 100.0;
/// Dense tables get a strength of their own for each region only if a tile can hold so many entries.
const ENTRIES_MAX: u64 = 1 << 22;

/// The features and terms to learn weights for, the shape of the loss, and how much is annotated.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GraphPlan {
    /// The model's form, with the weights that its terms start from. In a warm start so do its classes.
    pub(super) form: GraphWeights,
    is_warm: bool,
    /// Whether the weights of a warm start have converged already.
    pub(super) keeps_start: bool,
    /// The classifier of single variables that the prior is centred on.
    centres: Vec<Linear>,
    pub(super) shape: LossShape,
    /// The annotated variables of each class.
    pub class_variables: Vec<u64>,
    /// The regions that lie in more than one tile.
    pub(super) cut_regions: u64,
    /// The features of variables that hold codes for missing data. Only the survey knows, and the weights record it.
    #[serde(skip)]
    pub coded_features: Vec<usize>,
}

/// What the regions of one kind are like.
#[derive(Clone, Default)]
struct Census {
    regions: f64,
    /// The sum of their costs, or of their tables' spans.
    size: f64,
    /// The least and the greatest value of each feature, with and without codes for missing data.
    ranges: Vec<[[f32; 2]; 2]>,
}

impl GraphPlan {
    /// Reads every piece, one at a time. `warm` weights decide only where training starts, and are set aside if the
    /// annotations contradict them. The features, the terms and the prior are always those of a fresh start.
    pub fn survey(
        graph: &dyn Graph,
        config: &LearnConfig,
        warm: Option<&Warm<GraphWeights>>,
        isa: Isa,
    ) -> Result<GraphPlan, InputError> {
        let name = graph.name();
        let header = graph.header();
        let labels = config.labels;
        check(name, header, config)?;
        let width = header.variable_features as usize;
        let mut sample = Sample::new(header, labels);
        let mut cut_regions = 0;
        let mut kinds: [Census; 3] = Default::default();
        for tile in (0..header.tiles).map(TileId) {
            let piece = graph.read(tile)?;
            sample.add(&piece);
            for (place, region) in piece.regions.iter().enumerate().filter(|(_, region)| region.owner == tile) {
                kinds[Kind::of(region.table) as usize].add(&piece, place, header);
                cut_regions += u64::from(piece.is_cut(region));
            }
        }
        let class_variables = sample.class_variables.clone();
        if class_variables.iter().all(|&count| count == 0) {
            return Err(InputError::Invalid(format!(
                "{name} has no annotated variable; give its chunks `annotations`"
            )));
        }
        let form = GraphWeights {
            standardise: sample.standardise(),
            classes: vec![Linear { bias: 0.0, weights: vec![0.0; width] }; labels],
            region_features: header.region_features,
            terms: Kind::ALL.into_iter().zip(kinds).flat_map(|(kind, census)| census.terms(kind, header)).collect(),
        };
        let examples = sample.examples(&form.standardise);
        let Start { classes: centres, choice, .. } =
            Start::choose(&examples, &AllowedClasses::new(labels, &[]), &[], false, &crate::OneThread, isa);
        let shape = LossShape::of(&examples, labels, isa);
        let mut plan = GraphPlan {
            form,
            is_warm: false,
            keeps_start: false,
            centres,
            shape,
            class_variables,
            cut_regions,
            coded_features: sample.coded_features(),
        };
        let Some(Warm { weights: warm, has_converged }) = warm else { return Ok(plan) };
        GraphPlan::check_start(warm, graph, config)?;
        if *has_converged && warm.has_form_of(&plan.form) {
            let form = GraphWeights { classes: classes::kept(&warm.classes), ..warm.clone() };
            return Ok(GraphPlan { form, is_warm: true, keeps_start: true, ..plan });
        }
        let theirs = sample.examples(&warm.standardise);
        let Some(carried) = classes::carried_over(&warm.classes, &theirs, &plan.centres, &examples, isa) else {
            return Ok(plan);
        };
        let config = &plan.settled(config);
        let parameters = classes::parameters(&plan.centres, Some(&carried), &plan.shape, 0.0, config);
        if !classes::starts_too_far_away(&parameters, plan.examples() as f64, &choice, config) {
            plan.is_warm = true;
            plan.form.classes = carried;
            for term in &mut plan.form.terms {
                term.weight = warm.terms.iter().find(|old| old.is_like(term)).unwrap_or(term).weight;
            }
        }
        Ok(plan)
    }

    /// Refuses weights to start from that are for other classes or features.
    pub fn check_start(weights: &GraphWeights, graph: &dyn Graph, config: &LearnConfig) -> Result<(), InputError> {
        check(graph.name(), graph.header(), config)?;
        weights.check(graph.name(), &Header { labels_max: config.labels as u32, ..graph.header().clone() })
    }

    /// Whether training starts from the weights that were given.
    pub fn is_warm(&self) -> bool {
        self.is_warm
    }

    /// The weights in the first tile's output, or `None` if that is not what it holds.
    pub fn weights(&self, output: &[u8]) -> Option<GraphWeights> {
        let vector = decode_weights(output);
        (vector.len() == self.form.layout().len()).then(|| self.form.with_vector(&vector))
    }

    /// The config with the objective and the lag filled in.
    ///
    /// A graph's relaxation counts entropy many times, so its beliefs expect errors nearly everywhere, even where the
    /// labeling is right. The likelihood learns more from those, but only the other objective has class weights.
    pub fn settled(&self, config: &LearnConfig) -> LearnConfig {
        let usual = if config.class_weights.is_empty() { Objective::Likelihood } else { Objective::Errors };
        LearnConfig { objective: config.objective.or(Some(usual)), lag: Some(config.schedule().lag), ..config.clone() }
    }

    /// Refuses a graph that the weights to come cannot score.
    pub fn check_held_out(&self, graph: &dyn Graph) -> Result<(), InputError> {
        self.form.check(graph.name(), graph.header())
    }

    /// Whether this can be a plan for that config. It may have come over the network.
    pub(super) fn fits(&self, config: &LearnConfig) -> bool {
        (self.form.classes.len(), self.class_variables.len()) == (config.labels, config.labels)
            && self.shape.fits(config.labels, self.form.standardise.len())
            && self.centres.len() == config.labels
            && self.centres.iter().all(|class| class.fits(self.form.standardise.len()))
            && self.examples() > 0
    }

    pub(super) fn examples(&self) -> u64 {
        classes::total(&self.class_variables)
    }

    /// The start, the prior and the limits of each weight.
    pub(super) fn parameters(&self, config: &LearnConfig) -> Vec<Parameter> {
        let warm = self.is_warm.then_some(&self.form.classes[..]);
        let mut parameters = classes::parameters(&self.centres, warm, &self.shape, 0.0, config);
        for term in &self.form.terms {
            let start = term.weight.min(TERM_MAX);
            parameters.push(Parameter { start, centre: 0.0, ridge: 1.0, limits: (0.0, TERM_MAX) });
        }
        parameters
    }
}

fn check(name: &str, header: &Header, config: &LearnConfig) -> Result<(), InputError> {
    config.check()?;
    let why = if header.labels_max as usize > config.labels {
        format!("--labels is {}, but {name} has variables with {} labels", config.labels, header.labels_max)
    } else if config.windows.is_some() || config.learn_penalty {
        format!("--windows and --learn-penalty are for images, and {name} is a region graph; leave them out")
    } else {
        return Ok(());
    };
    Err(InputError::Invalid(why))
}

impl Census {
    fn add(&mut self, piece: &Piece, region: usize, header: &Header) {
        let size = match piece.regions[region].table {
            Table::Potts { cost } => cost,
            Table::Robust { cost, cap } => cost.min(cap),
            table @ Table::Dense(place) => {
                let allowed = piece.tables[place as usize].iter().filter(|&&entry| entry != FORBIDDEN);
                allowed.min().map_or(0, |least| piece.top(table) - least)
            }
        };
        self.regions += 1.0;
        self.size += size as f64 / (1u64 << header.fraction_bits) as f64;
        self.ranges.resize(header.region_features as usize, [[f32::MAX, f32::MIN]; 2]);
        let features = &piece.features.regions[region * self.ranges.len()..];
        for ([all, plain], &value) in self.ranges.iter_mut().zip(features) {
            let widen = |range: &mut [f32; 2]| *range = [range[0].min(value), range[1].max(value)];
            widen(all);
            if !is_nodata_code(value) {
                widen(plain);
            }
        }
    }

    /// Two ramps for each feature that varies, or else a constant. They start at one nat for the typical table.
    fn terms(self, kind: Kind, header: &Header) -> Vec<Term> {
        let can_vary =
            kind != Kind::Dense || header.largest.regions.saturating_mul(header.largest.table_max) <= ENTRIES_MAX;
        let real = |[all, plain]: [[f32; 2]; 2]| {
            if plain[0] < plain[1] && all[1] - all[0] > 2.0 * (plain[1] - plain[0]) { plain } else { all }
        };
        let varying = (0..)
            .zip(self.ranges.into_iter().map(real))
            .filter(|(_, [least, most])| can_vary && (most - least).is_normal());
        let both = |(feature, [least, most]): (u32, [f32; 2])| {
            [(least, most), (most, least)].map(|(from, to)| Some(Ramp { feature, from, to }))
        };
        let mut ramps: Vec<Option<Ramp>> = varying.flat_map(both).collect();
        if ramps.is_empty() && self.regions > 0.0 {
            ramps.push(None);
        }
        let unit = if self.size > 0.0 { (self.regions / self.size) as f32 } else { 1.0 };
        let weight = 1.0 / ramps.len().div_ceil(2) as f32;
        ramps.into_iter().map(|ramp| Term { kind, ramp, unit, weight }).collect()
    }
}
