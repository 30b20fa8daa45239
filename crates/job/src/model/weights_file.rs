//! The file that `learn` writes for scenes.

use std::io::Read;
use std::path::Path;

use seamline_io::{access, memory};
use seamline_learn::{Gate, Weights};
use seamline_model::InputError;
use seamline_raster::{Legend, ScoreRecipe};
use serde::Deserialize;

use super::origin::Origin;

/// All that labeling needs of it.
#[derive(Clone)]
pub struct WeightsFile {
    /// What training found.
    pub weights: Weights,
    /// What the job that learned them has called them.
    pub digest: String,
    /// The classes, if they were given by a legend.
    pub legend: Legend,
    /// The ground that the weights know. Files of 0.3.0 and earlier have none.
    pub gate: Option<Gate>,
    /// How the features are made, if they are a network's scores.
    pub scores: Option<ScoreRecipe>,
}

impl WeightsFile {
    /// Reads and checks one.
    pub fn read(path: &Path) -> Result<WeightsFile, InputError> {
        read_json(path, WeightsFile::parse)
    }

    pub(super) fn parse(name: &str, text: &[u8]) -> Result<WeightsFile, InputError> {
        #[derive(Deserialize)]
        struct Classes {
            legend: Option<Legend>,
        }
        #[derive(Deserialize)]
        struct Ground {
            gate: Option<Gate>,
            scores: Option<ScoreRecipe>,
        }
        let weights = Weights::from_json(name, text)?;
        let invalid = |why: String| InputError::Invalid(format!("the legend in {name} will not do: {why}"));
        let Classes { legend } = serde_json::from_slice(text).map_err(|why| invalid(why.to_string()))?;
        legend.iter().try_for_each(|legend| legend.check(weights.classes.len())).map_err(invalid)?;

        let invalid = |why: String| {
            InputError::Invalid(format!(
                "the gate in {name} will not do: {why}; give a file that `seamline learn` wrote"
            ))
        };
        let Ground { gate, scores } = serde_json::from_slice(text).map_err(|why| invalid(why.to_string()))?;
        if gate.iter().any(|gate| !gate.fits(&weights.recipe, weights.classes.len()))
            || gate.iter().any(Gate::has_fallback) != scores.is_some()
        {
            return Err(invalid("it does not fit the weights".into()));
        }
        let digest = Origin::of(text).name(weights.digests());
        Ok(WeightsFile { weights, digest, legend: legend.unwrap_or_default(), gate, scores })
    }

    /// A legend that has the weights' own classes in another order puts them in that order. One that only renames
    /// them must keep their order, or a class would get another's name.
    pub(super) fn with_legend(mut self, name: &str) -> Result<WeightsFile, InputError> {
        let given = Legend::read(name, Some(self.weights.classes.len()))?;
        let sources = given.find_in(&self.legend);
        let is_permutation = (0..sources.len()).all(|old| sources.contains(&Some(old)));
        if is_permutation && self.scores.is_none() {
            self.weights = self.weights.reordered(&sources);
            if !sources.is_sorted() {
                self.digest = self.weights.digests().whole.to_string();
            }
        } else if sources.iter().enumerate().any(|(new, old)| old.is_some_and(|old| old != new)) {
            let names: Vec<_> = self.legend.names().collect();
            let fix = match self.scores {
                Some(_) => "keep their order, which is that of the network's bands",
                None => "keep either their names or their order",
            };
            return Err(InputError::Invalid(format!("{name} does not fit the weights' classes, {names:?}; {fix}")));
        }
        // A legend that keeps no name at all is a translation, and may have codes of its own.
        let keeps_a_name = given.shares_a_name_with(&self.legend);
        let replaced = given.names().zip(self.legend.names()).zip(&sources).find(|(_, source)| source.is_none());
        if let Some(((new, old), _)) = replaced.filter(|_| keeps_a_name) {
            return Err(InputError::Invalid(format!(
                "{name} has the class {new:?} where the weights have {old:?}, with another value too; learn again \
                 with this legend, or if it is the same class, keep its name or its value"
            )));
        }
        if self.legend.names().len() == 0 && has_shuffled_indices(&given) {
            let fix = "list its classes in the order of their values, or learn with it";
            let why = "the weights know their classes only by the codes 0, 1 and so on";
            return Err(InputError::Invalid(format!("{name} would swap the classes, since {why}; {fix}")));
        }
        Ok(WeightsFile { legend: given, ..self })
    }
}

/// Whether the codes of a legend's classes are 0, 1 and so on, but in another order.
fn has_shuffled_indices(legend: &Legend) -> bool {
    let codes = &legend.codes().0[..legend.names().len()];
    !codes.is_sorted() && codes.iter().all(|&code| usize::from(code) < codes.len())
}

/// Gives `parse` the name and the text of a weights file.
pub(super) fn read_json<T>(path: &Path, parse: fn(&str, &[u8]) -> Result<T, InputError>) -> Result<T, InputError> {
    let name = path.display().to_string();
    let unreadable =
        |error| InputError::Unreadable(format!("{name} cannot be read: {error}; give weights that `learn` wrote"));
    let file = access::open(path).map_err(unreadable)?;
    let size = file.metadata().map_err(unreadable)?.len();
    let mut reservation = memory::reserve(size, &name)?;
    let mut text = Vec::with_capacity(size as usize);
    file.take(size).read_to_end(&mut text).map_err(unreadable)?;
    reservation.grow(memory::parsed_bytes(&text), &name)?;
    parse(&name, seamline_io::text::decode(&name, &text)?.as_bytes())
}
