//! What a job minimises, apart from where its annotations are. A weights file keeps it, so that a later job can tell
//! whether those weights are a place to start from.

use seamline_model::Label;
use seamline_model::report::Digest;

use crate::LearnConfig;

/// Earlier weights that were learned for the same problem.
pub struct Warm<W> {
    /// With their classes in the present order.
    pub weights: W,
    /// Whether they have converged within the present tolerance. They then stay as they are: a few more steps every night
    /// would add up to a far smaller tolerance than was asked for, and to weights that know their scenes by heart.
    pub has_converged: bool,
}

/// The settings that decide the objective, and the classes that are annotated.
pub struct Problem {
    settings: Digest,
    /// Of each class's weight and the groups that it is annotated by, if it has any annotations.
    classes: Vec<Option<Digest>>,
}

impl Problem {
    /// For scenes with so many pixels of each class, and then of each group.
    pub fn of(class_pixels: &[u64], config: &LearnConfig, groups: &[Vec<Label>]) -> Problem {
        let is_annotated = |annotation: usize| class_pixels.get(annotation).is_some_and(|&pixels| pixels > 0);
        let class = |label: usize| {
            let is_in =
                |&group: &usize| groups[group].contains(&(label as Label)) && is_annotated(config.labels + group);
            let (own, its_groups) = (is_annotated(label), Vec::from_iter((0..groups.len()).filter(is_in)));
            let cost = config.class_cost(label).to_le_bytes();
            (own || !its_groups.is_empty()).then(|| Digest::of(&cost, format!("{own}{its_groups:?}").as_bytes()))
        };
        // Weights that were learned from a sample are no answer to a job that asks for every pixel.
        let is_sampled = config.sample_of(class_pixels.iter().sum()).is_some();
        let settings = config.objective_digest().merge(Digest::of(b"is sampled", &[is_sampled.into()]));
        Problem { settings, classes: (0..config.labels).map(class).collect() }
    }

    /// The classes that some annotation allows.
    pub fn annotated_classes(&self) -> Vec<usize> {
        (0..self.classes.len()).filter(|&class| self.classes[class].is_some()).collect()
    }

    /// The digest of the whole, if the classes had these numbers. One without a number is new.
    pub fn digest(&self, numbers: &[Option<usize>]) -> Digest {
        let numbered = |(class, number): (&Option<Digest>, &Option<usize>)| {
            let number = number.map_or(u64::MAX, |number| number as u64);
            class.map(|class| Digest::of(&number.to_le_bytes(), class.to_string().as_bytes()))
        };
        self.classes.iter().zip(numbers).filter_map(numbered).fold(self.settings, Digest::merge)
    }
}
