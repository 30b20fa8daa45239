//! What a weights file says of the job that made it, which decides whether another may start from it.

use seamline_learn::{Digests, LearnConfig, Warm, WildValues};
use seamline_model::report::Digest;
use seamline_raster::BandOrder;
use serde::Deserialize;
use serde_json::Value;

/// The `made_from` of a weights file. One that was written by hand, or by an earlier version, may lack any part of it.
pub struct Origin(pub(super) Value);

impl Origin {
    /// From the text of the file.
    pub fn of(text: &[u8]) -> Origin {
        let file: Value = serde_json::from_slice(text).unwrap_or_default();
        Origin(file["made_from"].clone())
    }

    /// The orders of the bands that the weights were learned from, as far as those had names.
    pub fn band_orders(&self) -> [BandOrder; 2] {
        band_orders(&self.0["data"])
    }

    /// The features of a graph that held codes for missing data.
    pub fn coded_features(&self) -> Vec<usize> {
        Vec::deserialize(&self.0["data"][CODED_KEY]).unwrap_or_default()
    }

    /// The values of a graph's features that were taken for such codes.
    pub fn wild_values(&self) -> WildValues {
        WildValues::deserialize(&self.0["data"][WILD_KEY]).unwrap_or_default()
    }

    /// The one of its weights' digests that the file goes by.
    pub fn name(&self, Digests { whole, numbers }: Digests) -> String {
        if self.0["weights_digest"] == numbers.to_string() { numbers } else { whole }.to_string()
    }

    /// The file's weights, which have this `digest`, as a warm start. `None` if they were learned for another `problem`.
    pub fn warm<W>(&self, weights: W, digest: &str, problem: Digest, config: &LearnConfig) -> Option<Warm<W>> {
        let Origin(made_from) = self;
        // A class without annotations is no part of the problem, but the prior is the stronger the more classes there are.
        let has_converged = made_from["converged"] == true
            && made_from["config"]["labels"] == config.labels
            && made_from["weights_digest"] == digest
            && made_from["config"]["tolerance"].as_f64().is_some_and(|tolerance| tolerance <= config.tolerance);
        (made_from["data"]["problem_digest"] == problem.to_string()).then_some(Warm { weights, has_converged })
    }
}

/// Where the record of a graph lists its [coded features](Origin::coded_features).
pub(super) const CODED_KEY: &str = "coded_features";

/// Where it has its [wild values](Origin::wild_values).
pub(super) const WILD_KEY: &str = "wild_values";

/// Where the record of the data has the names of the features' bands, and those of the guides'.
pub(super) const NAMES_KEYS: [&str; 2] = ["band_names", "guide_band_names"];

/// The orders that such a record gives.
pub(super) fn band_orders(data: &Value) -> [BandOrder; 2] {
    NAMES_KEYS.map(|key| {
        let mut order = BandOrder::default();
        for names in Vec::<Vec<String>>::deserialize(&data[key]).unwrap_or_default() {
            // Lists that `learn` wrote agree with each other.
            let _ = order.add("the scenes that the weights are learned from", &names);
        }
        order
    })
}
