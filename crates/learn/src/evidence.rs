//! The objective, in which an annotation is evidence.
//!
//! Let `A` be the bound on log Z that inference computes, and `theta` the model that the weights make. An annotation
//! takes `v >= 0` nats from the score of every class that it does not allow. The loss is
//!
//! ```text
//! G = (A(theta) - A(theta - v)) / epsilon
//! ```
//!
//! and its gradient is the difference between the expected features of two inferences, one *free* and one *informed*.
//!
//! - With `v = epsilon * cost` for a small `epsilon`, `G` is the expected cost of the model's mistakes, to first order
//!   (Hazan, Keshet and McAllester 2010; Domke 2010). That is the default for scenes. No pixel can add more than its cost, so a
//!   wrong polygon does little harm.
//! - With an infinite `v` and `epsilon = 1`, it is the negative log likelihood, in which pixels that are unlabeled or
//!   annotated with a group are latent variables (Schwing, Hazan, Pollefeys and Urtasun 2012).
//!
//! Each inference keeps its messages and gets one sweep for each step in the weights. A difference of two upper bounds
//! bounds nothing, so `G` is only an estimate.

use seamline_model::{Label, Needs};

use crate::{LearnConfig, Objective};

/// A greater one favours stronger edges and boxier maps.
const EPSILON: f64 = 0.05;
/// So many nats rule a class out.
const FORBIDDING: f32 = 1e4;
/// What a mistake costs near an annotated border, and elsewhere. Most pixels lie inside patches, but a map is judged
/// as much by its borders and its thin things.
const BORDER_COST: f32 = 2.8;
const INTERIOR_COST: f32 = 0.56;
/// What a mistake about a group costs, against one about a class. Coarse annotations tend to be many and old.
const GROUP_COST: f32 = 0.03;

/// Which classes each annotation allows. The first annotations are the classes themselves, and groups follow.
#[derive(Clone, Debug)]
pub struct AllowedClasses {
    pub labels: usize,
    table: Vec<bool>,
}

impl AllowedClasses {
    /// With the classes in each group.
    pub fn new(labels: usize, groups: &[Vec<Label>]) -> AllowedClasses {
        let mut table = Vec::new();
        for class in 0..labels {
            table.extend((0..labels).map(|other| other == class));
        }
        for group in groups {
            table.extend((0..labels).map(|class| group.contains(&(class as Label))));
        }
        AllowedClasses { labels, table }
    }

    /// The number of different annotations.
    pub fn len(&self) -> usize {
        self.table.len() / self.labels
    }

    /// Whether an annotation allows each class.
    pub fn allowed(&self, annotation: usize) -> &[bool] {
        &self.table[annotation * self.labels..][..self.labels]
    }

    /// Whether no class fits both annotations, so that there must be a border between them.
    pub fn exclude(&self, first: usize, second: usize) -> bool {
        if first.max(second) < self.labels {
            return first != second;
        }
        first != second
            && !self.allowed(first).iter().zip(self.allowed(second)).any(|(&first, &second)| first && second)
    }
}

/// Where an annotated variable lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    NearBorder,
    Interior,
    /// In a region graph, whose variables are patches already.
    Anywhere,
}

impl Position {
    /// What a mistake costs there.
    pub fn cost(self) -> f32 {
        match self {
            Position::NearBorder => BORDER_COST,
            Position::Interior => INTERIOR_COST,
            Position::Anywhere => 1.0,
        }
    }
}

/// What annotations do to scores.
pub struct Evidence {
    pub allowed_classes: AllowedClasses,
    objective: Objective,
    /// The cost of a mistake, by annotation.
    costs: Vec<f32>,
}

impl Evidence {
    pub fn new(config: &LearnConfig, groups: &[Vec<Label>]) -> Evidence {
        let allowed_classes = AllowedClasses::new(config.labels, groups);
        let mut costs: Vec<f32> = (0..config.labels).map(|class| config.class_cost(class)).collect();
        costs.resize(allowed_classes.len(), GROUP_COST);
        Evidence { allowed_classes, objective: config.objective(), costs }
    }

    /// The number of examples, given how many have each annotation. Each counts as much as a mistake on it costs.
    pub fn examples(&self, counts: &[u64]) -> f64 {
        let weight = |cost: f32| if self.objective == Objective::Errors { f64::from(cost) } else { 1.0 };
        counts.iter().zip(&self.costs).map(|(&count, &cost)| count as f64 * weight(cost)).sum()
    }

    /// What the difference between the two inferences is multiplied by: `1 / epsilon`.
    pub fn factor(&self) -> f64 {
        match self.objective {
            Objective::Errors => 1.0 / EPSILON,
            Objective::Likelihood => 1.0,
        }
    }

    /// The nats that an annotation takes from each class that it does not allow.
    pub fn nats(&self, annotation: usize, place: Position) -> f32 {
        match self.objective {
            Objective::Errors => EPSILON as f32 * place.cost() * self.costs[annotation],
            Objective::Likelihood => FORBIDDING,
        }
    }
}

/// What two inferences need that run one after the other, and have at most so many neighbours.
pub fn needs_of_both(one: Needs, neighbours: u64) -> Needs {
    let state_bytes = 2 * one.state_bytes + 4;
    Needs {
        workspace_bytes: one.workspace_bytes + 2 * state_bytes,
        border_bytes: 2 * one.border_bytes + 8 * neighbours,
        tile_micros: 2 * one.tile_micros,
        state_bytes,
        ..one
    }
}
