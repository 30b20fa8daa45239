//! The grid that a user states for a map.

use seamline_model::InputError;
use seamline_raster::{Placing, Target};

/// The grid onto which every input is resampled. Without one, nothing is. The fields are flags of `evaluate`, and a job
/// has the same in its [`Reading`](crate::Reading).
#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
pub struct GridChoice {
    /// Resample to the grid of this raster first, by the nearest pixel
    #[arg(long, value_name = "RASTER")]
    pub like: Option<String>,

    /// The same for a grid in this CRS that holds the whole map
    #[arg(long, value_name = "CRS")]
    pub crs: Option<String>,

    /// The side of that grid's pixels, in the unit of its CRS
    #[arg(long, value_name = "SIZE", allow_negative_numbers = true)]
    pub resolution: Option<f64>,
}

impl GridChoice {
    /// Whether the user has stated a grid.
    pub fn is_made(&self) -> bool {
        *self != GridChoice::default()
    }

    /// Checks the flags, and reads the grid of `--like`.
    pub fn placing(&self) -> Result<Placing, InputError> {
        let invalid = |why: &str| Err(InputError::Invalid(why.into()));
        let target = match (&self.like, &self.crs, self.resolution) {
            (None, None, None) => Target::default(),
            (Some(like), None, None) => Target::like(like)?,
            (None, Some(crs), Some(resolution)) => Target::in_crs(crs, resolution)?,
            (Some(_), ..) => return invalid("--like states the whole grid; leave out --crs and --resolution"),
            _ => return invalid("--crs and --resolution state a grid together; give both, or --like RASTER"),
        };
        Ok(Placing { target, ..Placing::default() })
    }
}
