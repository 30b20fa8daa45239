//! What a user asks for, before it is checked against a model.

use std::fmt;

use seamline_grid_marginals::MarginalsConfig;
use seamline_model::InputError;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What a user wants of a model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Goal {
    /// Its best labeling, with a proof.
    #[default]
    Label,
    /// Each variable's beliefs, with a bound on log Z.
    Marginals,
    /// Weights that explain its annotations.
    Learn,
}

/// The settings that a user chose, by name. Which there are, and their defaults, depend on the goal and the model.
pub type Settings = serde_json::Map<String, serde_json::Value>;

/// The settings as a config, with the defaults of those that were not chosen.
pub(crate) fn complete<Config: DeserializeOwned>(settings: &Settings, purpose: &str) -> Result<Config, InputError> {
    serde_json::from_value(settings.clone().into())
        .map_err(|error| InputError::Invalid(format!("these settings will not do to {purpose}: {error}")))
}

impl Goal {
    /// The temperature at which a grid is solved, which is 0 but for marginals. One that will not do is refused later.
    pub(crate) fn temperature(self, settings: &Settings) -> f64 {
        let given = settings.get("temperature").and_then(serde_json::Value::as_f64).filter(|&given| given > 0.0);
        if self == Goal::Marginals { given.unwrap_or(MarginalsConfig::default().temperature) } else { 0.0 }
    }
}

impl fmt::Display for Goal {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(match self {
            Goal::Label => "label",
            Goal::Marginals => "marginals",
            Goal::Learn => "learn",
        })
    }
}
