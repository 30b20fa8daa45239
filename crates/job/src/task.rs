//! What is to be done with a model, and the program that does it.

use seamline_grid_labeling::{LabelConfig, Labeling};
use seamline_grid_marginals::{Marginals, MarginalsConfig};
use seamline_learn::{GraphLearning, LearnConfig, Learning};
use seamline_model::{InputError, Program, Tiling};
use seamline_region_graphs as regions;
use serde::{Deserialize, Serialize};

use crate::goal::{Goal, Settings, complete};
use crate::update::{ASKED, FetchBlob, IS_NAMED, KEEPS_FAR_LABELS, PARENT_DIGEST, SeriesUpdate, UPDATE, Update};
use crate::{About, Form, Model, Opened};

/// A goal for one form of model, with every setting. With the model, it is all that decides the answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Task {
    /// Label a grid.
    LabelGrid(LabelConfig),
    /// Learn from scenes.
    LearnScenes(LearnConfig),
    /// Find a grid's marginals.
    GridMarginals(MarginalsConfig),
    /// Label a region graph.
    LabelGraph(regions::LabelConfig),
    /// Find a region graph's marginals.
    GraphMarginals(regions::MarginalsConfig),
    /// Learn from a region graph.
    LearnGraph(LearnConfig),
    /// Label a grid again where it differs from that of an earlier map.
    UpdateGrid(Update),
    /// Label all dates of a series.
    LabelSeries(LabelConfig),
    /// Label them again, and keep the labels of earlier maps where the inputs are as they were.
    UpdateSeries(SeriesUpdate),
}

impl Task {
    /// Completes the settings with their defaults.
    pub fn new(goal: Goal, settings: &Settings, model: &About) -> Result<Task, InputError> {
        let dates = model.map.dates.as_ref().map_or(1, |dates| dates.names.len());
        match (goal, &model.form) {
            _ if goal != Goal::Label && !model.map.min_pixels.is_empty() => {
                Err(InputError::Invalid("--min-area is for a labeling; leave it out".into()))
            }
            (Goal::Label, &Form::Grid(shape)) if dates > 1 => {
                let mut config = settings.clone();
                config.entry("tile").or_insert(seamline_series::tile_for(shape, dates).into());
                let Some(plan) = config.remove(UPDATE) else {
                    return complete(&config, "label a series").map(Task::LabelSeries);
                };
                let parts = Settings::from_iter([("config".into(), config.into()), ("plan".into(), plan)]);
                complete(&parts, "update a series").map(Task::UpdateSeries)
            }
            (Goal::Label, &Form::Grid(shape)) => {
                let (mut config, has_fractions) = (settings.clone(), model.fraction_bits.is_some_and(|bits| bits > 0));
                config.entry("tile").or_insert(LabelConfig::tile_for(shape, has_fractions).into());
                let Some(plan) = config.remove(UPDATE) else {
                    return complete(&config, "label a grid").map(Task::LabelGrid);
                };
                let mut parts = Settings::from_iter(
                    [PARENT_DIGEST, IS_NAMED, ASKED, KEEPS_FAR_LABELS].iter().flat_map(|&key| config.remove_entry(key)),
                );
                parts.extend([("config".into(), config.into()), ("plan".into(), plan)]);
                complete(&parts, "update a map").map(Task::UpdateGrid)
            }
            (Goal::Learn, Form::Scenes(survey)) => {
                let mut settings = settings.clone();
                settings.entry("labels").or_insert(survey.plan().labels().into());
                complete(&settings, "learn from scenes").map(Task::LearnScenes)
            }
            (Goal::Marginals, &Form::Grid(shape)) => complete(settings, "find a grid's marginals")
                .map(|config: MarginalsConfig| Task::GridMarginals(config.fitted(shape))),
            (Goal::Learn, Form::AnnotatedGraph(_)) => complete(settings, "learn from a graph").map(Task::LearnGraph),
            (Goal::Label, Form::Graph(_)) => complete(&untiled(settings), "label a region graph").map(Task::LabelGraph),
            (Goal::Marginals, Form::Graph(_)) => {
                complete(&untiled(settings), "find a region graph's marginals").map(Task::GraphMarginals)
            }
            _ => Err(InputError::Invalid(format!("{} is not a model that `{goal}` takes", model.name))),
        }
    }

    /// The same, and finds what else is wrong with the job before it is sent anywhere.
    pub fn checked(goal: Goal, settings: &Settings, model: &Model) -> Result<Task, InputError> {
        let about = model.about();
        let task = Task::new(goal, settings, &about)?;
        task.program(model.open()?, &about, Box::new(|_| unreachable!("no tile is run")))?;
        Ok(task)
    }

    /// Its goal.
    pub fn goal(&self) -> Goal {
        match self {
            Task::LabelGrid(_) | Task::UpdateGrid(_) | Task::LabelGraph(_) => Goal::Label,
            Task::LabelSeries(_) | Task::UpdateSeries(_) => Goal::Label,
            Task::LearnScenes(_) | Task::LearnGraph(_) => Goal::Learn,
            Task::GridMarginals(_) | Task::GraphMarginals(_) => Goal::Marginals,
        }
    }

    /// The pixels along a tile's edge. 0 for a region graph, whose tiles are part of the model.
    pub(crate) fn tile(&self) -> u64 {
        match self {
            Task::LabelGrid(config) | Task::UpdateGrid(Update { config, .. }) => config.tile,
            Task::LabelSeries(config) | Task::UpdateSeries(SeriesUpdate { config, .. }) => config.tile,
            Task::LearnScenes(config) => config.tile(),
            Task::GridMarginals(config) => config.tile,
            Task::LabelGraph(_) | Task::GraphMarginals(_) | Task::LearnGraph(_) => 0,
        }
    }

    /// Its config, if it labels a grid.
    pub fn label_config(&self) -> Option<LabelConfig> {
        if let Task::LabelGrid(config) | Task::UpdateGrid(Update { config, .. }) = self { Some(*config) } else { None }
    }

    /// Its config, if it labels a series.
    pub fn series_config(&self) -> Option<LabelConfig> {
        if let Task::LabelSeries(config) | Task::UpdateSeries(SeriesUpdate { config, .. }) = self {
            Some(*config)
        } else {
            None
        }
    }

    /// The same from nothing, if it is an update.
    pub fn afresh(&self) -> Task {
        let labeling = self.label_config().map(Task::LabelGrid).or(self.series_config().map(Task::LabelSeries));
        labeling.unwrap_or_else(|| self.clone())
    }

    /// Whether it starts from a published map.
    pub fn is_update(&self) -> bool {
        matches!(self, Task::UpdateGrid(_) | Task::UpdateSeries(_))
    }

    /// What a grid's scores are divided by in the bound that it reports.
    pub(crate) fn temperature(&self) -> f64 {
        if let Task::GridMarginals(config) = self { config.temperature } else { 1.0 }
    }

    /// How many of each pixel's likeliest classes its marginals hold, if not all.
    pub(crate) fn top(&self) -> Option<usize> {
        if let Task::GridMarginals(config) = self { config.top } else { None }
    }

    /// How many numbers the result has for each pixel of a grid with so many labels.
    pub(crate) fn depth(&self, labels: usize) -> usize {
        if let Task::GridMarginals(config) = self { config.depth(labels) } else { 1 }
    }

    /// Its tiles, if the model is a grid.
    pub fn tiling(&self, model: &About) -> Option<Tiling> {
        Tiling::new(model.shape()?, self.tile())
    }

    /// Whether it asks the grid for its costs, and not only for its rounded scores.
    pub(crate) fn needs_fine_costs(&self, grid: &dyn seamline_model::Grid, about: &About) -> bool {
        let Task::GridMarginals(config) = self else { return false };
        let in_units = config.in_units(about.fraction_bits);
        in_units.is_ok_and(|config| seamline_grid_marginals::needs_fine_costs(grid, config.temperature))
    }

    /// Checks the settings against the model, and reads next to none of it.
    pub(crate) fn program(
        &self,
        model: Opened,
        about: &About,
        fetch: FetchBlob,
    ) -> Result<Box<dyn Program>, InputError> {
        let isa = seamline_io::chosen_isa()?;
        let misfit = || InputError::Invalid(format!("{} is not a model that this task takes", about.name));
        Ok(match (self, model) {
            (Task::LabelGrid(config), Opened::Grid(grid)) => Box::new(Labeling::new(grid, *config)?.with_isa(isa)),
            (Task::UpdateGrid(update), Opened::Grid(grid)) => {
                Box::new(update.program(Labeling::new(grid, update.config)?.with_isa(isa), &about.map, fetch)?)
            }
            (Task::LabelSeries(config), Opened::Series(grids)) => Box::new(about.series(grids, *config)?),
            (Task::UpdateSeries(update), Opened::Series(grids)) => {
                Box::new(update.program(about.series(grids, update.config)?, fetch)?)
            }
            (Task::LearnScenes(config), Opened::Scenes(scenes)) => {
                let survey = about.survey()?;
                Learning::new(scenes, (survey.plan(), survey.focus.as_deref()), config, isa)?.into_program()
            }
            (Task::GridMarginals(config), Opened::Grid(grid)) => {
                let in_units = config.in_units(about.fraction_bits)?;
                about.check_temperature(&*grid, config.temperature)?;
                Marginals::new(grid, in_units, isa)?.with_holes(about.map.has_holes).into_program()
            }
            (Task::LabelGraph(config), Opened::Graph(graph)) => {
                regions::labeling(graph, *config, |wait| seamline_io::pulse::excused(wait))?
            }
            (Task::GraphMarginals(config), Opened::Graph(graph)) => Box::new(regions::Marginals::new(graph, *config)?),
            (Task::LearnGraph(config), Opened::Graph(graph)) => match &about.form {
                Form::AnnotatedGraph(survey) => Box::new(GraphLearning::new(graph, survey.plan(), config, isa)?),
                _ => return Err(misfit()),
            },
            _ => return Err(misfit()),
        })
    }
}

/// The settings without `tile`, which was used up when the graph was read.
fn untiled(settings: &Settings) -> Settings {
    settings.clone().into_iter().filter(|(name, _)| name != "tile").collect()
}
