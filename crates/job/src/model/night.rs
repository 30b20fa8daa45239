//! Where learning from scenes starts.
//!
//! | Since the earlier weights | The job |
//! |---|---|
//! | No annotation has changed | Keeps them, if they had converged. Otherwise it starts from them |
//! | Some annotations have changed | [Builds on them](Earlier::continued), unless the changes ask for more |
//! | The settings, the annotated classes or the features have changed, or there are no earlier weights | Starts afresh |

use std::sync::Arc;

use seamline_learn::{
    Census, Choice, Earlier, Focus, Footprint, Gate, LearnConfig, Ledger, Plan, Problem, Recipe, Warm, Weights,
};
use seamline_model::report::Digest;
use seamline_model::{InputError, Scene};
use seamline_raster::{FeatureFiles, ImageFile, Legend, Raster};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::origin::Origin;
use super::packed::Packed;
use super::scenes::SceneSource;
use super::threads::Threads;
use crate::{Reading, WeightsFile};

/// The scenes and the settings of a job that is about to be planned.
pub(super) struct Night<'a> {
    /// With the filter, if it has a network's scores and a guide.
    pub source: SceneSource,
    pub opened: &'a [Arc<dyn Scene>],
    pub reading: &'a Reading,
    pub config: &'a LearnConfig,
    pub legend: &'a Legend,
    pub threads: Threads,
}

/// All that training starts from.
pub(super) struct Outset {
    pub source: SceneSource,
    pub plan: Plan,
    pub focus: Option<Focus>,
    pub gate: Gate,
    pub record: Record,
}

/// What a weights file keeps for the next night, in its record of the data.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    /// The digest of the weights that training started from.
    warm_start: Option<String>,
    problem_digest: String,
    /// Of the versions of the features and the guides, and the way that they are read, if all have a version.
    versions_digest: Option<String>,
    /// About how many annotated pixels have changed since training last started afresh.
    changed_pixels: u64,
    /// How many of those had lost their annotation.
    withdrawn_pixels: u64,
    footprint: Packed<Footprint>,
    ledger: Packed<Ledger>,
}

impl Record {
    /// Adds its keys to a record of the data.
    pub fn add_to(&self, data: &mut Value) {
        if let (Value::Object(data), Value::Object(own)) = (data, json!(self)) {
            data.extend(own);
        }
    }
}

/// A file of earlier weights that has all that a night can build on.
struct LastNight {
    /// With the classes in tonight's order.
    file: WeightsFile,
    origin: Origin,
    record: Record,
    choice: Choice,
    /// The number that each of tonight's classes had.
    numbers: Vec<Option<usize>>,
}

impl LastNight {
    /// Its weights, if they were learned for this problem.
    fn warm(&self, problem: &Problem, config: &LearnConfig) -> Option<Warm<Weights>> {
        self.origin.warm(self.file.weights.clone(), &self.file.digest, problem.digest(&self.numbers), config)
    }

    /// The same, if they have also converged.
    fn earlier(&self, problem: &Problem, config: &LearnConfig) -> Option<Earlier> {
        Some(Earlier {
            weights: self.warm(problem, config).filter(|warm| warm.has_converged)?.weights,
            gate: self.file.gate.clone()?,
            choice: self.choice.clone(),
            objective: self.origin.0["objective"].as_f64()?,
            changed_pixels: self.record.changed_pixels,
            withdrawn_pixels: self.record.withdrawn_pixels,
        })
    }
}

impl Night<'_> {
    /// Decides where to start, given the file of `--weights`.
    pub fn outset(self, earlier: Option<(WeightsFile, Origin)>) -> Result<Outset, InputError> {
        let (config, groups, isa) = (self.config, self.legend.members(), seamline_io::chosen_isa()?);
        let in_order: Vec<_> = (0..config.labels).map(Some).collect();
        let last = earlier.map(|(file, origin)| self.last_night(file, origin)).transpose()?.flatten();
        // An edit can keep a file's version, and one of the annotations must not go unseen. So those are always read.
        let census = Census::take(self.opened, config, &groups, &in_order, &self.threads)?;
        let problem = Problem::of(&census.class_pixels, config, &groups);
        self.check(&problem)?;
        let record = |warm_start: Option<&LastNight>,
                      [changed_pixels, withdrawn_pixels]: [u64; 2],
                      footprint: Footprint| Record {
            warm_start: warm_start.map(|last| last.file.digest.clone()),
            problem_digest: problem.digest(&in_order).to_string(),
            versions_digest: self.versions_digest(),
            changed_pixels,
            withdrawn_pixels,
            footprint: footprint.into(),
            ledger: census.ledger.clone().into(),
        };
        let mut warm = None;
        if let Some(last) = &last
            && let Some(Warm { weights, .. }) = last.warm(&problem, config)
            && self.has_features_of(last)?
        {
            let renumbered = (last.numbers != in_order)
                .then(|| Census::take(self.opened, config, &groups, &last.numbers, &self.threads));
            let changes = renumbered.transpose()?.as_ref().unwrap_or(&census).changes_since(&last.record.ledger);
            if let Some(earlier) = last.earlier(&problem, config) {
                let source = self.source_of(last);
                let scenes = source.open_for_learning()?;
                if let Some((plan, focus)) =
                    earlier.continued(&scenes, (&census, &changes), config, &groups, &self.threads, isa)?
                {
                    let footprint =
                        last.record.footprint.extended((&scenes, &census), (&plan, Some(&focus)), &self.threads)?;
                    let totals =
                        [earlier.changed_pixels + changes.pixels, earlier.withdrawn_pixels + changes.withdrawn];
                    let record = record(Some(last), totals, footprint);
                    return Ok(Outset { source, plan, focus: Some(focus), gate: earlier.gate, record });
                }
            }
            warm = (changes.pixels == 0).then_some(weights);
        }

        let source = self.source.clone().filtered_if_better(&census, &self.threads)?;
        let (scenes, holds_scores) = (source.open_for_learning()?, self.reading.map.scores.is_some());
        let (plan, focus, gate) =
            Plan::survey((&scenes, &census), config, &groups, warm.as_ref(), holds_scores, &self.threads, isa)?;
        let footprint = Footprint::default().extended((&scenes, &census), (&plan, focus.as_ref()), &self.threads)?;
        let record = record(last.as_ref().filter(|_| plan.is_warm()), [0, 0], footprint);
        Ok(Outset { source, plan, focus, gate, record })
    }

    /// Refuses weights for other bands, or for another number of classes. `None` if the file lacks the record, as those
    /// before 0.7.0 do, or was learned from another kind of features.
    fn last_night(&self, mut file: WeightsFile, origin: Origin) -> Result<Option<LastNight>, InputError> {
        // Without a legend on both sides, classes are known only by their order.
        let mut numbers: Vec<_> = (0..self.config.labels).map(Some).collect();
        if file.legend.names().len() > 0 && self.legend.names().len() > 0 {
            numbers = self.legend.find_in(&file.legend);
            file.weights = file.weights.reordered(&numbers);
        }
        Plan::check_start(&file.weights, &*self.opened[0], self.config)?;
        // A network's bands have the order of the classes.
        let is_in_order = numbers.iter().enumerate().all(|(new, old)| *old == Some(new));
        let is_alike =
            file.scores.map(|it| it.kind) == self.reading.map.scores && (is_in_order || file.scores.is_none());
        let both =
            Record::deserialize(&origin.0["data"]).ok().zip(Choice::deserialize(&origin.0["data"]["start"]).ok());
        Ok(both.filter(|_| is_alike).map(|(record, choice)| LastNight { file, origin, record, choice, numbers }))
    }

    /// The scenes, read as last night's were.
    fn source_of(&self, last: &LastNight) -> SceneSource {
        if last.file.scores.is_some_and(|it| it.is_filtered) { self.source.clone() } else { self.source.unfiltered() }
    }

    /// Whether all that last night's weights were learned from is as it was. Unless versions show that, it is read.
    fn has_features_of(&self, last: &LastNight) -> Result<bool, InputError> {
        let has_same_versions = self.versions_digest().is_some_and(|it| Some(it) == last.record.versions_digest);
        if has_same_versions && !self.rasters().flatten().any(Raster::may_hide_an_edit) {
            return Ok(true);
        }
        let (scenes, margin) = (self.source_of(last).open_for_learning()?, last.file.weights.recipe.margin());
        last.record.footprint.holds_in(&scenes, margin, &self.threads)
    }

    /// The features and the guides, with `None` for an array, which has no version that shows every change.
    fn rasters(&self) -> impl Iterator<Item = Option<&Raster>> {
        self.source.features().flat_map(FeatureFiles::files).map(ImageFile::raster)
    }

    fn versions_digest(&self) -> Option<String> {
        let versions: Option<Vec<_>> = self.rasters().map(|it| it.map(|it| (it.name(), it.version()))).collect();
        let all = json!([self.source.name(), versions?, self.reading.map.bands]);
        Some(Digest::of(b"versions", all.to_string().as_bytes()).to_string())
    }

    /// Refuses scenes that look like a mistake.
    fn check(&self, problem: &Problem) -> Result<(), InputError> {
        if self.reading.trust_input || !matches!(self.source, SceneSource::Files(_)) {
            return Ok(());
        }
        if let [only] = problem.annotated_classes()[..] {
            return Err(InputError::Invalid(format!(
                "only one class is annotated in {}, the one with the code {}, so there is nothing to tell apart; 255 \
                 means unlabeled, so if it is a class in these masks, give a --legend in which that class has the \
                 value 255. To learn anyway, give --trust-input",
                self.source.name(),
                self.legend.codes().0.get(only).map_or(only, |&code| code.into())
            )));
        }
        Recipe::check_same_units(self.opened, self.reading.map.scores.is_some(), &self.threads)
    }
}
